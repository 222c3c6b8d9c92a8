package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.GatewayMain;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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

/**
 * Providers 0 and 1 are native, 2 is one server with a statement of replicated storage, and 3 a
 * primary with a synchronous standby.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PostgresqlProviderTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String SINGLE = "p2-pg";
  private static final String REPLICATED = "p3-pg";
  private static final String STANDBY_NAMES = "synchronous_standby_names";
  static final int ARRAY_ITEM_BYTES = 16 << 10;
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
                    // Puts RemoteSocketFactory on the gateways' class path.
                    .setGatewayMainClass(GatewayMain.class.getName())
                    .setShardCount(2)
                    .setShardSettings(new ShardSettings(4000, 86_400, 60))
                    .setPostgresqlProvider(2, PostgresqlServer.describeConnection(single.getPort()))
                    .setPostgresqlProvider(
                        3,
                        new PostgresqlConnection(
                            PostgresqlServer.formatUrl(primary.getPort(), standby.getPort())
                                + "&socketFactory="
                                + RemoteSocketFactory.class.getName(),
                            PostgresqlServer.USER,
                            "unused",
                            null,
                            null))));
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
    waitForProbe(SINGLE, Response.Done.class);
    StorageContract.checkMember(storage, SINGLE);
  }

  /** Channel binding needs the TLS session, which the driver gets through the message filter. */
  @Test
  void serverMeetsTheStorageContractWithTlsAndScram() throws IOException, SQLException {
    Path tls = cluster.nodes.getNode("p0-n0").bundleDirectory().resolve("tls");
    Path data = single.getDataDirectory();
    Files.copy(tls.resolve(NodeTls.CERTIFICATE_FILE), data.resolve("server.crt"));
    Path key = Files.copy(tls.resolve(NodeTls.KEY_FILE), data.resolve("server.key"));
    Files.setOwner(key, Files.getOwner(data));
    Files.setOwner(data.resolve("server.crt"), Files.getOwner(data));
    Path rules = data.resolve("pg_hba.conf");
    Files.writeString(rules, "hostssl all scram all scram-sha-256\n" + Files.readString(rules));
    single.executeSql("CREATE ROLE scram SUPERUSER LOGIN PASSWORD 'secret'");
    single.setSetting("ssl", "on");
    String url =
        "jdbc:postgresql://127.0.0.1:%d/postgres?sslmode=verify-ca&sslrootcert=%s&channelBinding=require"
            .formatted(single.getPort(), tls.resolve(NodeTls.PROVIDER_AUTHORITY_FILE));
    writeConnection(new PostgresqlConnection(url, "scram", "secret", null, true));
    try (var client = new StorageClient(cluster.nodes, "g0")) {
      Polling.waitUntil(
          TIMEOUT, () -> client.call(SINGLE, new Request.Probe()) instanceof Response.Done);
      StorageContract.checkMember(client, SINGLE);
    } finally {
      setConnection(null, true);
    }
  }

  @Test
  void floodOfNoticesAndLongErrorTextAreCutOff() throws IOException, SQLException {
    assertThat(sendPutThatRuns("FOR i IN 1 .. 100000 LOOP RAISE INFO 'notice'; END LOOP"))
        .isInstanceOfSatisfying(
            Response.Unreachable.class,
            failure -> assertThat(failure.reason()).contains("more bytes than the request"));
    assertThat(sendPutThatRuns("RAISE EXCEPTION '%', repeat('line' || chr(10), 10000)"))
        .isInstanceOfSatisfying(
            Response.Unreachable.class,
            failure -> assertThat(failure.reason()).contains("line?line").hasSize(1000));
  }

  @Test
  void serverThatDeclaresAHugeColumnEndsNoGateway() throws IOException {
    Map<String, byte[]> records = storeRecords("huge");
    single.killProcesses();
    try (var _ = new HugeColumnServer(single.getPort())) {
      assertThat(Polling.waitUntil(TIMEOUT, () -> readGatewayLogs().contains("'D' is malformed")))
          .isTrue();
      assertThat(getStatus("huge/0")).isEqualTo(503);
    } finally {
      single.startProcess();
      single.waitUntilReady();
    }
    assertThat(cluster.nodes.getGatewayNames()).allMatch(cluster.nodes::isRunning);
    cluster.assertRecords(records);
  }

  /** Sends a put of a new owner, for which a trigger runs {@code statement}. */
  private static Response sendPutThatRuns(String statement) throws IOException, SQLException {
    waitForProbe(SINGLE, Response.Done.class);
    Request.Put put = StorageClient.createPut(new Random(statement.hashCode()), 1);
    single.executeSql(
        "CREATE FUNCTION run_statement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
            + statement
            + "; RETURN NULL; END $$",
        "CREATE TRIGGER run_statement BEFORE INSERT ON vadelma_v1_extents FOR EACH ROW WHEN"
            + " (NEW.owner = %d) EXECUTE FUNCTION run_statement()".formatted(put.owner()));
    try {
      return storage.call(SINGLE, put);
    } finally {
      single.executeSql("DROP FUNCTION run_statement CASCADE");
    }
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
  @Order(Order.DEFAULT + 1)
  void promotedStandbyHasEveryAcknowledgedRecord() throws IOException, SQLException {
    Map<String, byte[]> records = storeRecords("failover");
    primary.killProcesses();
    addResource(new UnresponsivePort(primary.getPort()));
    standby.promoteStandby();
    addResource(standby.startSynchronousStandby());
    records.putAll(storeRecords("promoted"));
    restartGateways();
    cluster.assertRecords(records);
    cluster.runCli("status", "--wait", "60").assertSuccess();
  }

  @Test
  void serverWithoutStandbyIsRefusedUnlessItsStorageIsReplicated() throws IOException {
    Map<String, byte[]> records = storeRecords("unreplicated");
    setConnection(null, null);
    try (var client = new StorageClient(cluster.nodes, "g0")) {
      assertThat(client.call(SINGLE, new Request.Probe()))
          .isInstanceOfSatisfying(
              Response.Unreachable.class,
              refusal ->
                  assertThat(refusal.reason()).contains(STANDBY_NAMES, "replicated_storage"));
    } finally {
      setConnection(null, true);
    }
    cluster.assertRecords(records);
  }

  @Test
  void serverIsRefusedWhileItsStandbySettingIsEmpty() throws IOException, SQLException {
    Map<String, byte[]> records = storeRecords("standby");
    primary.setSetting(STANDBY_NAMES, "");
    try {
      assertThat(waitForProbe(REPLICATED, Response.Unreachable.class).reason())
          .contains(STANDBY_NAMES);
      assertThat(sendStore().getStatus()).isEqualTo(503);
    } finally {
      primary.setSetting(STANDBY_NAMES, "standby");
    }
    cluster.assertRecords(records);
  }

  /** PostgreSQL reports success for a commit whose wait for the standby ends in either way. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER SYSTEM RESET synchronous_standby_names; SELECT pg_reload_conf()",
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
      })
  void putIsNotAcknowledgedIfItStopsWaitingForTheStandby(String statements)
      throws IOException, SQLException {
    cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
    waitForProbe(REPLICATED, Response.Done.class);
    standby.pauseProcesses();
    try {
      var response =
          storage.send(
              storage.getMember(REPLICATED),
              StorageClient.createPut(new Random(statements.hashCode()), 8),
              TIMEOUT);
      String waitingQuery = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
      assertThat(Polling.waitUntil(TIMEOUT, () -> !queryColumn(primary, waitingQuery).isEmpty()))
          .isTrue();
      primary.executeSql(statements.split(";"));
      assertThat(response.join())
          .isInstanceOfSatisfying(
              Response.Unreachable.class,
              refusal -> assertThat(refusal.reason()).contains("not durable"));
    } finally {
      standby.resumeProcesses();
      primary.setSetting(STANDBY_NAMES, "standby");
      cluster.restoreNodes();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fsync", "synchronous_commit", "full_page_writes"})
  void serverIsRefusedWhileSettingIsOff(String setting) throws IOException, SQLException {
    single.setSetting(setting, "off");
    try {
      assertThat(waitForProbe(SINGLE, Response.Unreachable.class).reason())
          .contains(setting + " = on");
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
    List<String> oldLabels = queryColumn(single, query);
    boolean isSwept =
        Polling.waitUntil(
            TIMEOUT.multipliedBy(2),
            () -> {
              cluster.storeRecords(records);
              return !queryColumn(single, query).containsAll(oldLabels);
            });
    assertThat(isSwept).isTrue();
    cluster.assertRecords(records);
    List<String> lengths =
        queryColumn(single, "SELECT DISTINCT length(share) FROM vadelma_v1_shares");
    assertThat(lengths)
        .map(Integer::valueOf)
        .contains(ARRAY_ITEM_BYTES)
        .allMatch(PostgresqlProviderTest::isRoundedLength);
    assertThat(queryColumn(single, query + " WHERE position('Patient-Virtanen' IN share) > 0"))
        .isEmpty();
    var labels =
        queryColumn(single, query).stream().map(PostgresqlProviderTest::parseLabel).toList();
    for (String other : List.of("p0-n0", REPLICATED)) {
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
    setConnection(1L, true);
    try {
      assertThat(Polling.waitUntil(TIMEOUT, () -> sendStore().getText().contains("disk_full")))
          .isTrue();
      cluster.assertRecords(records);
      cluster.client.delete("capacity/0");
      assertThat(cluster.client.get("capacity/0")).isEmpty();
    } finally {
      setConnection(null, true);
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

  /**
   * Items and log batches have 8, 10, 12, 14, 16, 20, ... slots of 1 KiB, and the backup's items
   * whole cells of 2 KiB behind a header. A chunk of a full backup has a fixed length.
   */
  static boolean isRoundedLength(int length) {
    int slotCount = length / 1024;
    boolean isItem =
        length % 1024 == 0
            && slotCount >= 8
            && slotCount % (Integer.highestOneBit(slotCount) / 4) == 0;
    return isItem || length % 2048 == 93 || length == 65_645;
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

  private static void setConnection(@Nullable Long capacityMib, @Nullable Boolean replicatedStorage)
      throws IOException {
    writeConnection(
        new PostgresqlConnection(
            PostgresqlServer.formatUrl(single.getPort()),
            PostgresqlServer.USER,
            "unused",
            capacityMib,
            replicatedStorage));
  }

  private static void writeConnection(PostgresqlConnection connection) throws IOException {
    for (String name : cluster.nodes.getGatewayNames()) {
      var config = GatewayConfig.load(cluster.nodes.getNode(name).bundleDirectory());
      Json.writeFileDurably(config.postgresqlDirectory().resolve(SINGLE + ".json"), connection);
    }
  }

  private static int getStatus(String id) {
    return cluster.client.send(0, ApiRequest.of("GET", "/v1/records/" + id)).getStatus();
  }

  private static <T extends Response> T waitForProbe(String name, Class<T> type)
      throws IOException {
    Polling.waitUntil(TIMEOUT, () -> type.isInstance(storage.call(name, new Request.Probe())));
    return type.cast(storage.call(name, new Request.Probe()));
  }

  private static String readGatewayLogs() throws IOException {
    var text = new StringBuilder();
    for (String name : cluster.nodes.getGatewayNames()) {
      text.append(Files.readString(cluster.nodes.getLogFile(name)));
    }
    return text.toString();
  }

  private static List<String> queryColumn(PostgresqlServer server, String sql) throws IOException {
    try (var connection = server.openConnection();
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
