package com.vadelma.vault.verification.faults;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.history.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A local cluster of real processes and the faults that can be injected into it. One thread. */
final class FaultyCluster implements AutoCloseable {
  /** Small pages and pools, so that pages are rebuilt, relocated and freed within seconds. */
  static final ShardSettings SETTINGS = new ShardSettings(1024, 2, 10_000, 86_400, 60, 64, 16);

  private static final int SHARD_COUNT = 3;

  private final Path imageDirectory;
  private final HistoryRecorder recorder;
  private final FakeClocks clocks;
  private final LocalCluster cluster;
  private final ProxyNetwork network;

  /** The nodes that were killed or whose disks are full. Any other exit is a failure. */
  private final Set<String> namesAllowedToExit = new HashSet<>();

  private final Set<String> pausedNames = new HashSet<>();
  private final Set<String> fullDiskNames = new HashSet<>();

  /** Creates the cluster's files, with a proxy in front of each port that nodes connect to. */
  FaultyCluster(Path directory, LocalClusterOptions options, HistoryRecorder recorder)
      throws IOException {
    this.recorder = recorder;
    imageDirectory = Files.createDirectories(directory.resolve("images"));
    clocks = new FakeClocks(directory.resolve("clocks"));
    cluster =
        LocalCluster.open(
            directory.resolve("cluster"),
            options
                .setShardCount(SHARD_COUNT)
                .setCacheMib(0)
                .setShardSettings(SETTINGS)
                .setGatewayHeapMib(768)
                .setProviderHeapMib(256)
                .setGatewayMainClass(CheckpointingGatewayMain.class.getName())
                .setEnvironment(clocks::getEnvironment));
    network = new ProxyNetwork(this::findPids);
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
            direct.nodes().stream().map(this::addProxy).toList());
    for (Path file : membershipFiles) {
      MembershipFile.writeDurably(file, proxied);
    }
    enableCache(getGatewayNames().getFirst());
  }

  /** The smallest cache holds all records, so the other gateways have none and must read pages. */
  private void enableCache(String name) throws IOException {
    Path file = cluster.getNode(name).bundleDirectory().resolve(GatewayConfig.FILE_NAME);
    var config = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    Json.writeFileDurably(file, config.put("cache_mib", 1));
  }

  private GatewayMember addProxies(GatewayMember gateway) {
    return new GatewayMember(
        gateway.name(),
        gateway.host(),
        gateway.httpPort(),
        network.addProxy(gateway.name(), gateway.forwardPort()),
        network.addProxy(gateway.name(), gateway.raftPort()),
        gateway.draining());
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

  private Map<String, Long> findPids() {
    Map<String, Long> pids = new HashMap<>();
    getAllNames().forEach(name -> cluster.findPid(name).ifPresent(pid -> pids.put(name, pid)));
    return pids;
  }

  Path getClusterFile() {
    return cluster.getClusterFile();
  }

  FakeClocks getClocks() {
    return clocks;
  }

  List<String> getAllNames() {
    return cluster.getNodes().stream().map(ClusterFile.Node::name).toList();
  }

  List<String> getGatewayNames() {
    return cluster.getGatewayNames();
  }

  List<String> getProviderNodeNames(int provider) {
    return cluster.getProviderNodeNames(provider);
  }

  /** Starts those of {@code names} that do not run, without waiting for them. */
  void startNodes(List<String> names) throws IOException {
    for (String name : names) {
      if (!cluster.isRunning(name)) {
        recorder.recordEvent("start " + name);
        cluster.startNode(name);
        namesAllowedToExit.remove(name);
      }
    }
  }

  void waitUntilListening(List<String> names) throws IOException {
    for (String name : names) {
      cluster.waitUntilListening(name);
    }
  }

  void killNodes(List<String> names) throws IOException {
    recorder.recordEvent("SIGKILL " + names);
    namesAllowedToExit.addAll(names);
    cluster.killNodes(names);
  }

  void pauseNodes(List<String> names) throws IOException {
    recorder.recordEvent("SIGSTOP " + names);
    pausedNames.addAll(names);
    for (String name : names) {
      cluster.pauseNode(name);
    }
  }

  void resumeAllNodes() throws IOException {
    for (String name : pausedNames) {
      recorder.recordEvent("SIGCONT " + name);
      cluster.resumeNode(name);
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

  void unblockAllTraffic() {
    recorder.recordEvent("unblock all traffic");
    network.unblockAllTraffic();
  }

  /** Makes every write to a file fail, through the process's file size limit. */
  void fillDisks(List<String> names) throws IOException {
    recorder.recordEvent("fill the disks of " + names);
    for (String name : names) {
      setFileSizeLimit(name, "0");
      fullDiskNames.add(name);
      namesAllowedToExit.add(name);
    }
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
      DiskDamage.copyDirectory(cluster.getDataDirectory(name), imageDirectory.resolve(name));
    }
    resumeAllNodes();
  }

  /** Kills the nodes and damages their disks. */
  void damageDisks(List<String> names, DiskDamage damage, RandomGenerator random)
      throws IOException {
    killNodes(names);
    recorder.recordEvent(damage + " " + names);
    for (String name : names) {
      damage.damageDirectory(cluster.getDataDirectory(name), imageDirectory.resolve(name), random);
    }
  }

  /** Ends every fault and starts the nodes that are down. */
  void endAllFaults() throws IOException {
    checkNoUnexpectedExit();
    unblockAllTraffic();
    resumeAllNodes();
    clocks.resetClocks();
    for (String name : fullDiskNames) {
      setFileSizeLimit(name, "unlimited");
    }
    fullDiskNames.clear();
    startNodes(getAllNames());
    namesAllowedToExit.clear();
  }

  void checkNoUnexpectedExit() {
    for (String name : getAllNames()) {
      if (!namesAllowedToExit.contains(name) && !cluster.isRunning(name)) {
        throw new CheckFailedException(name + " exited by itself; see " + cluster.getLogFile(name));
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
