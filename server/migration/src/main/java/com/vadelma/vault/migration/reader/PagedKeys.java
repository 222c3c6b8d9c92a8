package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.GcmPageCipher;
import com.vadelma.vault.crypto.GmacShareAuthenticator;
import com.vadelma.vault.crypto.HmacShareAuthenticator;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.crypto.PadGenerator;
import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.crypto.SivPageCipher;
import com.vadelma.vault.migration.directory.Extent;
import com.vadelma.vault.migration.directory.ExtentFormat;
import com.vadelma.vault.protocol.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The ciphers and labels of one paged shard. Not thread-safe. */
public final class PagedKeys {
  /** Beyond the backup of a shard that has been recovered 8,000 times. */
  private static final long TOMBSTONE_POSITION = 1L << 45;

  private final int shard;
  private final Keyring keyring;
  private final List<LabelCipher> extentCiphers;
  private final Map<Integer, List<LabelCipher>> shareCiphers = new HashMap<>();
  private final Map<KeyId, PageCipher> pageCiphers = new HashMap<>();
  private final Map<KeyId, ShareAuthenticator> authenticators = new HashMap<>();
  private final PadGenerator seededPads = PadGenerator.forSeededPads();

  private record KeyId(boolean isFirstFormat, int generation, long epoch, int provider) {
    KeyId(Extent extent, int provider) {
      this(
          extent.getFormat().version() == ExtentFormat.FIRST_VERSION,
          extent.getKeyGeneration(),
          extent.getEpoch(),
          provider);
    }
  }

  public PagedKeys(int shard, Keyring keyring) {
    this.shard = shard;
    this.keyring = keyring;
    extentCiphers =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(provider -> LabelCipher.forExtents(keyring, provider))
            .toList();
  }

  /** Returns new ciphers of share labels, by provider. */
  static List<LabelCipher> createShareCiphers(Keyring keyring, int generation) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .mapToObj(provider -> LabelCipher.forShares(keyring, generation, provider))
        .toList();
  }

  /** Returns the value that groups the shard's paged extents, and nothing else, in a listing. */
  public long getOwner(int provider) {
    return computeExtentLabel(provider, new ItemId(ItemId.KIND_OWNER, shard, 0, 0)).high();
  }

  /** Returns the name of the extent that marks the shard as converted. */
  public ItemId getTombstoneId() {
    return new BackupName(shard, 0, TOMBSTONE_POSITION, BackupName.Kind.SEGMENT).toItemId();
  }

  public Label getTombstone(int provider) {
    return computeExtentLabel(provider, getTombstoneId());
  }

  Label computeExtentLabel(int provider, ItemId id) {
    return Label.fromBytes(extentCiphers.get(provider).computeLabel(id));
  }

  public ItemId decodeExtentLabel(int provider, Label label) {
    return extentCiphers.get(provider).decodeLabel(label.toBytes());
  }

  /** Returns the labels of {@code count} consecutive shares or parity pieces of {@code extent}. */
  List<Label> computeLabels(int provider, Extent extent, int kind, long firstSequence, int count) {
    LabelCipher cipher =
        shareCiphers
            .computeIfAbsent(
                extent.getKeyGeneration(), generation -> createShareCiphers(keyring, generation))
            .get(provider);
    var first = new ItemId(kind, shard, extent.getEpoch(), firstSequence);
    var words = ByteBuffer.wrap(cipher.computeLabels(first, count));
    var labels = new ArrayList<Label>(count);
    while (words.hasRemaining()) {
      labels.add(new Label(words.getLong(), words.getLong()));
    }
    return labels;
  }

  PageCipher getPageCipher(Extent extent) {
    return pageCiphers.computeIfAbsent(
        new KeyId(extent, 0),
        id ->
            id.isFirstFormat
                ? new GcmPageCipher(keyring, id.generation, ItemId.KIND_DATA, shard, id.epoch)
                : new SivPageCipher(keyring, id.generation, shard, id.epoch));
  }

  ShareAuthenticator getAuthenticator(int provider, Extent extent) {
    return authenticators.computeIfAbsent(
        new KeyId(extent, provider),
        id ->
            id.isFirstFormat
                ? new GmacShareAuthenticator(keyring, id.generation, shard, id.epoch, provider)
                : new HmacShareAuthenticator(keyring, id.generation, shard, id.epoch, provider));
  }

  /** Returns an array that starts with the share in {@code stored}, which may hold a pad's seed. */
  byte[] expandShare(byte[] stored, int pageBytes) {
    if (stored.length == pageBytes) {
      return stored;
    }
    byte[] pad = new byte[pageBytes];
    byte[] seed = Arrays.copyOf(stored, stored.length - ShareAuthenticator.MAC_BYTES);
    seededPads.applySeededPad(seed, new byte[pageBytes], pad);
    return pad;
  }
}
