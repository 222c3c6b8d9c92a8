package com.vadelma.vault.consensus.group;

import com.vadelma.vault.common.ZoneLayout;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.RatisMember;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a group towards its {@code Placement}: one member at a time, and then the leadership. It
 * also starts the election after a leader has died or become silent, and hands the leadership over
 * when this gateway cannot serve, or its {@link MemberSelector} names a faster member. Used by the
 * member's thread only.
 *
 * <p>A planned transfer waits until its target is {@linkplain WarmState warm}. The warm member wins
 * an election among equal logs. If its log is shorter, the winner hands the leadership to it at
 * once.
 *
 * <p>Ratis priorities are not used, because they make members refuse votes and so slow elections.
 */
final class GroupBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(GroupBalancer.class);

  /**
   * How long a member must have followed closely before it gets the leadership back. A gateway that
   * keeps crashing then gets none.
   */
  private static final Duration MIN_READY_TIME = Duration.ofSeconds(3);

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** How long a faulty leader waits for its state machine, which may be stalled, to prepare. */
  private static final Duration FAULTY_PREPARATION_TIMEOUT = Duration.ofSeconds(1);

  /** How long a leader that is leaving the group waits for a member to become warm. */
  private static final Duration MAX_WARMING_TIME = Duration.ofSeconds(60);

  // The causes of a transfer.
  private static final String STOPPING = "this gateway is stopping";
  private static final String CANNOT_SERVE = "this gateway cannot serve";
  private static final String SLOWER = "this gateway is slower, or has a fault";
  private static final String COLD = "this gateway was elected without the leader's cache";
  private static final String PLACEMENT = "the placement prefers that gateway";

  /** A transfer in progress. Completing {@code deadline} ends the wait for its preparation. */
  private record Transfer(
      String target, CompletableFuture<Boolean> deadline, CompletableFuture<Boolean> result) {}

  /** A transfer that should start. {@code cause} is for the node log. */
  private record Handover(String target, String cause) {}

  private final ConsensusConfig config;
  private final String self;
  private final int shard;
  private final RatisMember member;
  private final SuccessorSelector successors;
  private final HealthMonitor health;
  private final MemberSelector selector;
  private final HoldDowns holdDowns = new HoldDowns();
  private final Map<String, Long> readySinceNanos = new HashMap<>();
  private final Map<String, Long> healthySinceNanos = new HashMap<>();
  private volatile List<String> pendingMembers = List.of();
  private @Nullable Transfer transfer;
  private CompletableFuture<?> pendingChange = CompletableFuture.completedFuture(null);
  private long nextChangeNanos = System.nanoTime();

  GroupBalancer(
      ConsensusConfig config,
      int shard,
      RatisMember member,
      SuccessorSelector successors,
      HealthMonitor health,
      MemberSelector selector) {
    this.selector = selector;
    this.config = config;
    this.self = config.gatewayName();
    this.shard = shard;
    this.member = member;
    this.successors = successors;
    this.health = health;
  }

  /** Returns the target of the change of members in progress, or an empty list. Thread-safe. */
  List<String> getPendingMembers() {
    return pendingMembers;
  }

  /** Starts at most one change, without waiting for it. */
  void balanceGroup(
      MemberState state,
      Map<String, PeerReport> reports,
      Set<String> stoppedPeers,
      boolean isDraining) {
    holdDowns.removeExpired(System.nanoTime());
    updateHealthyPeers(reports);
    reviewPendingChange();
    try {
      if (state.role() != Role.LEADER) {
        readySinceNanos.clear();
        selector.clearSelection(reports);
        successors.prepareElection(state, reports, selector::isNoSlower);
        if (!isDraining) {
          replaceFailedLeader(state, reports, stoppedPeers);
        }
        return;
      }
      boolean isReady = member.isLeaderReady();
      if (isReady) {
        successors.recordLeaderTick(state.term());
      }
      updateReadyPeers(state, reports);
      selector.updateSelection(state, reports, listPossibleTargets());
      successors.selectSuccessor(listSuccessorCandidates(reports));
      if (pendingChange.isDone()
          && isReady
          && !(isDraining && successors.delaysDrain())
          && state.isConfigurationStable()
          && System.nanoTime() - nextChangeNanos > 0) {
        member.removeFormerFollowers();
        startChange(state, reports, isDraining);
      }
    } catch (IOException e) {
      LOG.warn("shard {}: cannot change the leader or the members: {}", shard, e.toString());
    }
  }

  private void startChange(MemberState state, Map<String, PeerReport> reports, boolean isDraining)
      throws IOException {
    long version = config.membership().get().version();
    List<String> desired = getSelectedMembers();
    boolean isMembershipCurrent =
        reports.values().stream().allMatch(report -> report.membershipVersion() <= version);
    Optional<Handover> handover =
        findEmergencySuccessor(state, desired, reports, isDraining)
            .map(peer -> new Handover(peer, isDraining ? STOPPING : CANNOT_SERVE))
            .or(() -> findHealthySuccessor(reports).map(peer -> new Handover(peer, CANNOT_SERVE)))
            .or(
                () ->
                    selector
                        .findTarget()
                        .filter(peer -> mayMoveToFasterMember(reports, peer))
                        .map(peer -> new Handover(peer, SLOWER)))
            .or(
                () ->
                    successors
                        .findWarmerMember(state, reports, selector::isNoSlower)
                        .map(peer -> new Handover(peer, COLD)))
            .or(
                () ->
                    !isDraining && isMembershipCurrent
                        ? findPreferredSuccessor(desired, reports)
                            .map(peer -> new Handover(peer, PLACEMENT))
                        : Optional.empty());
    if (handover.isPresent()) {
      // A gateway that is stopping cannot wait for other shards' moves.
      if (!isDraining && !selector.tryBeginTransfer(handover.get().target())) {
        return;
      }
      startTransfer(handover.get());
    } else {
      List<String> members =
          new MemberPlanner(
                  getZones(), config.replicaCount(), self, peer -> isRunning(reports, peer))
              .planMembers(state.members(), desired);
      // A leader that is leaving the group changes no members while one of the desired members can
      // take over, because new members may not know its address.
      boolean awaitsSuccessor =
          !desired.contains(self)
              && desired.stream()
                  .anyMatch(peer -> state.members().contains(peer) && isRunning(reports, peer));
      if (isDraining
          || awaitsSuccessor
          || !isMembershipCurrent
          || members.equals(state.members())) {
        return;
      }
      LOG.info("shard {}: changing the members from {} to {}", shard, state.members(), members);
      pendingMembers = List.copyOf(members);
      pendingChange = member.changeMembers(members);
    }
    nextChangeNanos = System.nanoTime() + RETRY_DELAY.toNanos();
  }

  /** A refill's own traffic makes its leader slow, and a cold member would start it again. */
  private boolean mayMoveToFasterMember(Map<String, PeerReport> reports, String peer) {
    return selector.isUrgent()
        ? !successors.isRefilling() || selector.hasFault() || isWarm(reports, peer)
        : canServeAtOnce(reports, peer);
  }

  private List<String> getSelectedMembers() {
    return selector.findSubstitutedMembers().orElseGet(() -> config.getDesiredMembers(shard));
  }

  private Set<String> listPossibleTargets() {
    return readySinceNanos.keySet().stream()
        .filter(peer -> !holdDowns.isHeldDown(peer))
        .collect(Collectors.toSet());
  }

  private void startTransfer(Handover handover) {
    String target = handover.target();
    if (health.requiresHandover()) {
      LOG.warn("shard {}: this leader cannot serve, because {}", shard, health.getFault());
      health.recordHandover();
    }
    LOG.info(
        "shard {}: transferring the leadership to {}, because {}", shard, target, handover.cause());
    readySinceNanos.remove(target);
    var deadline = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> result =
        member
            .transferLeadership(target, successors::flushUpdates, deadline)
            .handle((reply, failure) -> failure == null && reply.isSuccess());
    transfer = new Transfer(target, deadline, result);
    pendingChange = result;
  }

  private void reviewPendingChange() {
    if (pendingChange.isDone()) {
      pendingMembers = List.of();
    }
    if (transfer == null) {
      return;
    }
    if (transfer.result().isDone()) {
      holdDowns.recordTransfer(transfer.target(), transfer.result().join(), System.nanoTime());
      transfer = null;
    } else if (health.requiresHandover() || selector.isUrgent()) {
      var _ =
          transfer
              .deadline()
              .completeOnTimeout(
                  false, FAULTY_PREPARATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private void updateHealthyPeers(Map<String, PeerReport> reports) {
    healthySinceNanos.keySet().retainAll(reports.keySet());
    reports.forEach(
        (peer, report) -> {
          if (report.getHealth(shard) == MemberHealth.HEALTHY) {
            healthySinceNanos.putIfAbsent(peer, System.nanoTime());
          } else {
            healthySinceNanos.remove(peer);
          }
        });
  }

  /** Returns a member that was able to serve for as long as this one was not. */
  private Optional<String> findHealthySuccessor(Map<String, PeerReport> reports) {
    return readySinceNanos.keySet().stream()
        .filter(peer -> health.requiresHandover() && isHealthy(peer))
        .min(Comparator.comparing(holdDowns::isHeldDown).thenComparing(compareMembers(reports)));
  }

  private boolean isHealthy(String peer) {
    long now = System.nanoTime();
    return now - healthySinceNanos.getOrDefault(peer, now) > MIN_READY_TIME.toNanos();
  }

  private void updateReadyPeers(MemberState state, Map<String, PeerReport> reports) {
    List<String> ready =
        state.members().stream()
            .filter(
                peer -> {
                  PeerReport report = reports.get(peer);
                  return report != null
                      && !report.isDraining()
                      && self.equals(report.getState(shard).leader())
                      && report.getState(shard).hasAppliedNearly(state.commitIndex());
                })
            .toList();
    readySinceNanos.keySet().retainAll(ready);
    ready.forEach(peer -> readySinceNanos.putIfAbsent(peer, System.nanoTime()));
  }

  /** Returns the member that takes over at once, if this one is draining. */
  private Optional<String> findEmergencySuccessor(
      MemberState state,
      List<String> desired,
      Map<String, PeerReport> reports,
      boolean isDraining) {
    Predicate<String> canServe =
        peer ->
            hasReport(
                reports,
                peer,
                report ->
                    report.getHealth(shard) != MemberHealth.FAULTY && selector.canServe(report));
    return Stream.concat(desired.stream(), state.members().stream())
        .filter(readySinceNanos::containsKey)
        .filter(_ -> isDraining)
        .sorted(
            Comparator.comparing(canServe::test)
                .thenComparing(peer -> successors.isCurrent(peer) && successors.isSelfWarm())
                .thenComparing(peer -> isWarm(reports, peer))
                .reversed())
        .findFirst();
  }

  private Optional<String> findPreferredSuccessor(
      List<String> desired, Map<String, PeerReport> reports) {
    return findPreferredMember(desired, reports)
        .filter(peer -> isReadyFor(peer, MIN_READY_TIME) && isHealthy(peer))
        .filter(
            peer ->
                canServeAtOnce(reports, peer)
                    || (!desired.contains(self) && isReadyFor(peer, MAX_WARMING_TIME)));
  }

  private boolean isReadyFor(String peer, Duration duration) {
    long now = System.nanoTime();
    return now - readySinceNanos.getOrDefault(peer, now) > duration.toNanos();
  }

  private boolean canServeAtOnce(Map<String, PeerReport> reports, String peer) {
    return successors.isCurrent(peer)
        && !successors.isSelfCatchingUp()
        && hasReport(reports, peer, report -> report.isWarm(shard) && !report.isWarmingUp());
  }

  private boolean isWarm(Map<String, PeerReport> reports, String name) {
    return name.equals(self)
        ? successors.isSelfWarm()
        : hasReport(reports, name, report -> report.isWarm(shard));
  }

  private static boolean hasReport(
      Map<String, PeerReport> reports, String peer, Predicate<PeerReport> condition) {
    PeerReport report = reports.get(peer);
    return report != null && condition.test(report);
  }

  /**
   * Returns the target of the next planned transfer, or else the members that could take over. They
   * are in other zones if possible, and only standbys if one is ready, since any other member would
   * then lead two shards.
   */
  private List<String> listSuccessorCandidates(Map<String, PeerReport> reports) {
    List<String> candidates =
        readySinceNanos.keySet().stream()
            .filter(peer -> healthySinceNanos.containsKey(peer) || successors.isCurrent(peer))
            .filter(peer -> !holdDowns.isHeldDown(peer))
            .sorted(compareMembers(reports))
            .toList();
    List<String> inOtherZones =
        candidates.stream().filter(peer -> !getZones().areInSameZone(self, peer)).toList();
    List<String> preferred =
        selector.removeSlowMembers(inOtherZones.isEmpty() ? candidates : inOtherZones, reports);
    List<String> standbys = preferred.stream().filter(config::isStandby).toList();
    boolean hasReadyStandby = standbys.stream().anyMatch(peer -> isReadyFor(peer, MIN_READY_TIME));
    return selector
        .findTarget()
        .or(() -> findPreferredMember(getSelectedMembers(), reports))
        .filter(candidates::contains)
        .map(List::of)
        .orElse(hasReadyStandby ? standbys : preferred);
  }

  private ZoneLayout getZones() {
    return config.membership().get().getZoneLayout();
  }

  private Optional<String> findPreferredMember(
      List<String> desired, Map<String, PeerReport> reports) {
    return desired.stream()
        .takeWhile(peer -> !peer.equals(self))
        .filter(readySinceNanos::containsKey)
        .filter(healthySinceNanos::containsKey)
        .filter(peer -> !holdDowns.isHeldDown(peer))
        // A leader that is leaving the group accepts a slow member, or a drain would never end.
        .filter(
            peer ->
                hasReport(
                    reports,
                    peer,
                    desired.contains(self) ? selector::canReplaceLeader : selector::canServe))
        .filter(
            peer ->
                peer.equals(desired.getFirst())
                    || !desired.contains(self)
                    || (isIdleStandby(reports, peer) && !config.isStandby(self)))
        .findFirst();
  }

  private boolean isIdleStandby(Map<String, PeerReport> reports, String peer) {
    PeerReport report = reports.get(peer);
    return report != null
        && config.isStandby(peer)
        && report.groups().values().stream().noneMatch(group -> group.role() == Role.LEADER);
  }

  private boolean isRunning(Map<String, PeerReport> reports, String peer) {
    PeerReport report = reports.get(peer);
    return report != null && report.getState(shard).role() != Role.WAITING;
  }

  /**
   * Starts an election if a majority finds the leader silent or its port closed, and this log is
   * their best. Only one member stands, so the votes are not split.
   */
  private void replaceFailedLeader(
      MemberState state, Map<String, PeerReport> reports, Set<String> stoppedPeers)
      throws IOException {
    String leader = state.leader();
    if (leader == null || !(state.isLeaderSilent() || stoppedPeers.contains(leader))) {
      return;
    }
    int confirmationCount = 1;
    for (String peer : state.members()) {
      PeerReport report = reports.get(peer);
      if (report == null || peer.equals(leader) || !isRunning(reports, peer)) {
        continue;
      }
      MemberState peerState = report.getState(shard);
      if (peerState.isLeaderSilent() || report.stoppedPeers().contains(leader)) {
        int logOrder = peerState.getLastEntry().compareTo(state.getLastEntry());
        if (logOrder > 0
            || (logOrder == 0
                && !report.isDraining()
                && compareMembers(reports).compare(peer, self) < 0)
            || peerState.term() > state.term()) {
          return;
        }
        confirmationCount++;
      }
    }
    if (confirmationCount > state.members().size() / 2) {
      member.replaceLeader(leader);
    }
  }

  /** Orders the members that could lead next, warm ones first. */
  private Comparator<String> compareMembers(Map<String, PeerReport> reports) {
    return Comparator.<String, Boolean>comparing(name -> !isWarm(reports, name))
        .thenComparingLong(this::rankMember);
  }

  /**
   * Puts standbys first, and orders the other successors differently from shard to shard, to spread
   * a dead gateway's load.
   */
  private long rankMember(String name) {
    long hash = Long.hashCode((name.hashCode() + 1L) * (2L * shard + 1) * 0x9E3779B97F4A7C15L);
    return config.isStandby(name) ? hash - (1L << Integer.SIZE) : hash;
  }
}
