package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.QueryPage;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.WriteOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class IndexKeysTest {
  private static final String MARKER = "MarkerOfAnIndexKey";

  private final TestCluster cluster;

  IndexKeysTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void queryContinuesAfterACrashOfAllGatewaysAndKeysReachNoLogOrMetric() throws IOException {
    Map<String, byte[]> records = TestCluster.generateRecords("indexed/", 250, 2000, 1);
    WriteOptions options = WriteOptions.UNCONDITIONAL.withIndexKeys(List.of(MARKER, "other"));
    TestCluster.runForEachId(
        records.keySet(), id -> cluster.client.putAsync(id, records.get(id), options));
    QueryPage page = cluster.client.queryPage(MARKER, 100, null);
    var ids = new ArrayList<>(page.records().keySet());
    assertThat(cluster.client.send(0, ApiRequest.of("GET", "/metrics")).getText())
        .contains("operation=\"query\"")
        .doesNotContain(MARKER);
    cluster.nodes.killNodes(List.of("g0", "g1", "g2"));
    cluster.restoreNodes();
    while (page.cursor() != null) {
      page = cluster.client.queryPage(MARKER, 100, page.cursor());
      ids.addAll(page.records().keySet());
      page.records().forEach((id, record) -> assertThat(record.body()).isEqualTo(records.get(id)));
    }
    assertThat(ids).containsExactlyInAnyOrderElementsOf(records.keySet());
    for (var node : cluster.nodes.getNodes()) {
      assertThat(Files.readString(cluster.nodes.getLogFile(node.name()))).doesNotContain(MARKER);
    }
    TestCluster.runForEachId(records.keySet(), cluster.client::deleteAsync);
    assertThat(cluster.client.query(MARKER)).isEmpty();
  }

  @Test
  void exportAndImportKeepTheKeysOfAResource() throws IOException {
    String id = "Basic/indexed";
    byte[] body =
        "{\"resourceType\":\"Basic\",\"id\":\"indexed\"}".getBytes(StandardCharsets.UTF_8);
    cluster
        .runCli(body, "put", id, "--index-key", "chart=1", "--index-key", "a \"b\"")
        .assertSuccess();
    String exportedLine =
        cluster
            .runCli("export")
            .assertSuccess()
            .getText()
            .lines()
            .filter(line -> line.contains(id))
            .findFirst()
            .orElseThrow();
    String queriedLines = cluster.runCli("query", "chart=1").assertSuccess().getText();
    assertThat(queriedLines).hasLineCount(1);
    for (String input : List.of(exportedLine, queriedLines)) {
      cluster.client.delete(id);
      assertThat(cluster.client.query("chart=1")).isEmpty();
      cluster.runCli(input.getBytes(StandardCharsets.UTF_8), "import", "-").assertSuccess();
      StoredRecord record = cluster.client.query("chart=1").get(id);
      assertThat(record.body()).isEqualTo(body);
      assertThat(record.indexKeys()).containsExactly("chart=1", "a \"b\"");
    }
    cluster.client.delete(id);
  }
}
