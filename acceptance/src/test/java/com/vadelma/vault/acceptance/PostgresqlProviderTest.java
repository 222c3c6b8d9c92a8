package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Providers 0 and 1 are native, 2 is one server, and 3 a primary with a synchronous standby. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PostgresqlProviderTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String SINGLE = "p2-pg";
  private static final List<AutoCloseable> RESOURCES = new ArrayList<>();

  private static PostgresqlServer single;
  private static PostgresqlServer primary;
  private static PostgresqlServer standby;
  private static TestCluster cluster;
  private static StorageClient storage;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    single = addResource(PostgresqlServer.startPrimary());
    primary = addResource(PostgresqlServer.startPrimary());
    standby = addResource(primary.startSynchronousStandby());
    cluster =
        addResource(
            TestCluster.start(
                TestCluster.createOptions()
                    .setShardCount(2)
                    .setShardSettings(new ShardSettings(4608, 3, 4000, 86_400, 60, 64, 16))
                    .setPostgresqlProvider(2, PostgresqlServer.describeConnection(single.getPort()))
                    .setPostgresqlProvider(
                        3,
                        PostgresqlServer.describeConnection(
                            primary.getPort(), standby.getPort()))));
    storage = addResource(new StorageClient(cluster.nodes, "g0"));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    for (AutoCloseable resource : RESOURCES.reversed()) {
      resource.close();
    }
  }

  @Test
  void serverMeetsTheStorageContract() throws IOException {
    waitForProbe(Response.Done.class);
    StorageContract.checkMember(storage, SINGLE);
  }

  @Test
  void crashedServerGivesRefusalsAndThenEveryRecord() throws IOException {
    Map<String, byte[]> records = storeRecords("crash");
    single.killProcesses();
    assertThat(getStatus("crash/0")).isEqualTo(503);
    assertThat(getStatus("absent")).isEqualTo(503);
    single.startProcess();
    single.waitUntilReady();
    restartGateways();
    cluster.assertRecords(records);
  }

  @Test
  void promotedStandbyHasEveryAcknowledgedRecord() throws IOException {
    Map<String, byte[]> records = storeRecords("failover");
    primary.killProcesses();
    standby.promoteStandby();
    records.putAll(storeRecords("promoted"));
    restartGateways();
    cluster.assertRecords(records);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fsync", "synchronous_commit", "full_page_writes"})
  void serverIsRefusedWhileSettingIsOff(String setting) throws IOException, SQLException {
    single.setSetting(setting, "off");
    try {
      assertThat(waitForProbe(Response.Unreachable.class).reason()).contains(setting + " = on");
      assertThat(getStatus("absent")).isEqualTo(503);
      assertThat(Polling.waitUntil(TIMEOUT, () -> readGatewayLogs().contains(setting + " is off")))
          .isTrue();
    } finally {
      single.setSetting(setting, "on");
    }
    assertThat(cluster.client.get("absent")).isEmpty();
  }

  @Test
  void rowsAreSweptAndShowNoSizeContentOrCommonLabel() throws Exception {
    byte[] marker = "Patient-Virtanen".getBytes(StandardCharsets.US_ASCII);
    Map<String, byte[]> records = TestCluster.generateRecords("Patient-Virtanen", 100, 0, 0);
    records.replaceAll((_, _) -> Arrays.copyOf(marker, 4000));
    cluster.storeRecords(records);
    String query = "SELECT label FROM vadelma_v1_shares";
    List<String> oldLabels = queryColumn(query);
    boolean isSwept =
        Polling.waitUntil(
            TIMEOUT.multipliedBy(2),
            () -> {
              cluster.storeRecords(records);
              return !queryColumn(query).containsAll(oldLabels);
            });
    assertThat(isSwept).isTrue();
    cluster.assertRecords(records);
    assertThat(queryColumn("SELECT DISTINCT length(share) FROM vadelma_v1_shares"))
        .containsExactly("4608");
    assertThat(queryColumn(query + " WHERE position('Patient-Virtanen' IN share) > 0")).isEmpty();
    var labels = queryColumn(query).stream().map(PostgresqlProviderTest::parseLabel).toList();
    for (String other : List.of("p0-n0", "p3-pg")) {
      assertThat(((Response.Shares) storage.call(other, new Request.Get(labels))).shares())
          .containsOnlyNulls();
    }
  }

  /** The trigger raises the error of a full file system, which a test cannot mount without root. */
  @Test
  void fullServerRefusesStoresLosesNothingAndRecovers() throws IOException, SQLException {
    Map<String, byte[]> records = storeRecords("full");
    single.executeSql(
        "CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END'",
        "CREATE TRIGGER fail BEFORE INSERT ON vadelma_v1_shares EXECUTE FUNCTION fail()");
    try {
      assertThat(storage.call(SINGLE, StorageClient.createPut(new Random(2), 8)))
          .isInstanceOf(Response.Rejected.class);
      assertThat(Polling.waitUntil(TIMEOUT, () -> sendStore().getText().contains("disk_full")))
          .isTrue();
    } finally {
      single.executeSql("DROP FUNCTION fail CASCADE");
    }
    records.putAll(storeRecords("after-full"));
    cluster.assertRecords(records);
  }

  @Test
  void serverNearItsCapacityRefusesStoresAndServesFetchesAndDeletes() throws IOException {
    Map<String, byte[]> records = storeRecords("capacity");
    setCapacity(1L);
    try {
      assertThat(Polling.waitUntil(TIMEOUT, () -> sendStore().getText().contains("disk_full")))
          .isTrue();
      cluster.assertRecords(records);
      cluster.client.delete("capacity/0");
      assertThat(cluster.client.get("capacity/0")).isEmpty();
    } finally {
      setCapacity(null);
    }
    cluster.assertRecords(storeRecords("capacity"));
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void emptiedServerGivesErrorsAndNeverAnotherVersion() throws IOException, SQLException {
    storeRecords("emptied");
    Map<String, byte[]> latest = TestCluster.generateRecords("emptied", 200, 3000, 2);
    cluster.storeRecords(latest);
    single.executeSql("TRUNCATE vadelma_v1_shares, vadelma_v1_extents");
    restartGateways();
    for (String id : latest.keySet()) {
      assertThat(getStatus(id)).as(id).isGreaterThanOrEqualTo(500);
    }
    cluster.assertRecords(storeRecords("emptied"));
  }

  private static Label parseLabel(String text) {
    var uuid = UUID.fromString(text);
    return new Label(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }

  private static <T extends AutoCloseable> T addResource(T resource) {
    RESOURCES.add(resource);
    return resource;
  }

  private static Map<String, byte[]> storeRecords(String idPrefix) {
    Map<String, byte[]> records = TestCluster.generateRecords(idPrefix, 200, 3000, 1);
    cluster.storeRecords(records);
    return records;
  }

  /** Empties the caches and pools, so that every fetch needs the servers' shares. */
  private static void restartGateways() throws IOException {
    cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
    cluster.restoreNodes();
  }

  private static ApiResponse sendStore() {
    return cluster.client.send(0, ApiRequest.forRecord("PUT", "probe").withBody(new byte[1]));
  }

  private static void setCapacity(@Nullable Long capacityMib) throws IOException {
    for (String name : cluster.nodes.getGatewayNames()) {
      var config = GatewayConfig.load(cluster.nodes.getNode(name).bundleDirectory());
      PostgresqlConnection current = config.readPostgresqlConnection(SINGLE);
      Json.writeFileDurably(
          config.postgresqlDirectory().resolve(SINGLE + ".json"),
          new PostgresqlConnection(current.url(), current.user(), current.password(), capacityMib));
    }
  }

  private static int getStatus(String id) {
    return cluster.client.send(0, ApiRequest.of("GET", "/v1/records/" + id)).getStatus();
  }

  private static <T extends Response> T waitForProbe(Class<T> type) throws IOException {
    Polling.waitUntil(TIMEOUT, () -> type.isInstance(storage.call(SINGLE, new Request.Probe())));
    return type.cast(storage.call(SINGLE, new Request.Probe()));
  }

  private static String readGatewayLogs() throws IOException {
    var text = new StringBuilder();
    for (String name : cluster.nodes.getGatewayNames()) {
      text.append(Files.readString(cluster.nodes.getLogFile(name)));
    }
    return text.toString();
  }

  private static List<String> queryColumn(String sql) throws IOException {
    try (var connection = single.openConnection();
        var rows = connection.createStatement().executeQuery(sql)) {
      var values = new ArrayList<String>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }
}
