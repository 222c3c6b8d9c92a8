package com.vadelma.vault.gateway.probes;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ProviderDelays.PutReport;
import com.vadelma.vault.consensus.comparison.Delay;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds a path that carries small requests but drops large puts. While the puts of some member's
 * shards get no reply from more nodes than an extent can spare, all members send those nodes write
 * probes. That tells a fault of one gateway's path from one of the nodes, and writes nothing while
 * the shards are idle. Thread-safe.
 */
public final class PutProber {
  /** Together above the largest put of the engine, since a path may drop only large ones. */
  private static final int PROBE_ITEM_COUNT = 34;

  private static final int PROBE_ITEM_BYTES = 16 << 10;
  private static final long PROBE_PERIOD_NANOS = SECONDS.toNanos(1);
  private static final long MIN_PUT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Probes must add little to an overload that has delayed the puts. */
  private static final long PERIOD_AFTER_SUCCESS_NANOS = SECONDS.toNanos(5);

  /** A put that is late on a slow path or a starved host is not lost. */
  private static final int TIMEOUT_ROUND_TRIPS = 20;

  private static final long SUSPICION_NANOS = SECONDS.toNanos(5);
  private static final long RECENT_PUT_NANOS = SECONDS.toNanos(10);

  /** Compared by identity. */
  private static final class PendingPut {
    final int nodeId;
    final long startNanos;

    PendingPut(int nodeId, long startNanos) {
      this.nodeId = nodeId;
      this.startNanos = startNanos;
    }
  }

  private static final class ProbeState {
    long startNanos;
    boolean isRunning;
    boolean hasFailed;
    boolean hasSucceeded;

    /** Whether another member has written to the node while this gateway could not. */
    boolean isOwnFault;
  }

  private final Scheduler scheduler;
  private final StorageTransport transport;
  private final Supplier<Membership> membership;
  private final SecureRandom random = new SecureRandom();
  private final Set<PendingPut> pendingPuts = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> failureNanosByNodeId = new ConcurrentHashMap<>();
  private final Map<Integer, ProbeState> probesByNodeId = new HashMap<>();
  private Set<Integer> ownSuspectedIds = Set.of();
  private long putTimeoutNanos = MIN_PUT_TIMEOUT_NANOS;
  private volatile long lastPutNanos;
  private volatile List<PutReport> memberReports = List.of();
  private volatile PutReport report = PutReport.NONE;
  private volatile Delay delay = Delay.NONE;

  public PutProber(
      Scheduler scheduler, StorageTransport transport, Supplier<Membership> membership) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.membership = membership;
    lastPutNanos = scheduler.nanoTime() - RECENT_PUT_NANOS;
  }

  /** Returns {@code shardTransport} with a check of whether its puts get replies. */
  public StorageTransport observePuts(StorageTransport shardTransport) {
    return new StorageTransport() {
      @Override
      public void send(
          StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
        shardTransport.send(
            node,
            request,
            timeoutNanos,
            request instanceof Request.Put ? trackPut(node, callback) : callback);
      }

      @Override
      public void sendPut(
          StorageMember node, BufferPut put, long timeoutNanos, Consumer<Response> callback) {
        shardTransport.sendPut(node, put, timeoutNanos, trackPut(node, callback));
      }
    };
  }

  private Consumer<Response> trackPut(StorageMember node, Consumer<Response> callback) {
    var put = new PendingPut(node.id(), scheduler.nanoTime());
    lastPutNanos = put.startNanos;
    pendingPuts.add(put);
    return response -> {
      pendingPuts.remove(put);
      if (response instanceof Response.Unreachable) {
        failureNanosByNodeId.put(put.nodeId, scheduler.nanoTime());
      }
      callback.accept(response);
    };
  }

  Delay getDelay() {
    return delay;
  }

  PutReport getReport() {
    return report;
  }

  void setMemberReports(List<PutReport> reports) {
    memberReports = reports;
  }

  /** Call for each interval. The timeout follows a rise at once, and a fall within seconds. */
  synchronized void recordRoundTrip(long nanos) {
    long timeoutNanos = MIN_PUT_TIMEOUT_NANOS + TIMEOUT_ROUND_TRIPS * nanos;
    putTimeoutNanos = Math.max(timeoutNanos, putTimeoutNanos - putTimeoutNanos / 8);
  }

  /** Returns the ids of the nodes that need write probes now. */
  synchronized Set<Integer> collectSuspectedNodes() {
    long now = scheduler.nanoTime();
    pendingPuts.stream()
        .filter(put -> now - put.startNanos > putTimeoutNanos)
        .forEach(put -> failureNanosByNodeId.put(put.nodeId, now));
    failureNanosByNodeId.values().removeIf(nanos -> now - nanos > SUSPICION_NANOS);
    ownSuspectedIds =
        selectBeyondRedundancy(failureNanosByNodeId.keySet()).stream()
            .map(StorageMember::id)
            .collect(Collectors.toUnmodifiableSet());
    var ids = new HashSet<>(ownSuspectedIds);
    memberReports.forEach(member -> ids.addAll(member.suspectedNodes()));
    // A gateway that has lost its shards to the fault must still learn when it ends.
    if (hasRecentPuts() || memberReports.stream().anyMatch(PutReport::hasRecentPuts)) {
      ids.addAll(selectProbedNodes(state -> state.isOwnFault));
    }
    return ids;
  }

  /** Sends the due probes. A node that fails {@code isAnswering} has another fault. */
  synchronized void probeNodes(Set<Integer> suspectedIds, Predicate<StorageMember> isAnswering) {
    probesByNodeId.keySet().retainAll(suspectedIds);
    for (StorageMember node : membership.get().nodes()) {
      if (suspectedIds.contains(node.id()) && isAnswering.test(node)) {
        probeNode(node);
      } else {
        probesByNodeId.remove(node.id());
      }
    }
    delay =
        selectBeyondRedundancy(selectProbedNodes(state -> state.isOwnFault)).stream()
            .findFirst()
            .map(
                node ->
                    Delay.ofFault("its large puts to provider " + node.provider() + " are lost"))
            .orElse(Delay.NONE);
    report =
        new PutReport(
            hasRecentPuts(), ownSuspectedIds, selectProbedNodes(state -> state.hasSucceeded));
  }

  private boolean hasRecentPuts() {
    return scheduler.nanoTime() - lastPutNanos < RECENT_PUT_NANOS;
  }

  private void probeNode(StorageMember node) {
    long now = scheduler.nanoTime();
    boolean isNew = !probesByNodeId.containsKey(node.id());
    ProbeState state = probesByNodeId.computeIfAbsent(node.id(), _ -> new ProbeState());
    state.isOwnFault |=
        state.hasFailed
            && memberReports.stream()
                .anyMatch(member -> member.writableNodes().contains(node.id()));
    long periodNanos = state.hasSucceeded ? PERIOD_AFTER_SUCCESS_NANOS : PROBE_PERIOD_NANOS;
    if (isNew || (!state.isRunning && now - state.startNanos >= periodNanos)) {
      long timeoutNanos = putTimeoutNanos;
      state.isRunning = true;
      state.startNanos = now;
      Request.Put put =
          Request.Put.createWriteProbe(
              node.id(), PROBE_ITEM_COUNT, PROBE_ITEM_BYTES, Request.Put.Stream.LOG, random);
      transport.send(
          node,
          put,
          timeoutNanos,
          response -> {
            // A put without a reply may have been stored too.
            transport.send(node, new Request.Delete(List.of(put.extent())), timeoutNanos, _ -> {});
            // A rejection has crossed the path, and every gateway would get it.
            boolean isAnswered = response instanceof Response.Reply;
            scheduler.execute(() -> recordResult(state, isAnswered));
          });
    }
  }

  private synchronized void recordResult(ProbeState state, boolean isAnswered) {
    state.isRunning = false;
    state.hasSucceeded = isAnswered;
    state.hasFailed = !isAnswered;
    state.isOwnFault &= !isAnswered;
  }

  private Set<Integer> selectProbedNodes(Predicate<ProbeState> condition) {
    return probesByNodeId.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns those of the nodes that, together, could deny an extent its write quorum. */
  private List<StorageMember> selectBeyondRedundancy(Set<Integer> nodeIds) {
    Membership current = membership.get();
    return current.nodes().stream()
        .filter(node -> nodeIds.contains(node.id()))
        .filter(
            node -> {
              List<StorageMember> active = current.listActiveNodes(node.provider());
              Redundancy redundancy = Redundancy.forStripes(active);
              return active.stream().filter(other -> nodeIds.contains(other.id())).count()
                  > redundancy.nodeCount() - redundancy.getWriteQuorum();
            })
        .toList();
  }
}
