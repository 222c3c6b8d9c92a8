package com.vadelma.vault.shard.records;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a replica's {@link PoolCopy} in step with its directory, and is both ends of the stream
 * that carries a leader's copy to its successor. The methods of {@link WarmState} are thread-safe;
 * the others need the shard thread.
 *
 * <p>A successor uses an update only once it has applied the log entry that the leader had applied,
 * in the same epoch. Both then share one history, in which a slot and a version name one body. It
 * keeps the entries that are still live, and a missing update ends the stream.
 */
public final class PoolReplicator implements WarmState {
  /** A follower that is cut off applies no deletes, so it drops its copy after this silence. */
  public static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  static final int MAX_UPDATE_ENTRIES = 1024;
  static final int MAX_UPDATE_BYTES = 1 << 20;

  /** With this many updates waiting for the log, the latest is not acknowledged. */
  static final int MAX_QUEUED_UPDATES = 16;

  /** A replica without a copy counts as warm up to this window, in chunks of a refill. */
  private static final int MAX_WARM_CHUNKS = 2;

  private final Scheduler scheduler;
  private final int maxWarmWindowPages;
  private final PoolCopy copy = new PoolCopy();
  private final Queue<PoolUpdate> queuedUpdates = new ArrayDeque<>();
  private CompletableFuture<Boolean> acknowledgement = new CompletableFuture<>();
  private Directory directory;
  private boolean isLeading;

  /** 0 until a log entry has been applied to {@link #directory}. */
  private long appliedEpoch;

  private long appliedSequence;

  /** The stream that this replica sends or receives, or 0. */
  private long streamId;

  private long nextIndex;
  private long lastUpdateNanos;
  private long lastCoverageNanos;
  private boolean isTimerScheduled;
  private volatile boolean isWarm = true;

  public PoolReplicator(Scheduler scheduler, Directory directory, int refillChunkPages) {
    this.scheduler = scheduler;
    this.directory = directory;
    maxWarmWindowPages = MAX_WARM_CHUNKS * refillChunkPages;
    copy.followRemovals(directory.getRecords(), directory.getPages());
  }

  public PoolCopy getCopy() {
    return copy;
  }

  /** Follows a directory from a checkpoint, which may have skipped deletes. */
  public void replaceDirectory(Directory restored) {
    directory = restored;
    copy.followRemovals(directory.getRecords(), directory.getPages());
    appliedEpoch = 0;
    dropCopy();
  }

  /** Keeps the copy only if it came from another replica. */
  public void startLeading() {
    stopLeading();
    isLeading = true;
    endStream();
  }

  public void stopLeading() {
    if (isLeading) {
      isLeading = false;
      dropCopy();
    }
  }

  /** Call it for each log entry that the directory did not ignore. */
  public void onLogEntryApplied(LogEntry logEntry) {
    appliedEpoch = logEntry.epoch();
    appliedSequence = logEntry.sequence();
    // A quarantined page returns to the window at another position.
    if (logEntry.commands().contains(new Command.QuarantinePage(copy.getCoveredSlot()))) {
      copy.setCoveredSlot(Slots.NONE);
    }
    applyQueuedUpdates();
  }

  @Override
  public boolean isWarm() {
    return isWarm;
  }

  @Override
  public CompletableFuture<Update> takeUpdate(long id, long index) {
    return CompletableFuture.supplyAsync(() -> createUpdate(id, index), scheduler);
  }

  private Update createUpdate(long id, long index) {
    checkStream(isLeading, "this replica does not lead");
    advanceStream(id, index);
    if (index == 0) {
      copy.restartStream();
    }
    var entries = new ArrayList<PoolCopy.Entry>();
    boolean hasBacklog = copy.takeUnsentEntries(MAX_UPDATE_ENTRIES, MAX_UPDATE_BYTES, entries);
    long coveredSlot = hasBacklog ? Slots.NONE : copy.getCoveredSlot();
    var update = new PoolUpdate(id, index, appliedEpoch, appliedSequence, coveredSlot, entries);
    return new Update(entries.isEmpty(), hasBacklog, update::encodeUpdate);
  }

  @Override
  public CompletableFuture<?> receiveUpdate(byte[] bytes) {
    PoolUpdate update = PoolUpdate.decodeUpdate(bytes);
    return CompletableFuture.completedFuture(update).thenComposeAsync(this::queueUpdate, scheduler);
  }

  private CompletableFuture<Boolean> queueUpdate(PoolUpdate update) {
    checkStream(!isLeading, "this replica leads");
    checkStream(update.epoch() == appliedEpoch, "this replica is in another epoch");
    checkStream(queuedUpdates.size() < MAX_QUEUED_UPDATES, "this replica lags behind the log");
    advanceStream(update.streamId(), update.index());
    lastUpdateNanos = scheduler.nanoTime();
    if (!isTimerScheduled) {
      dropCopyIfSilent();
    }
    queuedUpdates.add(update);
    acknowledgement = new CompletableFuture<>();
    applyQueuedUpdates();
    return acknowledgement;
  }

  private void advanceStream(long id, long index) {
    checkStream(index == 0 || (id == streamId && index == nextIndex), "an update is missing");
    streamId = id;
    nextIndex = index + 1;
  }

  /** Fails the caller's future; the exception does not reach the scheduler. */
  private static void checkStream(boolean condition, String reason) {
    if (!condition) {
      throw new IllegalStateException("the stream must start again, because " + reason);
    }
  }

  private void applyQueuedUpdates() {
    while (!queuedUpdates.isEmpty()) {
      if (queuedUpdates.element().epoch() != appliedEpoch) {
        endStream();
      } else if (queuedUpdates.element().sequence() <= appliedSequence) {
        applyUpdate(queuedUpdates.remove());
      } else {
        break;
      }
    }
    if (queuedUpdates.size() < MAX_QUEUED_UPDATES) {
      acknowledgement.complete(true);
    }
    updateWarmFlag();
  }

  private void applyUpdate(PoolUpdate update) {
    for (PoolCopy.Entry entry : update.entries()) {
      if (entry.isLive(directory.getRecords())) {
        copy.addEntry(entry);
      }
    }
    if (update.coveredSlot() != Slots.NONE) {
      copy.setCoveredSlot(update.coveredSlot());
      lastCoverageNanos = scheduler.nanoTime();
    }
  }

  private void dropCopyIfSilent() {
    long remainingNanos = lastUpdateNanos + SILENCE_TIMEOUT_NANOS - scheduler.nanoTime();
    isTimerScheduled = remainingNanos > 0;
    if (isTimerScheduled) {
      scheduler.schedule(remainingNanos, this::dropCopyIfSilent);
    } else if (!isLeading) {
      dropCopy();
    }
  }

  /** Makes the next leader of this replica read the whole window. */
  public void dropCopy() {
    copy.clear();
    endStream();
    updateWarmFlag();
  }

  private void endStream() {
    streamId = 0;
    queuedUpdates.clear();
    acknowledgement.complete(true);
  }

  private void updateWarmFlag() {
    boolean isRecent =
        isLeading || scheduler.nanoTime() - lastCoverageNanos < SILENCE_TIMEOUT_NANOS;
    isWarm =
        (copy.getCoveredSlot() != Slots.NONE && isRecent)
            || directory.getPages().getRecentlyRetiredCount() <= maxWarmWindowPages;
  }
}
