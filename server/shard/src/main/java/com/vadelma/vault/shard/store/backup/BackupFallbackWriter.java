package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.MovingAverage;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.backup.BackupSplitter.Share;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Backs up log entries through a single provider while the log segment waits for another, so that
 * committed writes are answered even if that provider never replies.
 *
 * <p>It keeps pads durable at all four providers. Each page of a fallback batch takes three of
 * them, and only its closing share is sent. No pad joins two pages, even if the fallback batch
 * fails. The segment later writes the same log entries, so a fallback batch is needed only until
 * then and is never repaired.
 */
final class BackupFallbackWriter {
  private static final int PROVIDERS = Membership.PROVIDER_COUNT;
  private static final int MIN_PAD_COUNT = 64;
  private static final int MAX_PAD_COUNT = 512;

  /** The pads suffice for this many batches of the recent size. */
  private static final int RESERVED_BATCH_COUNT = 8;

  /**
   * The least age at which an extent of pads is replaced for its copies or its age. It bounds the
   * rate of replacements while some node fails every write.
   */
  private static final long MIN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final BackupContext backup;
  private final BackupEvidence evidence;
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final List<PadExtent> padExtents = new ArrayList<>();
  private final MovingAverage batchPageCount = new MovingAverage();
  private int lastProvider;
  private int lastDurableProvider = -1;

  private static final class PadExtent {
    final BackupExtent extent;

    /** Empty until the extent is durable. */
    final ArrayDeque<List<Share>> unusedSlots = new ArrayDeque<>();

    boolean isBeingWritten = true;

    /** The last position of the fallback batches that took pads from here. */
    long lastCoveredPosition;

    PadExtent(BackupExtent extent) {
      this.extent = extent;
    }
  }

  BackupFallbackWriter(BackupContext backup, BackupEvidence evidence) {
    this.evidence = evidence;
    this.backup = backup;
    context = backup.leader();
    nodes = backup.nodes();
  }

  /** Returns the extents of pads that must not be deleted. */
  Stream<BackupExtent> streamExtents() {
    return padExtents.stream().map(pads -> pads.extent);
  }

  void recordBatchSize(int batchBytes) {
    batchPageCount.addSample(countPages(batchBytes));
  }

  /** Returns whether the pads would cover the log entries in progress and a few more batches. */
  boolean hasEnoughPads() {
    return countUnusedPads() >= getTargetPadCount() / 2;
  }

  /**
   * Returns whether a later fallback batch may take pads whose labels need an old key generation.
   */
  boolean hasPadsOfOldKey() {
    return padExtents.stream()
        .anyMatch(
            pads ->
                pads.extent.hasOldKey() && (pads.isBeingWritten || !pads.unusedSlots.isEmpty()));
  }

  /** Discards the pads that nothing after {@code durablePosition} needs, and writes new ones. */
  void renewPads(long durablePosition) {
    int intactCount =
        padExtents.stream()
            .filter(pads -> !isOutdated(pads))
            .mapToInt(pads -> pads.unusedSlots.size())
            .sum();
    for (PadExtent pads : padExtents) {
      if (isOutdated(pads) && intactCount >= getTargetPadCount()) {
        pads.unusedSlots.clear();
      }
    }
    padExtents.removeIf(
        pads ->
            !pads.isBeingWritten
                && pads.unusedSlots.isEmpty()
                && pads.lastCoveredPosition <= durablePosition);
    long pendingCount = padExtents.stream().filter(pads -> pads.isBeingWritten).count();
    if (nodes.allowsWrites()
        && intactCount + pendingCount * BackupFormat.PAD_SLOT_IDS.size() < getTargetPadCount()) {
      writePads();
    }
  }

  private static boolean isOutdated(PadExtent pads) {
    return pads.extent.hasOldKey()
        || (pads.extent.getAgeNanos() > MIN_LIFETIME_NANOS
            && (pads.extent.isExpired() || pads.extent.needsRewrite()));
  }

  private void writePads() {
    var pads = new PadExtent(new BackupExtent(backup, 0, Kind.FALLBACK_PADS));
    padExtents.add(pads);
    pads.extent.writePads(
        durableSlots -> {
          pads.isBeingWritten = false;
          pads.unusedSlots.addAll(durableSlots);
        });
  }

  /**
   * Writes as many of {@code logEntries} as there are pads for, and returns false if that is none.
   *
   * @param afterPosition the position before the first log entry; it must be backed up
   * @param onDurable receives the position of the last log entry written, unless the fallback batch
   *     fails
   */
  boolean writeFallbackBatch(
      long afterPosition,
      List<byte[]> logEntries,
      IntPredicate isProviderLate,
      LongConsumer onDurable) {
    byte[] batch = BackupFormat.encodeLogBatch(logEntries);
    int pageCount = countPages(batch.length);
    if (pageCount > countUnusedPads()) {
      return logEntries.size() > 1
          && writeFallbackBatch(
              afterPosition,
              logEntries.subList(0, logEntries.size() / 2),
              isProviderLate,
              onDurable);
    }
    long lastPosition = afterPosition + logEntries.size();
    context.addCount(ShardMetrics.Counter.BACKUP_FALLBACK_BATCHES, 1);
    int provider = chooseProvider(isProviderLate);
    new BackupExtent(backup, afterPosition + 1, Kind.FALLBACK_BATCH)
        .writeFallbackBatch(
            batch,
            lastPosition,
            provider,
            takePads(pageCount, lastPosition),
            isDurable -> {
              if (isDurable) {
                lastDurableProvider = provider;
                evidence.recordFallbackBatch(provider, afterPosition);
                onDurable.accept(lastPosition);
              }
            });
    return true;
  }

  /**
   * Returns the next provider round-robin, preferring one that is not late. It skips the provider
   * of the last durable batch, so that a recovery sees a gap if one provider discards its batches.
   */
  private int chooseProvider(IntPredicate isProviderLate) {
    lastProvider =
        IntStream.rangeClosed(lastProvider + 1, lastProvider + PROVIDERS)
            .mapToObj(index -> index % PROVIDERS)
            .filter(provider -> provider != lastDurableProvider)
            .min(Comparator.comparing(isProviderLate::test))
            .orElseThrow();
    return lastProvider;
  }

  private List<List<Share>> takePads(int slotCount, long lastPosition) {
    var slots = new ArrayList<List<Share>>();
    for (PadExtent pads : streamUsablePads().toList()) {
      while (slots.size() < slotCount && !pads.unusedSlots.isEmpty()) {
        slots.add(pads.unusedSlots.remove());
        pads.lastCoveredPosition = Math.max(pads.lastCoveredPosition, lastPosition);
      }
    }
    return slots;
  }

  private Stream<PadExtent> streamUsablePads() {
    return padExtents.stream().filter(pads -> pads.extent.hasCompleteQuorums());
  }

  private int countUnusedPads() {
    return streamUsablePads().mapToInt(pads -> pads.unusedSlots.size()).sum();
  }

  private int getTargetPadCount() {
    return Math.clamp(
        (long) (RESERVED_BATCH_COUNT * batchPageCount.getMean()), MIN_PAD_COUNT, MAX_PAD_COUNT);
  }

  /** Counts the trailer as a page, so that the pads limit all shares of the fallback batches. */
  private int countPages(int batchBytes) {
    return BackupFormat.countPages(batchBytes, context.settings.pageBytes()) + 1;
  }
}
