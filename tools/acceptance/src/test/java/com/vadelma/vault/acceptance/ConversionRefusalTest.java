package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.acceptance.InProcessCluster.Format;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.GatewayConversion;
import com.vadelma.vault.gateway.documents.ShardMapFile;
import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.migration.converter.ConversionOptions;
import com.vadelma.vault.migration.reader.PagedKeys;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.RecordLocator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A conversion on several machines refuses to lose data that the operator has not given up. */
class ConversionRefusalTest {
  private static final int DAMAGED_SHARD = 1;

  @Test
  void unreadableRecordsNeedConsentAndNeverBecomeAbsent() throws Exception {
    try (var cluster = InProcessCluster.openFixture("0.3.0")) {
      Set<String> lostIds = destroyShardAtOneProvider(cluster);
      assertThat(lostIds).isNotEmpty().hasSizeLessThan(StoredDataFixture.generateRecords().size());

      List<String> failures =
          runAtEachGateway(
              cluster, conversion -> conversion.convertCluster(InProcessCluster.OPTIONS));
      assertThat(failures)
          .hasSize(3)
          .anyMatch(message -> message.contains("--accept-unreadable " + lostIds.size()))
          .anyMatch(message -> message.contains("ended at another gateway"));

      assertThat(cluster.listExtents(Format.ARRAYS)).isNotEmpty();
      checkAbortWithoutLastNode(cluster);
      assertThat(runAtEachGateway(cluster, GatewayConversion::abortConversion)).isEmpty();
      assertThat(cluster.listExtents(Format.ARRAYS)).isEmpty();

      byte[] pagedConfig =
          Files.readAllBytes(cluster.getBundle("g0").resolve(GatewayConfig.FILE_NAME));
      var options = new ConversionOptions(PadFormat.FULL, 1, false, false, lostIds.size());
      assertThat(runAtEachGateway(cluster, conversion -> conversion.convertCluster(options)))
          .isEmpty();

      VaultClient client = cluster.startGateways();
      assertRecords(cluster, client, lostIds);
      cluster.waitUntilPagedExtentsAreDeleted();
      cluster.stopGateways();
      checkServedShardIsNotConvertedAgain(cluster, pagedConfig);

      TestCluster.runRecover(cluster.nodes).assertSuccess();
      assertThat(GatewayConfig.load(cluster.getBundle("g0")).shardSettings().dummyRatio()).isOne();
      client = cluster.startGateways();
      // The stores of the lost records were the last ones, which a recovery may lack.
      var records = StoredDataFixture.generateRecords();
      records.keySet().removeAll(lostIds);
      for (var record : records.entrySet()) {
        assertThat(client.get(record.getKey()).orElseThrow().body()).isEqualTo(record.getValue());
      }
    }
  }

  @Test
  void lostDisksNeedConsent() throws IOException {
    try (var cluster = InProcessCluster.openFixture("0.1.0-coded-seeded")) {
      assertThat(TestCluster.runRecover(cluster.nodes).errorText())
          .contains("upgrade convert", "--replace-state");
      cluster.deleteGatewayDisks();

      assertThatThrownBy(() -> cluster.convertCluster(InProcessCluster.OPTIONS))
          .hasMessageContainingAll("no majority", "--from-backup");
    }
  }

  @Test
  void localClusterInASplitStaysUsableForItsRelease() throws IOException {
    Path directory = TestCluster.createDirectory();
    var nodes = LocalCluster.open(directory, TestCluster.createOptions());
    StoredDataFixture.restoreEarlierFormat(directory);
    try (nodes) {
      Path versionFile = Files.writeString(directory.resolve(Release.FILE_NAME), "0.4.0\n");
      ShardMapFile.writeDurably(
          ShardMap.createInitial(2).planSplit(4),
          nodes.getNode("g1").bundleDirectory().resolve(ShardMapFile.FILE_NAME));

      CommandResult result =
          TestCluster.runVadelma(new byte[0], List.of("cluster", "start", "--dir=" + directory));

      assertThat(result.errorText()).contains("the split to 4 shards is unfinished");
      assertThat(versionFile).hasContent("0.4.0");
      assertThat(nodes.getDataDirectory("p0-n0")).doesNotExist();
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  /** An abandoned attempt has arrays on a node that the earlier release may remove afterwards. */
  private static void checkAbortWithoutLastNode(InProcessCluster cluster) throws Exception {
    Membership all = MembershipFile.read(cluster.getBundle("g0").resolve("membership.json"));
    ObjectNode tree = Json.MAPPER.valueToTree(all);
    tree.put("version", all.version() + 1).withArray("nodes").remove(all.nodes().size() - 1);
    writeMembership(cluster, Json.MAPPER.convertValue(tree, Membership.class));
    assertThat(runAtEachGateway(cluster, GatewayConversion::abortConversion)).isEmpty();
    writeMembership(cluster, all);
  }

  private static void writeMembership(InProcessCluster cluster, Membership membership)
      throws IOException {
    for (Path bundle : cluster.listGatewayBundles()) {
      GatewayConfig config = GatewayConfig.load(bundle);
      MembershipFile.writeDurably(config.membershipFile(), membership, config.clusterId());
    }
  }

  private static void assertRecords(
      InProcessCluster cluster, VaultClient client, Set<String> lostIds) {
    ObjectNode etags = StoredDataFixture.readEtags(cluster.getDirectory());
    StoredDataFixture.generateRecords()
        .forEach(
            (id, body) -> {
              assertThat(client.getEtag(id)).contains(etags.path(id).asText());
              if (lostIds.contains(id)) {
                assertThat(fetchProblem(client, id)).contains("page_unreadable");
                client.put(id, body);
              }
              assertThat(client.get(id).orElseThrow().body()).isEqualTo(body);
            });
  }

  /** Skips the other refusals, such as those during a change of leader. */
  private static String fetchProblem(VaultClient client, String id) {
    long deadlineNanos = System.nanoTime() + InProcessCluster.TIMEOUT.toNanos();
    String text = "";
    while (!text.contains("page_unreadable") && System.nanoTime() - deadlineNanos < 0) {
      try {
        ApiResponse response = client.send(0, ApiRequest.forRecord("GET", id));
        assertThat(response.getStatus()).isEqualTo(503);
        text = response.getText();
      } catch (VaultException e) {
        text = e.toString();
      }
    }
    return text;
  }

  /** With restored bundles and empty disks, only the providers show that clients have written. */
  private static void checkServedShardIsNotConvertedAgain(
      InProcessCluster cluster, byte[] pagedConfig) throws IOException {
    cluster.deleteGatewayDisks();
    LocalCluster.open(cluster.getDirectory(), new LocalClusterOptions());
    assertThat(cluster.getBundle("g0").resolve(GatewayConfig.FILE_NAME))
        .hasBinaryContent(pagedConfig);
    assertThatThrownBy(cluster::startGateways).hasMessageContaining("vadelma upgrade finish");
    assertThatThrownBy(() -> cluster.convertCluster(InProcessCluster.FROM_BACKUP))
        .hasMessageContaining("converted already");
    try (var conversion =
        new GatewayConversion(cluster.listGatewayBundles(), new InProcessCluster.QuietListener())) {
      assertThatThrownBy(conversion::abortConversion).hasMessageContaining("converted already");
    }
  }

  /** Returns the ids of the shard's records. */
  private static Set<String> destroyShardAtOneProvider(InProcessCluster cluster)
      throws IOException {
    GatewayConfig config = GatewayConfig.load(cluster.getBundle("g0"));
    Keyring keyring = cluster.keyring;

    long owner = new PagedKeys(DAMAGED_SHARD, keyring).getOwner(1);
    // A node deletes nothing until two gateways have contacted it, as a conversion's do.
    try (var _ =
        new GatewayConversion(cluster.listGatewayBundles(), new InProcessCluster.QuietListener())) {
      for (StorageMember node : MembershipFile.read(config.membershipFile()).listActiveNodes(1)) {
        var delete = new Request.Delete(cluster.listLabels(node, owner));
        Polling.waitUntil(
            InProcessCluster.TIMEOUT,
            () -> cluster.sendRequest(node, delete) instanceof Response.Done);
        assertThat(cluster.listLabels(node, owner)).isEmpty();
      }
    }
    ShardMap map = ShardMapFile.read(cluster.getBundle("g0").resolve(ShardMapFile.FILE_NAME));
    var locator = new RecordLocator(keyring);
    return StoredDataFixture.generateRecords().keySet().stream()
        .filter(
            id ->
                map.selectShard(locator.computeTag(id.getBytes(StandardCharsets.UTF_8)).low())
                    == DAMAGED_SHARD)
        .collect(Collectors.toSet());
  }

  private interface Action {
    void run(GatewayConversion conversion) throws Exception;
  }

  /** Gives each gateway a conversion of its own, and returns the messages of those that fail. */
  private static List<String> runAtEachGateway(InProcessCluster cluster, Action action) {
    var failures = new CopyOnWriteArrayList<String>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Path bundle : cluster.listGatewayBundles()) {
        executor.execute(
            () -> {
              try (var conversion =
                  new GatewayConversion(List.of(bundle), new InProcessCluster.QuietListener())) {
                action.run(conversion);
              } catch (Exception e) {
                failures.add(e.toString());
              }
            });
      }
    }
    return failures;
  }
}
