package com.vadelma.vault.common;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster.
 *
 * @param version increases with each change
 * @param nonVotingGateways the names of the drained gateways, which count towards no majority
 * @param learnerGateways the names of the gateways that may hold replicas, but do not vote on the
 *     cluster's documents, because their zone has enough votes or they are draining
 * @param workers they hold no shard and have no vote, so {@code gateways} does not list them
 */
public record Membership(
    long version,
    List<GatewayMember> gateways,
    List<StorageMember> nodes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> nonVotingGateways,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> learnerGateways,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<WorkerMember> workers) {
  public static final int PROVIDER_COUNT = 4;

  /** The JSON omits the last three lists if they are empty. */
  public Membership {
    nonVotingGateways = Objects.requireNonNullElse(nonVotingGateways, List.of());
    learnerGateways = Objects.requireNonNullElse(learnerGateways, List.of());
    workers = Objects.requireNonNullElse(workers, List.of());
  }

  /** Creates a membership without workers. */
  public Membership(
      long version,
      List<GatewayMember> gateways,
      List<StorageMember> nodes,
      List<String> nonVotingGateways,
      List<String> learnerGateways) {
    this(version, gateways, nodes, nonVotingGateways, learnerGateways, List.of());
  }

  /** Creates a membership without learners. */
  public Membership(
      long version,
      List<GatewayMember> gateways,
      List<StorageMember> nodes,
      List<String> nonVotingGateways) {
    this(version, gateways, nodes, nonVotingGateways, List.of());
  }

  /** Creates a membership in which all {@code gateways} vote. */
  public Membership(long version, List<GatewayMember> gateways, List<StorageMember> nodes) {
    this(version, gateways, nodes, List.of());
  }

  public boolean isVoter(String gatewayName) {
    return isUndrained(gatewayName) && !learnerGateways.contains(gatewayName);
  }

  public boolean isUndrained(String gatewayName) {
    return hasGateway(gatewayName) && !nonVotingGateways.contains(gatewayName);
  }

  /** Returns the names of the gateways that count towards a majority for the documents. */
  public List<String> listVoterNames() {
    return listUndrainedNames().stream().filter(name -> !learnerGateways.contains(name)).toList();
  }

  /** Returns the names of the voters and the learners. Only they can hold needed log entries. */
  public List<String> listUndrainedNames() {
    return listGatewayNames().stream().filter(name -> !nonVotingGateways.contains(name)).toList();
  }

  @JsonIgnore
  public ZoneLayout getZoneLayout() {
    return new ZoneLayout(gateways);
  }

  public Optional<GatewayMember> findGateway(String name) {
    return gateways.stream().filter(gateway -> gateway.name().equals(name)).findFirst();
  }

  public Optional<StorageMember> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public Optional<WorkerMember> findWorker(String name) {
    return workers.stream().filter(worker -> worker.name().equals(name)).findFirst();
  }

  public boolean hasGatewayOrWorker(String name) {
    return hasGateway(name) || findWorker(name).isPresent();
  }

  public boolean hasGateway(String name) {
    return findGateway(name).isPresent();
  }

  /** Returns whether a certificate with {@code identity} belongs to one of the gateways. */
  public boolean hasGateway(NodeIdentity identity) {
    return identity.isGateway() && hasGateway(identity.name());
  }

  public List<String> listGatewayNames() {
    return gateways.stream().map(GatewayMember::name).toList();
  }

  /** Returns the names of all gateways but {@code self}. */
  public List<String> listPeerNames(String self) {
    return listGatewayNames().stream().filter(name -> !name.equals(self)).toList();
  }

  /** Returns the nodes of {@code provider} that are not draining. */
  public List<StorageMember> listActiveNodes(int provider) {
    return nodes.stream().filter(node -> node.provider() == provider && !node.draining()).toList();
  }

  /** Returns each member's host and ports as text, by name. */
  public Map<String, String> listAddresses() {
    var addresses = new LinkedHashMap<String, String>();
    for (GatewayMember gateway : gateways) {
      addresses.put(
          gateway.name(),
          "%s:%d,%d,%d"
              .formatted(
                  gateway.host(), gateway.httpPort(), gateway.forwardPort(), gateway.raftPort()));
    }
    workers.forEach(worker -> addresses.put(worker.name(), worker.host() + ":" + worker.port()));
    nodes.forEach(node -> addresses.put(node.name(), node.host() + ":" + node.port()));
    return addresses;
  }

  /** Returns the addresses that cannot change. Gateways reach a PostgreSQL member by its URL. */
  public Map<String, String> listFixedAddresses() {
    Map<String, String> addresses = listAddresses();
    nodes.stream()
        .filter(node -> node.kind() == StorageKind.POSTGRESQL)
        .forEach(node -> addresses.remove(node.name()));
    return addresses;
  }

  /**
   * A gateway.
   *
   * @param httpPort the client API
   * @param forwardPort requests forwarded by other gateways
   * @param raftPort directory replication
   * @param draining whether its shard replicas are being moved to other gateways
   * @param zone its failure domain; see {@link ZoneLayout}
   */
  public record GatewayMember(
      String name,
      String host,
      int httpPort,
      int forwardPort,
      int raftPort,
      boolean draining,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone) {
    /** Creates a gateway without a zone. */
    public GatewayMember(
        String name, String host, int httpPort, int forwardPort, int raftPort, boolean draining) {
      this(name, host, httpPort, forwardPort, raftPort, draining, null);
    }
  }

  /**
   * A process that runs only jobs. It has a gateway's keys and kind of certificate.
   *
   * @param port takes the connections of gateways
   * @param draining whether it gets no new jobs
   */
  public record WorkerMember(String name, String host, int port, boolean draining) {
    /** Returns its address in the form with which gateways connect to each other. */
    public GatewayMember toPeer() {
      return new GatewayMember(name, host, port, port, port, draining);
    }
  }

  /**
   * A storage node of a provider.
   *
   * @param id positive, unique in the cluster and never reused; the directory stores it
   * @param provider which of the four shares the node stores, 0 to 3
   * @param operator the organization that runs the node; nodes copy shares only within one operator
   * @param machine the failure domain; an extent's copies go to different machines where possible
   * @param draining whether the node takes no new extents and its extents are being moved to other
   *     nodes
   */
  public record StorageMember(
      int id,
      String name,
      int provider,
      String operator,
      StorageKind kind,
      String machine,
      String host,
      int port,
      boolean draining) {
    /** Returns whether this node and {@code other} can copy shares from each other. */
    public boolean isPeerOf(StorageMember other) {
      return operator.equals(other.operator) && kind == other.kind;
    }
  }

  /** The software behind a storage node. */
  public enum StorageKind {
    /** A {@code vadelma provider} process. The gateway writes three copies, or coded pieces. */
    NATIVE,
    /** A PostgreSQL server, which replicates by itself. The gateway writes one copy. */
    POSTGRESQL;

    /** Returns the size of a replica set under the setting {@code data_pieces}. */
    public int getReplicaCount(int dataPieces) {
      return this == NATIVE ? dataPieces + Redundancy.PARITY_PIECES : 1;
    }
  }
}
