package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.inspection.FileSearch;
import com.vadelma.vault.verification.inspection.RandomnessTest;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks what PostgreSQL servers receive and keep, with one server as each provider. */
class PostgresqlLeakageTest {
  private static final String ID_MARKER = "LeakageMarkerOfAnId";
  private static final String CONTENT_MARKER = "LeakageMarkerOfContent";
  private static final String CONTROL_MARKER = "LeakageMarkerOfTheControl";

  /** Their blocks exceed the least cache, so that fetches reach the servers. */
  private static final int RECORD_COUNT = 2000;

  private static final int RECORD_BYTES = 3000;

  private static final List<PostgresqlServer> SERVERS = new ArrayList<>();
  private static final List<StatementLog> LOGS = new ArrayList<>();
  private static final List<CheckResult> SLOT_RESULTS = new ArrayList<>();
  private static String clusterId;

  @BeforeAll
  static void runWorkload() throws IOException, SQLException {
    LocalClusterOptions options = TestCluster.createOptions().setShardCount(1);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      SERVERS.add(PostgresqlServer.startPrimary(StatementLog.SETTINGS.toArray(String[]::new)));
      options.setPostgresqlProvider(
          provider, PostgresqlServer.describeConnection(SERVERS.getLast().getPort()));
    }
    byte[] body = Arrays.copyOf(CONTENT_MARKER.repeat(10).getBytes(US_ASCII), RECORD_BYTES);
    Map<String, byte[]> records = TestCluster.generateRecords(ID_MARKER, RECORD_COUNT, 0, 0);
    records.replaceAll((_, _) -> body);
    try (var cluster = TestCluster.start(options)) {
      clusterId = GatewayConfig.load(cluster.nodes.getNode("g0").bundleDirectory()).clusterId();
      cluster.storeRecords(records);
      cluster.assertRecords(records);
    }
    for (PostgresqlServer server : SERVERS) {
      SLOT_RESULTS.add(testStoredSlots(server));
      // Twice, since a page header of the WAL can split one occurrence.
      server.executeSql("CREATE TABLE control AS SELECT '" + CONTROL_MARKER.repeat(2) + "'");
      server.shutDownCleanly();
      LOGS.add(new StatementLog(server.getLogFile()));
    }
  }

  @AfterAll
  static void deleteServers() throws IOException {
    for (PostgresqlServer server : SERVERS) {
      server.close();
    }
  }

  @Test
  void noIdOrContentIsInTheTablesTheWalOrTheLog() {
    for (PostgresqlServer server : SERVERS) {
      Path data = server.getDataDirectory();
      for (Path part : List.of(data.resolve("base"), data.resolve("pg_wal"), server.getLogFile())) {
        assertThat(findFilesWithMarker(part, CONTROL_MARKER)).as("control in " + part).isNotEmpty();
      }
      for (String marker : List.of(ID_MARKER, CONTENT_MARKER)) {
        assertThat(Stream.of(data, server.getLogFile()))
            .flatMap(part -> findFilesWithMarker(part, marker))
            .isEmpty();
      }
    }
  }

  @Test
  void storedSlotsPassRandomnessTests() {
    assertThat(SLOT_RESULTS).allMatch(CheckResult::passed);
  }

  @Test
  void labelsAreRandomAndNeverGetOtherBytes() {
    var randomness = new RandomnessTest(false);
    var putsByLabel = new HashMap<Label, StatementLog.Put>();
    for (StatementLog.Put put : listPuts()) {
      for (Label label : put.labels()) {
        StatementLog.Put earlier = putsByLabel.putIfAbsent(label, put);
        if (earlier == null) {
          randomness.addSample(label.toBytes());
        } else {
          assertThat(put).as("a repeated put of " + label).isEqualTo(earlier);
        }
      }
    }
    assertThat(randomness.toResult("labels")).matches(CheckResult::passed);
  }

  @Test
  void sharesHaveOnlyPublicLengths() {
    assertThat(listPuts().stream().flatMap(put -> put.shareLengths().stream()).distinct())
        .contains(PostgresqlProviderTest.ARRAY_ITEM_BYTES)
        .allMatch(PostgresqlProviderTest::isRoundedLength);
  }

  /** The order of a round's steps would show which of them are for missed blocks. */
  @Test
  void maskedGetsAreSorted() {
    for (StatementLog log : LOGS) {
      assertThat(log.maskedGets)
          .anyMatch(labels -> labels.size() > 1)
          .allSatisfy(labels -> assertThat(labels).isSorted());
    }
  }

  /** Each server records the cluster's id once, to refuse another cluster's gateways. */
  @Test
  void noIdentifierButTheClusterIdReachesTwoServers() {
    var earlierIdentifiers = new HashSet<String>();
    var commonIdentifiers = new HashSet<String>();
    for (StatementLog log : LOGS) {
      log.identifiers.stream()
          .filter(identifier -> !earlierIdentifiers.add(identifier))
          .forEach(commonIdentifiers::add);
    }
    assertThat(commonIdentifiers).containsExactly(clusterId);
  }

  private static List<StatementLog.Put> listPuts() {
    return LOGS.stream()
        .flatMap(log -> log.puts.stream())
        .filter(put -> !put.extent().namesWriteProbeExtent())
        .toList();
  }

  private static List<Path> findFilesWithMarker(Path root, String marker) {
    return FileSearch.listFiles(root).parallelStream()
        .filter(file -> FileSearch.containsMarker(file, marker))
        .toList();
  }

  private static CheckResult testStoredSlots(PostgresqlServer server) throws SQLException {
    var randomness = new RandomnessTest(true);
    String query =
        "SELECT substring(share FROM slot * 1024 + 1 FOR 1024) FROM vadelma_v1_shares,"
            + " generate_series(0, 15) AS slot WHERE length(share) = "
            + PostgresqlProviderTest.ARRAY_ITEM_BYTES;
    try (var connection = server.openConnection();
        var rows = connection.createStatement().executeQuery(query)) {
      while (rows.next()) {
        randomness.addSample(rows.getBytes(1));
      }
    }
    return randomness.toResult("slots");
  }
}
