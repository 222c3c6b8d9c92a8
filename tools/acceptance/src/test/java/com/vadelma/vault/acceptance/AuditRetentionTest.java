package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that audit events outlive the truncation of their file and their gateway's removal. */
class AuditRetentionTest {
  private static final int ACCESS_COUNT = 5;

  @Test
  void accessesAfterATruncationAreListedAlsoWhenTheGatewayIsRemoved(@TempDir Path archive)
      throws IOException {
    try (var cluster = TestCluster.start(TestCluster.createOptions().setGatewayCount(4))) {
      Path directory = cluster.nodes.getClusterFile().resolveSibling("audit/g0");
      Path bundle = cluster.nodes.getNode("g0").bundleDirectory();
      Path file;
      try (var files = Files.list(directory)) {
        file = files.max(Comparator.naturalOrder()).orElseThrow();
      }
      // A paused gateway adds no block between the copy and the truncation.
      cluster.nodes.pauseNode("g0");
      byte[] copy = Files.readAllBytes(file);
      Files.write(file, new byte[0]);
      cluster.nodes.resumeNode("g0");
      for (int index = 0; index < ACCESS_COUNT; index++) {
        cluster.client.send(0, ApiRequest.forRecord("GET", "Audited/1"));
      }
      var topology = new TopologyEditor(cluster);
      topology.drainMembers("g0");
      topology.removeMembers("g0");
      DurableFiles.deleteRecursively(bundle);

      CommandResult listing = cluster.runCli("audit", "list", "Audited/1");
      assertThat(listing.getText().lines())
          .hasSize(ACCESS_COUNT)
          .allMatch(line -> line.contains("\"gateway\":\"g0\""));
      assertThat(listing.assertExitCode(1).errorText()).contains("blocks were removed");

      Files.write(file, copy);
      assertThat(cluster.runCli("audit", "verify").assertSuccess().getText())
          .contains("g0: intact", "g1: intact");

      Path archived = Files.move(directory, archive.resolve("log"));
      assertThat(verifyArchive(cluster, archived, "g0").assertSuccess().getText())
          .startsWith("g0: intact");
      assertThat(verifyArchive(cluster, archived, "g1").assertExitCode(1).getText())
          .startsWith("g1: BROKEN");
    }
  }

  private static CommandResult verifyArchive(TestCluster cluster, Path directory, String gateway)
      throws IOException {
    return TestCluster.runVadelma(
        new byte[0],
        List.of(
            "audit",
            "verify",
            "--bundle=" + cluster.nodes.getNode("g1").bundleDirectory(),
            "--audit-directory=" + directory,
            "--gateway=" + gateway));
  }
}
