package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.DAYS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A fault that never ends. Each run that has faults finishes under one of these. */
public record LastingFault(
    Failure failure, List<SimulatedStorageNode> nodes, Set<ReplyForger.Lie> lies) {
  /** Which nodes fail. */
  private enum Scope {
    ONE_NODE_OF_EACH_PROVIDER,
    ONE_MACHINE,
    TWO_MACHINES,
    ONE_PROVIDER
  }

  /** How they fail. */
  public enum Failure {
    CRASH,
    /** Crashes right after a restart, before the leader may have listed the node. */
    CRASH_AFTER_RESTART,
    PAUSE,
    REJECT_WRITES,
    HANG_WRITES,
    FORGE_REPLIES
  }

  public static LastingFault drawFault(ShardCluster<?> cluster) {
    Scope scope = cluster.drawElement(List.of(Scope.values()));
    List<SimulatedStorageNode> providerNodes =
        cluster.getProviderNodes(cluster.random.nextInt(Membership.PROVIDER_COUNT));
    List<SimulatedStorageNode> nodes =
        switch (scope) {
          case ONE_NODE_OF_EACH_PROVIDER ->
              IntStream.range(0, Membership.PROVIDER_COUNT)
                  .mapToObj(provider -> cluster.drawElement(cluster.getProviderNodes(provider)))
                  .toList();
          case ONE_MACHINE -> drawMachines(cluster, providerNodes, 1);
          case TWO_MACHINES -> drawMachines(cluster, providerNodes, 2);
          case ONE_PROVIDER -> providerNodes;
        };
    Failure failure = cluster.drawElement(List.of(Failure.values()));
    return new LastingFault(
        failure,
        nodes,
        failure == Failure.FORGE_REPLIES ? ReplyForger.drawLies(cluster.random) : Set.of());
  }

  /** Returns the nodes on {@code machineCount} random machines, or on all if there are fewer. */
  static List<SimulatedStorageNode> drawMachines(
      ShardCluster<?> cluster, List<SimulatedStorageNode> providerNodes, int machineCount) {
    var machines =
        new ArrayList<>(
            providerNodes.stream().map(node -> node.getMember().machine()).distinct().toList());
    Collections.shuffle(machines, cluster.random);
    return providerNodes.stream()
        .filter(node -> machines.indexOf(node.getMember().machine()) < machineCount)
        .toList();
  }

  public void injectFault(ShardCluster<?> cluster) {
    for (SimulatedStorageNode node : nodes) {
      switch (failure) {
        case CRASH -> node.crash();
        case CRASH_AFTER_RESTART -> {
          node.crash();
          node.start();
          cluster.events.schedule(
              cluster.random.nextLong(10 * cluster.scenario.meanLatencyNanos()), node::crash);
        }
        case PAUSE -> node.getProcess().pause();
        case REJECT_WRITES -> node.setRejectingWrites(true);
        case HANG_WRITES -> node.stallWrites(DAYS.toNanos(1));
        case FORGE_REPLIES -> node.setLies(lies);
      }
    }
  }

  /**
   * Returns whether the shard must serve. Each provider needs a write quorum of healthy nodes, on
   * as many machines or on all that it has, and at most one lying node.
   */
  public boolean allowsService(Membership membership) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .allMatch(
            provider ->
                allowsService(provider, ExpectedLayout.listEligibleNodes(membership, provider)));
  }

  private boolean allowsService(int provider, List<StorageMember> members) {
    List<Integer> faultyIds =
        nodes.stream()
            .map(SimulatedStorageNode::getMember)
            .filter(member -> member.provider() == provider)
            .map(StorageMember::id)
            .toList();
    List<StorageMember> healthy =
        members.stream().filter(member -> !faultyIds.contains(member.id())).toList();
    int quorum = ExpectedLayout.getWriteQuorum(countMachines(members));
    return healthy.size() >= quorum
        && countMachines(healthy) >= Math.min(quorum, countMachines(members))
        && (failure != Failure.FORGE_REPLIES || faultyIds.size() <= 1);
  }

  private static long countMachines(List<StorageMember> members) {
    return members.stream().map(StorageMember::machine).distinct().count();
  }

  @Override
  public String toString() {
    return "lasting "
        + failure
        + (lies.isEmpty() ? "" : " " + lies)
        + " of "
        + nodes.stream().map(SimulatedNode::getName).toList();
  }
}
