package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.history.Workload;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.provider.StorageSettings;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * The nodes, the network and the Raft log of one seed, for any engine.
 *
 * @param <G> the gateways, which run the engine
 */
public abstract class ShardCluster<G extends SimulatedReplica> {
  public final EventQueue events;
  public final SplittableRandom random;
  public final SecureRandom secureRandom;
  public final Scenario scenario;
  public final SimulatedNetwork network;
  public final SimulatedRaftLog log;
  public final List<G> gateways = new ArrayList<>();
  public final List<SimulatedStorageNode> storageNodes = new ArrayList<>();

  public final PagePool pagePool = new PagePool();
  private Keyring keyring;
  private Membership membership;

  /** A deterministic generator, so that a seed repeats its keys, epochs and pads. */
  public static final class SeededSecureRandom extends SecureRandom {
    private final transient RandomGenerator source;

    public SeededSecureRandom(RandomGenerator source) {
      this.source = source;
    }

    @Override
    public void nextBytes(byte[] bytes) {
      source.nextBytes(bytes);
    }
  }

  protected ShardCluster(
      long seed, Function<RandomGenerator, Scenario> drawScenario, EventQueue events) {
    this.events = events;
    random = new SplittableRandom(seed);
    secureRandom = new SeededSecureRandom(random.split());
    scenario = drawScenario.apply(random);
    keyring = Keyring.generate(secureRandom);
    network = new SimulatedNetwork(events, random, scenario.meanLatencyNanos());
    log = new SimulatedRaftLog(events, random, network);
    membership = createMembership(scenario.nodesPerProvider());
  }

  protected abstract G createGateway(String name);

  protected abstract Workload createWorkload(String idPrefix);

  /**
   * Returns a random label that decodes to an extent of this shard. A node has no keys, but about
   * one in 2^24 of its random labels is like this one.
   */
  protected abstract Label inventExtentLabel(int provider, RandomGenerator source);

  /** Returns the settings with which new storage nodes start. */
  protected StorageSettings getStorageSettings() {
    return SimulatedStorageNode.DEFAULT_SETTINGS;
  }

  protected void setKeyring(Keyring keyring) {
    this.keyring = keyring;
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
  public void limitMachineCount(int machineCount) {
    List<StorageMember> members =
        membership.nodes().stream()
            .map(node -> copyMember(node, "machine" + node.id() % machineCount, false))
            .toList();
    membership = new Membership(membership.version(), List.of(), members);
  }

  public void startNodes() {
    membership.nodes().forEach(this::startStorageNode);
    for (int index = 0; index < scenario.gatewayCount(); index++) {
      gateways.add(createGateway("g" + index));
    }
  }

  private void startStorageNode(StorageMember member) {
    var node = new SimulatedStorageNode(member, this);
    storageNodes.add(node);
    network.addNode(node);
    node.start();
  }

  /** Adds an empty node on a new machine, unless the checkers' bit masks of node ids are full. */
  public void addStorageNode(int provider) {
    addStorageNode(provider, "operator" + provider);
  }

  public void addStorageNode(int provider, String operator) {
    int id = storageNodes.size() + 1;
    if (id < Long.SIZE) {
      var members = new ArrayList<>(membership.nodes());
      members.add(createMember(id, provider, getProviderNodes(provider).size(), operator));
      startStorageNode(members.getLast());
      membership = new Membership(membership.version() + 1, List.of(), members);
    }
  }

  public SimulatedProcess createProcess() {
    return new SimulatedProcess(events, random.nextLong());
  }

  public Keyring getKeyring() {
    return keyring;
  }

  public void rotateKey() {
    keyring = keyring.addGeneration(secureRandom);
  }

  public void retireOldKeys() {
    keyring = keyring.retireGenerationsBefore(keyring.getCurrentGeneration());
  }

  public Membership getMembership() {
    return membership;
  }

  /** Makes {@code drained} the one draining node. */
  void drainNode(SimulatedStorageNode drained) {
    drainNodes(node -> node.name().equals(drained.getName()));
  }

  /** Makes exactly the nodes that meet {@code isDraining} drain. */
  public void drainNodes(Predicate<StorageMember> isDraining) {
    updateMembers(node -> copyMember(node, node.machine(), isDraining.test(node)));
  }

  void updateMembers(UnaryOperator<StorageMember> update) {
    List<StorageMember> members = membership.nodes().stream().map(update).toList();
    membership = new Membership(membership.version() + 1, List.of(), members);
  }

  public List<SimulatedStorageNode> getProviderNodes(int provider) {
    return membership.nodes().stream()
        .filter(member -> member.provider() == provider)
        .map(member -> storageNodes.get(member.id() - 1))
        .toList();
  }

  public List<SimulatedNode> listAllNodes() {
    List<SimulatedNode> nodes = new ArrayList<>(gateways);
    nodes.addAll(storageNodes);
    return nodes;
  }

  public <T> T drawElement(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  /** Returns a gateway that believes that it leads, rightly or not, if there is one. */
  public G drawLeader() {
    List<G> leaders = gateways.stream().filter(SimulatedReplica::believesItLeads).toList();
    return drawElement(leaders.isEmpty() ? gateways : leaders);
  }
}
