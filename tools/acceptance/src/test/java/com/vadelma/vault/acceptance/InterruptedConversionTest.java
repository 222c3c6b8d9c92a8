package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.acceptance.InProcessCluster.Format;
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
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.ratis.StoredLog;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.GatewayConversion;
import com.vadelma.vault.gateway.GatewayRecovery;
import com.vadelma.vault.gateway.RestoredShard;
import com.vadelma.vault.gateway.membership.MembershipChange;
import com.vadelma.vault.migration.converter.ConversionListener.CommitStep;
import com.vadelma.vault.migration.converter.ConversionListener.ShardStep;
import com.vadelma.vault.migration.reader.PagedShard;
import com.vadelma.vault.migration.reader.RecordReader;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * One paged cluster with a PostgreSQL provider is converted, and interrupted at each step.
 *
 * <p>The paged engine of release 0.4.0 wrote its archive; journal/deleting-the-paged-engine.md has
 * the steps. It also holds earlier copies of the gateways' disks, and the puts of the database.
 */
class InterruptedConversionTest {
  private static final Path ARCHIVE =
      StoredDataFixture.DIRECTORY.resolveSibling("paged-postgresql.tar.xz");
  private static final WriteOptions KEYED = WriteOptions.IF_ABSENT.withIdempotencyKey("key-1");

  private final Map<String, StoredRecord> expectedRecords = new ConcurrentHashMap<>();

  /** The archive's contents.json. Each body comes from a generator that is seeded with its size. */
  private record Contents(
      Map<String, Entry> records, String keyedEtag, String token, List<Request.Put> puts) {}

  private record Entry(int bodyBytes, String etag, String mediaType) {}

  /** Ends a conversion without any cleanup, since it has none. */
  private static final class Interruption extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Test
  void conversionKeepsEverythingAcrossInterruptions() throws Exception {
    try (var server = PostgresqlServer.startPrimary();
        var cluster = openArchive(server)) {
      Contents contents = loadContents(cluster);
      checkReaderWithoutBuffer(cluster);
      var pagedExtents = cluster.listExtents(Format.PAGES);
      checkOldDisksAreRefused(cluster, cluster.getDirectory().resolve("old-disks"));
      Path pagedDisks = copyGatewayDisks(cluster);
      byte[] pagedConfig =
          Files.readAllBytes(cluster.getBundle("g1").resolve(GatewayConfig.FILE_NAME));
      for (ShardStep step : ShardStep.values()) {
        interruptAt(cluster, step);
        checkAttemptIsNotRecovered(cluster);
      }
      assertThat(cluster.listExtents(Format.PAGES)).isEqualTo(pagedExtents);
      checkCommitIsCompleted(cluster);

      VaultClient client = cluster.startGateways();
      assertThat(client.put("keyed", new byte[5], KEYED).etag()).isEqualTo(contents.keyedEtag());
      assertThat(client.get("keyed")).isEmpty();
      assertThat(client.get("small/1")).isEmpty();
      cluster.waitUntilPagedExtentsAreDeleted();
      assertRecords(client);
      checkCredential(cluster, contents.token());
      checkAuditLog(client);
      expectedRecords.remove("small/0");
      byte[] body = {1, 2, 3};
      String etag = client.put("after-conversion", body).etag();
      expectedRecords.put(
          "after-conversion", new StoredRecord(body, etag, StoredRecord.DEFAULT_MEDIA_TYPE));
      cluster.stopGateways();
      checkOldDisksLoseNothing(cluster, pagedDisks, pagedConfig);
    }
  }

  private static Path copyGatewayDisks(InProcessCluster cluster) throws IOException {
    Path copy = Files.createDirectory(cluster.getDirectory().resolve("paged-disks"));
    for (String gateway : cluster.nodes.getGatewayNames()) {
      String source = cluster.nodes.getDataDirectory(gateway).toString();
      CommandResult.run(new ProcessBuilder("cp", "-a", source, copy.toString()), new byte[0])
          .assertSuccess();
    }
    return copy;
  }

  /** Two gateways return to paged disks and bundles, so only g0 has the current directory. */
  private void checkOldDisksLoseNothing(
      InProcessCluster cluster, Path pagedDisks, byte[] pagedConfig) throws Exception {
    ObjectNode pagedTree = Json.fromBytes(pagedConfig, ObjectNode.class);
    for (String name : List.of("g1", "g2")) {
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name));
      Files.move(pagedDisks.resolve(name), cluster.nodes.getDataDirectory(name));
      Path configFile = cluster.getBundle(name).resolve(GatewayConfig.FILE_NAME);
      ObjectNode config = Json.readFile(configFile, ObjectNode.class);
      config.set("format_version", pagedTree.get("format_version"));
      config.set("shard_settings", pagedTree.get("shard_settings"));
      Json.writeFileDurably(configFile, config);
    }
    cluster.convertCluster(InProcessCluster.OPTIONS);
    VaultClient client = cluster.startGateways();
    assertRecords(client);
    assertThat(client.get("small/0")).isEmpty();
  }

  private static InProcessCluster openArchive(PostgresqlServer server) throws IOException {
    var options =
        StoredDataFixture.createOptions()
            .setPostgresqlProvider(2, PostgresqlServer.describeConnection(server.getPort()));
    return new InProcessCluster(
        StoredDataFixture.extractCluster(ARCHIVE, options), new LocalClusterOptions());
  }

  private Contents loadContents(InProcessCluster cluster) throws IOException {
    var contents = Json.readFile(cluster.getDirectory().resolve("contents.json"), Contents.class);
    var database =
        cluster
            .createReaderEnvironment(cluster.getTransport())
            .membership()
            .listActiveNodes(2)
            .getFirst();
    GatewayConfig config = GatewayConfig.load(cluster.getBundle("g0"));
    try (var loader = new PostgresqlStorageTransport(config, new InMemoryDatabaseRegistry(), 1)) {
      for (Request.Put put : contents.puts()) {
        Polling.Condition isStored =
            () ->
                loader.sendAsync(database, put, InProcessCluster.TIMEOUT.toNanos()).join()
                    instanceof Response.Done;
        assertThat(Polling.waitUntil(InProcessCluster.TIMEOUT, isStored)).isTrue();
      }
    }
    contents
        .records()
        .forEach(
            (id, entry) -> {
              byte[] body = new byte[entry.bodyBytes()];
              new Random(body.length).nextBytes(body);
              expectedRecords.put(id, new StoredRecord(body, entry.etag(), entry.mediaType()));
            });
    return contents;
  }

  /** The operator has edited the version of a bundle, and has emptied its disk. */
  private static void checkAttemptIsNotRecovered(InProcessCluster cluster) {
    ObjectNode tree = Json.MAPPER.valueToTree(GatewayConfig.load(cluster.getBundle("g0")));
    tree.put("data_directory", cluster.getDirectory().resolve("empty-disk").toString());
    tree.put("format_version", GatewayConfig.FORMAT_VERSION);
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

  /** Each record that begins while another is incomplete must wait for a later scan. */
  private void checkReaderWithoutBuffer(InProcessCluster cluster) throws Exception {
    var environment = cluster.createReaderEnvironment(cluster.getTransport());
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
        // While g1 can still start with the earlier release, g0 must not start with this one.
        String name = step == CommitStep.COMMIT_FORMAT ? "g0" : "g1";
        GatewayConfig config = GatewayConfig.load(cluster.getBundle(name));
        assertThatThrownBy(() -> DataDirectory.open(config))
            .hasMessageContaining("upgrade convert");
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

  private static ApiResponse postJson(VaultClient client, String path, Object body) {
    return client.call(ApiRequest.of("POST", path).withBody(Json.toBytes(body)));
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
