package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.testing.ExpectedFailure;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A put is acknowledged only with proof that every standby that may be promoted has it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PostgresqlStandbyTest {
  private static final String STANDBY_NAMES = "synchronous_standby_names";
  private static final String DUPLICATE_MARKER = "vadelma_v1_duplicate_3e23e8160039594a";
  private static final String PAUSE_REPLAY =
      "DO $$ BEGIN PERFORM pg_wal_replay_pause(); WHILE pg_get_wal_replay_pause_state() <> 'paused'"
          + " LOOP PERFORM pg_sleep(0.01); END LOOP; END $$";
  private static final String WAIT_FOR_TWO_STANDBYS =
      "DO $$ BEGIN WHILE (SELECT count(replay_lsn) FROM pg_stat_replication) < 2 LOOP"
          + " PERFORM pg_sleep(0.01); PERFORM pg_stat_clear_snapshot(); END LOOP; END $$";
  private static final String WAIT_FOR_ONE_STANDBY =
      "DO $$ BEGIN WHILE (SELECT count(*) FROM pg_stat_replication) > 1 LOOP"
          + " PERFORM pg_sleep(0.01); PERFORM pg_stat_clear_snapshot(); END LOOP; END $$";

  @AutoClose private static PostgresqlServer primary;
  @AutoClose private static PostgresqlServer standby;

  @TempDir private Path directory;
  @AutoClose private PostgresqlClient client;

  @BeforeAll
  static void startServers() throws IOException, SQLException {
    primary = PostgresqlServer.startPrimary("cluster_name = '15/main'", "wal_keep_size = 256MB");
    primary.executeSql(
        "CREATE ROLE vault LOGIN IN ROLE pg_read_all_stats",
        "GRANT CREATE ON SCHEMA public TO vault");
    standby = primary.startStandby("b");
  }

  @BeforeEach
  void connectClient() throws IOException, SQLException {
    primary.setSetting(STANDBY_NAMES, "ANY 1 (b)");
    client = createClient();
    client.waitForProbe("Done");
  }

  @Test
  void roleWithoutStatisticsIsRefused() throws SQLException {
    primary.executeSql("REVOKE pg_read_all_stats FROM vault");
    try {
      client.assertPutIsRefused("grant pg_read_all_stats to the role vault");
    } finally {
      primary.executeSql("GRANT pg_read_all_stats TO vault");
    }
    client.storeShare(1);
  }

  @Test
  void erasureIsConfirmedOnlyAfterTheStandbyReplaysIt() throws IOException, SQLException {
    var request = new Request.ListErasureTokens();
    client.storeShare(4);
    standby.executeSql(PAUSE_REPLAY);
    try {
      primary.executeSql("TRUNCATE vadelma_v1_shares, vadelma_v1_extents");
      assertThat(client.sendRequest(request)).isInstanceOf(Response.Rejected.class);
      client.assertShare(client.storeShare(5));
    } finally {
      standby.executeSql("SELECT pg_wal_replay_resume()");
    }
    assertThat(
            Polling.waitUntil(
                PostgresqlClient.TIMEOUT,
                () -> client.sendRequest(request) instanceof Response.Labels))
        .isTrue();
  }

  @Test
  void erasureWaitsForStandbysOutsideTheSetting() throws IOException, SQLException {
    var request = new Request.ListErasureTokens();
    try (var unnamed = primary.startStandby("unnamed")) {
      unnamed.executeSql(PAUSE_REPLAY);
      client.storeShare(6);
      primary.executeSql(WAIT_FOR_TWO_STANDBYS);
      assertThat(client.sendRequest(request)).isInstanceOf(Response.Rejected.class);
    }
    primary.executeSql("SELECT pg_create_physical_replication_slot('disconnected', true)");
    try {
      assertThat(client.sendRequest(request)).isInstanceOf(Response.Rejected.class);
    } finally {
      primary.executeSql("SELECT pg_drop_replication_slot('disconnected')");
    }
    assertThat(
            Polling.waitUntil(
                PostgresqlClient.TIMEOUT,
                () -> client.sendRequest(request) instanceof Response.Labels))
        .isTrue();
  }

  @Test
  void twoStandbysWithOneNameAreRefused() throws IOException, SQLException {
    try (var _ = primary.startStandby("b")) {
      client.waitForProbe("standby b has 2 connections");
      client.assertPutIsRefused("standby b has 2 connections");
    } finally {
      primary.executeSql("DROP TABLE IF EXISTS " + DUPLICATE_MARKER);
    }
  }

  @Test
  void disconnectedStandbyWithADuplicateNameIsDetected() throws IOException, SQLException {
    try (var duplicate = primary.startStandby("b")) {
      client.waitForProbe("standby b has 2 connections, and two standbys have used that name");
      duplicate.killProcesses();
      primary.executeSql(WAIT_FOR_ONE_STANDBY);
      assertThat(client.sendRequest(StorageClient.createPut(new Random(3), 1)))
          .as("a put that a standby named b lacks")
          .isInstanceOf(Response.Unreachable.class);
      try (var otherGateway = createClient()) {
        otherGateway.assertPutIsRefused("DROP TABLE " + DUPLICATE_MARKER);
      }
    } finally {
      primary.executeSql("DROP TABLE IF EXISTS " + DUPLICATE_MARKER);
    }
    client.storeShare(3);
  }

  @Test
  void duplicateThatOnlyOneRequestHasSeenIsDetected() throws IOException, SQLException {
    try (var duplicate = primary.startStandby("b")) {
      primary.executeSql(WAIT_FOR_TWO_STANDBYS);
      assertThat(client.sendRequest(new Request.Probe()).toString())
          .contains("standby b has 2 connections");
      duplicate.killProcesses();
      primary.executeSql(WAIT_FOR_ONE_STANDBY);
      client.assertPutIsRefused("DROP TABLE " + DUPLICATE_MARKER);
    } finally {
      primary.executeSql("DROP TABLE IF EXISTS " + DUPLICATE_MARKER);
    }
  }

  /** The schema vault is first in the role's search_path. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE SCHEMA vault; GRANT USAGE ON SCHEMA vault TO vault",
        "REVOKE CREATE ON SCHEMA public FROM vault"
      })
  void duplicateIsDetectedDespiteASchemaWithoutTheCreatePrivilege(String sql)
      throws IOException, SQLException {
    primary.executeSql(sql);
    try (var duplicate = primary.startStandby("b")) {
      primary.executeSql(WAIT_FOR_TWO_STANDBYS);
      client.assertPutIsRefused("two standbys have used");
      duplicate.killProcesses();
      primary.executeSql(WAIT_FOR_ONE_STANDBY);
      client.assertPutIsRefused("two standbys have used");

      primary.executeSql("GRANT CREATE ON SCHEMA public TO vault");
      client.assertPutIsRefused("DROP TABLE ");
    } finally {
      primary.executeSql(
          "GRANT CREATE ON SCHEMA public TO vault",
          "DROP SCHEMA IF EXISTS vault CASCADE",
          "DROP TABLE IF EXISTS " + DUPLICATE_MARKER);
    }
  }

  @Test
  void duplicateWithoutAMarkerIsDetectedAfterARestartOfTheGateway()
      throws IOException, SQLException {
    primary.executeSql("REVOKE CREATE ON SCHEMA public FROM vault");
    try (var duplicate = primary.startStandby("b")) {
      primary.executeSql(WAIT_FOR_TWO_STANDBYS);
      client.assertPutIsRefused("that cannot be recorded");
      duplicate.killProcesses();
      primary.executeSql(WAIT_FOR_ONE_STANDBY);

      client.restartTransport();

      client.assertPutIsRefused("that cannot be recorded");
      primary.executeSql("GRANT CREATE ON SCHEMA public TO vault");
      client.assertPutIsRefused("DROP TABLE " + DUPLICATE_MARKER);
    } finally {
      primary.executeSql(
          "GRANT CREATE ON SCHEMA public TO vault", "DROP TABLE IF EXISTS " + DUPLICATE_MARKER);
    }
    client.restartTransport();
    client.storeShare(8);
  }

  @Test
  @ExpectedFailure(issue = "N-unseen-duplicate", message = "a put that a standby named b lacks")
  void duplicateThatNoRequestHasSeenIsDetected() throws IOException, SQLException {
    try (var duplicate = primary.startStandby("b")) {
      primary.executeSql(WAIT_FOR_TWO_STANDBYS);
      duplicate.killProcesses();
      primary.executeSql(WAIT_FOR_ONE_STANDBY);
      assertThat(client.sendRequest(StorageClient.createPut(new Random(7), 1)))
          .as("a put that a standby named b lacks")
          .isInstanceOf(Response.Unreachable.class);
    }
  }

  /** The old primary is the first host that accepts a connection, and has no standby. */
  @Test
  void gatewayLeavesAnOldPrimaryForTheHostWhoseCommitsAreDurable()
      throws IOException, SQLException {
    try (var oldPrimary = PostgresqlServer.startPrimary()) {
      oldPrimary.executeSql("CREATE ROLE vault LOGIN IN ROLE pg_read_all_stats");
      oldPrimary.setSetting(STANDBY_NAMES, "ANY 1 (b)");
      String url = PostgresqlServer.formatUrl(oldPrimary.getPort(), primary.getPort());
      client.setConnection(new PostgresqlConnection(url, "vault", "unused", null, null));

      client.assertPutIsRefused("standby b");

      client.waitForProbe("Done");
    }
  }

  @Test
  void slowLoginToAnOldPrimaryDoesNotLeadBackToIt() throws Exception {
    try (var oldPrimary = PostgresqlServer.startPrimary();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      oldPrimary.executeSql("CREATE ROLE vault LOGIN IN ROLE pg_read_all_stats");
      oldPrimary.setSetting(STANDBY_NAMES, "ANY 1 (b)");
      oldPrimary.setSetting("post_auth_delay", "1");
      String url = PostgresqlServer.formatUrl(oldPrimary.getPort(), primary.getPort());
      client.setConnection(new PostgresqlConnection(url, "vault", "unused", null, null));
      var hasSucceeded = new AtomicBoolean();
      Runnable probe =
          () -> {
            if (client.sendRequest(new Request.Probe()) instanceof Response.Done) {
              hasSucceeded.set(true);
            }
          };

      // Keeps a login to the old primary in progress until the other host is chosen.
      for (int attempt = 0; attempt < 100 && !hasSucceeded.get(); attempt++) {
        executor.execute(probe);
        Thread.sleep(300);
      }

      for (int attempt = 0; attempt < 15; attempt++) {
        assertThat(client.sendRequest(new Request.Probe())).isInstanceOf(Response.Done.class);
        Thread.sleep(100);
      }
    }
  }

  @Test
  void gatewayDoesNotLeaveAPromotedPrimaryForAnOlderTimeline()
      throws IOException, SQLException, InterruptedException {
    try (var promoted = primary.startStandby("c")) {
      promoted.promoteStandby();
      promoted.setSetting(STANDBY_NAMES, "ANY 1 (d)");
      String url = PostgresqlServer.formatUrl(promoted.getPort(), primary.getPort());
      client.setConnection(new PostgresqlConnection(url, "vault", "unused", null, null));

      // The gateway searches the other hosts once a second.
      for (int attempt = 0; attempt < 12; attempt++) {
        client.assertPutIsRefused("standby d");
        Thread.sleep(250);
      }
    }
  }

  /** A paused standby has a connection that flushes nothing, like one that lingers. */
  @Test
  void lingeringConnectionIsNotRecordedAsADuplicate() throws IOException, SQLException {
    try (var lingering = primary.startStandby("b")) {
      primary.executeSql(WAIT_FOR_TWO_STANDBYS);
      lingering.pauseProcesses();
      for (int attempt = 0; attempt < 10; attempt++) {
        client.assertPutIsRefused("standby b has 2 connections; give");
      }
    }
    client.waitForProbe("Done");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "walreceiver", "15/main"})
  void nameThatAnyStandbyCanHaveIsRefused(String name) throws IOException, SQLException {
    primary.setSetting(STANDBY_NAMES, '"' + name + '"');
    client.waitForProbe("standby " + name + " is a wildcard or a default name");
  }

  /** An idle replication connection has the state "startup", like that of a diverged standby. */
  @Test
  void standbyThatDoesNotStreamIsNamed() throws IOException, SQLException {
    String url =
        PostgresqlServer.formatUrl(primary.getPort())
            + "&replication=database&assumeMinServerVersion=15&preferQueryMode=simple&ApplicationName=c";
    try (var _ = DriverManager.getConnection(url, PostgresqlServer.USER, "")) {
      primary.setSetting(STANDBY_NAMES, "ANY 1 (b, c)");
      client.waitForProbe("standby c is not streaming");
    }
  }

  @Test
  @ExpectedFailure(issue = "A10", message = "standby c")
  void putSucceedsAfterTheLossOfOneOfTwoStandbys() throws IOException, SQLException {
    primary.setSetting(STANDBY_NAMES, "ANY 1 (b, c)");
    try (var lostStandby = primary.startStandby("c")) {
      client.waitForProbe("Done");
      lostStandby.killProcesses();
    }
    client.storeShare(2);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void idleSessionFollowsAFailoverFromASilentPrimary() throws IOException, SQLException {
    primary.pauseProcesses();
    standby.promoteStandby();
    try (var _ = standby.startSynchronousStandby();
        var busyClient = createClient()) {
      busyClient.waitForProbe("Done");
      assertThat(client.sendRequest(new Request.Probe())).isInstanceOf(Response.Done.class);
    }
  }

  private PostgresqlClient createClient() throws IOException {
    String url = PostgresqlServer.formatUrl(primary.getPort(), standby.getPort());
    return new PostgresqlClient(
        directory,
        "cluster",
        "p0-pg",
        new PostgresqlConnection(url, "vault", "unused", null, null));
  }
}
