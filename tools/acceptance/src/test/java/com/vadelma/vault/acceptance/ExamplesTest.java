package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class ExamplesTest {
  private static final String EXPECTED_OUTPUT =
      """
      {"name":"Aino Virtanen"}
      delete with the old ETag: 412
      fetch after the delete: 404
      """;

  @Test
  void curlExampleRuns(TestCluster cluster) throws IOException {
    assertOutput(
        "examples/records.sh",
        cluster.getUrl(0, ""),
        cluster.getCaFile().toString(),
        cluster.nodes.getDescription().tokenFile().toString());
  }

  @Test
  void pythonExampleRuns(TestCluster cluster) throws IOException {
    assertOutput("examples/records.py", cluster.nodes.getClusterFile().toString());
  }

  private static void assertOutput(String... command) throws IOException {
    var builder = new ProcessBuilder(command);
    builder.environment().put("no_proxy", "127.0.0.1");
    assertThat(CommandResult.run(builder, new byte[0]).assertSuccess().getText())
        .isEqualTo(EXPECTED_OUTPUT);
  }
}
