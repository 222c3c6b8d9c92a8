package com.vadelma.vault.engine.failover;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.DirectoryListener;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.BlockCache;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Owns a replica's cache, which outlives its leaders, and is both ends of the stream that copies a
 * leader's pinned blocks, and the unpinned ones that requests use, to its successor. The methods of
 * {@link WarmState} are thread-safe; the others need the shard thread.
 *
 * <p>While no leader uses the cache, it follows the directory here, and drops each block that is
 * removed or leaves the window. So its {@link CopyMark} stays true whatever happens to the stream.
 *
 * <p>A successor uses an update only once it has applied the log entry that the leader had applied,
 * in the same epoch. Both then share one history, in which a number names the same block unless a
 * later log entry has removed it. A missing update ends the stream.
 */
public final class CacheReplicator implements WarmState, DirectoryListener {
  /** A follower that is cut off applies no deletes, so it drops its copy after this silence. */
  public static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Bounds a task of each shard thread, and a message to about 1 MB. */
  private static final int MAX_UPDATE_BLOCKS = 1000;

  /** With this many updates waiting for the log, the latest is not acknowledged. */
  private static final int MAX_QUEUED_UPDATES = 16;

  /** A replica counts as warm if its refill would read at most this many steps and log cells. */
  private static final int MAX_WARM_STEPS = 8192;

  private static final int MAX_WARM_CELLS = 16_384;

  private final Scheduler scheduler;
  private final BlockCache cache = new BlockCache();
  private final RemovalHistory removals = new RemovalHistory();
  private final Queue<BlockUpdate> queuedUpdates = new ArrayDeque<>();
  private CompletableFuture<Boolean> acknowledgement = new CompletableFuture<>();
  private ShardDirectory directory;
  private CopyMark mark = CopyMark.NONE;
  private boolean isLeading;

  /** Gives the mark while a leader uses the cache. */
  private @Nullable Supplier<CopyMark> leaderMark;

  /** 0 until a log entry has been applied to {@link #directory}. */
  private long appliedEpoch;

  private long appliedSequence;

  /** The stream that this replica sends or receives, or 0. */
  private long streamId;

  private long nextIndex;
  private CopyMark sentMark = CopyMark.NONE;
  private boolean hasSentFirstUses;
  private long lastUpdateNanos;
  private boolean isTimerScheduled;
  private volatile boolean isWarm = true;
  private volatile boolean isCatchingUp;

  public CacheReplicator(Scheduler scheduler, ShardDirectory directory) {
    this.scheduler = scheduler;
    this.directory = directory;
    directory.setListener(this);
  }

  public BlockCache getCache() {
    return cache;
  }

  public CopyMark getMark() {
    return leaderMark == null ? mark : mark.merge(leaderMark.get());
  }

  /** Follows a directory from a checkpoint, which may have skipped removals. No leader may run. */
  public void replaceDirectory(ShardDirectory restored) {
    directory = restored;
    directory.setListener(this);
    appliedEpoch = 0;
    dropCopy();
  }

  /** Updates that are queued still apply, since the log entries that they need may be committed. */
  public void startLeading() {
    isLeading = true;
    isCatchingUp = false;
    streamId = 0;
  }

  /**
   * Hands the cache to a leader whose epoch has begun, and which then follows the directory itself.
   *
   * @param progress gives how far that leader has completed the cache
   * @return the mark after which the leader must read
   */
  public CopyMark adoptCopy(Supplier<CopyMark> progress) {
    // The directory drops a slot once all stored blocks are repaired, and nobody retries it then.
    if (cache.getMissingSlots().stream()
        .anyMatch(slot -> directory.getDamage().findState(slot) == null)) {
      dropCopy();
    }
    leaderMark = progress;
    return mark;
  }

  /** Must follow the stop of each leader. Its pinned blocks stay, for this replica's next one. */
  public void stopLeading() {
    mark = getMark();
    leaderMark = null;
    isLeading = false;
    cache.removeAwaitedBlocks();
    // The leader has followed the directory itself, so the history lacks its removals.
    removals.restartAfter(appliedSequence);
    directory.setListener(this);
    endStream();
    restartSilenceTimer();
  }

  @Override
  public void onBlockRemoved(int block) {
    cache.removeBlock(block);
    removals.addRemoval(block, appliedSequence + 1);
  }

  @Override
  public void onBlockUnpinned(int block) {
    cache.removeBlock(block);
  }

  /** Must follow each log entry that the directory did not ignore. */
  public void onLogEntryApplied(LogEntry entry) {
    if (entry.epoch() != appliedEpoch) {
      removals.restartAfter(entry.sequence());
    }
    appliedEpoch = entry.epoch();
    appliedSequence = entry.sequence();
    applyQueuedUpdates();
  }

  @Override
  public boolean isWarm() {
    return isWarm;
  }

  @Override
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  public void setCatchingUp(boolean isCatchingUp) {
    this.isCatchingUp = isCatchingUp;
  }

  @Override
  public CompletableFuture<Update> takeUpdate(long id, long index) {
    return CompletableFuture.supplyAsync(() -> createUpdate(id, index), scheduler);
  }

  private Update createUpdate(long id, long index) {
    checkStream(isLeading, "this replica does not lead");
    advanceStream(id, index);
    if (index == 0) {
      cache.markAllUnsent();
      hasSentFirstUses = false;
    }
    var blocks = new ArrayList<BlockUpdate.Block>();
    boolean hasBacklog =
        cache.takeUnsentBlocks(
            MAX_UPDATE_BLOCKS,
            cached ->
                blocks.add(
                    new BlockUpdate.Block(
                        cached.getBlock(), cached.getRequiredValue(), cached.getMissingSlots())));
    CopyMark updateMark = hasBacklog ? CopyMark.NONE : getMark();
    // An empty update delays the next one, and a refill shows the last mark to the providers. So
    // rounds without a real block must count too.
    boolean isEmpty = blocks.isEmpty() && updateMark.equals(sentMark);
    sentMark = updateMark;
    var uses = new ArrayList<BlockUpdate.Use>();
    // For the same reason, later uses do not decide when an update leaves.
    hasSentFirstUses |=
        !cache.takeUsedBlocks(
            MAX_UPDATE_BLOCKS - blocks.size(),
            (value, block) -> uses.add(new BlockUpdate.Use(block, value)));
    var update =
        new BlockUpdate(
            id,
            index,
            appliedEpoch,
            appliedSequence,
            updateMark,
            cache.getCapacityBytes(),
            blocks,
            uses);
    return new Update(isEmpty, hasBacklog || !hasSentFirstUses, update::encodeUpdate);
  }

  @Override
  public CompletableFuture<?> receiveUpdate(byte[] bytes) {
    return CompletableFuture.completedFuture(bytes)
        .thenApply(BlockUpdate::decodeUpdate)
        .thenComposeAsync(this::queueUpdate, scheduler);
  }

  private CompletableFuture<Boolean> queueUpdate(BlockUpdate update) {
    checkStream(!isLeading, "this replica leads");
    checkStream(isUsable(update), "this replica is in another epoch, or too far ahead");
    checkStream(queuedUpdates.size() < MAX_QUEUED_UPDATES, "this replica lags behind the log");
    advanceStream(update.streamId(), update.index());
    restartSilenceTimer();
    queuedUpdates.add(update);
    acknowledgement = new CompletableFuture<>();
    applyQueuedUpdates();
    return acknowledgement;
  }

  private boolean isUsable(BlockUpdate update) {
    return appliedEpoch != 0
        && update.epoch() == appliedEpoch
        && removals.isCompleteAfter(update.sequence());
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
      if (!isUsable(queuedUpdates.element())) {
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

  private void applyUpdate(BlockUpdate update) {
    cache.setCapacityBytes(update.capacityBytes());
    for (BlockUpdate.Use use : update.uses()) {
      if (!directory.isPinned(use.number())
          && !removals.wasRemovedAfter(use.number(), update.sequence())) {
        cache.restoreUse(use.number(), use.value());
      }
    }
    for (BlockUpdate.Block block : update.blocks()) {
      if (directory.isPinned(block.number())
          && !removals.wasRemovedAfter(block.number(), update.sequence())) {
        cache.restoreBlock(block.number(), block.value(), block.missingSlots());
      }
    }
    mark = mark.merge(update.mark());
  }

  private void restartSilenceTimer() {
    lastUpdateNanos = scheduler.nanoTime();
    if (!isTimerScheduled) {
      dropCopyIfSilent();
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

  /** Empties the cache. No leader may run. */
  public void dropCopy() {
    cache.clear();
    mark = CopyMark.NONE;
    endStream();
    updateWarmFlag();
  }

  private void endStream() {
    streamId = 0;
    queuedUpdates.clear();
    acknowledgement.complete(true);
  }

  private void updateWarmFlag() {
    CopyMark current = getMark();
    long stepCount =
        directory.getStepCount() - Math.max(current.step(), directory.getWindowStart());
    long cellCount =
        Math.min(
            (directory.getLogEndOffset() - current.logOffset()) / StoredArray.SHARE_BYTES,
            directory.getMaxLogAgeCells());
    isWarm = stepCount <= MAX_WARM_STEPS && cellCount <= MAX_WARM_CELLS;
  }
}
