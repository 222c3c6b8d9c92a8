package com.vadelma.vault.verification.faults;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.verification.instrumentation.Commands;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster of real processes and the faults that can be injected into it. One thread. */
final class FaultyCluster implements AutoCloseable {
  /** Small pages and pools, so that pages are rebuilt, relocated and freed within seconds. */
  static final ShardSettings SETTINGS = new ShardSettings(10_000, 86_400, 60);

  private static final int SHARD_COUNT = 3;
  private static final int POSTGRESQL_PROVIDER = 3;
  private static final String POSTGRESQL_NAME = "p3-pg";

  private final Path imageDirectory;
  private final HistoryRecorder recorder;
  private final FakeClocks clocks;
  private final LocalCluster cluster;
  private final ProxyNetwork network = new ProxyNetwork(this::findPids);

  /** The server of the last provider, or null if all providers are native. */
  private final @Nullable PostgresqlServer postgresql;

  /** The nodes that were killed or whose disks are full. Any other exit is a failure. */
  private final Set<String> namesAllowedToExit = new HashSet<>();

  private final Set<String> pausedNames = new HashSet<>();
  private final Set<String> fullDiskNames = new HashSet<>();

  /** The gateway that is starting with the production deadline for the erasure of its log. */
  private volatile @Nullable String nameWithoutLogErasure;

  private interface Action<T> {
    void applyTo(T target) throws IOException;
  }

  /** Creates the cluster's files, with a proxy in front of each port that nodes connect to. */
  FaultyCluster(
      Path directory,
      LocalClusterOptions options,
      @Nullable PostgresqlServer postgresql,
      HistoryRecorder recorder)
      throws IOException {
    this.recorder = recorder;
    this.postgresql = postgresql;
    if (postgresql != null) {
      int proxyPort = network.addProxy(POSTGRESQL_NAME, postgresql.getPort());
      options.setPostgresqlProvider(
          POSTGRESQL_PROVIDER, PostgresqlServer.describeConnection(proxyPort));
    }
    imageDirectory = Files.createDirectories(directory.resolve("images"));
    clocks = new FakeClocks(directory.resolve("clocks"));
    cluster =
        LocalCluster.open(
            directory.resolve("cluster"),
            options
                .setShardCount(SHARD_COUNT)
                .setCacheMib(0)
                .setGatewayHeapMib(768)
                .setProviderHeapMib(256)
                .setGatewayMainClass(CheckpointingGatewayMain.class.getName())
                .setEnvironment(this::getEnvironment));
    List<Path> membershipFiles =
        getGatewayNames().stream()
            .map(name -> GatewayConfig.load(cluster.getNode(name).bundleDirectory()))
            .map(GatewayConfig::membershipFile)
            .toList();
    Membership direct = MembershipFile.read(membershipFiles.getFirst());
    var proxied =
        new Membership(
            direct.version(),
            direct.gateways().stream().map(this::addProxies).toList(),
            direct.nodes().stream().map(this::addProxy).toList(),
            direct.nonVotingGateways(),
            direct.learnerGateways());
    for (Path file : membershipFiles) {
      MembershipFile.writeDurably(file, proxied);
    }
    enableCache(getGatewayNames().getFirst());
  }

  /** Returns options with {@link #SETTINGS}, which the caller may override. */
  static LocalClusterOptions createOptions() {
    return new LocalClusterOptions().setShardSettings(SETTINGS);
  }

  /**
   * Gives one gateway a cache. Even the smallest holds all records, so the others get none and must
   * read pages.
   */
  private void enableCache(String name) throws IOException {
    Path file = cluster.getNode(name).bundleDirectory().resolve(GatewayConfig.FILE_NAME);
    var config = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    Json.writeFileDurably(file, config.put("cache_mib", 1));
  }

  private Map<String, String> getEnvironment(String name) {
    var environment = new HashMap<>(clocks.getEnvironment(name));
    if (name.equals(nameWithoutLogErasure)) {
      environment.put(CheckpointingGatewayMain.KEEP_LOG_VARIABLE, "1");
    }
    return environment;
  }

  private GatewayMember addProxies(GatewayMember gateway) {
    return new GatewayMember(
        gateway.name(),
        gateway.host(),
        gateway.httpPort(),
        network.addProxy(gateway.name(), gateway.forwardPort()),
        network.addProxy(gateway.name(), gateway.raftPort()),
        gateway.draining(),
        gateway.zone());
  }

  private StorageMember addProxy(StorageMember node) {
    return new StorageMember(
        node.id(),
        node.name(),
        node.provider(),
        node.operator(),
        node.kind(),
        node.machine(),
        node.host(),
        network.addProxy(node.name(), node.port()),
        node.draining());
  }

  ProxyNetwork getNetwork() {
    return network;
  }

  Map<String, Long> findPids() {
    Map<String, Long> pids = new HashMap<>();
    selectNativeNames(getAllNames())
        .forEach(name -> cluster.findPid(name).ifPresent(pid -> pids.put(name, pid)));
    return pids;
  }

  Path getClusterFile() {
    return cluster.getClusterFile();
  }

  FakeClocks getClocks() {
    return clocks;
  }

  List<String> getAllNames() {
    return Stream.concat(
            cluster.getNodes().stream().map(ClusterFile.Node::name), getPostgresqlNames().stream())
        .toList();
  }

  /** Returns the name of the PostgreSQL server; empty if there is none. */
  List<String> getPostgresqlNames() {
    return postgresql == null ? List.of() : List.of(POSTGRESQL_NAME);
  }

  /** Returns the node names of each native provider. */
  List<List<String>> getNativeProviders() {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .mapToObj(cluster::getProviderNodeNames)
        .filter(names -> !names.isEmpty())
        .toList();
  }

  private static List<String> selectNativeNames(List<String> names) {
    return names.stream().filter(name -> !name.equals(POSTGRESQL_NAME)).toList();
  }

  /**
   * Runs {@code serverAction} if {@code name} is the PostgreSQL server, else {@code nodeAction}.
   */
  private void applyToNode(
      String name, Action<String> nodeAction, Action<PostgresqlServer> serverAction)
      throws IOException {
    if (postgresql != null && name.equals(POSTGRESQL_NAME)) {
      serverAction.applyTo(postgresql);
    } else {
      nodeAction.applyTo(name);
    }
  }

  private <T> T queryNode(
      String name, Function<String, T> nodeQuery, Function<PostgresqlServer, T> serverQuery) {
    return postgresql != null && name.equals(POSTGRESQL_NAME)
        ? serverQuery.apply(postgresql)
        : nodeQuery.apply(name);
  }

  private boolean isRunning(String name) {
    return queryNode(name, cluster::isRunning, PostgresqlServer::isRunning);
  }

  private Path getDataDirectory(String name) {
    return queryNode(name, cluster::getDataDirectory, PostgresqlServer::getDataDirectory);
  }

  List<String> getGatewayNames() {
    return cluster.getGatewayNames();
  }

  List<String> listRunningGatewayNames() {
    return getGatewayNames().stream().filter(this::isRunning).toList();
  }

  /** Returns the files of {@code gateway} for each of the initial shards. */
  List<GroupStorage> listRaftGroups(String gateway) {
    Path directory =
        ConsensusConfig.getDirectory(
            GatewayConfig.load(cluster.getNode(gateway).bundleDirectory()));
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> GroupStorage.locateGroup(directory, shard))
        .toList();
  }

  /** Until its next restart, {@code gateway} then closes a log segment only when it is full. */
  void restartWithoutLogErasure(String gateway) throws IOException {
    killNodes(List.of(gateway));
    nameWithoutLogErasure = gateway;
    startNodes(List.of(gateway));
    nameWithoutLogErasure = null;
  }

  /** Starts those of {@code names} that do not run, without waiting for them. */
  void startNodes(List<String> names) throws IOException {
    for (String name : names) {
      if (!isRunning(name)) {
        recorder.recordEvent("start " + name);
        applyToNode(name, cluster::startNode, PostgresqlServer::startProcess);
        namesAllowedToExit.remove(name);
      }
    }
  }

  void waitUntilListening(List<String> names) throws IOException {
    for (String name : names) {
      applyToNode(name, cluster::waitUntilListening, PostgresqlServer::waitUntilReady);
    }
  }

  void killNodes(List<String> names) throws IOException {
    recorder.recordEvent("SIGKILL " + names);
    namesAllowedToExit.addAll(names);
    if (postgresql != null && names.contains(POSTGRESQL_NAME)) {
      postgresql.killProcesses();
    }
    cluster.killNodes(selectNativeNames(names));
  }

  void pauseNodes(List<String> names) throws IOException {
    recorder.recordEvent("SIGSTOP " + names);
    pausedNames.addAll(names);
    for (String name : names) {
      applyToNode(name, cluster::pauseNode, PostgresqlServer::pauseProcesses);
    }
  }

  void resumeAllNodes() throws IOException {
    for (String name : pausedNames) {
      recorder.recordEvent("SIGCONT " + name);
      applyToNode(name, cluster::resumeNode, PostgresqlServer::resumeProcesses);
    }
    pausedNames.clear();
  }

  void blockOneWay(List<String> senders, List<String> receivers) {
    recorder.recordEvent("block traffic from " + senders + " to " + receivers);
    network.blockTraffic(senders, receivers);
  }

  void blockBothWays(List<String> first, List<String> second) {
    blockOneWay(first, second);
    blockOneWay(second, first);
  }

  void blockConnections(List<String> clients, List<String> servers) {
    recorder.recordEvent("block the connections from " + clients + " to " + servers);
    network.blockConnections(clients, servers);
  }

  void closeBlockedConnections() {
    recorder.recordEvent("close the blocked connections");
    network.closeBlockedConnections();
  }

  void unblockAllTraffic() {
    recorder.recordEvent("unblock all traffic");
    network.unblockAllTraffic();
  }

  /** Makes every write to a file fail, through the process's file size limit. */
  void fillDisks(List<String> names) throws IOException {
    recorder.recordEvent("fill the disks of " + names);
    for (String name : names) {
      applyToNode(name, node -> setFileSizeLimit(node, "0"), PostgresqlServer::failFileWrites);
      fullDiskNames.add(name);
      namesAllowedToExit.add(name);
    }
  }

  void limitDescriptors(String name, int limit) throws IOException {
    recorder.recordEvent("limit " + name + " to " + limit + " file descriptors");
    Commands.runCommand(
        "prlimit", "--pid=" + cluster.findPid(name).orElseThrow(), "--nofile=" + limit + ":");
  }

  private void setFileSizeLimit(String name, String limit) throws IOException {
    OptionalLong pid = cluster.findPid(name);
    if (pid.isPresent()) {
      Commands.runCommand("prlimit", "--pid=" + pid.getAsLong(), "--fsize=" + limit + ":");
    }
  }

  /** Saves, for {@link DiskDamage#ROLL_BACK}, the disks as a crash would leave them now. */
  void saveDiskImages(List<String> names) throws IOException {
    pauseNodes(names);
    for (String name : names) {
      DiskDamage.copyDirectory(getDataDirectory(name), imageDirectory.resolve(name));
    }
    resumeAllNodes();
  }

  /** Kills the nodes and damages their disks. */
  void damageDisks(List<String> names, DiskDamage damage, RandomGenerator random)
      throws IOException {
    killNodes(names);
    recorder.recordEvent(damage + " " + names);
    for (String name : names) {
      damage.damageDirectory(getDataDirectory(name), imageDirectory.resolve(name), random);
    }
  }

  /**
   * Kills the gateways with full disks at a known time. Each would halt after EFBIG on its log, but
   * late after a pause or a short fault.
   */
  void killGatewaysWithFullDisks() throws IOException {
    cluster.killNodes(getGatewayNames().stream().filter(fullDiskNames::contains).toList());
  }

  /** Ends every fault and starts the nodes that are down. */
  void endAllFaults() throws IOException {
    checkNoUnexpectedExit();
    unblockAllTraffic();
    resumeAllNodes();
    clocks.resetClocks();
    for (String name : fullDiskNames) {
      // PostgreSQL exits when it cannot write its WAL, so it always needs a restart.
      applyToNode(
          name, node -> setFileSizeLimit(node, "unlimited"), PostgresqlServer::killProcesses);
    }
    fullDiskNames.clear();
    startNodes(getAllNames());
    namesAllowedToExit.clear();
  }

  void checkNoUnexpectedExit() {
    for (String name : getAllNames()) {
      if (!namesAllowedToExit.contains(name) && !isRunning(name)) {
        throw new CheckFailedException(
            name
                + " exited by itself; see "
                + queryNode(name, cluster::getLogFile, PostgresqlServer::getLogFile));
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (network) {
      cluster.close();
    }
  }
}
