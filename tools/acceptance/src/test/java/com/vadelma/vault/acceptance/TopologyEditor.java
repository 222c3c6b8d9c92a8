package com.vadelma.vault.acceptance;

import com.vadelma.vault.common.FreePorts;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Changes a cluster's members as an operator does: with the topology file and the command line. */
final class TopologyEditor {
  static final String WAIT_SECONDS = "240";

  private final TestCluster cluster;
  private final Path topologyFile;

  TopologyEditor(TestCluster cluster) {
    this.cluster = cluster;
    topologyFile = cluster.nodes.getDeployment().getTopologyFile();
  }

  void addPostgresqlServer(String name, int provider, PostgresqlServer server) throws IOException {
    PostgresqlConnection connection = PostgresqlServer.describeConnection(server.getPort());
    appendEntry(
        """
        [[nodes]]
        name = '%s'
        provider = %d
        machine = '%1$s'
        host = '127.0.0.1'
        port = %d
        postgresql = { url = '%s', user = '%s', password = '%s', capacity_mib = 10000, replicated_storage = true }
        """
            .formatted(
                name,
                provider,
                server.getPort(),
                connection.url(),
                connection.user(),
                connection.password()));
  }

  void addNode(String name, int provider, String operator) throws IOException {
    appendEntry(
        """
        [[nodes]]
        name = '%s'
        provider = %d
        operator = '%s'
        machine = '%1$s'
        host = '127.0.0.1'
        port = %d
        data_directory = '../../data/%1$s'
        """
            .formatted(name, provider, operator, FreePorts.findRange(1)));
  }

  void addGateway(String name) throws IOException {
    appendEntry(
        """
        [[gateways]]
        name = '%s'
        host = '127.0.0.1'
        port = %d
        data_directory = '../../data/%1$s'
        audit_directory = '../../audit/%1$s'
        """
            .formatted(name, FreePorts.findRange(3)));
  }

  void addWorker(String name) throws IOException {
    appendEntry(
        """
        [[gateways]]
        name = '%s'
        role = 'worker'
        host = '127.0.0.1'
        port = %d
        data_directory = '../../data/%1$s'
        """
            .formatted(name, FreePorts.findRange(1)));
  }

  private void appendEntry(String entry) throws IOException {
    Files.writeString(topologyFile, "\n" + entry, StandardOpenOption.APPEND);
  }

  void startNewMembers(String... names) throws IOException {
    cluster.runCliInDirectory("membership", "prepare").assertSuccess();
    cluster.nodes.reloadDescription();
    for (String name : names) {
      cluster.nodes.startNode(name);
    }
    for (String name : names) {
      cluster.nodes.waitUntilListening(name);
    }
  }

  void markDraining(String... names) throws IOException {
    for (String name : names) {
      replaceInTopology("name = '" + name + "'\n", "$0draining = true\n");
    }
  }

  void drainMembers(String... names) throws IOException {
    markDraining(names);
    applyTopology();
  }

  void removeMembers(String... names) throws IOException {
    for (String name : names) {
      waitUntilSafeToStop(name);
      cluster.nodes.stopNode(name);
    }
    removeEntries(names);
  }

  void waitUntilSafeToStop(String name) throws IOException {
    cluster.runCli("safe-to-stop", name, "--wait", WAIT_SECONDS).assertSuccess();
  }

  void removeEntries(String... names) throws IOException {
    deleteEntries(names);
    String erasedOption = "--erased=" + String.join(",", names);
    cluster
        .runCliInDirectory("membership", "apply", "--wait", WAIT_SECONDS, erasedOption)
        .assertSuccess();
    cluster.nodes.reloadDescription();
  }

  /** Edits only the topology file. */
  void deleteEntries(String... names) throws IOException {
    for (String name : names) {
      replaceInTopology("\\[\\[\\w+]]\nname = '" + name + "'\n(.+\n)*", "");
    }
  }

  void replaceInTopology(String pattern, String replacement) throws IOException {
    Files.writeString(
        topologyFile, Files.readString(topologyFile).replaceAll(pattern, replacement));
  }

  void applyTopology() throws IOException {
    cluster.runCliInDirectory("membership", "apply", "--wait", WAIT_SECONDS).assertSuccess();
  }
}
