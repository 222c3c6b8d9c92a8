package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.Mechanisms;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.store.backup.BackupRestorer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Creates and connects the nodes, the network, the log and the checkers of one seed. */
final class SimulatedCluster {
  final EventQueue events;
  final SplittableRandom random;
  final SecureRandom secureRandom;
  final Scenario scenario;
  final RecoveryChecker recoveryChecker = new RecoveryChecker();
  final ItemNames names = new ItemNames(this::getKeyring);
  final CountingMetrics metrics = new CountingMetrics();
  final TrafficChecker traffic;
  final WriteAheadLogChecker logChecker;
  final PadChecker padChecker = new PadChecker(this);
  final DirectoryChecker directoryChecker;
  final SimulatedNetwork network;
  final SimulatedRaftLog log;
  final List<SimulatedGateway> gateways = new ArrayList<>();
  final List<SimulatedStorageNode> storageNodes = new ArrayList<>();

  /** Given to each gateway that starts afterwards. */
  ShardObserver observer = ShardObserver.NONE;

  /** Given to each gateway that starts afterwards. */
  Mechanisms mechanisms = Mechanisms.DEFAULT;

  /** Given to each gateway that starts afterwards. */
  SplitEnvironment splitEnvironment = SplitEnvironment.NONE;

  /** Wraps the transport of each gateway that starts afterwards. */
  UnaryOperator<StorageTransport> transportDecorator = UnaryOperator.identity();

  /** Whether the run began with {@link OldExtents}. */
  boolean hasOldExtents;

  private Directory committed;
  private Keyring keyring;
  private Membership membership;

  /** A deterministic generator, so that a seed repeats its keys, epochs and pads. */
  static final class SeededSecureRandom extends SecureRandom {
    private final transient RandomGenerator source;

    SeededSecureRandom(RandomGenerator source) {
      this.source = source;
    }

    @Override
    public void nextBytes(byte[] bytes) {
      source.nextBytes(bytes);
    }
  }

  SimulatedCluster(long seed, Function<RandomGenerator, Scenario> drawScenario) {
    this(seed, drawScenario, new EventQueue(20_000_000));
  }

  private SimulatedCluster(
      long seed, Function<RandomGenerator, Scenario> drawScenario, EventQueue events) {
    this.events = events;
    random = new SplittableRandom(seed);
    secureRandom = new SeededSecureRandom(random.split());
    scenario = drawScenario.apply(random);
    keyring = Keyring.generate(secureRandom);
    committed = new Directory(PageCodec.getCapacity(scenario.settings().pageBytes()));
    traffic = new TrafficChecker(this::getCommittedDirectory, names, scenario, events);
    logChecker = new WriteAheadLogChecker(this::getCommittedDirectory, names, traffic);
    directoryChecker =
        new DirectoryChecker(
            this::getCommittedDirectory, traffic, names, recoveryChecker, logChecker, padChecker);
    network = new SimulatedNetwork(events, random, traffic, scenario.meanLatencyNanos());
    log = new SimulatedRaftLog(events, random, network, directoryChecker);
    membership = createMembership(scenario.nodesPerProvider());
  }

  /** Returns another shard with this clock and keyring, and with its own nodes and checkers. */
  SimulatedCluster createSiblingShard() {
    var sibling = new SimulatedCluster(random.nextLong(), _ -> scenario, events);
    sibling.keyring = keyring;
    return sibling;
  }

  static Membership createMembership(int nodesPerProvider) {
    List<StorageMember> members = new ArrayList<>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      for (int index = 0; index < nodesPerProvider; index++) {
        members.add(createMember(members.size() + 1, provider, index, "operator" + provider));
      }
    }
    return new Membership(1, List.of(), members);
  }

  private static StorageMember createMember(int id, int provider, int index, String operator) {
    String name = "p" + provider + "-n" + index;
    return new StorageMember(
        id, name, provider, operator, StorageKind.NATIVE, name, name, id, false);
  }

  private static StorageMember copyMember(StorageMember node, String machine, boolean draining) {
    return new StorageMember(
        node.id(),
        node.name(),
        node.provider(),
        node.operator(),
        node.kind(),
        machine,
        node.host(),
        node.port(),
        draining);
  }

  /** Puts each provider's nodes on {@code machineCount} machines. Call it before they start. */
  void limitMachineCount(int machineCount) {
    List<StorageMember> members =
        membership.nodes().stream()
            .map(node -> copyMember(node, "machine" + node.id() % machineCount, false))
            .toList();
    membership = new Membership(membership.version(), List.of(), members);
  }

  void startNodes() {
    membership.nodes().forEach(this::startStorageNode);
    for (int index = 0; index < scenario.gatewayCount(); index++) {
      gateways.add(new SimulatedGateway("g" + index, this));
    }
  }

  private void startStorageNode(StorageMember member) {
    var node = new SimulatedStorageNode(member, this);
    storageNodes.add(node);
    network.addNode(node);
    node.start();
  }

  /** Adds an empty node on a new machine, unless the checkers' bit masks of node ids are full. */
  void addStorageNode(int provider) {
    addStorageNode(provider, "operator" + provider);
  }

  void addStorageNode(int provider, String operator) {
    int id = storageNodes.size() + 1;
    if (id < Long.SIZE) {
      var members = new ArrayList<>(membership.nodes());
      members.add(createMember(id, provider, getProviderNodes(provider).size(), operator));
      startStorageNode(members.getLast());
      membership = new Membership(membership.version() + 1, List.of(), members);
    }
  }

  SimulatedProcess createProcess() {
    return new SimulatedProcess(events, random.nextLong());
  }

  Directory getCommittedDirectory() {
    return committed;
  }

  /** Restores the directory from the providers, and restarts the crashed gateways from it. */
  void recoverGateways() throws IOException {
    StorageTransport transport = network.createTransport("recovery", createProcess());
    BackupRestorer.RestoredShard restored =
        BackupRestorer.restoreShard(
            SimulatedGateway.SHARD,
            scenario.settings(),
            keyring,
            membership,
            (node, request, timeoutNanos, callback) -> {
              List<Response> responses = new ArrayList<>();
              transport.send(node, request, timeoutNanos, responses::add);
              events.runUntil(timeoutNanos, () -> !responses.isEmpty());
              callback.accept(responses.getFirst());
            });
    Invariant.RECOVERY_KEEPS_DELETES.check(
        restored.damage().isEmpty(), restored.damage()::toString);
    var checkpoint = new ByteArrayOutputStream();
    restored.checkpoint().writeTo(checkpoint);
    committed =
        new Directory(new DataInputStream(new ByteArrayInputStream(checkpoint.toByteArray())));
    recoveryChecker.checkRestoredDirectory(committed);
    log.restartFrom(checkpoint.toByteArray());
    gateways.forEach(SimulatedGateway::start);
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
    drainNodes(node -> node.name().equals(drained.getName()));
  }

  /** Makes exactly the nodes that meet {@code isDraining} drain. */
  void drainNodes(Predicate<StorageMember> isDraining) {
    updateMembers(node -> copyMember(node, node.machine(), isDraining.test(node)));
  }

  void updateMembers(UnaryOperator<StorageMember> update) {
    List<StorageMember> members = membership.nodes().stream().map(update).toList();
    membership = new Membership(membership.version() + 1, List.of(), members);
  }

  List<SimulatedStorageNode> getProviderNodes(int provider) {
    return membership.nodes().stream()
        .filter(member -> member.provider() == provider)
        .map(member -> storageNodes.get(member.id() - 1))
        .toList();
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
