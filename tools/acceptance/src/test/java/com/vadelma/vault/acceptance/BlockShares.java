package com.vadelma.vault.acceptance;

import static com.vadelma.vault.directory.extents.StoredArray.ITEM_SLOTS;
import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.crypto.RecordCipher;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.backup.ShardRecovery;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.verification.obliviousness.virtual.DirectoryInspector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Reads the shares of a one-block record from the providers' disks, with the keys and with the
 * directory of the backup. The cluster has one shard and whole copies, and its gateways are paused.
 */
final class BlockShares {
  private static final int SLOT_BYTES = SHARE_BYTES + SlotCipher.OVERHEAD_BYTES;

  /** The item indexes that each stripe reserves for its columns. */
  private static final int INDEXES_PER_STRIPE = 8;

  private final ProviderDisks disks;
  private final Keyring keyring;
  private final ShardDirectory directory;
  private final RecordTag tag;
  private final RecordEntry entry;

  BlockShares(LocalCluster nodes, String id) throws IOException {
    disks = new ProviderDisks(nodes);
    keyring = disks.getKeyring();
    Membership membership =
        MembershipFile.read(
            GatewayConfig.load(nodes.getNode("g0").bundleDirectory()).membershipFile());
    try (var storage = new StorageClient(nodes, "g0")) {
      directory =
          ShardRecovery.recoverShard(0, keyring, membership, storage.getTransport())
              .state()
              .directory();
    }
    tag = new RecordLocator(keyring).computeTag(id.getBytes(UTF_8));
    entry = Objects.requireNonNull(directory.findRecord(tag));
    assertThat(entry.blocks()).hasSize(1);
  }

  /** Returns each provider's share of the log's first cell. */
  List<byte[]> readFirstLogCell() throws IOException {
    LogExtent extent = directory.listWrittenLogs().getFirst().extent();
    var shares = new ArrayList<byte[]>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      shares.add(
          provider == extent.closingProvider()
              ? readSlot(provider, extent.name(), 0)
              : readRank(extent.getPadArray(provider), 0));
    }
    return shares;
  }

  /** Returns the shares in the four arrays to which jobs have moved the block. */
  List<byte[]> readArraySlots() throws IOException {
    int block = entry.blocks()[0];
    assertThat(directory.isPinned(block)).as("the block is pinned").isFalse();
    var shares = new ArrayList<byte[]>();
    var providers = new ArrayList<Integer>();
    for (int shareIndex = 0; shareIndex < Membership.PROVIDER_COUNT; shareIndex++) {
      int address = DirectoryInspector.getAddress(directory, block, shareIndex);
      StoredArray array = directory.getArray(Addresses.getHandle(address));
      providers.add(array.provider());
      shares.add(readRank(array, Addresses.getRank(address)));
    }
    assertThat(providers).doesNotHaveDuplicates();
    return shares;
  }

  private byte[] readRank(StoredArray array, int rank) throws IOException {
    ExtentName name = array.name();
    Permutation permutation =
        Permutation.forArray(
            keyring,
            0,
            array.provider(),
            name.epoch(),
            name.counter(),
            name.keyGeneration(),
            array.slotCount());
    return readSlot(array.provider(), name, permutation.getPosition(rank));
  }

  private byte[] readSlot(int provider, ExtentName name, int position) throws IOException {
    long[] words = {
      name.epoch(),
      ArrayLabels.packIndex(name.counter(), position / ITEM_SLOTS * INDEXES_PER_STRIPE)
    };
    new ArrayLabels(keyring, 0, provider).encodeIds(words);
    byte[] item = disks.readShare(provider, new Label(words[0], words[1])).orElseThrow();
    int offset = position % ITEM_SLOTS * SLOT_BYTES;
    var cipher =
        new SlotCipher(
            keyring, name.keyGeneration(), 0, provider, SlotCipher.getKeyGroup(name.counter()));
    cipher.setSlotId(0, name.epoch(), name.counter(), position);
    byte[] share = new byte[SHARE_BYTES];
    byte[] slot = Arrays.copyOfRange(item, offset, offset + SLOT_BYTES);
    assertThat(cipher.openSlots(1, slot, share, SHARE_BYTES)).as("authentic slots").isOne();
    return share;
  }

  /** Returns the body in the XOR of {@code shares}, if that authenticates as the record. */
  Optional<byte[]> openRecord(List<byte[]> shares) {
    byte[] ciphertext = new byte[entry.ciphertextBytes()];
    for (byte[] share : shares) {
      for (int index = 0; index < ciphertext.length; index++) {
        ciphertext[index] ^= share[index];
      }
    }
    RecordCipher.Opened opened =
        new RecordCipher(keyring)
            .openRecord(
                tag.high(),
                tag.low(),
                entry.version(),
                entry.saltHigh(),
                entry.saltLow(),
                new byte[][] {ciphertext});
    return Optional.ofNullable(opened).map(RecordCipher.Opened::body);
  }
}
