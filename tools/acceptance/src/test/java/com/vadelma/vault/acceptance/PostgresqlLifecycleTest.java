package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.FreePorts;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A PostgreSQL server replaces a native provider, erases shares, and is replaced in turn. */
class PostgresqlLifecycleTest {
  private static final Duration ERASURE_DEADLINE = Duration.ofSeconds(20);

  @Test
  void serverJoinsErasesAndLeaves() throws Exception {
    var options =
        TestCluster.createOptions()
            .setShardCount(1)
            .setShardSettings(new ShardSettings(4000, ERASURE_DEADLINE.toSeconds(), 60));
    try (var server = PostgresqlServer.startPrimary();
        var cluster = TestCluster.start(options)) {
      Map<String, byte[]> records = TestCluster.generateRecords("stored", 200, 3000, 1);
      cluster.storeRecords(records);
      // The backup of the credentials must not keep a partition from being truncated.
      cluster.runCli("credentials", "issue", "lab", "--rights", "READ").assertSuccess();
      var topology = new TopologyEditor(cluster);

      try (var _ = new BackgroundLoad(cluster.client, "join")) {
        topology.addPostgresqlServer("p2-pg", 2, server);
        topology.markDraining("p2-n0", "p2-n1", "p2-n2");
        topology.startNewMembers();
        topology.applyTopology();
        topology.removeMembers("p2-n0", "p2-n1", "p2-n2");
      }
      cluster.assertRecords(records);

      assertThat(countOwners(server))
          .as("one shard, the credentials and the membership")
          .isEqualTo(3);
      assertSharesLeaveTableFiles(server);

      try (var _ = new BackgroundLoad(cluster.client, "leave")) {
        for (String name : List.of("new-n0", "new-n1", "new-n2")) {
          topology.addNode(name, 2, "successor");
        }
        topology.markDraining("p2-pg");
        topology.startNewMembers("new-n0", "new-n1", "new-n2");
        topology.applyTopology();
        topology.waitUntilSafeToStop("p2-pg");
        server.killProcesses();
        topology.removeEntries("p2-pg");
      }
      cluster.assertRecords(records);
    }
  }

  @Test
  void addressChangesAndASecondMemberOnTheSameTablesDeletesNothing() throws Exception {
    try (var server = PostgresqlServer.startPrimary();
        var cluster =
            TestCluster.start(
                TestCluster.createOptions()
                    .setShardCount(1)
                    .setPostgresqlProvider(
                        0, PostgresqlServer.describeConnection(server.getPort())))) {
      Map<String, byte[]> records = TestCluster.generateRecords("stored", 1000, 3000, 1);
      cluster.storeRecords(records);
      var topology = new TopologyEditor(cluster);
      topology.replaceInTopology(
          "port = " + server.getPort() + "\n", "port = " + FreePorts.findRange(1) + "\n");
      topology.applyTopology();

      topology.addPostgresqlServer("p0-pg2", 0, server);
      topology.markDraining("p0-pg");
      topology.startNewMembers();
      assertThat(cluster.runCliInDirectory("membership", "apply").assertExitCode(5).errorText())
          .contains("belong to [member p0-pg of cluster");

      // Bypasses the identity, to reach the state that release 0.3.0 accepts.
      server.executeSql(
          "INSERT INTO vadelma_v1_identity SELECT cluster_id, 'p0-pg2', gen_random_uuid() FROM"
              + " vadelma_v1_identity");
      topology.applyTopology();
      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      cluster.restoreNodes();
      cluster.assertRecords(records);
    }
  }

  /** g0 has an empty disk. g1 and g2 lack only the recorded id, as after an upgrade. */
  @Test
  void gatewaysWithoutARecordedIdRefuseAnEmptyDatabase() throws Exception {
    try (var server = PostgresqlServer.startPrimary();
        var cluster =
            TestCluster.start(
                TestCluster.createOptions()
                    .setShardCount(1)
                    .setPostgresqlProvider(
                        0, PostgresqlServer.describeConnection(server.getPort())))) {
      Map<String, byte[]> records = TestCluster.generateRecords("stored", 50, 3000, 1);
      cluster.storeRecords(records);
      server.executeSql("CREATE DATABASE wrong");
      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      for (String name : cluster.nodes.getGatewayNames()) {
        Path directory = cluster.nodes.getDataDirectory(name);
        Files.deleteIfExists(directory.resolve("databases.json"));
        Files.deleteIfExists(directory.resolve("databases.json.ballot"));
      }
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory("g0"));
      replaceInUrls(cluster, "/postgres?", "/wrong?");
      for (String name : cluster.nodes.getGatewayNames()) {
        cluster.nodes.startNode(name);
      }
      for (String name : cluster.nodes.getGatewayNames()) {
        cluster.nodes.waitUntilListening(name);
      }

      assertThat(cluster.runCli("status", "--wait", "12").assertExitCode(5).getText())
          .contains("the database has no tables");

      replaceInUrls(cluster, "/wrong?", "/postgres?");
      cluster.restoreNodes();
      cluster.assertRecords(records);
    }
  }

  private static void replaceInUrls(TestCluster cluster, String target, String replacement)
      throws IOException {
    for (String name : cluster.nodes.getGatewayNames()) {
      Path file = cluster.nodes.getNode(name).bundleDirectory().resolve("postgresql/p0-pg.json");
      DurableFiles.writeAtomically(file, Files.readString(file).replace(target, replacement));
    }
  }

  /** Every stored share, live or dead, must be gone after the deadline, on an idle cluster. */
  private static void assertSharesLeaveTableFiles(PostgresqlServer server) throws Exception {
    List<String> patterns = readSharePrefixes(server);
    server.executeSql("CHECKPOINT");
    assertThat(countFoundPatterns(server, patterns)).as("shares found while stored").isPositive();
    Thread.sleep(ERASURE_DEADLINE);
    server.executeSql("CHECKPOINT");
    assertThat(countFoundPatterns(server, patterns)).as("shares left in table files").isZero();
  }

  private static int countOwners(PostgresqlServer server) throws SQLException {
    try (var connection = server.openConnection();
        var rows =
            connection
                .createStatement()
                .executeQuery("SELECT count(DISTINCT owner) FROM vadelma_v1_extents")) {
      rows.next();
      return rows.getInt(1);
    }
  }

  private static List<String> readSharePrefixes(PostgresqlServer server) throws SQLException {
    var prefixes = new ArrayList<String>();
    try (var connection = server.openConnection();
        var rows =
            connection
                .createStatement()
                .executeQuery(
                    "SELECT substring(share FOR 16) FROM vadelma_v1_shares ORDER BY label LIMIT"
                        + " 200")) {
      while (rows.next()) {
        prefixes.add(new String(rows.getBytes(1), ISO_8859_1));
      }
    }
    return prefixes;
  }

  private static long countFoundPatterns(PostgresqlServer server, List<String> patterns)
      throws IOException {
    long count = 0;
    for (File file :
        ProviderDisks.listFiles(server.getDataDirectory().resolve("base").toFile()).toList()) {
      try {
        String content = Files.readString(file.toPath(), ISO_8859_1);
        count += patterns.stream().filter(content::contains).count();
      } catch (NoSuchFileException deleted) {
        continue;
      }
    }
    return count;
  }
}
