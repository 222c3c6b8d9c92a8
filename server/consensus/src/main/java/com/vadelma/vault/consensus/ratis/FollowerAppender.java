package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.ratis.AppendPipeline.SentRequest;
import com.vadelma.vault.consensus.transport.PeerConnection;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Replicates the leader's log to one follower, on a thread of its own. Requests are pipelined while
 * commits depend on this follower or it is distant; otherwise it gets one batch at a time.
 *
 * <p>Unlike the appenders of Ratis it does not assume that a follower keeps what it acknowledged:
 * after a lost connection or a rejected request it forgets the match index, and goes back as far as
 * the follower asks. A follower that needs purged entries is told to download the checkpoint.
 */
public final class FollowerAppender extends LogAppenderBase {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(80);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** Followers learn the commit index this often, and so apply entries in batches. */
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(20);

  /**
   * The least time from sending a batch that commits without this follower to the next. It then
   * gets fewer, larger batches, and a stall of a faster follower delays a commit by at most this
   * much.
   */
  private static final Duration REDUNDANT_FOLLOWER_DELAY = Duration.ofMillis(6);

  /**
   * A follower whose fastest replies take this long gets every entry at once, like the others. The
   * pause would save it few batches, and a commit then takes the least of several round trips.
   */
  private static final Duration DISTANT_REPLY_TIME = Duration.ofMillis(2);

  /**
   * The rise of {@link #minReplyNanos} per reply. It takes seconds to reach the threshold, so a
   * disk that is briefly slow does not get more fsyncs.
   */
  private static final long MIN_REPLY_RISE_NANOS = 1000;

  /** How long a follower's fsync may take before Ratis counts the follower as silent. */
  private static final Duration SLOW_REPLY_ALLOWANCE = Duration.ofSeconds(1);

  /** How long the log is kept for a follower that has stopped replying. */
  private static final Duration LOG_RETENTION_TIMEOUT = Duration.ofSeconds(10);

  private final int shard;
  private final PeerNetwork network;
  private final Semaphore wakeUps = new Semaphore(0);
  private volatile @Nullable PeerConnection connection;
  private volatile boolean isStopped;
  private volatile boolean isLogUnreadable;
  private volatile long ignoredTerm;
  private volatile long lastReplyNanos = System.nanoTime();
  private final AppendPipeline pipeline =
      new AppendPipeline(this::sendPipelinedEntries, this::closeConnection);

  /** Used by the thread that {@link #pipeline} allows to write. */
  private long lastCommitNanos = System.nanoTime();

  /** Whether the last acknowledgement of entries preceded their commit, or was distant. */
  private boolean isPipelined;

  private long minReplyNanos = DISTANT_REPLY_TIME.toNanos();

  FollowerAppender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      int shard,
      PeerNetwork network) {
    super(division, leader, follower);
    this.shard = shard;
    this.network = network;
    follower.setAttemptedToInstallSnapshot();
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Returns whether the leader's own log turned out to be damaged. */
  public boolean isLogUnreadable() {
    return isLogUnreadable;
  }

  /** Returns the term with which the follower refused this leader without deposing it, or 0. */
  public long getIgnoredTerm() {
    return ignoredTerm;
  }

  /**
   * Returns the highest index that may be purged without forcing a live follower to install a
   * checkpoint.
   */
  long getPurgeLimit(long checkpointIndex) {
    boolean isLive = System.nanoTime() - lastReplyNanos < LOG_RETENTION_TIMEOUT.toNanos();
    return isLive ? Math.min(getFollower().getNextIndex() - 1, checkpointIndex) : checkpointIndex;
  }

  /**
   * Counts a follower that replied recently as having replied now, so that a slow fsync at the
   * follower does not make the leader step down.
   */
  public void extendResponseTime() {
    if (connection != null && System.nanoTime() - lastReplyNanos < SLOW_REPLY_ALLOWANCE.toNanos()) {
      getFollower().updateLastRpcResponseTime();
    }
  }

  @Override
  public void run() throws InterruptedException {
    Thread.ofPlatform().name("raft-pipeline-" + shard).daemon().start(pipeline::runSender);
    try {
      while (isRunning()) {
        try {
          replicateBatch();
        } catch (RaftLogIOException e) {
          isLogUnreadable = isRunning();
          Thread.sleep(RETRY_DELAY);
        } catch (IOException e) {
          LoggerFactory.getLogger(FollowerAppender.class).debug("{} failed", this, e);
          if (!(e instanceof PeerConnection.RefusedException)) {
            closeConnection();
          }
          rewindFollower(getFollower().getNextIndex());
          checkStagingTimeout();
          Thread.sleep(RETRY_DELAY);
        }
        wakeUps.drainPermits();
        if (!hasAppendEntries()) {
          boolean _ = wakeUps.tryAcquire(HEARTBEAT_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        }
      }
    } finally {
      pipeline.close();
      closeConnection();
    }
  }

  /** Ignores the notification of each commit; the next request carries the commit index. */
  @Override
  public void notifyLogAppender() {
    if (getRaftLog().isOpened() && hasAppendEntries()) {
      wakeUps.release();
      pipeline.notifySender(getRaftLog().getNextIndex() - 1);
    }
  }

  /**
   * Does not wait for the thread, which sends nothing more. A leader that steps down waits for this
   * future for 5 s while it holds the division's monitor, on which the thread may be blocked.
   */
  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    isStopped = true;
    var _ = super.stopAsync();
    closeConnection();
    return CompletableFuture.completedFuture(LifeCycle.State.CLOSING);
  }

  /**
   * Returns the entry before {@code nextIndex}, or null if its term is unknown. Ratis searches only
   * the log and the latest checkpoint, so it loses the last purged entry at the next checkpoint.
   */
  @Override
  public @Nullable TermIndex getPrevious(long nextIndex) {
    TermIndex previous = super.getPrevious(nextIndex);
    TermIndex purged = ((RatisStateMachine) getServer().getStateMachine()).getLastPurgedEntry();
    return purged != null && purged.getIndex() == nextIndex - 1 ? purged : previous;
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  /**
   * Lets a change of members fail if this joining follower stays silent. Ratis checks its staging
   * timeout only in this callback, or when no commit has occurred for an election timeout.
   */
  private void checkStagingTimeout() {
    if (getLeaderState().isFollowerBootstrapping(getFollower())) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
  }

  private void replicateBatch() throws IOException, InterruptedException {
    // Connects before it reads a batch, so that attempts at a dead follower read nothing from disk.
    PeerConnection _ = getOrOpenConnection();
    long nextIndex = getFollower().getNextIndex();
    TermIndex previous = getPrevious(nextIndex);
    long endIndex = getRaftLog().getNextIndex();
    long firstIndex = getRaftLog().getStartIndex();
    // An empty log starts at its end. Checkpointer purges the whole log of an idle shard.
    long startIndex = firstIndex == RaftLog.INVALID_LOG_INDEX ? endIndex : firstIndex;
    if (nextIndex >= startIndex && (previous != null || nextIndex == 0)) {
      sendEntries(previous, readBatch(nextIndex));
      return;
    }
    // The follower downloads the checkpoint unless it has committed requiredIndex already.
    long requiredIndex = getPrevious(startIndex) == null ? startIndex : startIndex - 1;
    byte[] leader = getServer().getId().toString().getBytes(StandardCharsets.UTF_8);
    sendRequest(
        FrameType.OFFER_CHECKPOINT,
        ByteBuffer.allocate(Long.BYTES + leader.length).putLong(requiredIndex).put(leader).array());
    sendEntries(getPrevious(getRaftLog().getNextIndex()), List.of());
    Thread.sleep(RETRY_DELAY);
  }

  private List<LogEntryProto> readBatch(long firstIndex) throws RaftLogIOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long endIndex = getRaftLog().getNextIndex();
    long batchBytes = 0;
    for (long index = firstIndex; index < endIndex; index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null) {
        break;
      }
      batchBytes += entry.getSerializedSize();
      if (batchBytes > RatisSettings.MAX_BATCH_SIZE.getSize()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private void sendEntries(@Nullable TermIndex previous, List<LogEntryProto> entries)
      throws IOException, InterruptedException {
    byte[] request = createRequest(previous, entries).toByteArray();
    TermIndex lastEntry = entries.isEmpty() ? previous : TermIndex.valueOf(entries.getLast());
    if (!isRunning() || lastEntry == null) {
      return;
    }
    PeerConnection current = getConnectionUnlessStopped();
    var sent = new SentRequest(lastEntry, !entries.isEmpty(), System.nanoTime());
    current.writeRequest(FrameType.APPEND_ENTRIES, shard, request, PeerNetwork.REQUEST_TIMEOUT);
    pipeline.addFirstRequest(sent, isPipelined);
    try {
      receiveReplies(current, sent);
    } finally {
      pipeline.discardRequests();
    }
  }

  /** Runs on the pipeline's sender thread. */
  private @Nullable SentRequest sendPipelinedEntries(TermIndex previous) throws IOException {
    PeerConnection current = connection;
    List<LogEntryProto> entries = readBatch(previous.getIndex() + 1);
    if (current == null || entries.isEmpty()) {
      return null;
    }
    byte[] request = createRequest(previous, entries).toByteArray();
    var sent = new SentRequest(TermIndex.valueOf(entries.getLast()), true, System.nanoTime());
    return isRunning() && !isStopped && current.tryWritePipelinedAppend(shard, request)
        ? sent
        : null;
  }

  /** Handles replies until the pipeline is empty or the follower rejects a request. */
  private void receiveReplies(PeerConnection current, SentRequest firstRequest)
      throws IOException, InterruptedException {
    SentRequest request = firstRequest;
    while (request != null) {
      wakeUps.drainPermits();
      pipeline.notifySender(getRaftLog().getNextIndex() - 1);
      var reply = AppendEntriesReplyProto.parseFrom(current.readReply(PeerNetwork.REQUEST_TIMEOUT));
      recordReply();
      if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
        pipeline.discardRequests();
        handleRejection(reply);
        return;
      }
      handleSuccess(request, reply);
      SentRequest next = pipeline.completeRequest(isPipelined);
      if (next == null && request.hasEntries() && !isPipelined) {
        Thread.sleep(REDUNDANT_FOLLOWER_DELAY.minusNanos(System.nanoTime() - request.sentNanos()));
      }
      request = next;
    }
  }

  private void handleSuccess(SentRequest request, AppendEntriesReplyProto reply) {
    FollowerInfo follower = getFollower();
    long matchIndex = request.lastEntry().getIndex();
    if (request.hasEntries()) {
      minReplyNanos =
          Math.min(minReplyNanos + MIN_REPLY_RISE_NANOS, System.nanoTime() - request.sentNanos());
      isPipelined =
          getRaftLog().getLastCommittedIndex() < matchIndex
              || minReplyNanos >= DISTANT_REPLY_TIME.toNanos();
    }
    follower.setNextIndex(matchIndex + 1);
    follower.updateCommitIndex(reply.getFollowerCommit());
    if (follower.updateMatchIndex(matchIndex)) {
      getLeaderState().onFollowerSuccessAppendEntries(follower);
    }
  }

  private void handleRejection(AppendEntriesReplyProto reply) throws InterruptedException {
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY) {
      rewindFollower(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
      return;
    }
    if (!onFollowerTerm(reply.getTerm())
        && getLeaderState().isFollowerBootstrapping(getFollower())) {
      ignoredTerm = reply.getTerm();
    }
    Thread.sleep(RETRY_DELAY);
  }

  private AppendEntriesRequestProto createRequest(
      @Nullable TermIndex previous, List<LogEntryProto> entries) {
    AppendEntriesRequestProto.Builder request =
        getLeaderState()
            .newAppendEntriesRequestProto(
                getFollower(), entries, previous, CallId.getAndIncrement())
            .toBuilder();
    if (System.nanoTime() - lastCommitNanos < COMMIT_INTERVAL.toNanos()) {
      request.setLeaderCommit(-1);
    } else {
      lastCommitNanos = System.nanoTime();
    }
    return request.clearCommitInfos().build();
  }

  /** Forgets the match index. Setting the snapshot index is the only way to lower it in Ratis. */
  private void rewindFollower(long nextIndex) {
    isPipelined = false;
    if (getFollower().getMatchIndex() >= 0) {
      getFollower().setSnapshotIndex(-1);
    }
    getFollower().setNextIndex(nextIndex);
  }

  private PeerConnection getOrOpenConnection() throws IOException {
    PeerConnection current = connection;
    if (current == null) {
      current = network.acquireConnection(getFollowerId().toString());
      connection = current;
    }
    return current;
  }

  private PeerConnection getConnectionUnlessStopped() throws IOException {
    PeerConnection current = getOrOpenConnection();
    if (isStopped) {
      throw new IOException(this + " has stopped");
    }
    return current;
  }

  private void sendRequest(FrameType type, byte[] payload) throws IOException {
    getConnectionUnlessStopped().sendRequest(type, shard, payload, PeerNetwork.REQUEST_TIMEOUT);
    recordReply();
  }

  private void recordReply() {
    lastReplyNanos = System.nanoTime();
    getFollower().updateLastRpcResponseTime();
  }

  private void closeConnection() {
    PeerConnection current = connection;
    connection = null;
    if (current != null) {
      current.close();
    }
  }
}
