package com.vadelma.vault.deployment;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.FreePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A cluster on this machine, with one process for each node, each a {@link Program}. Its state is
 * in its directory, so any process may reopen it. Different nodes may be controlled from different
 * threads.
 *
 * <p>Beside the files of a {@link Deployment}, the directory holds {@code data/NAME}, {@code
 * audit/NAME}, {@code logs/NAME.log} and {@code run/NAME.pid}.
 */
public final class LocalCluster implements AutoCloseable {
  /** Allows for 27 JVMs that start on two busy cores. */
  public static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final int PROBE_TIMEOUT_MILLIS = 2000;
  private static final Set<Process> ATTACHED_PROCESSES = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> ATTACHED_PROCESSES.forEach(Process::destroyForcibly)));
  }

  private final Deployment deployment;
  private final LocalClusterOptions options;
  private volatile ClusterFile description;

  private LocalCluster(Deployment deployment, LocalClusterOptions options) {
    this.deployment = deployment;
    this.options = options;
    this.description =
        ClusterFile.read(deployment.getClusterFile()).relocateTo(deployment.getDirectory());
  }

  /** Creates or reopens the cluster in {@code directory}, starts it and waits until it is ready. */
  public static LocalCluster start(Path directory, LocalClusterOptions options) throws IOException {
    LocalCluster cluster = open(directory, options);
    cluster.startAll();
    return cluster;
  }

  /** Creates or reopens the cluster in {@code directory} without starting any node. */
  public static LocalCluster open(Path directory, LocalClusterOptions options) throws IOException {
    if (!Deployment.exists(directory)) {
      return new LocalCluster(
          Deployment.create(directory, LocalTopology.createTopology(options)), options);
    }
    Deployment deployment = Deployment.open(directory);
    Topology topology = deployment.readTopology();
    Topology updated = LocalTopology.updateTopology(topology, options);
    if (updated.equals(topology)) {
      deployment.writeBundles();
    } else {
      deployment.replaceTopology(updated);
    }
    return new LocalCluster(deployment, options);
  }

  /** Opens an existing cluster without changing any of its files. */
  public static LocalCluster attach(Path directory, LocalClusterOptions options) {
    return new LocalCluster(Deployment.open(directory), options);
  }

  public Deployment getDeployment() {
    return deployment;
  }

  /** Returns the path of cluster.json. */
  public Path getClusterFile() {
    return deployment.getClusterFile();
  }

  /** Returns the content of cluster.json. */
  public ClusterFile getDescription() {
    return description;
  }

  /** Reads cluster.json again, after a change of membership. */
  public void reloadDescription() {
    description = ClusterFile.read(getClusterFile()).relocateTo(deployment.getDirectory());
  }

  /** Returns the provider nodes, then the gateways in the order of their URLs. */
  public List<ClusterFile.Node> getNodes() {
    return description.nodes();
  }

  public List<String> getGatewayNames() {
    return getNodes().stream()
        .filter(ClusterFile.Node::hasGatewayRole)
        .map(ClusterFile.Node::name)
        .toList();
  }

  public List<String> getProviderNodeNames(int provider) {
    return getNodes().stream()
        .filter(node -> node.provider() != null && node.provider() == provider)
        .map(ClusterFile.Node::name)
        .toList();
  }

  public ClusterFile.Node getNode(String name) {
    return getNodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "the cluster has no node '" + name + "'; give one of " + listNodeNames()));
  }

  public Path getDataDirectory(String name) {
    return getNode(name).dataDirectory();
  }

  /** Returns the file that receives the node's standard output and error. */
  public Path getLogFile(String name) {
    return deployment.getDirectory().resolve("logs").resolve(name + ".log");
  }

  /** Returns the node's pid while it runs or is paused. */
  public OptionalLong findPid(String name) {
    return getProcess(name).findPid();
  }

  public boolean isRunning(String name) {
    return findPid(name).isPresent();
  }

  /** Returns the names of the running nodes that another release started. */
  public List<String> listOutdatedNodes() {
    return listNodeNames().stream()
        .filter(name -> getProcess(name).isRunningAnotherRelease())
        .toList();
  }

  /** Throws ConfigException unless single nodes can start beside those that run. */
  public void checkNoIncompatibleNodes() {
    if (deployment.needsConversion()) {
      throw new ConfigException(
          "the cluster has the data of release 0.4.0 or earlier; convert it with 'vadelma cluster start --dir %s'"
              .formatted(deployment.getDirectory()));
    }
  }

  /** Starts the nodes that do not run and waits until ready; on failure, kills those again. */
  public void startAll() throws IOException {
    List<String> stoppedNames = listNodeNames().stream().filter(name -> !isRunning(name)).toList();
    try {
      for (String name : stoppedNames) {
        startNode(name);
      }
      for (String name : stoppedNames) {
        waitUntilListening(name);
      }
      waitUntilReady(START_TIMEOUT);
    } catch (IOException | RuntimeException e) {
      killNodes(stoppedNames);
      throw e;
    }
  }

  /** Starts the node's process unless it runs, and returns at once. */
  public void startNode(String name) throws IOException {
    if (isRunning(name)) {
      return;
    }
    ClusterFile.Node node = getNode(name);
    if (!FreePorts.isFree(node.port())) {
      throw new ConfigException(
          "port %d of node %s is in use; stop the program that has it, or create the cluster with another --base-port"
              .formatted(node.port(), name));
    }
    Process process =
        getProcess(name)
            .startProcess(
                NodeCommandLine.buildCommand(description, node, options),
                options.environment.apply(name));
    if (!options.detached) {
      ATTACHED_PROCESSES.add(process);
      process.onExit().thenAccept(ATTACHED_PROCESSES::remove);
    }
  }

  /** Waits until the node accepts connections; throws with the end of its log if it exits. */
  public void waitUntilListening(String name) throws IOException {
    ClusterFile.Node node = getNode(name);
    if (!Polling.waitUntil(START_TIMEOUT, () -> isListening(node))) {
      throw new IOException(
          "node %s did not open port %d within %d s; see %s"
              .formatted(name, node.port(), START_TIMEOUT.toSeconds(), getLogFile(name)));
    }
  }

  /** Waits until every running gateway is ready and serves every shard. */
  public void waitUntilReady(Duration timeout) throws IOException {
    ClientConfig config =
        ClientConfig.readClusterFile(getClusterFile())
            .setThreadCount(1)
            .setRouteCacheSize(0)
            .setAttemptTimeout(Duration.ofMillis(PROBE_TIMEOUT_MILLIS));
    List<String> names = getGatewayNames().stream().filter(this::isRunning).toList();
    if (names.isEmpty()) {
      throw new IOException("no gateway is running; start one with 'vadelma cluster start-node'");
    }
    try (var client = new VaultClient(config)) {
      if (!Polling.waitUntil(timeout, () -> findUnreadyCause(client, names).isEmpty())) {
        Optional<String> cause = findUnreadyCause(client, names);
        if (cause.isPresent()) {
          throw new IOException(
              "the cluster is not ready after %d s: %s"
                  .formatted(timeout.toSeconds(), cause.get()));
        }
      }
    }
  }

  /** Sends SIGKILL and waits until the process is gone. */
  public void killNode(String name) throws IOException {
    killNodes(List.of(name));
  }

  /** Sends SIGKILL to all of {@code names} at once and waits until they are gone. */
  public void killNodes(List<String> names) throws IOException {
    names.forEach(name -> getProcess(name).killProcess());
    for (String name : names) {
      if (!getProcess(name).waitForExit(STOP_TIMEOUT)) {
        throw new IOException("node " + name + " still runs after SIGKILL; check its disk");
      }
    }
  }

  public void killAll() throws IOException {
    killNodes(listNodeNames());
  }

  /** Sends SIGSTOP and waits until every thread of the node has stopped. */
  public void pauseNode(String name) throws IOException {
    getProcess(name).pauseProcess();
  }

  /** Sends SIGCONT. */
  public void resumeNode(String name) throws IOException {
    getProcess(name).sendSignal("CONT");
  }

  /** Sends SIGTERM, and SIGKILL if the process has not ended after 30 s. */
  public void stopNode(String name) throws IOException {
    stopNodes(List.of(name));
  }

  /** Stops the gateways, then the provider nodes, as {@link #stopNode} does. */
  public void stopAll() throws IOException {
    stopNodes(getGatewayNames());
    stopNodes(listNodeNames());
  }

  /** Kills all nodes. The directory stays. */
  @Override
  public void close() throws IOException {
    killAll();
  }

  private void stopNodes(List<String> names) throws IOException {
    for (String name : names) {
      getProcess(name).sendSignal("TERM");
      resumeNode(name);
    }
    Polling.waitUntil(STOP_TIMEOUT, () -> names.stream().noneMatch(this::isRunning));
    killNodes(names);
  }

  private List<String> listNodeNames() {
    return getNodes().stream().map(ClusterFile.Node::name).toList();
  }

  private NodeProcess getProcess(String name) {
    return new NodeProcess(getNode(name).pidFile(), getLogFile(name));
  }

  private void checkRunning(String name) throws IOException {
    if (!isRunning(name)) {
      throw new IOException(
          "node %s has exited; the end of %s:%n%s"
              .formatted(
                  name,
                  getLogFile(name),
                  getProcess(name).readLogTail().indent(2).replace('\t', ' ').stripTrailing()));
    }
  }

  private boolean isListening(ClusterFile.Node node) throws IOException {
    checkRunning(node.name());
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), PROBE_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private Optional<String> findUnreadyCause(VaultClient client, List<String> names)
      throws IOException {
    for (String name : names) {
      checkRunning(name);
    }
    for (String name : names) {
      try {
        ApiResponse response =
            client.send(getGatewayNames().indexOf(name), ApiRequest.of("GET", "/readyz"));
        if (response.getStatus() != 200) {
          return Optional.of(name + " answers " + response.describeProblem());
        }
        if (!response.parseJson().path("problems").isEmpty()) {
          return Optional.of(name + " answers " + response.getText());
        }
      } catch (VaultException e) {
        return Optional.of(name + " does not answer: " + e.getMessage());
      }
    }
    return Optional.empty();
  }
}
