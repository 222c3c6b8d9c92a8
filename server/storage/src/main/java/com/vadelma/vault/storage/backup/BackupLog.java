package com.vadelma.vault.storage.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.storage.backup.BackupHost.Event;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Backs up the tail's log entries, and tracks two positions.
 *
 * <pre>
 * recoverable  a recovery would restore it: the closing share of a batch that ends there is durable
 * proven       a recovery would notice that one provider has lost it
 * </pre>
 *
 * A lost last batch looks like a crash during its write. So a position is proven only once two
 * providers hold a <em>marker</em> that names it, and that was sent after it became recoverable.
 *
 * <p>A batch leaves at a tick whenever there are new entries, whether or not a write waits. It has
 * all entries after the recoverable position, so the batch after a late one replaces it.
 */
final class BackupLog {
  static final int PROVING_PROVIDER_COUNT = 2;

  /** Bounds the pads that are wasted while all providers are late. */
  private static final int MAX_BATCHES_IN_FLIGHT = 3;

  /** Each provider may fail one batch in a row before batches are spaced. */
  private static final int MAX_IMMEDIATE_FAILURES = 4;

  private static final long MARKER_RETRY_NANOS = MILLISECONDS.toNanos(100);

  private final BackupContext context;
  private final BackupTail tail;
  private final SegmentWriter segments;
  private final PadSupply pads;
  private final Backoff batchBackoff;
  private final Backoff markerBackoff;
  private final ArrayDeque<Waiter> recoveryWaiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> proofWaiters = new ArrayDeque<>();

  /** When this leader applied the last of the entries after the recoverable position. */
  private final LongArrayFIFOQueue applyNanos = new LongArrayFIFOQueue();

  /** By provider, the highest position that one of its durable markers names. */
  private final long[] markedPositions = new long[Membership.PROVIDER_COUNT];

  private long recoverablePosition;
  private long provenPosition;
  private long timedPosition;
  private long sentPosition;
  private int batchesInFlight;
  private int consecutiveFailureCount;
  private long lastBatchNanos;
  private long lastMarkerNanos;
  private boolean isStopped = true;
  private boolean isAwaitingPads;

  /** A complete full backup that the next markers must prove. */
  private @Nullable UnprovenBackup unprovenBackup;

  private record Waiter(long position, Runnable action) {}

  private record UnprovenBackup(LogPosition end, Runnable onProven, Set<Integer> markedProviders) {}

  BackupLog(BackupContext context) {
    this.context = context;
    tail = context.tail;
    segments = new SegmentWriter(context);
    pads = new PadSupply(context, this::onPadsReady);
    batchBackoff = new Backoff(context);
    markerBackoff = new Backoff(context);
  }

  /** Call it once the directory has applied all entries of earlier leaders. */
  void start() {
    isStopped = false;
    recoverablePosition = tail.getConfirmation().position();
    provenPosition = recoverablePosition;
    sentPosition = recoverablePosition;
    timedPosition = tail.getPosition();
    segments.setMaxInheritedStart(tail.getPosition() + 1);
  }

  /** While the log is stopped, only a full backup can continue the backup. */
  void setStopped(boolean stopped) {
    isStopped = stopped;
  }

  boolean isInterrupted() {
    return isStopped || !tail.hasEntriesAfter(recoverablePosition);
  }

  long getRecoverablePosition() {
    return recoverablePosition;
  }

  long getProvenPosition() {
    return provenPosition;
  }

  /** Notes the time of the entries that have been applied since the last call. */
  void recordNewEntries() {
    for (; !isInterrupted() && timedPosition < tail.getPosition(); timedPosition++) {
      applyNanos.enqueue(context.nanoTime());
    }
    if (timedPosition < tail.getPosition()) {
      applyNanos.clear();
      timedPosition = tail.getPosition();
    }
  }

  /** Returns the age of the oldest entry that is not recoverable; the maximum if it is unknown. */
  long getLagNanos() {
    recordNewEntries();
    long missingCount = tail.getPosition() - recoverablePosition;
    if (missingCount > applyNanos.size()) {
      return Long.MAX_VALUE;
    }
    while (applyNanos.size() > missingCount) {
      applyNanos.dequeueLong();
    }
    return missingCount == 0 ? 0 : context.nanoTime() - applyNanos.firstLong();
  }

  /** Runs {@code action} once everything applied so far is recoverable. */
  void awaitRecoverable(Runnable action) {
    recoveryWaiters.add(new Waiter(tail.getPosition(), action));
    releaseWaiters();
  }

  void awaitProof(Runnable action) {
    proofWaiters.add(new Waiter(tail.getPosition(), action));
    releaseWaiters();
  }

  private void releaseWaiters() {
    while (!recoveryWaiters.isEmpty()
        && recoveryWaiters.element().position <= recoverablePosition) {
      recoveryWaiters.remove().action.run();
    }
    while (!proofWaiters.isEmpty() && proofWaiters.element().position <= provenPosition) {
      proofWaiters.remove().action.run();
    }
  }

  /** Returns whether a new entry would be proven even if one more provider falls silent. */
  boolean canProveNewEntry() {
    return !isInterrupted()
        && segments.countAvailableProviders() > PROVING_PROVIDER_COUNT
        && pads.hasEnoughPads(countBacklogCells());
  }

  /** Counts no further than a few batches, so that a long backlog costs no more. */
  private int countBacklogCells() {
    return countCells(findBatchEnd(4 * PadSupply.MAX_EXTENT_CELLS));
  }

  private int countCells(long lastPosition) {
    long byteCount = 0;
    for (long position = recoverablePosition + 1; position <= lastPosition; position++) {
      byteCount += tail.getEntryBytes(position).length;
    }
    int entryCount = (int) (lastPosition - recoverablePosition);
    return entryCount == 0 ? 0 : BackupFormat.countCells(entryCount, byteCount);
  }

  /** Returns the last position of the longest batch with at most {@code maxCells}, or one entry. */
  private long findBatchEnd(int maxCells) {
    long position = recoverablePosition;
    long byteCount = 0;
    while (position < tail.getPosition()) {
      byteCount += tail.getEntryBytes(position + 1).length;
      int entryCount = (int) (position + 1 - recoverablePosition);
      if (entryCount > 1 && BackupFormat.countCells(entryCount, byteCount) > maxCells) {
        break;
      }
      position++;
    }
    return position;
  }

  void runTick() {
    getLagNanos();
    boolean isLate = context.nanoTime() - lastBatchNanos > segments.getLateNanos();
    if (batchesInFlight == 0
        || sentPosition <= recoverablePosition
        || (isLate && batchesInFlight < MAX_BATCHES_IN_FLIGHT)) {
      sendBatch();
    }
    if (isInterrupted()) {
      pads.renewPads(0, 0);
    } else {
      pads.renewPads(countBacklogCells(), countCells(findBatchEnd(0)));
    }
    boolean lacksProof = provenPosition < recoverablePosition || unprovenBackup != null;
    if (lacksProof
        && context.nanoTime() - lastMarkerNanos > MARKER_RETRY_NANOS + segments.getLateNanos()
        && markerBackoff.allowsAttempt()
        && segments.countAvailableProviders() >= PROVING_PROVIDER_COUNT) {
      markerBackoff.recordFailure();
      sendMarkers(SegmentWriter.NO_PROVIDER);
    }
  }

  private void onPadsReady() {
    if (isAwaitingPads) {
      sendBatch();
    }
  }

  private void sendBatch() {
    isAwaitingPads = false;
    if (isInterrupted()
        || recoverablePosition == tail.getPosition()
        || !batchBackoff.allowsAttempt()) {
      return;
    }
    int availableCells = pads.getLargestRun();
    long lastPosition = findBatchEnd(Math.min(availableCells, PadSupply.MAX_EXTENT_CELLS));
    int cellCount = countCells(lastPosition);
    isAwaitingPads = cellCount > availableCells;
    int provider =
        isAwaitingPads
            ? SegmentWriter.NO_PROVIDER
            : segments.selectClosingProvider(recoverablePosition + 1);
    if (provider != SegmentWriter.NO_PROVIDER) {
      writeBatch(provider, lastPosition, cellCount);
    }
  }

  private void writeBatch(int provider, long lastPosition, int cellCount) {
    List<byte[]> entries = new ArrayList<>();
    for (long position = recoverablePosition + 1; position <= lastPosition; position++) {
      entries.add(tail.getEntryBytes(position));
    }
    boolean isWholeTail = lastPosition == tail.getPosition();
    PadSupply.TakenPads taken = pads.takePads(cellCount, lastPosition);
    var header =
        new ItemHeader(
            context.host.getTerm(),
            context.getKeyGeneration(),
            tail.getLogPosition(recoverablePosition),
            tail.getLogPosition(lastPosition),
            recoverablePosition,
            isWholeTail ? System.currentTimeMillis() : estimateCompleteMillis(),
            BackupFormat.countParts(cellCount),
            taken.range());
    context.host.countEvents(Event.CELL, cellCount);
    context.host.countEvents(Event.REPEATED_BATCH, sentPosition > recoverablePosition ? 1 : 0);
    sentPosition = lastPosition;
    lastBatchNanos = context.nanoTime();
    batchesInFlight++;
    segments.writeBatch(
        provider,
        header,
        BackupFormat.encodeBatch(entries, cellCount),
        taken,
        isDurable -> {
          batchesInFlight--;
          if (isDurable) {
            onBatchDurable(provider, lastPosition, isWholeTail);
          } else if (++consecutiveFailureCount > MAX_IMMEDIATE_FAILURES) {
            batchBackoff.recordFailure();
          }
        });
  }

  /** Returns a wall clock time before which no entry that is not recoverable was applied. */
  private long estimateCompleteMillis() {
    long lagNanos = getLagNanos();
    return lagNanos == Long.MAX_VALUE
        ? ItemHeader.UNKNOWN_TIME_MILLIS
        : System.currentTimeMillis() - NANOSECONDS.toMillis(lagNanos) - 1;
  }

  private void onBatchDurable(int provider, long lastPosition, boolean isWholeTail) {
    consecutiveFailureCount = 0;
    batchBackoff.reset();
    if (lastPosition > recoverablePosition) {
      // The closing provider needs a marker only if the others are too slow for a proof.
      int skippedProvider =
          provenPosition < recoverablePosition ? SegmentWriter.NO_PROVIDER : provider;
      recoverablePosition = lastPosition;
      sendMarkers(skippedProvider);
      releaseWaiters();
      if (!isWholeTail && sentPosition <= lastPosition) {
        sendBatch();
      }
    }
  }

  private void sendMarkers(int skippedProvider) {
    UnprovenBackup backup = unprovenBackup;
    long position = recoverablePosition;
    LogPosition end;
    if (backup != null && backup.end.position() >= position) {
      end = backup.end;
    } else if (tail.hasEntriesAfter(position)) {
      end = tail.getLogPosition(position);
    } else {
      return;
    }
    lastMarkerNanos = context.nanoTime();
    var header =
        new ItemHeader(
            context.host.getTerm(),
            context.getKeyGeneration(),
            end,
            end,
            end.position(),
            ItemHeader.UNKNOWN_TIME_MILLIS,
            0,
            null);
    segments.writeMarkers(
        header, skippedProvider, provider -> onMarkerDurable(provider, position, backup));
  }

  private void onMarkerDurable(int provider, long position, @Nullable UnprovenBackup backup) {
    markedPositions[provider] = Math.max(markedPositions[provider], position);
    long[] sorted = Arrays.stream(markedPositions).sorted().toArray();
    if (sorted[sorted.length - PROVING_PROVIDER_COUNT] > provenPosition) {
      provenPosition = sorted[sorted.length - PROVING_PROVIDER_COUNT];
      markerBackoff.reset();
      releaseWaiters();
    }
    if (backup != null
        && backup.markedProviders.add(provider)
        && backup.markedProviders.size() == PROVING_PROVIDER_COUNT) {
      unprovenBackup = null;
      markerBackoff.reset();
      backup.onProven.run();
    }
  }

  /** Starts a new segment and new pads, so that a full backup from now makes the old garbage. */
  void onFullBackupStarted() {
    segments.closeSegmentUpTo(Long.MAX_VALUE);
    pads.retireUsedPads();
  }

  /** Sends the markers that prove a complete full backup. */
  void proveFullBackup(LogPosition end, Runnable onProven) {
    context.fullBackupCount++;
    segments.closeSegmentUpTo(end.position());
    unprovenBackup = new UnprovenBackup(end, onProven, new HashSet<>());
    sendMarkers(SegmentWriter.NO_PROVIDER);
  }

  /** Relies on a full backup only now, because a later leader deletes an unconfirmed one. */
  void onFullBackupConfirmed(long position) {
    recoverablePosition = Math.max(recoverablePosition, position);
    provenPosition = Math.max(provenPosition, position);
    releaseWaiters();
  }
}
