package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.directory.Directory;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Creates and connects the nodes, the network, the log and the checkers of one seed. */
final class SimulatedCluster {
  final EventQueue events = new EventQueue();
  final SplittableRandom random;
  final SecureRandom secureRandom;
  final Scenario scenario;
  final Directory committed;
  final ItemNames names = new ItemNames(this::getKeyring);
  final TrafficChecker traffic;
  final DirectoryChecker directoryChecker;
  final SimulatedNetwork network;
  final SimulatedLog log;
  final List<SimulatedGateway> gateways = new ArrayList<>();
  final List<SimulatedStorageNode> storageNodes = new ArrayList<>();
  private Keyring keyring;
  private Membership membership;

  /** Predictable on purpose, so that a seed repeats its keys, epochs and pads. */
  private static final class SeededSecureRandom extends SecureRandom {
    private final transient RandomGenerator source;

    SeededSecureRandom(RandomGenerator source) {
      this.source = source;
    }

    @Override
    public void nextBytes(byte[] bytes) {
      source.nextBytes(bytes);
    }
  }

  SimulatedCluster(long seed) {
    random = new SplittableRandom(seed);
    secureRandom = new SeededSecureRandom(random.split());
    scenario = Scenario.drawScenario(random);
    keyring = Keyring.generate(secureRandom);
    committed = new Directory(PageCipher.getCapacity(scenario.settings().pageBytes()));
    traffic = new TrafficChecker(committed, names, scenario);
    directoryChecker = new DirectoryChecker(committed, traffic, names);
    network = new SimulatedNetwork(events, random, traffic, scenario.meanLatencyNanos());
    log = new SimulatedLog(events, random, network, directoryChecker);
    List<StorageMember> members = new ArrayList<>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      for (int index = 0; index < scenario.nodesPerProvider(); index++) {
        members.add(
            createMember(members.size() + 1, provider, "p" + provider + "-n" + index, false));
      }
    }
    membership = new Membership(1, List.of(), members);
  }

  private static StorageMember createMember(int id, int provider, String name, boolean draining) {
    return new StorageMember(
        id, name, provider, "operator" + provider, StorageKind.NATIVE, name, name, id, draining);
  }

  void startNodes() {
    for (StorageMember member : membership.nodes()) {
      var node = new SimulatedStorageNode(member, this);
      storageNodes.add(node);
      network.addNode(node);
      node.start();
    }
    for (int index = 0; index < scenario.gatewayCount(); index++) {
      gateways.add(new SimulatedGateway("g" + index, this));
    }
  }

  SimulatedProcess createProcess() {
    return new SimulatedProcess(events, random.nextLong());
  }

  Keyring getKeyring() {
    return keyring;
  }

  void rotateKey() {
    keyring = keyring.addGeneration(secureRandom);
  }

  Membership getMembership() {
    return membership;
  }

  /** Makes {@code drained} the one draining node. */
  void drainNode(SimulatedStorageNode drained) {
    List<StorageMember> members =
        membership.nodes().stream()
            .map(
                node ->
                    createMember(
                        node.id(),
                        node.provider(),
                        node.name(),
                        node.name().equals(drained.getName())))
            .toList();
    membership = new Membership(membership.version() + 1, List.of(), members);
  }

  List<SimulatedStorageNode> getProviderNodes(int provider) {
    int count = scenario.nodesPerProvider();
    return storageNodes.subList(provider * count, (provider + 1) * count);
  }

  List<SimulatedNode> listAllNodes() {
    List<SimulatedNode> nodes = new ArrayList<>(gateways);
    nodes.addAll(storageNodes);
    return nodes;
  }

  <T> T drawElement(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  /** Returns a gateway that believes that it leads, rightly or not, if there is one. */
  SimulatedGateway drawLeader() {
    List<SimulatedGateway> leaders =
        gateways.stream().filter(SimulatedGateway::believesItLeads).toList();
    return drawElement(leaders.isEmpty() ? gateways : leaders);
  }
}
