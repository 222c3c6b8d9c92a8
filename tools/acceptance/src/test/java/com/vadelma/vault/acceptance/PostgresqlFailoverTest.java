package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.deployment.Processes;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Provider 0 is a primary with two standbys, as docs/operations/postgresql.md describes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PostgresqlFailoverTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String MEMBER = "p0-pg";
  private static final String STANDBY_NAMES = "synchronous_standby_names";
  private static final String EITHER_STANDBY = "ANY 1 (B, \"site-c\")";
  private static final int MAX_CONNECTIONS_PER_GATEWAY = 16;
  private static final Map<String, byte[]> RECORDS =
      TestCluster.generateRecords("old", 400, 2000, 1);

  @AutoClose private static PostgresqlServer primary;
  @AutoClose private static PostgresqlServer standbyB;
  @AutoClose private static PostgresqlServer standbyC;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    primary = PostgresqlServer.startPrimary("wal_keep_size = 256MB");
    primary.executeSql(
        "CREATE ROLE vault LOGIN IN ROLE pg_read_all_stats",
        "GRANT CREATE ON SCHEMA public TO vault");
    standbyB = primary.startStandby("b");
    standbyC = primary.startStandby("site-c");
    primary.setSetting(STANDBY_NAMES, EITHER_STANDBY);
    String url =
        PostgresqlServer.formatUrl(primary.getPort(), standbyB.getPort(), standbyC.getPort());
    cluster =
        TestCluster.start(
            TestCluster.createOptions()
                .setShardCount(1)
                .setShardSettings(new ShardSettings(4000, 86_400, 60))
                .setPostgresqlProvider(
                    0, new PostgresqlConnection(url, "vault", "unused", null, null)));
    cluster.storeRecords(RECORDS);
  }

  @Test
  void abandonedCommitsDoNotUseUpTheConnections() throws Exception {
    cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
    standbyB.pauseProcesses();
    standbyC.pauseProcesses();
    try (var storage = new StorageClient(cluster.nodes, "g0")) {
      var random = new Random(1);
      var responses =
          Stream.generate(
                  () ->
                      storage.send(
                          storage.getMember(MEMBER), StorageClient.createPut(random, 1), TIMEOUT))
              .limit(2 * MAX_CONNECTIONS_PER_GATEWAY)
              .toList();
      assertThat(responses).allMatch(response -> response.join() instanceof Response.Unreachable);
      assertThat(queryNumber("SELECT count(*) FROM pg_stat_activity WHERE usename = 'vault'"))
          .isBetween(1, MAX_CONNECTIONS_PER_GATEWAY);
    } finally {
      standbyB.resumeProcesses();
      standbyC.resumeProcesses();
      cluster.restoreNodes();
    }
  }

  @Test
  void upgradeCheckNamesAMissingPrivilege() throws Exception {
    String step = "grant pg_read_all_stats to the role vault";
    assertThat(cluster.runCliInDirectory("upgrade", "check").getText())
        .contains(STANDBY_NAMES)
        .doesNotContain(step);
    primary.executeSql("REVOKE pg_read_all_stats FROM vault");
    try {
      assertThat(cluster.runCliInDirectory("upgrade", "check").assertExitCode(7).getText())
          .contains(step);
    } finally {
      primary.executeSql("GRANT pg_read_all_stats TO vault");
    }
  }

  /** Commits wait for a standby only once the checkpointer has read the setting. */
  @Test
  void putNeedsTheStandbysAlthoughTheSettingIsNotYetApplied() throws Exception {
    primary.setSetting(STANDBY_NAMES, "");
    primary.executeSql("CHECKPOINT");
    int checkpointerPid =
        queryNumber("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'");
    Processes.pauseProcess(checkpointerPid);
    standbyB.pauseProcesses();
    standbyC.pauseProcesses();
    try {
      primary.setSetting(STANDBY_NAMES, EITHER_STANDBY);
      assertPutIsRefused("standby b, site-c lags");
    } finally {
      Processes.sendSignal(checkpointerPid, "CONT");
      standbyB.resumeProcesses();
      standbyC.resumeProcesses();
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void promotedStandbyThatLaggedHasEveryRecord() throws Exception {
    cluster.assertRecords(RECORDS);
    standbyB.pauseProcesses();
    assertPutIsRefused("standby b lags");
    standbyB.killProcesses();
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () ->
                    cluster
                        .client
                        .send(0, ApiRequest.of("GET", "/v1/cluster"))
                        .getText()
                        .contains("standby b is not connected")))
        .isTrue();
    primary.killProcesses();
    standbyC.killProcesses();
    cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
    standbyB.startProcess();
    standbyB.waitUntilReady();
    standbyB.promoteStandby();
    try (var _ = standbyB.startStandby("d")) {
      standbyB.setSetting(STANDBY_NAMES, "d");
      cluster.restoreNodes();
      cluster.assertRecords(RECORDS);
    }
  }

  private static void assertPutIsRefused(String expectedReason) throws IOException {
    try (var storage = new StorageClient(cluster.nodes, "g0")) {
      Request.Put put = StorageClient.createPut(new Random(expectedReason.hashCode()), 1);
      boolean hasReason =
          Polling.waitUntil(
              TIMEOUT,
              () -> {
                Response response = storage.call(MEMBER, put);
                assertThat(response).isInstanceOf(Response.Unreachable.class);
                return ((Response.Unreachable) response).reason().contains(expectedReason);
              });
      assertThat(hasReason).as(expectedReason).isTrue();
    }
  }

  private static int queryNumber(String sql) throws SQLException {
    try (var connection = primary.openConnection();
        var rows = connection.createStatement().executeQuery(sql)) {
      rows.next();
      return rows.getInt(1);
    }
  }
}
