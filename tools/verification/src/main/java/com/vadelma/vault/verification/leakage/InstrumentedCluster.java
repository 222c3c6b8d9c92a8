package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.gateway.GatewayNode;
import com.vadelma.vault.provider.ProviderNode;
import com.vadelma.vault.verification.instrumentation.InstrumentationOptions;
import com.vadelma.vault.verification.instrumentation.InstrumentedGatewayMain;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A one-shard cluster with request logs and instrumented gateways. Its nodes use real sockets and
 * files, and run as processes or inside this one.
 */
final class InstrumentedCluster implements AutoCloseable {
  final LocalCluster nodes;
  private final InstrumentationOptions instrumentation;
  private final boolean inProcess;
  private final Map<String, Closeable> stopActions = new HashMap<>();

  /** Makes {@code server}, which logs its statements, provider 0. Does nothing if it is null. */
  static LocalClusterOptions createOptions(
      ClusterOverrides overrides, @Nullable PostgresqlServer server) {
    LocalClusterOptions options = overrides.createOptions();
    return server == null
        ? options
        : options.setPostgresqlProvider(0, PostgresqlServer.describeConnection(server.getPort()));
  }

  /** Returns each provider's log; {@code server} is the one given to {@link #createOptions}. */
  List<ProviderRequestLog> readLogs(@Nullable PostgresqlServer server) throws IOException {
    var logs = new ArrayList<>(ProviderRequestLog.readLogs(nodes.getDescription()));
    if (server != null) {
      logs.set(0, StatementLog.readLog(server.getLogFile()));
    }
    return logs;
  }

  /** Creates the cluster's files. */
  InstrumentedCluster(
      Path directory,
      LocalClusterOptions options,
      InstrumentationOptions instrumentation,
      boolean inProcess)
      throws IOException {
    this.instrumentation = instrumentation;
    this.inProcess = inProcess;
    options
        .setShardCount(1)
        .setRequestLog(true)
        .setGatewayHeapMib(1024)
        .setProviderHeapMib(256)
        .setGatewayMainClass(InstrumentedGatewayMain.class.getName())
        .setGatewayJvmArguments(instrumentation.toJvmArguments());
    nodes = LocalCluster.open(directory, options);
  }

  /** Starts all nodes and returns a client that retries until they serve. */
  VaultClient startAll() throws IOException {
    if (inProcess) {
      for (ClusterFile.Node node : nodes.getNodes()) {
        startNode(node.name());
      }
    } else {
      nodes.startAll();
    }
    return new VaultClient(
        ClientConfig.readClusterFile(nodes.getClusterFile())
            .setThreadCount(2)
            .setHttp2(true)
            .setRetryTimeout(Duration.ofSeconds(60)));
  }

  void startNode(String name) throws IOException {
    ClusterFile.Node node = nodes.getNode(name);
    if (!inProcess) {
      nodes.startNode(name);
      nodes.waitUntilListening(name);
    } else if (node.hasGatewayRole()) {
      GatewayConfig config = GatewayConfig.load(node.bundleDirectory());
      stopActions.put(
          name, GatewayNode.start(config, instrumentation.createInstrumentation())::close);
    } else {
      stopActions.put(name, ProviderNode.start(ProviderConfig.load(node.bundleDirectory())));
    }
  }

  /** Stops a node without a handover; a process gets SIGKILL. */
  void stopNode(String name) throws IOException {
    Closeable stopAction = stopActions.remove(name);
    if (stopAction != null) {
      stopAction.close();
    } else {
      nodes.killNode(name);
    }
  }

  /** Returns the name of the gateway that leads the shard, or an empty string. */
  String findLeader(VaultClient client) {
    String url =
        client.call(ApiRequest.of("GET", "/v1/routing")).parseJson().at("/leaders/0").asText();
    int index = nodes.getDescription().gatewayUrls().indexOf(url);
    return index < 0 ? "" : nodes.getGatewayNames().get(index);
  }

  /** Stops the gateways first, so that the logs end without retries. */
  @Override
  public void close() throws IOException {
    nodes.killNodes(nodes.getGatewayNames());
    for (ClusterFile.Node node : nodes.getNodes().reversed()) {
      if (stopActions.containsKey(node.name())) {
        stopNode(node.name());
      }
    }
    nodes.killAll();
  }
}
