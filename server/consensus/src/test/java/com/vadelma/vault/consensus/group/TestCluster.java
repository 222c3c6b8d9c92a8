package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.FreePorts;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ProviderDelays;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.comparison.Delay;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.RaftServer;

/** Consensus servers in this process, with real sockets, TLS and files. */
final class TestCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  final List<Node> nodes = new CopyOnWriteArrayList<>();
  final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  final List<DelayingProxy> proxies = new ArrayList<>();
  long checkpointIntervalBytes = 64 << 10;
  Duration erasureDeadline = Duration.ofDays(1);

  private final Path root;
  private final int replicaCount;
  private final int shardCount;
  private final X509Bundle gatewayAuthority = createAuthority("gateways");
  private final X509Bundle providerAuthority = createAuthority("providers");
  private final Socket closedPort = new Socket();
  private final AtomicLong nextValue = new AtomicLong();
  private final List<Long> acknowledged = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong membershipVersion = new AtomicLong();

  TestCluster(Path root, int gatewayCount, int replicaCount, int shardCount) throws Exception {
    this.root = root;
    this.replicaCount = replicaCount;
    this.shardCount = shardCount;
    closedPort.bind(new InetSocketAddress(HOST, 0));
    for (int i = 0; i < gatewayCount; i++) {
      addNode();
    }
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(90).toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timed out until " + description)
          .isNegative();
      Thread.sleep(10);
    }
  }

  Node addNode() throws Exception {
    var node = new Node("g" + nodes.size());
    nodes.add(node);
    membershipVersion.incrementAndGet();
    return node;
  }

  void removeFromMembership(Node node) {
    node.isInMembership = false;
    membershipVersion.incrementAndGet();
  }

  void setOnlyDrainingNode(Node draining) {
    nodes.forEach(node -> node.isDraining = node == draining);
    membershipVersion.incrementAndGet();
  }

  /** Gives the nodes, in their order, the zones that the letters of {@code zones} name. */
  void setZones(String zones) {
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).zone = zones.substring(index, index + 1);
    }
    membershipVersion.incrementAndGet();
  }

  void endVote(Node draining) {
    draining.isVoter = false;
    setOnlyDrainingNode(draining);
  }

  void startAll() throws IOException {
    for (Node node : nodes) {
      node.start();
    }
  }

  List<Node> getRunningNodes() {
    return nodes.stream().filter(node -> node.server != null).toList();
  }

  Node findLeader(int shard) {
    return getRunningNodes().stream()
        .filter(node -> node.isLeading(shard))
        .findFirst()
        .orElse(null);
  }

  /** Commits {@code count} entries of 1,000 bytes to shard 0, through whichever node leads. */
  void appendValues(int count) throws Exception {
    for (int i = 0; i < count; i++) {
      waitUntil(
          "an entry commits",
          () -> {
            long value = nextValue.incrementAndGet();
            Node leader = findLeader(0);
            ListStateMachine replica = leader == null ? null : leader.replicas.get(0);
            return replica != null && replica.appendValue(value, 1000) && acknowledged.add(value);
          });
    }
  }

  /** Proposes one entry to shard 0 at {@code leader}. The result is true if it commits. */
  CompletableFuture<Boolean> proposeValue(Node leader, int entryBytes) {
    long value = nextValue.incrementAndGet();
    return leader
        .replicas
        .get(0)
        .proposeValue(value, entryBytes)
        .thenApply(isCommitted -> isCommitted && acknowledged.add(value));
  }

  /** Returns the acknowledged values that the running members of shard 0 lack, once they agree. */
  List<Long> findLostValues() throws Exception {
    appendValues(1);
    long lastValue = acknowledged.getLast();
    List<ListStateMachine> replicas =
        getRunningNodes().stream()
            .filter(node -> node.replicas.containsKey(0))
            .map(node -> node.replicas.get(0))
            .toList();
    waitUntil(
        "all members apply " + lastValue,
        () -> replicas.stream().allMatch(replica -> replica.getValues().contains(lastValue)));
    List<Long> values = replicas.getFirst().getValues();
    assertThat(values).doesNotHaveDuplicates().isSorted();
    replicas.forEach(replica -> assertThat(replica.getValues()).isEqualTo(values));
    List<Long> lost = new ArrayList<>(acknowledged);
    lost.removeAll(Set.copyOf(values));
    return lost;
  }

  NodeTls issueCertificate(NodeIdentity identity) throws Exception {
    Path directory = Files.createTempDirectory(root, "tls");
    X509Bundle bundle =
        new CertificateBuilder()
            .subject(identity.toSubject())
            .buildIssuedBy(identity.isGateway() ? gatewayAuthority : providerAuthority);
    Files.writeString(directory.resolve(NodeTls.CERTIFICATE_FILE), bundle.getCertificatePEM());
    Files.writeString(directory.resolve(NodeTls.KEY_FILE), bundle.getPrivateKeyPEM());
    Files.writeString(
        directory.resolve(NodeTls.GATEWAY_AUTHORITY_FILE), gatewayAuthority.getCertificatePEM());
    Files.writeString(
        directory.resolve(NodeTls.PROVIDER_AUTHORITY_FILE), providerAuthority.getCertificatePEM());
    return NodeTls.load(directory);
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(Node::stop);
    proxies.forEach(DelayingProxy::close);
    closedPort.close();
    assertThat(fatalErrors).isEmpty();
  }

  private static X509Bundle createAuthority(String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name)
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static int findFreePort() {
    try {
      return FreePorts.findRange(1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One gateway. */
  final class Node implements ReplicaHost {
    final String name;
    final Path directory;
    final Map<Integer, ListStateMachine> replicas = new ConcurrentHashMap<>();

    /** The nodes to which this one cannot open new connections. */
    final Set<Node> blockedPeers = ConcurrentHashMap.newKeySet();

    volatile ConsensusServer server;
    volatile Duration loadDelay = Duration.ZERO;
    volatile boolean isWarm = true;
    volatile boolean mayLead = true;
    volatile boolean isDiskFull;
    volatile Set<String> unroutableGateways = Set.of();

    /** Set it before the start to make the shards move by the comparison of gateways. */
    volatile Delay providerDelay;

    private final int port = findFreePort();
    private volatile int advertisedPort = port;
    private final NodeTls tls;
    private volatile boolean isInMembership = true;
    private volatile boolean isDraining;
    private volatile boolean isVoter = true;
    private volatile String zone;

    Node(String name) throws Exception {
      this.name = name;
      directory = root.resolve(name);
      tls = issueCertificate(NodeIdentity.ofGateway(name));
    }

    ConsensusConfig createConfig(NodeTls nodeTls) {
      return new ConsensusConfig(
          name,
          new InetSocketAddress(HOST, port),
          directory,
          () -> shardCount,
          replicaCount,
          this::getMembership,
          nodeTls,
          checkpointIntervalBytes,
          erasureDeadline);
    }

    void start() throws IOException {
      replicas.clear();
      server = ConsensusServer.start(createConfig(tls), this);
    }

    /** Routes the connections that other nodes open from now on through the returned proxy. */
    DelayingProxy addProxy() throws IOException {
      var proxy = new DelayingProxy(port);
      proxies.add(proxy);
      advertisedPort = proxy.getPort();
      return proxy;
    }

    void stop() {
      ConsensusServer current = server;
      server = null;
      if (current != null) {
        current.close();
      }
    }

    boolean isLeading(int shard) {
      ListStateMachine replica = replicas.get(shard);
      return replica != null && replica.isLeading();
    }

    GroupStatus getStatus() {
      return server.getStatus().getFirst();
    }

    RaftServer.Division getDivision() throws Exception {
      return server
          .getGroup(0)
          .getRunningMember()
          .getStateMachine()
          .getServer()
          .get()
          .getDivision(getStorage().getGroupId());
    }

    GroupStorage getStorage() {
      return GroupStorage.locateGroup(directory, 0);
    }

    List<Path> listSegments() throws IOException {
      try (var files = Files.list(getStorage().getLogDirectory())) {
        return files
            .filter(file -> file.getFileName().toString().startsWith("log_"))
            .sorted()
            .toList();
      }
    }

    /** Copies the files of this node, which must be stopped. */
    void saveDisk() throws IOException {
      try (var files = Files.walk(directory)) {
        for (Path file : files.toList()) {
          Files.copy(file, root.resolve(name + ".saved").resolve(directory.relativize(file)));
        }
      }
    }

    void rollBackDisk() throws IOException {
      DurableFiles.deleteRecursively(directory);
      Files.move(root.resolve(name + ".saved"), directory);
    }

    @Override
    public LogStateMachine openReplica(int shard) {
      var replica = new ListStateMachine(loadDelay);
      replica.warmCondition = () -> isWarm;
      replicas.put(shard, replica);
      return replicas.get(shard);
    }

    @Override
    public Optional<ProviderDelays> findProviderDelays() {
      return Optional.ofNullable(providerDelay)
          .map(
              _ ->
                  new ProviderDelays() {
                    @Override
                    public Delay pollDelay() {
                      return providerDelay;
                    }

                    @Override
                    public PutReport getPutReport() {
                      return PutReport.NONE;
                    }

                    @Override
                    public void setMemberReports(List<PutReport> reports) {}
                  });
    }

    @Override
    public long getUsableBytes(Path path) {
      return isDiskFull ? 0 : ReplicaHost.super.getUsableBytes(path);
    }

    @Override
    public boolean mayLead() {
      return mayLead;
    }

    @Override
    public Set<String> getUnroutableGateways() {
      return unroutableGateways;
    }

    @Override
    public void closeReplica(int shard) {
      replicas.remove(shard);
    }

    @Override
    public void onFatalError(Throwable cause) {
      fatalErrors.add(cause);
    }

    private Membership getMembership() {
      List<GatewayMember> gateways =
          nodes.stream()
              .filter(node -> node.isInMembership)
              .map(
                  node ->
                      new GatewayMember(
                          node.name,
                          HOST,
                          0,
                          0,
                          blockedPeers.contains(node)
                              ? closedPort.getLocalPort()
                              : node.advertisedPort,
                          node.isDraining,
                          node.zone))
              .toList();
      List<String> nonVoters =
          nodes.stream().filter(node -> !node.isVoter).map(node -> node.name).toList();
      return new Membership(membershipVersion.get(), gateways, List.of(), nonVoters);
    }
  }
}
