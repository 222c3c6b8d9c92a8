package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PadGenerator;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.extents.ShareBatch;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Seals pages, splits them into shares and encodes those for the nodes. It reads no mutable state
 * of the leader, so it can run on another thread. Each instance is confined to one thread.
 */
final class ShareSealer {
  private static final int PROVIDERS = Membership.PROVIDER_COUNT;

  private final ShardKeys keys;
  private final Comparator<Label> labelOrder;
  private final int pageBytes;
  private final Long2ObjectMap<PadGenerator> padGenerators = new Long2ObjectOpenHashMap<>();

  /** Zeros of the length of a share without its MAC. */
  private final byte[] zeros;

  private final byte[][] scratch;

  /** A page and, for each provider, the slot of its share. */
  record PlacedPage(OutgoingPage page, int closingProvider, long[] shareSlots) {}

  /** A copy of an extent's pad seed, which the directory may erase at any time. */
  record PadSeed(int keyGeneration, byte[] wrappedSeed) {}

  /**
   * One batch. A provider's share of a slot is a new pad unless the slot's page closes there.
   *
   * @param pages those of the first slots of {@code range}
   * @param seeds by extent number, for all pads that the batch writes or uses
   */
  record Job(
      SlotRange range, List<PlacedPage> pages, int[] providers, Long2ObjectMap<PadSeed> seeds) {}

  ShareSealer(ShardKeys keys, Comparator<Label> labelOrder, int pageBytes) {
    this.keys = keys;
    this.labelOrder = labelOrder;
    this.pageBytes = pageBytes;
    zeros = new byte[pageBytes - ShareAuthenticator.MAC_BYTES];
    scratch = new byte[2][zeros.length];
  }

  /** Returns one batch for each provider of {@code job}. */
  List<ShareBatch> sealBatches(Job job) {
    return Arrays.stream(job.providers())
        .mapToObj(
            provider ->
                ShareBatch.encode(
                    keys,
                    job.range(),
                    provider,
                    pageBytes,
                    labelOrder,
                    (slot, output, offset) -> writeShare(job, provider, slot, output, offset)))
        .toList();
  }

  private void writeShare(Job job, int provider, long slot, byte[] output, int offset) {
    int index = (int) (slot - job.range().getSlot(0));
    if (index >= job.pages().size() || job.pages().get(index).closingProvider() != provider) {
      getPadGenerator(job, slot).applyPad(provider, slot, zeros, output, offset);
      return;
    }
    PlacedPage placed = job.pages().get(index);
    byte[] input =
        keys.getPageCipher(job.range().extent())
            .sealPage(slot, placed.page().encodePlaintext(zeros.length));
    for (int step = 1; step < PROVIDERS; step++) {
      int padProvider = (provider + step) % PROVIDERS;
      long padSlot = placed.shareSlots()[padProvider];
      boolean isLast = step == PROVIDERS - 1;
      byte[] result = isLast ? output : scratch[step % scratch.length];
      getPadGenerator(job, padSlot)
          .applyPad(padProvider, padSlot, input, result, isLast ? offset : 0);
      input = result;
    }
  }

  private PadGenerator getPadGenerator(Job job, long slot) {
    return padGenerators.computeIfAbsent(
        Slots.getExtentNumber(slot),
        (long number) -> {
          PadSeed seed = Objects.requireNonNull(job.seeds().get(number), "pad seed");
          return PadGenerator.unwrapSeed(
              keys.getKeyring(), seed.keyGeneration(), seed.wrappedSeed());
        });
  }

  /** Forgets retired keys, and the seeds of the extents with {@code extentNumbers}. */
  void forgetSecrets(LongList extentNumbers) {
    extentNumbers.forEach((long number) -> padGenerators.remove(number));
    keys.forgetRetiredKeys();
  }
}
