package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ProviderDelays;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.comparison.Delay;
import com.vadelma.vault.consensus.comparison.GatewayComparison;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.transport.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures what a leader needs of this gateway, whether or not it leads, and gives the delays of
 * each interval to its {@link GatewayComparison}. No probe depends on a request. Thread-safe.
 */
final class GatewayMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayMonitor.class);
  private static final Duration SLEEP_TIME = Duration.ofMillis(20);

  /** A request changes threads about ten times, and a probe's round trip only twice. */
  private static final int SCHEDULING_WEIGHT = 4;

  /** A shard's load delays its thread and its log at any leader, so only a stall counts. */
  private static final Duration MIN_STALL_TIME = Duration.ofMillis(500);

  /** A write that opens a log segment syncs several files. */
  private static final long MAX_SYNCS_PER_WRITE = 4;

  private final ConsensusConfig config;
  private final ReplicaHost host;
  private final ProviderDelays providers;
  private final PeerMonitor peers;
  private final Map<Integer, GroupMember> groups;
  private final GatewayComparison comparison = new GatewayComparison(System::nanoTime);
  private final CapacityMeter capacityMeter = new CapacityMeter();
  private final SyncProbe syncProbe;
  private final Thread thread;

  /** {@code groups} is a thread-safe view. */
  GatewayMonitor(
      ConsensusConfig config,
      ReplicaHost host,
      ProviderDelays providers,
      PeerMonitor peers,
      Map<Integer, GroupMember> groups) {
    this.config = config;
    this.host = host;
    this.providers = providers;
    this.peers = peers;
    this.groups = groups;
    syncProbe = new SyncProbe(config.directory());
    thread = Threads.startDaemon("gateway-monitor", this::runLoop);
  }

  GatewayComparison getComparison() {
    return comparison;
  }

  ComparisonReport createReport() {
    Map<Integer, List<String>> selectedMembers = new HashMap<>();
    groups.forEach(
        (shard, group) ->
            group.findSubstitutedMembers().ifPresent(names -> selectedMembers.put(shard, names)));
    return new ComparisonReport(comparison.getReport(), providers.getPutReport(), selectedMembers);
  }

  /** Answers a leader that asks whether {@code shard} may move onto this gateway. */
  boolean tryReserve(int shard, Reservation reservation) {
    if (reservation == Reservation.REPLICA
        && groups.keySet().stream()
            .anyMatch(hosted -> !config.getDesiredMembers(hosted).contains(config.gatewayName()))) {
      // Its heap is sized for the placement, so it is a substitute in one group at most.
      return false;
    }
    return comparison.tryReserve(shard, reservation != Reservation.IMMEDIATE, this::isLeading);
  }

  private boolean isLeading(int shard) {
    GroupMember group = groups.get(shard);
    return group != null && group.getState().role() == Role.LEADER;
  }

  private void runLoop() throws InterruptedException {
    try {
      while (true) {
        recordInterval(measureSchedulingDelay());
      }
    } catch (RuntimeException e) {
      host.onFatalError(e);
    }
  }

  /** Sleeps for one interval, and returns the longest wait for a core in it. */
  private Delay measureSchedulingDelay() throws InterruptedException {
    long startNanos = System.nanoTime();
    long maxNanos = 0;
    for (long now = startNanos; now - startNanos < GatewayComparison.INTERVAL.toNanos(); ) {
      long dueNanos = now + SLEEP_TIME.toNanos();
      Thread.sleep(SLEEP_TIME);
      now = System.nanoTime();
      maxNanos = Math.max(maxNanos, now - dueNanos);
    }
    Delay delay = Delay.ofNanos("its threads wait for a core for", maxNanos);
    return new Delay(delay.description(), SCHEDULING_WEIGHT * delay.millis());
  }

  private void recordInterval(Delay schedulingDelay) {
    List<MemberState> states = groups.values().stream().map(GroupMember::getState).toList();
    Set<String> members = new HashSet<>();
    states.forEach(state -> members.addAll(state.members()));
    if (members.isEmpty()) {
      members.addAll(config.membership().get().listUndrainedNames());
    }
    members.remove(config.gatewayName());
    Map<String, PeerReport> reports = peers.getReports();
    reports.keySet().retainAll(members);
    List<ComparisonReport> memberReports =
        reports.values().stream().map(PeerReport::comparison).filter(Objects::nonNull).toList();
    providers.setMemberReports(memberReports.stream().map(ComparisonReport::puts).toList());

    List<Delay> delays = listFaults(reports);
    delays.addAll(
        List.of(
            schedulingDelay,
            selectDiskDelay(syncProbe.pollDelay()),
            providers.pollDelay(),
            measureMemberDelay(members)));
    int ledCount = (int) states.stream().filter(state -> state.role() == Role.LEADER).count();
    boolean wasSlow = !comparison.getDescription().isEmpty();
    comparison.recordInterval(
        delays,
        capacityMeter.measureCapacity(ledCount),
        memberReports.stream().map(ComparisonReport::delays).toList());
    LOG.debug("delays: {}; {}", delays, comparison.getReport().capacity());
    if (!wasSlow && !comparison.getDescription().isEmpty()) {
      LOG.warn("gateway {}: {}", config.gatewayName(), comparison.getDescription());
    }
  }

  private List<Delay> listFaults(Map<String, PeerReport> memberReports) {
    List<Delay> faults = new ArrayList<>();
    if (host.getUsableBytes(config.directory()) < GroupMember.MIN_FREE_BYTES) {
      faults.add(Delay.ofFault("its disk is full"));
    }
    if (!host.mayLead()) {
      faults.add(Delay.ofFault("its keyring, credentials or membership may be outdated"));
    }
    if (!memberReports.isEmpty()
        && memberReports.values().stream()
            .map(PeerReport::service)
            .allMatch(
                service ->
                    service != null
                        && service.unroutableGateways().contains(config.gatewayName()))) {
      faults.add(Delay.ofFault("no other member can forward requests to it"));
    }
    return faults;
  }

  /** Returns a stall only if {@code syncDelay} does not explain it. */
  private Delay selectDiskDelay(Delay syncDelay) {
    Duration stallTime =
        groups.values().stream()
            .map(GroupMember::getStallTime)
            .max(Duration::compareTo)
            .orElse(Duration.ZERO);
    return stallTime.compareTo(MIN_STALL_TIME) < 0
            || stallTime.toMillis() < MAX_SYNCS_PER_WRITE * syncDelay.millis()
        ? syncDelay
        : Delay.ofNanos("a shard thread or Raft log has been stalled for", stallTime.toNanos());
  }

  /** A commit waits for the faster half of the other members. */
  private Delay measureMemberDelay(Set<String> members) {
    long[] nanos = members.stream().mapToLong(peers::pollRoundTripNanos).sorted().toArray();
    long majorityNanos = nanos.length == 0 ? 0 : nanos[Math.max(0, nanos.length / 2 - 1)];
    return majorityNanos == Long.MAX_VALUE
        ? Delay.ofFault("it reaches no majority of the members")
        : Delay.ofNanos("a round trip to the other members takes", majorityNanos);
  }

  @Override
  public void close() {
    thread.interrupt();
    syncProbe.close();
  }
}
