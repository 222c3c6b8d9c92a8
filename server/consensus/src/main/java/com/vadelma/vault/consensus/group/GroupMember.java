package com.vadelma.vault.consensus.group;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.consensus.comparison.GatewayComparison;
import com.vadelma.vault.consensus.ratis.CheckpointFile.Header;
import com.vadelma.vault.consensus.ratis.Checkpointer;
import com.vadelma.vault.consensus.ratis.FileEraser;
import com.vadelma.vault.consensus.ratis.FollowerAppender;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.consensus.ratis.GroupStorage.Contents;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.RatisMember;
import com.vadelma.vault.consensus.ratis.RatisTransport;
import com.vadelma.vault.consensus.ratis.StateMachineDriver;
import com.vadelma.vault.consensus.ratis.TermFile;
import com.vadelma.vault.consensus.ratis.VoteThreshold;
import com.vadelma.vault.consensus.transport.CheckpointTransfer;
import com.vadelma.vault.consensus.transport.PeerConnection;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import com.vadelma.vault.consensus.transport.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This gateway's member of one group. Its own thread takes it through these states; other threads
 * may call every method.
 *
 * <pre>
 * REPAIR     verify the disk and discard what is damaged            -> WAIT
 * WAIT       for space, and after a start or a loss of entries
 *            for enough peers to set the vote threshold             -> RUN
 * RUN        Ratis is open; a full disk, an unreadable log or a
 *            downloaded checkpoint closes it                        -> REPAIR
 * any state  the group has removed this member: delete its files    -> end
 * any state  an fsync failed: report a fatal error                  -> end
 * </pre>
 */
final class GroupMember {
  private static final Logger LOG = LoggerFactory.getLogger(GroupMember.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(40);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration REMOVAL_CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

  static final long MIN_FREE_BYTES = 16L << 20;

  /** How long an override still waits for the peers that are reachable. */
  private static final Duration OVERRIDE_DELAY = Duration.ofSeconds(3);

  private static final String OVERRIDE_HINT =
      "; start the missing gateways, or accept the risk of lost writes with `vadelma"
          + " override-vote-floor`";

  private static final String RECOVERY_HINT =
      "; no gateway has that log entry, so if no leader is elected, run `vadelma recover`";

  private final ConsensusConfig config;
  private final int shard;
  private final GroupStorage storage;
  private final PeerNetwork network;
  private final PeerMonitor monitor;
  private final ReplicaHost host;
  private final VoteThreshold threshold;
  private final ThresholdReviewer reviewer;
  private final StateMachineDriver driver;
  private final SuccessorSelector successors;
  private final AtomicBoolean isOverrideRequested = new AtomicBoolean();
  private final HealthMonitor health;
  private final @Nullable GatewayComparison comparison;
  private final MemberSelector selector;
  private final RemovalDetector removals;
  private final CandidacyDelay candidacyDelay;
  private final Thread thread;
  private volatile @Nullable GroupBalancer currentBalancer;
  private volatile @Nullable RatisMember member;
  private volatile @Nullable Checkpointer checkpointer;
  private volatile MemberState waitingState = MemberState.UNKNOWN;
  private volatile MemberState removalState = MemberState.EMPTY;
  private volatile @Nullable String checkpointSource;
  private volatile String detail = "";
  private volatile Duration stallTime = Duration.ZERO;
  private volatile boolean isDraining;
  private volatile boolean isClosed;
  private volatile boolean isRemoved;

  // Used by the member's thread only.
  private boolean needsVoteThreshold = true;
  private long minimumTerm;
  private long lastLogTerm;

  /** The last index that was on disk when Ratis closed. No later entry was acknowledged. */
  private long flushedIndex = -1;

  private List<String> initialMembers = List.of();

  /** Without a {@code comparison}, the shard moves by its {@link HealthMonitor}. */
  GroupMember(
      ConsensusConfig config,
      int shard,
      PeerNetwork network,
      PeerMonitor monitor,
      ReplicaHost host,
      @Nullable GatewayComparison comparison)
      throws IOException {
    this.config = config;
    this.shard = shard;
    this.network = network;
    this.monitor = monitor;
    this.host = host;
    storage = GroupStorage.locateGroup(config.directory(), shard);
    threshold = new VoteThreshold(storage.getVoteThresholdFile());
    reviewer = new ThresholdReviewer(shard, threshold);
    driver = new StateMachineDriver(host.openReplica(shard), host::onFatalError);
    successors = new SuccessorSelector(shard, driver, network);
    health = new HealthMonitor(config.gatewayName(), host, this::hasFreeSpace);
    this.comparison = comparison;
    selector =
        comparison == null
            ? MemberSelector.NONE
            : new ComparingSelector(config, shard, comparison, successors, network);
    removals = new RemovalDetector(config, shard, driver);
    candidacyDelay = new CandidacyDelay(config, shard, monitor);
    thread = Threads.startDaemon("raft-member-" + shard, this::runLoop);
  }

  RatisMember getRunningMember() throws IOException {
    RatisMember current = member;
    if (current == null) {
      throw new IOException("shard " + shard + " is not running on " + config.gatewayName());
    }
    return current;
  }

  WarmState getWarmState() {
    return driver.getWarmState();
  }

  MemberState getState() {
    RatisMember current = member;
    return current == null ? waitingState : current.getState();
  }

  /** Returns {@link RatisMember#getOwnStartTerm}, or the greatest value while Ratis is closed. */
  long getStartTerm() {
    RatisMember current = member;
    return current == null ? Long.MAX_VALUE : current.getOwnStartTerm();
  }

  MemberHealth getHealth() {
    return health.getHealth();
  }

  /** Returns for how long the log or the state machine has had work and finished none. */
  Duration getStallTime() {
    return stallTime;
  }

  Optional<List<String>> findSubstitutedMembers() {
    return selector.findSubstitutedMembers();
  }

  /** Returns the target of the change of members that this leader runs, or an empty list. */
  List<String> getPendingMembers() {
    GroupBalancer balancer = currentBalancer;
    return balancer == null ? List.of() : balancer.getPendingMembers();
  }

  GroupStatus getStatus() {
    MemberState state = getState();
    boolean isBlocked =
        state.role() != Role.WAITING
            && state.leader() == null
            && !threshold.admitsCandidate(state.getLastEntry());
    String text =
        isBlocked
            ? "no leader, and this log is below the vote threshold "
                + threshold
                + (reviewer.isThresholdUnreachable() ? RECOVERY_HINT : OVERRIDE_HINT)
            : detail.isEmpty() && comparison != null ? comparison.getDescription() : detail;
    return new GroupStatus(
        shard,
        state.role(),
        state.term(),
        state.lastIndex(),
        state.commitIndex(),
        state.leader(),
        state.members(),
        text);
  }

  /** Schedules a download from {@code leader}, unless {@code requiredIndex} is committed here. */
  void offerCheckpoint(String leader, long requiredIndex) {
    RatisMember current = member;
    if (current != null && current.getLog().getLastCommittedIndex() < requiredIndex) {
      checkpointSource = leader;
    }
  }

  /** Sends the checkpoint, and then has it replaced if it was damaged. */
  void sendCheckpoint(PeerConnection connection) throws IOException {
    CheckpointTransfer.sendFile(storage.getCheckpointFile(), shard, connection);
    Threads.startDaemon(
        "raft-verify-" + shard,
        () -> {
          Checkpointer current = checkpointer;
          if (current != null && !storage.isCheckpointIntact()) {
            LOG.warn(
                "shard {}: {} is damaged; writing a new one", shard, storage.getCheckpointFile());
            current.requestCheckpoint();
          }
        });
  }

  void overrideVoteThreshold() {
    isOverrideRequested.set(true);
  }

  void startDraining() {
    successors.startDraining();
    isDraining = true;
  }

  boolean awaitsSuccessor() {
    return successors.delaysDrain();
  }

  /** Returns whether the group has removed this member, and its files and replica are gone. */
  boolean isRemoved() {
    return isRemoved && !thread.isAlive();
  }

  /** Returns the leader's state that proved the removal. Call only if {@link #isRemoved}. */
  MemberState getRemovalState() {
    return removalState;
  }

  void startClosing() {
    isClosed = true;
    driver.close();
  }

  void awaitClosed() throws InterruptedException {
    thread.join();
  }

  private void runLoop() throws InterruptedException {
    while (!isClosed && !isRemoved) {
      try {
        if (Files.exists(storage.getSeedFile())) {
          reviewSeed();
          continue;
        }
        Contents contents = storage.repairDurably(threshold);
        minimumTerm = Math.max(minimumTerm, contents.state().term());
        waitingState = contents.state().withTerm(minimumTerm);
        checkForLostEntries(contents.state().lastIndex());
        if (contents.checkpoint() != null) {
          long startNanos = System.nanoTime();
          driver.loadCheckpoint(storage.getCheckpointFile(), contents.checkpoint());
          candidacyDelay.recordLoad(startNanos);
        }
        if (waitUntilStartable()) {
          runMember(contents.checkpoint());
        }
        isRemoved = isRemoved && confirmRemoval();
        if (isRemoved) {
          LOG.info(
              "shard {}: this gateway is no longer a member; deleting {}", shard, storage.root());
          FileEraser.eraseRecursively(storage.root());
          host.closeReplica(shard);
        }
      } catch (IOException | RuntimeException | Error e) {
        if (!GroupStorage.isDiskFull(e)) {
          setDetail("stopped after a fatal error: " + e);
          host.onFatalError(e);
          return;
        }
        setDiskFullDetail();
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Reports no state until the seed is accepted, because it would raise the peers' thresholds. */
  private void reviewSeed() throws IOException, InterruptedException {
    var seedReviewer = new SeedReviewer(storage, selector.countCandidates());
    long startNanos = System.nanoTime();
    while (!isClosed) {
      Membership membership = config.membership().get();
      Map<String, PeerReport> reports = monitor.getReportsSince(startNanos);
      Map<String, MemberState> states = collectStates(reports);
      Set<String> awaited = new TreeSet<>(membership.listUndrainedNames());
      awaited.removeAll(states.keySet());
      awaited.addAll(PeerReport.listPeersWithNewerMembership(reports, membership));
      boolean isOverdue = System.nanoTime() - startNanos > OVERRIDE_DELAY.toNanos();
      if (seedReviewer.reviewStates(
          states, awaited.isEmpty() || (isOverdue && isOverrideRequested.get()))) {
        return;
      } else if (isOverdue) {
        setDetail("waiting for gateways " + awaited + " to confirm the recovery" + OVERRIDE_HINT);
      }
      Thread.sleep(TICK_INTERVAL);
    }
  }

  /** Requires a new threshold if the repaired log, which ends at {@code lastIndex}, has shrunk. */
  private void checkForLostEntries(long lastIndex) throws IOException {
    if (lastIndex < flushedIndex) {
      LOG.warn(
          "shard {}: log entries {} to {} are lost; it will catch up from its peers",
          shard,
          lastIndex + 1,
          flushedIndex);
      needsVoteThreshold = true;
      threshold.raiseMinimumDurably(driver.getSubmittedEntry());
    }
    flushedIndex = lastIndex;
  }

  private boolean waitUntilStartable() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    var fence = new TermFence(config.gatewayName());
    while (shouldContinue()) {
      announceTerm(TermFence.findAnnouncedTerm(shard, waitingState, monitor.getReports()));
      if (needsVoteThreshold) {
        needsVoteThreshold = !establishVoteThreshold(startNanos, fence);
      } else if (hasFreeSpace()) {
        return true;
      } else {
        setDiskFullDetail();
      }
      Thread.sleep(needsVoteThreshold || !hasFreeSpace() ? TICK_INTERVAL : Duration.ZERO);
    }
    return false;
  }

  /**
   * Sets the threshold and the term from the peers' reports since {@code startNanos}, if they
   * suffice.
   */
  private boolean establishVoteThreshold(long startNanos, TermFence fence) throws IOException {
    Membership membership = config.membership().get();
    Map<String, PeerReport> reports = monitor.getReportsSince(startNanos);
    Map<String, MemberState> states = collectStates(reports);
    // A gateway is drained only when it could be removed, so it holds no needed entry.
    Set<String> gateways = Set.copyOf(membership.listUndrainedNames());
    Set<String> awaited = VoteThreshold.findAwaitedPeers(config.gatewayName(), states, gateways);
    awaited.addAll(PeerReport.listPeersWithNewerMembership(reports, membership));
    MemberState newest = VoteThreshold.findNewestState(states);
    boolean isOverdue = System.nanoTime() - startNanos > OVERRIDE_DELAY.toNanos();
    if (awaited.isEmpty()) {
      awaited.addAll(fence.findPossibleLeaders(states, gateways));
      // The running members get the time to elect a leader first, since a new term ends an
      // election.
      if (!awaited.isEmpty() && isOverdue) {
        announceTerm(fence.getRequiredTerm());
      }
    }
    if (isOverdue && isOverrideRequested.getAndSet(false)) {
      applyOverride(newest.getLastEntry());
    } else if (awaited.isEmpty() && getState().lastIndex() < 0) {
      threshold.raiseMinimumDurably(newest.getLastEntry());
    } else if (awaited.isEmpty()) {
      threshold.raiseDurably(newest.getLastEntry());
    } else {
      if (isOverdue) {
        setDetail(
            "waiting for gateways "
                + awaited
                + " to establish the vote threshold"
                + (newest.members().isEmpty() ? "; start them" : OVERRIDE_HINT));
      }
      return false;
    }
    minimumTerm =
        Math.max(
            minimumTerm, Collections.max(states.values().stream().map(MemberState::term).toList()));
    List<String> members =
        newest.members().isEmpty() ? config.getDesiredMembers(shard) : newest.members();
    initialMembers = members.contains(config.gatewayName()) ? members : List.of();
    return true;
  }

  /**
   * Reports {@code term} while Ratis is closed, so that the members without a leader adopt it. It
   * is stored only when Ratis opens, so a full disk delays no peer.
   */
  private void announceTerm(long term) {
    if (term > waitingState.term()) {
      minimumTerm = Math.max(minimumTerm, term);
      waitingState = waitingState.withTerm(minimumTerm);
    }
  }

  private void reviewVoteThreshold() throws IOException {
    Membership membership = config.membership().get();
    Map<String, PeerReport> reports = monitor.getReportsSince(reviewer.getRoundStartNanos());
    if (PeerReport.listPeersWithNewerMembership(reports, membership).isEmpty()) {
      reviewer.reviewStates(
          config.gatewayName(), collectStates(reports), membership.listUndrainedNames());
    }
  }

  private Map<String, MemberState> collectStates(Map<String, PeerReport> reports) {
    Map<String, MemberState> states = new HashMap<>(Map.of(config.gatewayName(), getState()));
    reports.forEach(
        (peer, report) -> {
          if (report.getState(shard).isLogKnown()) {
            states.put(peer, report.getState(shard));
          }
        });
    return states;
  }

  private void applyOverride(TermIndex reachableEntry) throws IOException {
    LOG.warn(
        "shard {}: the operator overrides the vote threshold {} with {}",
        shard,
        threshold,
        reachableEntry);
    threshold.replaceDurably(reachableEntry);
  }

  private void runMember(@Nullable Header checkpoint) throws IOException, InterruptedException {
    storage.writeMetadataDurably(minimumTerm, config.gatewayName(), checkpoint);
    var transport =
        new RatisTransport(
            shard,
            network,
            threshold,
            new TermFile(storage.getTermFile(), minimumTerm),
            () -> !isDraining && !candidacyDelay.isDelayed(this::getState));
    var running =
        new RatisMember(
            config,
            storage,
            transport,
            driver,
            checkpoint == null ? null : checkpoint.lastEntry(),
            initialMembers,
            state ->
                StartTerms.findMajorityTerm(
                    shard, config.gatewayName(), state, monitor.getReports()));
    Optional<Header> download;
    try (running) {
      running.start();
      try (var writer = new Checkpointer(config, storage, running, driver, host::onFatalError)) {
        setDetail("");
        checkpointSource = null;
        checkpointer = writer;
        waitingState = MemberState.UNKNOWN;
        member = running;
        download = superviseMember(running);
      } finally {
        member = null;
        stallTime = Duration.ZERO;
        selector.clearSelection(Map.of());
        successors.close();
      }
    } finally {
      flushedIndex = running.findFlushedIndex().orElse(flushedIndex);
    }
    Throwable logFailure = running.getDiskFailure();
    if (logFailure != null) {
      throw new IOException(
          "cannot write the log in " + storage.root() + ": " + logFailure.getMessage(), logFailure);
    }
    if (download.isPresent()
        && download.get().lastEntry().getIndex() > running.getLog().getLastCommittedIndex()) {
      storage.publishCheckpointDurably(storage.getDownloadFile());
    }
  }

  /** Returns when Ratis must close, with the header of a downloaded checkpoint if that is why. */
  private Optional<Header> superviseMember(RatisMember running)
      throws IOException, InterruptedException {
    var balancer = new GroupBalancer(config, shard, running, successors, health, selector);
    currentBalancer = balancer;
    reviewer.restartReview();
    while (shouldContinue() && running.isHealthy()) {
      running.recordTick();
      MemberState state = running.getState();
      minimumTerm = Math.max(minimumTerm, state.term());
      candidacyDelay.recordState(state);
      if (running.detectStall(state)) {
        LOG.warn("shard {}: the {} makes no progress; reopening it", shard, state.role());
        break;
      }
      if (running.getAppenders().stream().anyMatch(FollowerAppender::isLogUnreadable)) {
        needsVoteThreshold = true;
        break;
      }
      // Reopens with the term of a joining member if that is higher. Ratis ignores the term of such
      // a member, which would refuse this leader for ever.
      long followerTerm =
          running.getAppenders().stream()
              .mapToLong(FollowerAppender::getIgnoredTerm)
              .max()
              .orElse(0);
      Map<String, PeerReport> reports = monitor.getReports();
      long requiredTerm =
          Math.max(followerTerm, TermFence.findAnnouncedTerm(shard, state, reports));
      if (requiredTerm > minimumTerm) {
        minimumTerm = requiredTerm;
        break;
      }
      running.getAppenders().forEach(FollowerAppender::extendResponseTime);
      if (isOverrideRequested.getAndSet(false)) {
        applyOverride(VoteThreshold.findNewestState(collectStates(reports)).getLastEntry());
      }
      if (threshold.admitsCandidate(state.getLastEntry())) {
        reviewer.restartReview();
      } else {
        reviewVoteThreshold();
      }
      boolean hasProgress = running.pollProgress(state);
      stallTime = hasProgress ? Duration.ZERO : stallTime.plus(TICK_INTERVAL);
      if (comparison == null) {
        health.recordTick(state, reports, hasProgress);
      }
      balancer.balanceGroup(state, reports, monitor.getStoppedPeers(), isDraining);
      String source = checkpointSource;
      if (source != null) {
        Optional<Header> download =
            new CheckpointDownload(shard, storage, network, this::setDetail)
                .downloadFile(source, () -> isClosed);
        if (download.isPresent()) {
          return download;
        }
        checkpointSource = null;
        Thread.sleep(RETRY_DELAY);
      }
      Thread.sleep(TICK_INTERVAL);
    }
    return Optional.empty();
  }

  /** Returns false once the server closes, or a leader has committed this member's removal. */
  private boolean shouldContinue() {
    lastLogTerm = getState().lastTerm();
    isRemoved = removals.findRemoval(monitor.getReports(), lastLogTerm).isPresent();
    return !isClosed && !isRemoved;
  }

  /**
   * Returns whether a report that is requested after Ratis has closed shows the removal too. An
   * earlier one may precede a change that made this member a voter. No such change can follow,
   * because a closed member acknowledges no entry.
   */
  private boolean confirmRemoval() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!isClosed && System.nanoTime() - startNanos < REMOVAL_CONFIRMATION_TIMEOUT.toNanos()) {
      Optional<MemberState> state =
          removals.findRemoval(monitor.getReportsSince(startNanos), lastLogTerm);
      if (state.isPresent()) {
        removalState = state.get();
        return true;
      }
      Thread.sleep(TICK_INTERVAL);
    }
    return false;
  }

  private boolean hasFreeSpace() {
    return host.getUsableBytes(storage.root()) >= MIN_FREE_BYTES;
  }

  private void setDiskFullDetail() {
    setDetail("the disk of " + storage.root() + " is full; free space on it");
  }

  private void setDetail(String text) {
    if (!text.isEmpty() && !text.equals(detail)) {
      LOG.warn("shard {}: {}", shard, text);
    }
    detail = text;
  }
}
