package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.ratis.StoredLog;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.gateway.GatewayConversion;
import com.vadelma.vault.gateway.GatewayRecovery;
import com.vadelma.vault.gateway.RestoredShard;
import com.vadelma.vault.gateway.membership.MembershipChange;
import com.vadelma.vault.migration.converter.ConversionListener.CommitStep;
import com.vadelma.vault.migration.converter.ConversionListener.ShardStep;
import com.vadelma.vault.migration.reader.PagedShard;
import com.vadelma.vault.migration.reader.ReaderEnvironment;
import com.vadelma.vault.migration.reader.RecordReader;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One paged cluster with a PostgreSQL provider is converted, and interrupted at each step. */
class InterruptedConversionTest {
  private static final String LONG_MEDIA_TYPE = "application/x-" + "a".repeat(200);
  private static final WriteOptions KEYED = WriteOptions.IF_ABSENT.withIdempotencyKey("key-1");

  private final Map<String, StoredRecord> expectedRecords = new ConcurrentHashMap<>();

  /** Ends a conversion without any cleanup, since it has none. */
  private static final class Interruption extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Test
  void conversionKeepsEverythingAcrossInterruptions() throws Exception {
    try (var server = PostgresqlServer.startPrimary();
        var cluster =
            new InProcessCluster(
                TestCluster.createDirectory(),
                TestCluster.createOptions()
                    .setShardCount(1)
                    .overrideSettings(
                        new SettingsOverrides(
                            Map.of("engine", "paged", "page_bytes", 512, "min_pad_pool_size", 64)))
                    .setPostgresqlProvider(
                        2, PostgresqlServer.describeConnection(server.getPort())))) {
      VaultClient client = cluster.startGateways();
      storeRecords(client);
      String keyedEtag = client.put("keyed", new byte[5], KEYED).etag();
      client.delete("keyed");
      String token = issueCredential(client);
      storeInterleavedRecords(client);
      cluster.stopGateways();
      checkReaderWithoutBuffer(cluster);
      Path oldDisks = copyGatewayDisks(cluster, "old-disks");

      interruptAt(cluster, ShardStep.COMPARE_RECORDS);
      client = cluster.startGateways();
      assertRecords(client);
      storeRecord(client, "small/0", 77, WriteOptions.UNCONDITIONAL);
      client.delete("small/1");
      expectedRecords.remove("small/1");
      cluster.stopGateways();
      checkOldDisksAreRefused(cluster, oldDisks);

      Path lastDisks = copyGatewayDisks(cluster, "last-disks");
      byte[] pagedConfig =
          Files.readAllBytes(cluster.getBundle("g1").resolve(GatewayConfig.FILE_NAME));
      for (ShardStep step : ShardStep.values()) {
        interruptAt(cluster, step);
        checkAttemptIsNotRecovered(cluster);
      }
      checkCommitIsCompleted(cluster);

      client = cluster.startGateways();
      assertThat(client.put("keyed", new byte[5], KEYED).etag()).isEqualTo(keyedEtag);
      assertThat(client.get("keyed")).isEmpty();
      assertThat(client.get("small/1")).isEmpty();
      cluster.waitUntilPagedExtentsAreDeleted();
      assertRecords(client);
      checkCredential(cluster, token);
      checkAuditLog(client);
      expectedRecords.remove("small/0");
      storeRecord(client, "after-conversion", 700, WriteOptions.UNCONDITIONAL);
      cluster.stopGateways();
      checkOldDisksLoseNothing(cluster, lastDisks, pagedConfig);
    }
  }

  /** The operator has edited the engine of a bundle, and has emptied its disk. */
  private static void checkAttemptIsNotRecovered(InProcessCluster cluster) {
    ObjectNode tree = Json.MAPPER.valueToTree(GatewayConfig.load(cluster.getBundle("g0")));
    tree.put("data_directory", cluster.getDirectory().resolve("empty-disk").toString());
    tree.withObjectProperty("shard_settings").put("engine", "oblivious").put("pad_format", "seed");
    var configs = List.of(Json.MAPPER.convertValue(tree, GatewayConfig.class));
    var options = new GatewayRecovery.Options(Set.of(), false, true, true);
    assertThatThrownBy(
            () -> GatewayRecovery.recoverGateways(configs, options, new QuietRecoveryListener()))
        .hasMessageContaining("no conversion of it was committed");
  }

  private static final class QuietRecoveryListener implements GatewayRecovery.Listener {
    @Override
    public void onMembershipUpdated(String gatewayName, MembershipChange change) {}

    @Override
    public void onShardRestored(int shard, RestoredShard restored) {}
  }

  /** All gateways run on paged disks and bundles, and then one returns to its current disk. */
  private void checkOldDisksLoseNothing(InProcessCluster cluster, Path oldDisks, byte[] pagedConfig)
      throws Exception {
    var settings = Json.fromBytes(pagedConfig, ObjectNode.class).get("shard_settings");
    Path currentDisks = copyGatewayDisks(cluster, "converted-disks");
    cluster.deleteGatewayDisks();
    for (String name : cluster.nodes.getGatewayNames()) {
      Files.move(oldDisks.resolve(name), cluster.nodes.getDataDirectory(name));
      Path configFile = cluster.getBundle(name).resolve(GatewayConfig.FILE_NAME);
      ObjectNode config = Json.readFile(configFile, ObjectNode.class);
      config.set("shard_settings", settings);
      Json.writeFileDurably(configFile, config);
    }
    cluster.assertRecoveryIsRequired();
    DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory("g0"));
    Files.move(currentDisks.resolve("g0"), cluster.nodes.getDataDirectory("g0"));
    // The other logs have grown, which is no reason to give up the only current disk.
    cluster.convertCluster(InProcessCluster.OPTIONS);
    VaultClient client = cluster.startGateways();
    assertRecords(client);
    assertThat(client.get("small/0")).isEmpty();
  }

  private void storeRecords(VaultClient client) {
    for (int index = 0; index < 20; index++) {
      storeRecord(client, "small/" + index, 50 * index, WriteOptions.UNCONDITIONAL);
    }
    storeRecord(client, "json", 900, WriteOptions.UNCONDITIONAL.withMediaType("application/json"));
    // The media type of this record continues in a further entry.
    storeRecord(client, "long", 890, WriteOptions.UNCONDITIONAL.withMediaType(LONG_MEDIA_TYPE));
    // This record exceeds one log batch of the oblivious engine.
    storeRecord(client, "large", 300_000, WriteOptions.UNCONDITIONAL.withMediaType("image/png"));
  }

  private void storeRecord(VaultClient client, String id, int bodyBytes, WriteOptions options) {
    byte[] body = new byte[bodyBytes];
    new Random(bodyBytes).nextBytes(body);
    String etag = client.put(id, body, options).etag();
    String mediaType =
        Objects.requireNonNullElse(options.mediaType(), StoredRecord.DEFAULT_MEDIA_TYPE);
    expectedRecords.put(id, new StoredRecord(body, etag, mediaType));
  }

  /** Concurrent stores mix their fragments. */
  private void storeInterleavedRecords(VaultClient client) {
    IntStream.range(0, 12)
        .parallel()
        .forEach(
            index ->
                storeRecord(client, "mixed/" + index, 20_000 + index, WriteOptions.UNCONDITIONAL));
  }

  /** Each record that begins while another is incomplete must wait for a later scan. */
  private void checkReaderWithoutBuffer(InProcessCluster cluster) throws Exception {
    GatewayConfig config = GatewayConfig.load(cluster.getBundle("g0"));
    var environment =
        new ReaderEnvironment(
            0,
            config.shardSettings(),
            cluster.keyring,
            MembershipFile.read(config.membershipFile()),
            cluster.getTransport());
    StoredLog newest = null;
    for (Path bundle : cluster.listGatewayBundles()) {
      StoredLog log =
          StoredLog.openLog(ConsensusConfig.getDirectory(GatewayConfig.load(bundle)), 0);
      if (newest == null
          || (log != null
              && StoredLog.Summary.ORDER.compare(log.getSummary(), newest.getSummary()) > 0)) {
        newest = log;
      }
    }
    var ids = new ArrayList<String>();

    new RecordReader(environment, PagedShard.readShard(environment, newest, true), 1)
        .readRecords(
            (_, record) -> {
              ids.add(new String(record.id(), StandardCharsets.UTF_8));
              assertThat(record.body()).isEqualTo(expectedRecords.get(ids.getLast()).body());
            });
    assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedRecords.keySet());
  }

  private void assertRecords(VaultClient client) {
    expectedRecords.forEach(
        (id, expected) ->
            assertThat(client.get(id).orElseThrow())
                .as(id)
                .usingRecursiveComparison()
                .isEqualTo(expected));
  }

  private static void interruptAt(InProcessCluster cluster, Enum<?> lastStep) {
    var listener =
        new InProcessCluster.QuietListener() {
          @Override
          public void onShardProgress(int shard, ShardStep step, long doneCount, long count) {
            boolean hasRecords =
                step == ShardStep.COPY_RECORDS || step == ShardStep.COMPARE_RECORDS;
            if (step == lastStep && (!hasRecords || doneCount > count / 2)) {
              throw new Interruption();
            }
          }

          @Override
          public void onCommitStep(String gatewayName, CommitStep step) {
            if (step == lastStep && gatewayName.equals("g1")) {
              throw new Interruption();
            }
          }
        };
    assertThatThrownBy(() -> cluster.convertCluster(InProcessCluster.OPTIONS, listener))
        .as(lastStep.name())
        .satisfies(
            failure ->
                assertThat(Stream.iterate(failure, Objects::nonNull, Throwable::getCause))
                    .hasAtLeastOneElementOfType(Interruption.class));
  }

  /** The first gateway commits, and the second is interrupted at each of its steps. */
  private static void checkCommitIsCompleted(InProcessCluster cluster) throws Exception {
    for (CommitStep step : CommitStep.values()) {
      interruptAt(cluster, step);
      if (step == CommitStep.COMMIT_FORMAT || step == CommitStep.SEED_GROUPS) {
        // While g1 can still start with the paged engine, g0 must not start with the new one.
        String name = step == CommitStep.COMMIT_FORMAT ? "g0" : "g1";
        GatewayConfig config = GatewayConfig.load(cluster.getBundle(name));
        assertThatThrownBy(() -> DataDirectory.open(config)).hasMessageContaining("unfinished");
      }
    }
    try (var conversion =
        new GatewayConversion(cluster.listGatewayBundles(), new InProcessCluster.QuietListener())) {
      assertThatThrownBy(conversion::abortConversion).hasMessageContaining("cannot be aborted");
    }
    cluster.convertCluster(InProcessCluster.OPTIONS);
  }

  private static void checkOldDisksAreRefused(InProcessCluster cluster, Path oldDisks)
      throws IOException {
    Path data = cluster.getDirectory().resolve("data");
    Path currentDisks = Files.createDirectory(cluster.getDirectory().resolve("current-disks"));
    for (String name : cluster.nodes.getGatewayNames()) {
      Files.move(data.resolve(name), currentDisks.resolve(name));
      Files.move(oldDisks.resolve(name), data.resolve(name));
    }
    assertThatThrownBy(() -> cluster.convertCluster(InProcessCluster.OPTIONS))
        .hasMessageContainingAll("newer data", "--from-backup");
    cluster.deleteGatewayDisks();
    for (String name : cluster.nodes.getGatewayNames()) {
      Files.move(currentDisks.resolve(name), data.resolve(name));
    }
  }

  private static Path copyGatewayDisks(InProcessCluster cluster, String name) throws IOException {
    Path copy = Files.createDirectory(cluster.getDirectory().resolve(name));
    for (String gateway : cluster.nodes.getGatewayNames()) {
      String source = cluster.nodes.getDataDirectory(gateway).toString();
      CommandResult.run(new ProcessBuilder("cp", "-a", source, copy.toString()), new byte[0])
          .assertSuccess();
    }
    return copy;
  }

  private static ApiResponse postJson(VaultClient client, String path, Object body) {
    return client.call(ApiRequest.of("POST", path).withBody(Json.toBytes(body)));
  }

  private static String issueCredential(VaultClient client) {
    var grant = Map.of("name", "lab", "rights", List.of("READ"));
    return postJson(client, "/v1/admin/credentials", grant).parseJson().path("token").asText();
  }

  private static void checkCredential(InProcessCluster cluster, String token) throws IOException {
    ClientConfig config = ClientConfig.readClusterFile(cluster.nodes.getClusterFile());
    try (var reader = new VaultClient(config.setToken(token))) {
      assertThat(reader.get("json")).isPresent();
      assertThatThrownBy(() -> reader.delete("json")).hasMessageContaining("403");
    }
  }

  /** The position of a write has the directory's clock, which must continue. */
  private static void checkAuditLog(VaultClient client) throws IOException {
    client.delete("small/0");
    var positions = new ArrayList<String>();
    Polling.waitUntil(
        InProcessCluster.TIMEOUT,
        () -> {
          positions.clear();
          String lines =
              postJson(client, "/v1/admin/audit/search", Map.of("ids", List.of("small/0")))
                  .getText();
          Pattern.compile("\"position\":\"(\\w+)")
              .matcher(lines)
              .results()
              .forEach(match -> positions.add(match.group(1)));
          return positions.size() >= 3;
        });
    assertThat(positions).hasSize(3).isSorted();
  }
}
