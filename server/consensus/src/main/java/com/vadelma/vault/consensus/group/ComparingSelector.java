package com.vadelma.vault.consensus.group;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.comparison.DelayReport;
import com.vadelma.vault.consensus.comparison.DelayReport.Difference;
import com.vadelma.vault.consensus.comparison.GatewayComparison;
import com.vadelma.vault.consensus.comparison.GatewayComparison.Target;
import com.vadelma.vault.consensus.comparison.ReplicaSubstitution;
import com.vadelma.vault.consensus.comparison.ReplicaSubstitution.Group;
import com.vadelma.vault.consensus.comparison.ReplicaSubstitution.Swap;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the gateway's {@link GatewayComparison} to one shard. */
final class ComparingSelector implements MemberSelector {
  private static final Logger LOG = LoggerFactory.getLogger(ComparingSelector.class);
  private static final Duration RESERVATION_RETRY_DELAY = Duration.ofMillis(200);

  /** An older reservation may have expired at its gateway. */
  private static final Duration MAX_RESERVATION_AGE = Duration.ofSeconds(1);

  /** The time for a substitute to load the directory and join. */
  private static final Duration SWAP_TIMEOUT = Duration.ofMinutes(2);

  private record Request(String peer, CompletableFuture<Reply> reply) {}

  private record Reply(boolean isGranted, long nanos) {}

  private final ConsensusConfig config;
  private final int shard;
  private final GatewayComparison comparison;
  private final SuccessorSelector successors;
  private final PeerNetwork network;
  private final ReplicaSubstitution substitution = new ReplicaSubstitution(System::nanoTime);
  private final Map<Reservation, Request> requests = new HashMap<>();
  private volatile @Nullable List<String> substitutedMembers;
  private @Nullable Target target;
  private @Nullable Swap swap;
  private long swapStartNanos;

  ComparingSelector(
      ConsensusConfig config,
      int shard,
      GatewayComparison comparison,
      SuccessorSelector successors,
      PeerNetwork network) {
    this.config = config;
    this.shard = shard;
    this.comparison = comparison;
    this.successors = successors;
    this.network = network;
  }

  @Override
  public void updateSelection(
      MemberState state, Map<String, PeerReport> reports, Set<String> readyPeers) {
    Membership membership = config.membership().get();
    List<String> active =
        membership.gateways().stream()
            .filter(gateway -> !gateway.draining())
            .map(Membership.GatewayMember::name)
            .toList();
    Map<String, DelayReport> delays = collectDelays(active, reports);
    if (active.contains(config.gatewayName())) {
      delays.put(config.gatewayName(), comparison.getReport());
    }
    updateMembers(
        new Group(
            config.gatewayName(),
            state.members(),
            config.getDesiredMembers(shard),
            delays,
            membership.getZoneLayout()),
        state.isConfigurationStable(),
        reports);
    target =
        comparison
            .findTarget(collectDelays(readyPeers, reports), successors.findSuccessor())
            .orElse(null);
  }

  private void updateMembers(Group group, boolean isStable, Map<String, PeerReport> reports) {
    List<String> selected = substitution.selectMembers(group);
    if (swap != null
        && (System.nanoTime() - swapStartNanos > SWAP_TIMEOUT.toNanos()
            || !group.reports().containsKey(swap.added())
            || (isStable && group.members().contains(swap.added())))) {
      swap = null;
    }
    if (swap == null && isStable && Set.copyOf(selected).equals(Set.copyOf(group.members()))) {
      swap =
          substitution
              .findSwap(group, listSubstituteCandidates(reports))
              .filter(next -> tryReserve(next.added(), Reservation.REPLICA))
              .orElse(null);
      swapStartNanos = System.nanoTime();
      if (swap != null) {
        LOG.warn(
            "shard {}: its members are slow; {} replaces {}", shard, swap.added(), swap.removed());
      }
    }
    if (swap != null) {
      selected = swap.applyTo(selected);
      substitution.recordSelection(group.desired(), selected);
    }
    substitutedMembers = selected.equals(group.desired()) ? null : selected;
  }

  private List<String> listSubstituteCandidates(Map<String, PeerReport> reports) {
    List<String> candidates = new ArrayList<>();
    reports.forEach(
        (peer, report) -> {
          if (!report.isDraining() && !report.groups().containsKey(shard)) {
            candidates.add(peer);
          }
        });
    return candidates;
  }

  @Override
  public void clearSelection(Map<String, PeerReport> reports) {
    reports.values().stream()
        .flatMap(report -> report.findSubstitutedMembers(shard).stream())
        .forEach(
            selected -> substitution.recordSelection(config.getDesiredMembers(shard), selected));
    target = null;
    swap = null;
    substitutedMembers = null;
  }

  @Override
  public Optional<List<String>> findSubstitutedMembers() {
    return Optional.ofNullable(substitutedMembers);
  }

  @Override
  public int countCandidates() {
    return config.membership().get().gateways().size();
  }

  @Override
  public Optional<String> findTarget() {
    return Optional.ofNullable(target).map(Target::name);
  }

  @Override
  public boolean isUrgent() {
    return target != null && target.isUrgent();
  }

  @Override
  public boolean hasFault() {
    return !comparison.getReport().canServe();
  }

  @Override
  public boolean canServe(PeerReport report) {
    return report.comparison() != null && report.comparison().delays().canServe();
  }

  @Override
  public boolean isNoSlower(PeerReport report) {
    return report.comparison() != null
        && report.comparison().delays().compareWith(comparison.getReport()) == Difference.NONE;
  }

  @Override
  public boolean canReplaceLeader(PeerReport report) {
    return report.comparison() != null
        && report.comparison().delays().canReplace(comparison.getReport());
  }

  @Override
  public List<String> removeSlowMembers(List<String> names, Map<String, PeerReport> reports) {
    Map<String, DelayReport> delays = collectDelays(names, reports);
    return names.stream()
        .filter(
            name -> {
              DelayReport own = delays.get(name);
              return own == null
                  || delays.values().stream()
                      .allMatch(other -> own.compareWith(other) == Difference.NONE);
            })
        .toList();
  }

  private static Map<String, DelayReport> collectDelays(
      Collection<String> names, Map<String, PeerReport> reports) {
    Map<String, DelayReport> delays = new HashMap<>();
    for (String name : names) {
      PeerReport report = reports.get(name);
      if (report != null && report.comparison() != null) {
        delays.put(name, report.comparison().delays());
      }
    }
    return delays;
  }

  @Override
  public boolean tryBeginTransfer(String peer) {
    boolean isTarget = findTarget().filter(peer::equals).isPresent();
    if (!tryReserve(peer, isTarget && !isUrgent() ? Reservation.OPTIONAL : Reservation.IMMEDIATE)) {
      return false;
    }
    if (isTarget) {
      LOG.warn("shard {}: this leader hands over: {}", shard, comparison.describeCause());
      comparison.recordHandover();
    }
    return true;
  }

  /** Never blocks: the first call sends the request, and a later one returns its result. */
  private boolean tryReserve(String peer, Reservation reservation) {
    Request request = requests.get(reservation);
    if (request != null && request.peer().equals(peer)) {
      if (!request.reply().isDone()) {
        return false;
      }
      Reply reply = request.reply().join();
      long ageNanos = System.nanoTime() - reply.nanos();
      if (reply.isGranted() && ageNanos < MAX_RESERVATION_AGE.toNanos()) {
        requests.remove(reservation);
        return true;
      }
      if (ageNanos < RESERVATION_RETRY_DELAY.toNanos()) {
        return false;
      }
    }
    requests.put(
        reservation,
        new Request(
            peer,
            CompletableFuture.supplyAsync(
                () -> new Reply(sendRequest(peer, reservation), System.nanoTime()),
                Thread::startVirtualThread)));
    return false;
  }

  private boolean sendRequest(String peer, Reservation reservation) {
    try {
      byte[] payload = {(byte) reservation.ordinal()};
      return network.sendRequest(peer, FrameType.RESERVE_MOVE, shard, payload)[0] != 0;
    } catch (IOException e) {
      LOG.debug("shard {}: gateway {} did not answer the reservation", shard, peer, e);
      return false;
    }
  }
}
