package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.ratis.StateMachineDriver.Capture;
import com.vadelma.vault.consensus.transport.Threads;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes checkpoints and purges the log of one {@link RatisMember}, on a thread of its own.
 *
 * <p>A checkpoint is due once the log has grown by the configured interval and by an eighth of the
 * last checkpoint, which bounds both the bytes written and the replay at a restart. A leader keeps
 * the log that a live follower still needs, so that its catch-up is not overtaken by the next
 * checkpoint.
 *
 * <p>Once per erasure period the whole log expires, however short it is: its open segment is
 * closed, a checkpoint covers it, and it is erased. A follower delays that by at most one period.
 */
public final class Checkpointer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration DISK_FULL_DELAY = Duration.ofSeconds(2);

  /** Bounds the log that is kept for a follower, in checkpoint intervals. */
  private static final int MAX_RETAINED_INTERVAL_COUNT = 32;

  private final ConsensusConfig config;
  private final long intervalBytes;
  private final Duration erasurePeriod;
  private final GroupStorage storage;
  private final ImmutableFiles files;
  private final RatisMember member;
  private final StateMachineDriver driver;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Thread thread;
  private volatile boolean isCheckpointRequested;
  private volatile boolean isClosed;
  private long checkpointedBytes;
  private long expiredIndex = -1;
  private long nextExpiryNanos;
  private long unretainedNanos = System.nanoTime();
  private int retainedIntervalCount;

  public Checkpointer(
      ConsensusConfig config,
      GroupStorage storage,
      RatisMember member,
      StateMachineDriver driver,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.config = config;
    intervalBytes = config.checkpointIntervalBytes();
    erasurePeriod = config.getErasurePeriod();
    // The first expiry is due one period after the last checkpoint, not after this start, so that
    // frequent restarts cannot postpone the erasure.
    nextExpiryNanos =
        System.nanoTime()
            + TimeUnit.NANOSECONDS.convert(erasurePeriod.minus(storage.getCheckpointAge()));
    this.storage = storage;
    files = new ImmutableFiles(storage);
    this.member = member;
    this.driver = driver;
    this.fatalErrorHandler = fatalErrorHandler;
    thread = Threads.startDaemon("raft-checkpoint-" + storage.shard(), this::runLoop);
  }

  /** Asks for a checkpoint that replaces a damaged one. */
  public void requestCheckpoint() {
    isCheckpointRequested = true;
  }

  /** Abandons a checkpoint in progress, and waits until the thread has ended. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      throw new IOException("interrupted while waiting for " + thread.getName(), e);
    }
  }

  private void runLoop() throws InterruptedException {
    while (!isClosed) {
      Thread.sleep(CHECK_INTERVAL);
      try {
        files.checkSegments(member.getLog().getLastCommittedIndex());
        expireLog();
        if (isCheckpointDue() && isStartAllowed()) {
          writeCheckpoint();
        }
        purgeLog();
      } catch (IOException | ExecutionException | RuntimeException e) {
        if (isClosed || !member.isHealthy()) {
          return;
        } else if (!GroupStorage.isDiskFull(e)) {
          fatalErrorHandler.accept(e);
          return;
        }
        LOG.warn(
            "shard {}: no space for a checkpoint in {}; free disk space",
            storage.shard(),
            storage.root());
        Thread.sleep(DISK_FULL_DELAY);
      }
    }
  }

  private void expireLog() {
    if (System.nanoTime() - nextExpiryNanos >= 0) {
      nextExpiryNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(erasurePeriod);
      OpenLogSegment.closeSegment(member.getLog());
      expiredIndex = Long.MAX_VALUE;
    }
    // Limits the index to the end of the log, which a new leader may have truncated.
    expiredIndex = Math.min(expiredIndex, member.getLog().getNextIndex() - 1);
  }

  private long getCheckpointIndex() {
    SnapshotInfo checkpoint = member.getStateMachine().getLatestSnapshot();
    return checkpoint == null ? -1 : checkpoint.getIndex();
  }

  private boolean isCheckpointDue() {
    long newBytes = member.getStateMachine().getAppliedBytes() - checkpointedBytes;
    // No checkpoint is written while the state is ahead of the committed log, as it can be after a
    // repair has discarded entries.
    boolean isStateInLog = driver.getSubmittedIndex() <= member.getLog().getLastCommittedIndex();
    return isStateInLog
        && (isCheckpointRequested
            || files.isCheckpointLost()
            || (getCheckpointIndex() < expiredIndex && driver.getAppliedIndex() >= expiredIndex)
            || newBytes
                >= CheckpointSchedule.computeDueBytes(
                    intervalBytes, storage.getCheckpointFile().toFile().length()));
  }

  private boolean isStartAllowed() {
    return isCheckpointRequested
        || CheckpointSchedule.allowsStart(
            config.getDesiredMembers(storage.shard()),
            config.gatewayName(),
            storage.getCheckpointFile().toFile().length(),
            erasurePeriod.dividedBy(4),
            System.currentTimeMillis());
  }

  private void writeCheckpoint() throws IOException, InterruptedException, ExecutionException {
    long appliedBytes = member.getStateMachine().getAppliedBytes();
    Path temporaryFile = storage.getTemporaryCheckpointFile();
    try (var channel =
        FileChannel.open(temporaryFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      Capture capture = driver.captureCheckpoint().get();
      CheckpointFile.writeDurably(channel, capture.header(), capture.checkpoint());
      storage.publishCheckpointDurably(temporaryFile);
      files.recordCheckpoint();
      member.getStateMachine().setCheckpointEntry(capture.header().lastEntry());
    } finally {
      FileEraser.eraseRecursively(temporaryFile);
    }
    checkpointedBytes = appliedBytes;
    isCheckpointRequested = false;
    retainedIntervalCount++;
  }

  private void purgeLog() throws IOException, InterruptedException, ExecutionException {
    NavigableMap<Long, Path> segments = storage.listClosedSegments(computePurgeLimit());
    if (segments.isEmpty()) {
      return;
    }
    files.removeSegments(segments.lastKey());
    for (Path segment : segments.values()) {
      storage.retainForErasure(segment);
    }
    member.getStateMachine().setLastPurgedEntry(member.getLog().getTermIndex(segments.lastKey()));
    // Purges up to the end of a closed segment, not up to the limit. Ratis ignores an index that it
    // was given before, even if it could purge nothing then.
    member.getLog().purge(segments.lastKey()).get();
    storage.eraseRetainedFiles();
  }

  private long computePurgeLimit() {
    long checkpointIndex = getCheckpointIndex();
    long limit = checkpointIndex;
    Duration retainedTime = Duration.ofNanos(System.nanoTime() - unretainedNanos);
    if (retainedIntervalCount <= MAX_RETAINED_INTERVAL_COUNT
        && retainedTime.compareTo(erasurePeriod) < 0) {
      for (FollowerAppender appender : member.getAppenders()) {
        limit = Math.min(limit, appender.getPurgeLimit(checkpointIndex));
      }
    }
    if (limit == checkpointIndex) {
      retainedIntervalCount = 0;
      unretainedNanos = System.nanoTime();
    }
    // Keeps the entries that this Ratis server has not applied. A reopened server reads them again,
    // even if the checkpoint covers them.
    return Math.min(limit, member.getStateMachine().getLastAppliedTermIndex().getIndex());
  }
}
