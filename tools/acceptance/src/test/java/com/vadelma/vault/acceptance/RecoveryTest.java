package com.vadelma.vault.acceptance;

import static com.vadelma.vault.acceptance.TestCluster.runRecover;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.Grant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Destroys every gateway's disk under load, and restores the store from keys and providers. */
class RecoveryTest {
  private static final Duration LOSS_WINDOW = Duration.ofSeconds(1);
  private static final int WRITER_COUNT = 16;

  private final AtomicInteger nextId = new AtomicInteger();

  /** When each store was acknowledged, for the records that nobody tried to delete. */
  private final Map<String, Long> storeNanos = new ConcurrentHashMap<>();

  private final Set<String> deletedIds = ConcurrentHashMap.newKeySet();

  @Test
  void storeSurvivesTheLossOfAllGatewayDisksTwice() throws Exception {
    try (var cluster = TestCluster.start(TestCluster.createStripedOptions().setShardCount(3))) {
      Map<String, byte[]> records = TestCluster.generateRecords("old", 500, 2000, 1);
      records.putAll(TestCluster.generateRecords("large", 2, 300_000, 2));
      cluster.storeRecords(records);
      assertThat(runRecover(cluster.nodes).assertExitCode(2).errorText())
          .contains("stop all gateways");

      destroyGatewaysUnderLoad(cluster);
      cluster.nodes.killNode(cluster.nodes.getProviderNodeNames(1).getFirst());
      assertThat(
              runRecover(cluster.nodes)
                  .assertSuccess()
                  .getText()
                  .lines()
                  .filter(line -> line.contains("loss window: under 1 s")))
          .hasSize(3);
      cluster.nodes.startAll();
      checkRecords(cluster, records);

      destroyGatewaysUnderLoad(cluster);
      startEmptyGatewaysUntilTheyRefuse(cluster);
      assertThat(runRecover(cluster.nodes).assertExitCode(2).errorText())
          .contains("--replace-state");
      runRecover(cluster.nodes, "--replace-state").assertSuccess();
      cluster.nodes.startAll();
      checkRecords(cluster, records);

      restartSecondGatewayWithOverride(cluster);
      checkRecords(cluster, records);
    }
  }

  @Test
  void oneShardOfFiveReplicasIsRestoredDespiteAcceptedDamage() throws Exception {
    var options =
        TestCluster.createOptions().setGatewayCount(5).setReplicaCount(5).setShardCount(2);
    try (var cluster = TestCluster.start(options)) {
      Map<String, byte[]> records = TestCluster.generateRecords("old", 200, 2000, 1);
      cluster.storeRecords(records);
      // A delete is acknowledged once everything before it in its shard is backed up.
      List<String> removedIds = records.keySet().stream().limit(40).toList();
      TestCluster.runForEachId(removedIds, cluster.client::deleteAsync);
      removedIds.forEach(records::remove);
      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      List<Path> raftDirectories =
          cluster.nodes.getGatewayNames().stream()
              .map(name -> cluster.nodes.getDataDirectory(name).resolve("raft"))
              .toList();
      for (Path directory : raftDirectories) {
        DurableFiles.deleteRecursively(directory.resolve("shard-1"));
      }
      cluster.nodes.killNodes(List.of("p1-n0", "p1-n1"));

      assertThat(runRecover(cluster.nodes, "--shard=2").assertExitCode(2).errorText())
          .contains("from 0 to 1");
      assertThat(runRecover(cluster.nodes, "--shard=1").assertExitCode(1).errorText())
          .contains("--accept-damage");
      // g2 leads no shard, and has intact Raft state of shard 0.
      List<String> replaceFollower =
          List.of("recover", "--shard=0", "--replace-state", getBundle(cluster, "g2").toString());
      assertThat(TestCluster.runVadelma(new byte[0], replaceFollower).assertExitCode(1).errorText())
          .contains("--accept-damage");
      assertThat(raftDirectories)
          .noneMatch(directory -> Files.exists(directory.resolve("shard-1")));
      assertThat(
              runRecover(cluster.nodes, "--shard=1", "--accept-damage").assertSuccess().getText())
          .contains("shard 1: ", "loss window: unknown")
          .doesNotContain("shard 0");

      cluster.nodes.startAll();
      cluster.assertRecords(records);
      removedIds.forEach(id -> assertThat(cluster.client.get(id)).isEmpty());
    }
  }

  @Test
  void savedBundlesRecoverDeletesRevocationsAndMembersOrReportAMissingKey(@TempDir Path saved)
      throws Exception {
    try (var cluster = TestCluster.start(TestCluster.createOptions().setShardCount(2))) {
      Map<String, byte[]> records = TestCluster.generateRecords("old", 100, 2000, 1);
      cluster.storeRecords(records);
      String revokedToken = issueToken(cluster, "revoked");
      copyDocuments(getBundle(cluster, "g0"), saved.resolve("before-rotation"));
      cluster.runCli("keys", "rotate").assertSuccess();
      copyDocuments(getBundle(cluster, "g0"), saved.resolve("before-activation"));
      var topology = new TopologyEditor(cluster);
      topology.addNode("p1-n3", 1, "provider-1");
      topology.addNode("p1-n4", 1, "provider-1");
      topology.startNewMembers("p1-n3", "p1-n4");
      topology.drainMembers("p1-n0", "p1-n1");
      KeyRotationTest.activateKeys(cluster, "g0").assertSuccess();
      cluster.runCli("keys", "retire", "--wait").assertSuccess();
      String laterToken = issueToken(cluster, "later");
      List<String> removedIds = records.keySet().stream().limit(40).toList();
      TestCluster.runForEachId(removedIds, cluster.client::deleteAsync);
      removedIds.forEach(records::remove);
      cluster.nodes.killNodes(cluster.nodes.getProviderNodeNames(0));
      cluster.client.call(ApiRequest.of("DELETE", "/v1/admin/credentials/revoked"));
      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      for (String name : cluster.nodes.getProviderNodeNames(0)) {
        cluster.nodes.startNode(name);
      }
      for (String name : cluster.nodes.getProviderNodeNames(0)) {
        cluster.nodes.waitUntilListening(name);
      }

      restoreGateways(cluster, saved.resolve("before-rotation"));
      CommandResult outdated = runRecover(cluster.nodes).assertExitCode(1);
      assertThat(outdated.errorText()).contains("keyring's generations [1]");
      assertThat(outdated.getText()).doesNotContain("no delete");
      assertThat(runRecover(cluster.nodes, "--accept-damage").assertExitCode(1).errorText())
          .contains("--accept-empty-shard");

      restoreGateways(cluster, saved.resolve("before-activation"));
      assertThat(runRecover(cluster.nodes).assertSuccess().getText())
          .contains("membership.json from version 1 to 3, which adds [p1-n3, p1-n4]");
      cluster.nodes.startAll();
      cluster.assertRecords(records);
      removedIds.forEach(id -> assertThat(cluster.client.get(id)).isEmpty());
      assertThat(cluster.runCli("keys", "status").getText()).contains("in use: 2");
      for (int gateway = 0; gateway < cluster.nodes.getGatewayNames().size(); gateway++) {
        assertThat(fetchStatusCode(cluster, gateway, revokedToken)).isEqualTo(401);
        assertThat(fetchStatusCode(cluster, gateway, laterToken)).isEqualTo(200);
      }
    }
  }

  private static String issueToken(TestCluster cluster, String name) {
    byte[] grant =
        Json.toBytes(new Grant(name, EnumSet.of(Right.READ, Right.WRITE), null, 0, null, null));
    return cluster
        .client
        .call(ApiRequest.of("POST", "/v1/admin/credentials").withBody(grant))
        .parseJson()
        .get("token")
        .asText();
  }

  private static int fetchStatusCode(TestCluster cluster, int gateway, String token) {
    ApiRequest request = ApiRequest.of("GET", "/v1/records/old/99");
    return cluster
        .client
        .send(gateway, request.withHeader("Authorization", "Bearer " + token))
        .getStatus();
  }

  private static Path getBundle(TestCluster cluster, String gatewayName) {
    return cluster.nodes.getNode(gatewayName).bundleDirectory();
  }

  /** Leaves each gateway with an empty disk and the documents in {@code savedDirectory}. */
  private static void restoreGateways(TestCluster cluster, Path savedDirectory) throws IOException {
    for (String name : cluster.nodes.getGatewayNames()) {
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name));
      copyDocuments(savedDirectory, getBundle(cluster, name));
    }
  }

  private static void copyDocuments(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (String name :
        List.of(
            "keyring",
            "keyring.ballot",
            "credentials.json",
            "credentials.json.ballot",
            "membership.json",
            "membership.json.ballot")) {
      Files.deleteIfExists(target.resolve(name));
      if (Files.exists(source.resolve(name))) {
        Files.copy(source.resolve(name), target.resolve(name));
      }
    }
  }

  private static void restartSecondGatewayWithOverride(TestCluster cluster) throws IOException {
    cluster.nodes.killNodes(List.of("g1", "g2"));
    List<String> override =
        List.of(
            "override-vote-floor",
            cluster.nodes.getNode("g1").bundleDirectory().toString(),
            "--accept-data-loss");
    assertThat(TestCluster.runVadelma(new byte[0], override).assertExitCode(1).errorText())
        .contains("start it first");
    cluster.nodes.startNode("g1");
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2),
                () ->
                    cluster
                        .runCurl(new byte[0], cluster.getUrl(1, "/v1/status"))
                        .getText()
                        .contains("waiting for gateways [g2]")))
        .isTrue();
    TestCluster.runVadelma(new byte[0], override).assertSuccess();
    cluster.nodes.waitUntilReady(Duration.ofMinutes(2));
    issueToken(cluster, "after-override");
  }

  private void destroyGatewaysUnderLoad(TestCluster cluster) throws IOException {
    var isStopped = new AtomicBoolean();
    int deleteTarget = deletedIds.size() + 300;
    try (var client =
            new VaultClient(
                ClientConfig.readClusterFile(cluster.nodes.getClusterFile()).disableRetries());
        var writers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int writer = 0; writer < WRITER_COUNT; writer++) {
        writers.execute(
            () -> {
              while (!isStopped.get()) {
                writeRecord(client, nextId.getAndIncrement());
              }
            });
      }
      boolean isLoaded =
          Polling.waitUntil(Duration.ofMinutes(2), () -> deletedIds.size() >= deleteTarget);
      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      isStopped.set(true);
      assertThat(isLoaded).isTrue();
    }
    for (String name : cluster.nodes.getGatewayNames()) {
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name));
    }
  }

  /** Stores a new record, and deletes every fifth. Returns whether all was acknowledged. */
  private boolean writeRecord(VaultClient client, int number) {
    String id = "new/" + number;
    try {
      client.put(id, id.getBytes(UTF_8));
      if (number % 5 == 0) {
        client.delete(id);
        return deletedIds.add(id);
      }
      return storeNanos.put(id, System.nanoTime()) == null;
    } catch (VaultException e) {
      return false;
    }
  }

  private void checkRecords(TestCluster cluster, Map<String, byte[]> records) {
    cluster.assertRecords(records);
    TestCluster.runForEachId(
        deletedIds,
        id ->
            cluster.client.getAsync(id).thenAccept(record -> assertThat(record).as(id).isEmpty()));
    long lastStoreNanos =
        storeNanos.values().stream().mapToLong(Long::longValue).max().orElseThrow();
    Set<String> lostIds = ConcurrentHashMap.newKeySet();
    TestCluster.runForEachId(
        storeNanos.keySet(),
        id ->
            cluster
                .client
                .getAsync(id)
                .thenAccept(
                    record ->
                        record.ifPresentOrElse(
                            found -> assertThat(found.body()).asString(UTF_8).isEqualTo(id),
                            () -> lostIds.add(id))));
    List<Duration> lostAges = new ArrayList<>();
    lostIds.forEach(id -> lostAges.add(Duration.ofNanos(lastStoreNanos - storeNanos.remove(id))));
    System.out.printf(
        "Recovery kept %d stores and %d deletes, and lost %d stores, the oldest by %d ms%n",
        storeNanos.size(),
        deletedIds.size(),
        lostAges.size(),
        lostAges.stream().mapToLong(Duration::toMillis).max().orElse(0));
    assertThat(lostAges).allSatisfy(age -> assertThat(age).isLessThan(LOSS_WINDOW));
  }

  private static void startEmptyGatewaysUntilTheyRefuse(TestCluster cluster) throws IOException {
    for (String name : cluster.nodes.getGatewayNames()) {
      cluster.nodes.startNode(name);
    }
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2),
                () -> {
                  CommandResult result =
                      cluster.runCurl(new byte[0], cluster.getUrl(0, "/v1/records/old%2F0"));
                  assertThat(result.getText()).doesNotContain("not_found");
                  return result.getText().contains("recover");
                }))
        .isTrue();
    cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
  }
}
