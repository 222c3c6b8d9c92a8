package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ReplicatedLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * One run of one Ratis server with one group. A server per group lets a group be closed, repaired
 * and reopened alone. Thread-safe.
 */
public final class RatisMember implements ReplicatedLog, AutoCloseable {
  private static final long TRANSFER_TIMEOUT_MILLIS = 1000;
  private static final Duration STALLED_COMMIT_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CLOSE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration STALLED_ELECTION_TIMEOUT = Duration.ofSeconds(3);

  private final ClientId clientId = ClientId.randomId();
  private final RaftGroupId groupId;
  private final RatisTransport transport;
  private final StateMachineDriver driver;
  private final ToLongFunction<MemberState> majorityStartTermSource;
  private final RatisStateMachine stateMachine;
  private final LogDirectorySync directorySync;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final PreVoteLimiter preVoteLimiter = new PreVoteLimiter();
  private final LeaderSilenceDetector silenceDetector = new LeaderSilenceDetector();
  private final Lock appendLock = new ReentrantLock();

  /** Keeps Ratis's locks and wake-ups off the proposer's thread. */
  private final ExecutorService proposalThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("raft-propose").factory());

  /** Exists from a term's first {@link #confirmLeadership} to its end. Written under its lock. */
  private volatile @Nullable LeadershipConfirmer confirmer;

  private final Object confirmerLock = new Object();
  private volatile long startTerm = Long.MAX_VALUE;
  private volatile boolean hasHeardStartLeader;
  private volatile boolean isStarted;
  private volatile boolean isClosed;

  // Used by isStalled only.
  private long nonCandidateNanos = System.nanoTime();
  private long commitProgressNanos = System.nanoTime();
  private long observedCommitIndex = -1;

  // Used by pollProgress only.
  private long observedFlushIndex = -1;

  /** Creates a server that uses {@code initialMembers} until its log names a configuration. */
  public RatisMember(
      ConsensusConfig config,
      GroupStorage storage,
      RatisTransport transport,
      StateMachineDriver driver,
      @Nullable TermIndex checkpointEntry,
      List<String> initialMembers,
      ToLongFunction<MemberState> majorityStartTermSource)
      throws IOException {
    this.majorityStartTermSource = majorityStartTermSource;
    this.transport = transport;
    this.driver = driver;
    groupId = storage.getGroupId();
    directorySync = new LogDirectorySync(storage.getLogDirectory());
    stateMachine =
        new RatisStateMachine(
            driver, directorySync, checkpointEntry, this::startLeading, this::stopCacheEviction);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.gatewayName()))
            .setGroup(RaftGroup.valueOf(groupId, toPeers(initialMembers)))
            .setOption(StartupOption.RECOVER)
            .setProperties(RatisSettings.createProperties(config, storage))
            .setParameters(transport.toParameters())
            .setStateMachine(stateMachine)
            .build();
    division = server.getDivision(groupId);
    transport.setDivision(division);
  }

  public static List<RaftPeer> toPeers(List<String> names) {
    return names.stream()
        .map(name -> RaftPeer.newBuilder().setId(name).setAddress(name).build())
        .toList();
  }

  public void start() throws IOException {
    server.start();
    startTerm = division.getInfo().getCurrentTerm();
    isStarted = true;
  }

  public RatisStateMachine getStateMachine() {
    return stateMachine;
  }

  public RaftLog getLog() {
    return division.getRaftLog();
  }

  /** Returns the last index on disk, also after {@link #close}; empty if the start failed. */
  public OptionalLong findFlushedIndex() {
    return isStarted ? OptionalLong.of(getLog().getFlushIndex()) : OptionalLong.empty();
  }

  @Override
  public long getStartTerm() {
    return Math.max(getOwnStartTerm(), majorityStartTermSource.applyAsLong(getState()));
  }

  /** Returns {@link #getStartTerm} without regard to the other members. */
  public long getOwnStartTerm() {
    return hasHeardStartLeader ? startTerm - 1 : startTerm;
  }

  public List<FollowerAppender> getAppenders() {
    return transport.getAppenders();
  }

  /** Returns false once Ratis has given up, as it does when it cannot write its log. */
  public boolean isHealthy() {
    return division.getInfo().isAlive()
        && getLog().isOpened()
        && getDiskFailure() == null
        && !transport.hasInvalidElection();
  }

  /** Returns the failure of a write or sync of the log or the term. */
  public @Nullable Throwable getDiskFailure() {
    Throwable logFailure = stateMachine.getLogFailure();
    return logFailure != null ? logFailure : transport.getTermFile().getFailure();
  }

  /**
   * Returns whether a candidate has stopped asking for votes, as it does when it cannot write its
   * own, or a leader has stopped committing. Call often, and from one thread.
   */
  public boolean detectStall(MemberState state) {
    long now = System.nanoTime();
    if (state.role() != Role.CANDIDATE) {
      nonCandidateNanos = now;
    }
    if (state.role() != Role.LEADER
        || state.commitIndex() == state.lastIndex()
        || state.commitIndex() != observedCommitIndex) {
      commitProgressNanos = now;
      observedCommitIndex = state.commitIndex();
    }
    long silentNanos = Math.min(now - nonCandidateNanos, now - transport.getLastVoteRequestNanos());
    return silentNanos > STALLED_ELECTION_TIMEOUT.toNanos()
        || now - commitProgressNanos > STALLED_COMMIT_TIMEOUT.toNanos();
  }

  /**
   * Returns whether both the log and the state machine are idle or have finished some work since
   * the last call. Call from one thread.
   */
  public boolean pollProgress(MemberState state) {
    long flushIndex = getLog().getFlushIndex();
    boolean hasLogProgress = flushIndex >= state.lastIndex() || flushIndex != observedFlushIndex;
    observedFlushIndex = flushIndex;
    return driver.pollProgress() && hasLogProgress;
  }

  public void recordTick() {
    silenceDetector.recordTick(division.getInfo().isLeader());
    // A leader loses its term when it restarts, so this term's entries are not from a restored
    // disk.
    hasHeardStartLeader |= getLeader() != null && division.getInfo().getCurrentTerm() == startTerm;
    LeadershipConfirmer current = updateConfirmer();
    if (current != null) {
      current.runConfirmedCallbacks();
    }
  }

  /** Takes no lock. Ratis raises the term before it votes in a later one. */
  public long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  @Override
  public void confirmLeadership(long term, Runnable onConfirmed) {
    LeadershipConfirmer current = confirmer;
    if (current == null || current.getTerm() != term) {
      current = openConfirmer(term);
    }
    if (current != null && current.getTerm() == term) {
      current.confirmLeadership(onConfirmed);
    }
  }

  private @Nullable LeadershipConfirmer openConfirmer(long term) {
    synchronized (confirmerLock) {
      if (updateConfirmer() == null && isLeading(term)) {
        confirmer = transport.createConfirmer(term, () -> isLeading(term));
      }
      return updateConfirmer();
    }
  }

  /** Closes the confirmer if its term has ended, and otherwise gives it the current followers. */
  private @Nullable LeadershipConfirmer updateConfirmer() {
    synchronized (confirmerLock) {
      LeadershipConfirmer current = confirmer;
      if (current != null && isLeading(current.getTerm())) {
        current.updateFollowers(
            getAppenders().stream().map(FollowerAppender::getFollowerId).toList());
      } else if (current != null) {
        confirmer = null;
        current.close();
      }
      return confirmer;
    }
  }

  private @Nullable String getLeader() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return leader == null ? null : leader.toString();
  }

  public MemberState getState() {
    // Reads the term first, so that lastEntry covers every entry accepted in an earlier term.
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    TermIndex lastEntry;
    try {
      lastEntry = getLastEntry();
    } catch (IllegalStateException | IllegalArgumentException logIsClosed) {
      return MemberState.UNKNOWN;
    }
    RaftConfiguration configuration = division.getRaftConf();
    long commitIndex = getLog().getLastCommittedIndex();
    TermIndex threshold = transport.getVoteThreshold();
    return new MemberState(
        true,
        info.isLeader() ? Role.LEADER : info.isCandidate() ? Role.CANDIDATE : Role.FOLLOWER,
        term,
        lastEntry.getTerm(),
        lastEntry.getIndex(),
        commitIndex,
        driver.getAppliedIndex(),
        getLeader(),
        toNames(configuration.getCurrentPeers()),
        toNames(configuration.getPreviousPeers()),
        configuration.getPreviousPeers().isEmpty()
            && configuration.getLogEntryIndex() <= commitIndex,
        silenceDetector.isLeaderSilent(),
        threshold.getTerm(),
        threshold.getIndex());
  }

  @Override
  public void propose(long term, byte[] entry, Runnable onFailure) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "entry.length is " + entry.length + ", above the limit of " + MAX_ENTRY_BYTES);
    }
    try {
      proposalThread.execute(() -> submitEntry(term, entry, onFailure));
    } catch (RejectedExecutionException memberIsClosed) {
      onFailure.run();
    }
  }

  private void submitEntry(long term, byte[] entry, Runnable onFailure) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setCallId(CallId.getAndIncrement())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .build();
    submitRequest(term, request)
        .whenComplete(
            (reply, failure) -> {
              if (failure != null || !reply.isSuccess()) {
                onFailure.run();
              }
            });
  }

  /** Appends a leader's entries. Success means that the log is on disk up to the last of them. */
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    try {
      // Runs one append at a time. Ratis acknowledges a repeated entry at once, even while its
      // first write is still queued.
      if (!appendLock.tryLock(1, TimeUnit.SECONDS)) {
        throw new IOException("an earlier append is still being written");
      }
      silenceDetector.startAppend();
      try {
        AppendEntriesReplyProto reply = submitAppend(request).get(1, TimeUnit.MINUTES);
        if (reply.getResult() != AppendResult.SUCCESS) {
          return reply;
        }
        long matchIndex =
            (request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1)
                + request.getEntriesCount();
        if (getLog().getFlushIndex() < matchIndex) {
          throw new IOException("entry " + matchIndex + " is not on disk yet");
        }
        if (request.getEntriesCount() > 0) {
          directorySync.finishTruncation();
        }
        transport.getTermFile().raiseDurably(request.getLeaderTerm());
        return reply;
      } finally {
        silenceDetector.finishAppend();
        appendLock.unlock();
      }
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      throw new IOException("the append did not complete", e);
    }
  }

  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    transport.checkVoteThreshold(request);
    if (!request.getPreVote()) {
      RequestVoteReplyProto vote = server.requestVote(request);
      transport.getTermFile().raiseDurably(vote.getTerm());
      return vote;
    }
    preVoteLimiter.checkRequest(request.getCandidateTerm(), System.nanoTime());
    RequestVoteReplyProto reply = server.requestVote(request);
    if (reply.getServerReply().getSuccess()) {
      preVoteLimiter.recordGrant(System.nanoTime());
    }
    return reply;
  }

  public StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return server.startLeaderElection(request);
  }

  /** Starts an election without waiting for the timeout, as if {@code leader} had asked for it. */
  public void replaceLeader(String leader) throws IOException {
    startElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
                    .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(groupId.toByteString())))
            .setLeaderLastEntry(getLastEntry().toProto())
            .build());
  }

  /** Returns whether this member leads and has committed in its term, as a transfer requires. */
  public boolean isLeaderReady() {
    return division.getInfo().isLeaderReady();
  }

  /** Transfers once the state machine and {@code flush} are done, or {@code deadline} completes. */
  public CompletableFuture<RaftClientReply> transferLeadership(
      String target,
      Supplier<CompletableFuture<Boolean>> flush,
      CompletableFuture<Boolean> deadline) {
    var request =
        new TransferLeadershipRequest(
            clientId,
            server.getId(),
            groupId,
            CallId.getAndIncrement(),
            RaftPeerId.valueOf(target),
            TRANSFER_TIMEOUT_MILLIS);
    return driver.runTransfer(
        flush,
        deadline,
        () -> {
          try {
            return server
                .transferLeadershipAsync(request)
                .whenComplete((_, _) -> PendingTransfer.clearTransfer(division));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  /**
   * Stops replicating to gateways outside the configuration. A leader elected during a change of
   * members keeps them, and then cannot add them again. Call only while no change is pending.
   */
  public void removeFormerFollowers() {
    synchronized (division) {
      RaftConfiguration configuration = division.getRaftConf();
      for (FollowerAppender appender : getAppenders()) {
        if (configuration.getPeer(appender.getFollowerId()) == null) {
          appender.getLeaderState().restart(appender);
        }
      }
    }
  }

  /** Changes the configuration. Ratis first replicates the log to new members, without a vote. */
  public CompletableFuture<RaftClientReply> changeMembers(List<String> members) throws IOException {
    return server.setConfigurationAsync(
        new SetConfigurationRequest(
            clientId, server.getId(), groupId, CallId.getAndIncrement(), toPeers(members)));
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    updateConfirmer();
    driver.stopLeading();
    if (isStarted) {
      stopCacheEviction();
    }
    proposalThread.shutdown();
    server.close();
    // Waits until the division has closed. If Ratis began to close by itself, server.close()
    // returns while the files are still in use.
    long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("Ratis did not close " + groupId + " within " + CLOSE_TIMEOUT);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  /**
   * Checks the term and changes the log in one step. Ratis releases the division's monitor between
   * the two, and could vote for a candidate that lacks the entries, or overwrite those that it has
   * appended as a leader meanwhile (RATIS-2644).
   */
  private CompletableFuture<AppendEntriesReplyProto> submitAppend(AppendEntriesRequestProto request)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    var protocol = (RaftServerAsynchronousProtocol) division;
    if (!division.getInfo().isFollower()) {
      // Makes this member a follower with an empty append, outside the monitor. Stepping down waits
      // for the election thread, which may need the monitor.
      var heartbeat =
          protocol.appendEntriesAsync(
              request.toBuilder().clearEntries().setLeaderCommit(-1).build());
      if (heartbeat.get(1, TimeUnit.MINUTES).getResult() != AppendResult.SUCCESS) {
        return heartbeat;
      }
    }
    synchronized (division) {
      if (!division.getInfo().isFollower()) {
        throw new IOException("this member has started an election");
      }
      return protocol.appendEntriesAsync(request);
    }
  }

  private CompletableFuture<RaftClientReply> submitRequest(long term, RaftClientRequest request) {
    // Checks the term and submits under the monitor with which Ratis changes the term. Calling the
    // division directly keeps proposals in order and bypasses the client thread pool.
    synchronized (division) {
      try {
        return isLeading(term)
            ? ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request)
            : CompletableFuture.failedFuture(
                new IOException("this member does not lead in term " + term));
      } catch (IOException | IllegalStateException | IllegalArgumentException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  private void stopCacheEviction() {
    LogCacheEviction.stopThread(getLog());
  }

  private boolean isLeading(long term) {
    return !isClosed
        && division.getInfo().isLeaderReady()
        && division.getInfo().getCurrentTerm() == term;
  }

  private void startLeading() {
    long term = division.getInfo().getCurrentTerm();
    driver.startLeading(this, term, () -> isLeading(term));
  }

  private TermIndex getLastEntry() {
    SnapshotInfo checkpoint = stateMachine.getLatestSnapshot();
    return Objects.requireNonNullElse(
        getLog().getLastEntryTermIndex(),
        checkpoint == null ? MemberState.NO_ENTRY : checkpoint.getTermIndex());
  }

  private static List<String> toNames(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
  }
}
