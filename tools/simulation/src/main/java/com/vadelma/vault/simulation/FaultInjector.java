package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.history.HistoryRecorder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Injects overlapping faults for one episode, and then ends them all. Each episode draws a subset
 * of the kinds, because rare combinations are likelier in a small subset.
 */
public final class FaultInjector {
  private static final long MAX_FAULT_NANOS = MILLISECONDS.toNanos(2500);

  private static final int MIN_NODES_PER_PROVIDER = 3;

  private enum Fault {
    CRASH_NODE,
    CRASH_DURING_SYNC,
    PAUSE_NODE,
    CRASH_LEADER,
    PAUSE_LEADER,
    ISOLATE_LEADER,
    FORCE_ELECTION,
    FAIL_PROPOSALS,
    BLOCK_DIRECTIONS,
    DELAY_MESSAGES,
    CRASH_MACHINE,
    CRASH_PROVIDER,
    CRASH_EVERYTHING,
    WIPE_DISK,
    ROLL_BACK_DISK,
    CORRUPT_DISK,
    FORGE_SHARES,
    FORGE_REPLIES,
    FILL_DISKS,
    REJECT_WRITES,
    ROTATE_KEY,
    DRAIN_NODE,
    ADD_NODE,
    ADD_OPERATOR,
    FAIL_READS
  }

  private final ShardCluster<?> cluster;
  private final HistoryRecorder recorder;

  /** For each provider, the one node that may lose data in this episode. */
  private final List<SimulatedStorageNode> unreliableNodes;

  private boolean ended;

  public FaultInjector(ShardCluster<?> cluster, HistoryRecorder recorder) {
    this(cluster, recorder, drawUnreliableNodes(cluster));
  }

  /** {@code unreliableNodes} has, for each provider, the one node that may lose data or lie. */
  public FaultInjector(
      ShardCluster<?> cluster,
      HistoryRecorder recorder,
      List<SimulatedStorageNode> unreliableNodes) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.unreliableNodes = unreliableNodes;
  }

  /** Returns one random node of each provider. */
  public static List<SimulatedStorageNode> drawUnreliableNodes(ShardCluster<?> cluster) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .mapToObj(provider -> cluster.drawElement(cluster.getProviderNodes(provider)))
        .toList();
  }

  public void injectFaults(long durationNanos) {
    var faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, cluster.random);
    List<Fault> enabledFaults = faults.subList(0, cluster.random.nextInt(1, faults.size() / 2));
    long maxGapNanos = MILLISECONDS.toNanos(cluster.random.nextInt(200, 2000));
    long endNanos = cluster.events.getNowNanos() + durationNanos;
    // An image keeps the files that its node deletes, so only nodes that may be rolled back get
    // one.
    boolean mayRollBackAny = cluster.scenario.kind() == Scenario.Kind.PROVIDER_DATA_LOSS;
    (mayRollBackAny ? cluster.storageNodes : unreliableNodes)
        .forEach(SimulatedStorageNode::saveDiskImage);
    while (cluster.events.getNowNanos() < endNanos) {
      cluster.events.runFor(cluster.random.nextLong(maxGapNanos));
      injectFault(cluster.drawElement(enabledFaults));
    }
    cluster.events.runFor(cluster.random.nextLong(maxGapNanos));
  }

  /** Injects one fault of any kind, or in half of the calls one that hits the leader. */
  public void injectOneFault() {
    injectFault(
        cluster.drawElement(
            cluster.random.nextBoolean()
                ? List.of(Fault.values())
                : List.of(
                    Fault.CRASH_LEADER,
                    Fault.PAUSE_LEADER,
                    Fault.ISOLATE_LEADER,
                    Fault.FORCE_ELECTION)));
  }

  private void injectFault(Fault fault) {
    recorder.recordEvent(fault.name());
    switch (fault) {
      case CRASH_NODE -> crashNodes(List.of(cluster.drawElement(cluster.listAllNodes())));
      case CRASH_DURING_SYNC -> {
        for (SimulatedStorageNode node : drawProviderNodes()) {
          node.setSyncFailure(cluster.random.nextBoolean());
          scheduleUndo(node::start);
        }
      }
      case PAUSE_NODE -> pauseNode(cluster.drawElement(cluster.listAllNodes()));
      case CRASH_LEADER -> crashNodes(List.of(cluster.drawLeader()));
      case PAUSE_LEADER -> pauseNode(cluster.drawLeader());
      case ISOLATE_LEADER -> isolateLeader();
      case FORCE_ELECTION -> cluster.log.electLeader();
      case FAIL_PROPOSALS -> {
        cluster.log.setProposalFailureProbability(0.05);
        scheduleUndo(() -> cluster.log.setProposalFailureProbability(0));
      }
      case BLOCK_DIRECTIONS -> blockRandomDirections();
      case DELAY_MESSAGES -> {
        cluster.network.setStragglerProbability(cluster.random.nextDouble(0.2));
        scheduleUndo(() -> cluster.network.setStragglerProbability(0));
      }
      case CRASH_MACHINE -> crashNodes(LastingFault.drawMachines(cluster, drawProviderNodes(), 1));
      case CRASH_PROVIDER -> crashNodes(drawProviderNodes());
      case CRASH_EVERYTHING -> crashNodes(cluster.listAllNodes());
      case WIPE_DISK -> crashUnreliableNode().wipeDisk();
      case ROLL_BACK_DISK -> crashUnreliableNode().restoreDiskImage();
      case CORRUPT_DISK -> crashUnreliableNode().corruptDisk();
      case FORGE_SHARES -> {
        SimulatedStorageNode node = cluster.drawElement(unreliableNodes);
        node.setForgingShares(true);
        scheduleUndo(() -> node.setForgingShares(false));
      }
      case FORGE_REPLIES -> {
        SimulatedStorageNode node = startLyingNode();
        scheduleUndo(() -> node.setLies(Set.of()));
      }
      case FILL_DISKS -> failMostNodes(SimulatedStorageNode::setDiskFull);
      case REJECT_WRITES -> failMostNodes(SimulatedStorageNode::setRejectingWrites);
      case ROTATE_KEY -> cluster.rotateKey();
      case DRAIN_NODE -> {
        List<SimulatedStorageNode> nodes = drawProviderNodes();
        StorageMember first = nodes.getFirst().getMember();
        if (nodes.stream().filter(node -> node.getMember().isPeerOf(first)).count()
            > MIN_NODES_PER_PROVIDER) {
          cluster.drainNode(cluster.drawElement(nodes));
        }
      }
      case ADD_NODE -> cluster.addStorageNode(cluster.random.nextInt(Membership.PROVIDER_COUNT));
      case ADD_OPERATOR ->
          cluster.addStorageNode(
              cluster.random.nextInt(Membership.PROVIDER_COUNT),
              "single-node-operator" + cluster.storageNodes.size());
      case FAIL_READS -> failMostNodes(SimulatedStorageNode::setReadFailure);
    }
  }

  /** Makes one of the nodes that may lose data tell a random subset of the lies, and returns it. */
  public SimulatedStorageNode startLyingNode() {
    SimulatedStorageNode node = cluster.drawElement(unreliableNodes);
    Set<ReplyForger.Lie> lies = ReplyForger.drawLies(cluster.random);
    recorder.recordEvent(node.getName() + " lies: " + lies);
    node.setLies(lies);
    return node;
  }

  private List<SimulatedStorageNode> drawProviderNodes() {
    return cluster.getProviderNodes(cluster.random.nextInt(Membership.PROVIDER_COUNT));
  }

  /** Schedules {@code undo}. Half of the delays are so short that no timeout detects the fault. */
  private void scheduleUndo(Runnable undo) {
    long maxNanos = cluster.random.nextBoolean() ? MAX_FAULT_NANOS : MAX_FAULT_NANOS / 20;
    cluster.events.schedule(
        cluster.random.nextLong(maxNanos),
        () -> {
          if (!ended) {
            undo.run();
          }
        });
  }

  private void crashNodes(List<? extends SimulatedNode> nodes) {
    recorder.recordEvent("crash " + nodes.stream().map(SimulatedNode::getName).toList());
    for (SimulatedNode node : nodes) {
      node.crash();
      scheduleUndo(node::start);
    }
  }

  private SimulatedStorageNode crashUnreliableNode() {
    SimulatedStorageNode node = cluster.drawElement(unreliableNodes);
    crashNodes(List.of(node));
    return node;
  }

  private void pauseNode(SimulatedNode node) {
    recorder.recordEvent("pause " + node.getName());
    node.getProcess().pause();
    scheduleUndo(node.getProcess()::resume);
  }

  /**
   * Blocks the other gateways' messages to the leader. It still reaches clients and providers, so
   * only the log can stop it.
   */
  private void isolateLeader() {
    SimulatedReplica leader = cluster.drawLeader();
    for (SimulatedReplica other : cluster.gateways) {
      if (!other.equals(leader)) {
        cluster.network.blockDirection(other.getName(), leader.getName());
      }
    }
    scheduleUndo(cluster.network::unblockAllDirections);
  }

  private void blockRandomDirections() {
    List<SimulatedNode> nodes = cluster.listAllNodes();
    SimulatedNode center =
        cluster.random.nextBoolean() ? cluster.drawLeader() : cluster.drawElement(nodes);
    nodes.remove(center);
    double probability = cluster.random.nextDouble(0.5);
    for (SimulatedNode other : nodes) {
      if (cluster.random.nextDouble() < probability) {
        cluster.network.blockDirection(center.getName(), other.getName());
      }
      if (cluster.random.nextDouble() < probability) {
        cluster.network.blockDirection(other.getName(), center.getName());
      }
    }
    scheduleUndo(cluster.network::unblockAllDirections);
  }

  /** Switches a fault on, and later off, at three in four nodes of one provider. */
  private void failMostNodes(BiConsumer<SimulatedStorageNode, Boolean> setFault) {
    for (SimulatedStorageNode node : drawProviderNodes()) {
      if (cluster.random.nextInt(4) > 0) {
        setFault.accept(node, true);
        scheduleUndo(() -> setFault.accept(node, false));
      }
    }
  }

  public void loseProviderData() {
    boolean wipes = cluster.random.nextBoolean();
    recorder.recordEvent(wipes ? "wipe a provider" : "roll back a provider");
    for (SimulatedStorageNode node : drawProviderNodes()) {
      node.crash();
      if (wipes) {
        node.wipeDisk();
      } else {
        node.restoreDiskImage();
      }
    }
  }

  public void endAllFaults() {
    ended = true;
    recorder.recordEvent("end all faults");
    cluster.log.setProposalFailureProbability(0);
    cluster.network.setStragglerProbability(0);
    cluster.network.unblockAllDirections();
    for (SimulatedStorageNode node : cluster.storageNodes) {
      node.setDiskFull(false);
      node.setReadFailure(false);
      node.setRejectingWrites(false);
      node.setForgingShares(false);
      node.setLies(Set.of());
    }
    for (SimulatedNode node : cluster.listAllNodes()) {
      node.start();
      node.getProcess().resume();
    }
  }
}
