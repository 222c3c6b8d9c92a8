package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request.Put.Stream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases deleted shares that recycling has not overwritten in time, and bounds the space that they
 * take. Runs one job at a time; decides on the writer thread and does I/O on the maintenance
 * thread.
 *
 * <p>Under load, all extents of a segment die within a short time and the file is recycled, so
 * there is nothing to do. Otherwise:
 *
 * <ul>
 *   <li>At half of the erasure timeout, a segment that is mostly dead is compacted, and one that is
 *       mostly live has its dead ranges zeroed in place, whichever writes less.
 *   <li>At three quarters, a free file is zeroed and unlinked, and the active one is sealed.
 *   <li>The emptiest segment is compacted while space is nearly low or dead bytes exceed live
 *       bytes.
 *   <li>The {@link SurplusSegments} are zeroed and unlinked.
 *   <li>A damaged segment is compacted as soon as none of its live shares is unreadable.
 * </ul>
 *
 * <p>Short-lived shares are not worth copying. Their segments are zeroed in place for erasure, and
 * compacted for space only once they have outlived {@link #SHORT_LIFETIME_NANOS}. Compaction writes
 * to {@link Stream#DATA}.
 */
final class Cleaner {
  private static final Logger LOG = LoggerFactory.getLogger(Cleaner.class);

  private static final long IDLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int COMPACTION_STEP_BYTES = 1 << 20;
  private static final double MAX_COMPACTED_UTILIZATION = 0.75;
  private static final int TOLERATED_DEAD_SEGMENTS = 4;
  private static final long SHORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Covers only the 2 s that a log extent lives under load, since stores wait for the space. */
  private static final long LOW_SPACE_SHORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final StorageEnvironment environment;
  private final Scheduler writer;
  private final Catalog catalog;
  private final SegmentPool pool;
  private final StreamWriters writers;
  private final List<SurplusSegments> surpluses;
  private final int segmentBytes;

  /** The earliest time of the next attempt, for each segment whose last erasure failed. */
  private final Map<Segment, Long> retryNanosBySegment = new HashMap<>();

  private boolean hasCompactionFailed;

  Cleaner(
      StorageEnvironment environment, Catalog catalog, SegmentPool pool, StreamWriters writers) {
    this.environment = environment;
    this.writer = environment.writer();
    this.catalog = catalog;
    this.pool = pool;
    this.writers = writers;
    segmentBytes = environment.settings().segmentBytes();
    surpluses =
        environment.settings().listFileSizes().stream()
            .map(fileBytes -> new SurplusSegments(pool, fileBytes, segmentBytes, writer.nanoTime()))
            .toList();
  }

  /** Starts the next job or waits; either way it is called again. */
  void startNextJob() {
    long quarterNanos = environment.settings().erasureTimeout().toNanos() / 4;
    long sealedCutoff = writer.nanoTime() - 2 * quarterNanos;
    long freeCutoff = sealedCutoff - quarterNanos;
    // Seals one call early, because each stream's thread does it asynchronously.
    writers.sealIfGarbageBefore(freeCutoff + IDLE_DELAY_NANOS);
    pool.refreshSpace();
    retryNanosBySegment.values().removeIf(retryNanos -> retryNanos - writer.nanoTime() <= 0);
    // The lock keeps the streams from recycling a segment between its selection and its job.
    synchronized (pool) {
      selectJob(sealedCutoff, freeCutoff);
    }
  }

  private void selectJob(long sealedCutoff, long freeCutoff) {
    Optional<Segment> free =
        findSegment(
                Segment.State.FREE,
                segment ->
                    pool.getRecyclableBytes(segment) == 0
                        || !segment.hasGarbage()
                        || segment.hasGarbageBefore(freeCutoff))
            .or(this::claimSurplusSegment);
    Optional<Segment> due =
        findSegment(Segment.State.SEALED, segment -> segment.hasGarbageBefore(sealedCutoff));
    // After a compaction found no space, zeroing in place goes first, since it needs none.
    Optional<Segment> victim =
        hasCompactionFailed
            ? Optional.empty()
            : due.isPresent() ? due.filter(Cleaner::isCheaperToCompact) : findVictim();
    hasCompactionFailed = false;
    if (free.isPresent()) {
      eraseGarbage(free.get(), true);
    } else if (victim.isPresent()) {
      victim.get().state = Segment.State.BUSY;
      moveChunks(victim.get(), new ArrayDeque<>(victim.get().listChunks()));
    } else if (due.isPresent()) {
      eraseGarbage(due.get(), false);
    } else {
      writer.schedule(IDLE_DELAY_NANOS, this::startNextJob);
    }
  }

  private Optional<Segment> findSegment(Segment.State state, Predicate<Segment> condition) {
    return pool.listSegments(state).stream()
        .filter(segment -> !retryNanosBySegment.containsKey(segment))
        .filter(condition)
        .findFirst();
  }

  private Optional<Segment> claimSurplusSegment() {
    return surpluses.stream()
        .flatMap(surplus -> surplus.claimSegment(writer.nanoTime()).stream())
        .findFirst();
  }

  private static boolean isCheaperToCompact(Segment segment) {
    return segment.isReadable()
        && !segment.stream.isShortLived()
        && segment.getLiveBytes() < segment.fileBytes / 2;
  }

  private boolean isExpectedToEmpty(Segment segment) {
    long lifetimeNanos =
        pool.isLowOnSpace() ? LOW_SPACE_SHORT_LIFETIME_NANOS : SHORT_LIFETIME_NANOS;
    return segment.stream.isShortLived()
        && writer.nanoTime() - segment.sealedAtNanos < lifetimeNanos;
  }

  private Optional<Segment> findVictim() {
    List<Segment> sealed =
        pool.listSegments(Segment.State.SEALED).stream()
            .filter(segment -> segment.isDamaged || !isExpectedToEmpty(segment))
            .toList();
    long liveBytes = sealed.stream().mapToLong(Segment::getLiveBytes).sum();
    long deadBytes = sealed.stream().mapToLong(segment -> segment.fileBytes).sum() - liveBytes;
    boolean needsSpace =
        pool.needsCompaction()
            || deadBytes > liveBytes + (long) TOLERATED_DEAD_SEGMENTS * segmentBytes;
    return sealed.stream()
        .filter(Segment::isReadable)
        .filter(segment -> segment.isDamaged || (needsSpace && isWorthCompacting(segment)))
        .min(Comparator.comparingDouble(Cleaner::computeUtilization));
  }

  /** Returns whether {@code segment} is compacted when the node needs space. */
  static boolean isWorthCompacting(Segment segment) {
    return computeUtilization(segment) < MAX_COMPACTED_UTILIZATION;
  }

  /**
   * Returns the live fraction of {@code segment}, counting one block for the padding that its moved
   * chunks will get, so that compaction always frees space.
   */
  private static double computeUtilization(Segment segment) {
    return (double) (segment.getLiveBytes() + StreamWriter.BLOCK_BYTES) / segment.fileBytes;
  }

  private void eraseGarbage(Segment segment, boolean unlinksFile) {
    segment.state = Segment.State.BUSY;
    Segment.Garbage garbage = segment.beginErasure();
    segment.removeDeadChunks();
    List<Chunk> liveChunks = segment.listChunks();
    environment
        .maintenance()
        .execute(
            () -> {
              try {
                SegmentSummary.eraseRangesDurably(segment, garbage.ranges(), liveChunks);
                segment.endErasure(true);
                if (unlinksFile) {
                  environment.disk().deleteFile(segment.fileNumber);
                  segment.file.close();
                  writer.execute(() -> pool.removeSegment(segment));
                }
                writer.schedule(getStepDelayNanos(), () -> finishJob(segment));
              } catch (IOException e) {
                LOG.warn("Cannot erase segment {}; check the disk", segment.fileNumber, e);
                writer.schedule(
                    IDLE_DELAY_NANOS,
                    () -> {
                      segment.endErasure(false);
                      // Grows with the failing segments, so their retries leave time for others.
                      long delayNanos = RETRY_DELAY_NANOS * (retryNanosBySegment.size() + 1);
                      retryNanosBySegment.put(segment, writer.nanoTime() + delayNanos);
                      finishJob(segment);
                    });
              }
            });
  }

  /** Returns the pause between steps: none when space is short, so that cleaning keeps up. */
  private long getStepDelayNanos() {
    return pool.needsCompaction() ? 0 : STEP_DELAY_NANOS;
  }

  private void finishJob(Segment segment) {
    segment.state = Segment.State.SEALED;
    startNextJob();
  }

  private void moveChunks(Segment segment, Deque<Chunk> remaining) {
    var step = new ArrayList<Chunk>();
    int stepBytes = 0;
    while (!remaining.isEmpty() && stepBytes < COMPACTION_STEP_BYTES) {
      Chunk chunk = remaining.removeFirst();
      if (chunk.liveShareCount > 0) {
        step.add(chunk);
        stepBytes += chunk.getLength();
      }
    }
    if (step.isEmpty() || hasCompactionFailed) {
      writer.schedule(hasCompactionFailed ? IDLE_DELAY_NANOS : 0, () -> finishJob(segment));
      return;
    }
    environment
        .maintenance()
        .execute(
            () -> {
              var appends = new ArrayList<Append>();
              step.forEach(chunk -> readLiveShares(chunk, appends::add));
              // Submits the appends from the writer thread, so that they share one commit.
              writer.execute(
                  () -> {
                    StreamWriter data = writers.getWriter(Stream.DATA);
                    appends.forEach(data::appendDurably);
                    data.runAfterAppends(
                        () ->
                            writer.schedule(
                                getStepDelayNanos(), () -> moveChunks(segment, remaining)));
                  });
            });
  }

  private void readLiveShares(Chunk chunk, Consumer<Append> output) {
    SequencedMap<Label, byte[]> shares = catalog.readLiveShares(chunk);
    if (!shares.isEmpty()) {
      output.accept(
          new Append(
              Append.createPut(chunk.owner, chunk.extent, shares),
              chunk,
              failure -> hasCompactionFailed |= failure != null));
    }
  }
}
