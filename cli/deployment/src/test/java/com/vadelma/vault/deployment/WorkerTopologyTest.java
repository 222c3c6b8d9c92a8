package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerTopologyTest {
  @TempDir Path directory;

  private Topology readWithWorkers(String keys) throws IOException {
    Path file = directory.resolve("topology.toml");
    Files.writeString(
        file,
        Files.readString(TopologyTest.EXAMPLE_FILE)
            + "\n[[gateways]]\nname = 'w{0..1}'\nhost = 'w{0..1}.example'\nport = 7000\n"
            + keys.replace(";", "\n"));
    return Topology.read(file);
  }

  @Test
  void workersGetNoShardAndNoVote() throws IOException {
    Topology topology = readWithWorkers("role = 'worker'");

    Membership membership = topology.toMembership(List.of());

    assertThat(topology.resolveShardCount()).isEqualTo(3);
    assertThat(membership.listGatewayNames()).containsExactly("g0", "g1", "g2");
    assertThat(membership.workers())
        .containsExactly(
            new Membership.WorkerMember("w0", "w0.example", 7000, false),
            new Membership.WorkerMember("w1", "w1.example", 7000, false));
  }

  @ParameterizedTest
  @CsvSource({
    "role = \"workers\", role",
    "role = \"worker\";zone = \"north\", no zone",
    "role = \"worker\";raft_port = 7002, only one port"
  })
  void mistakeIsNamed(String keys, String expectedText) {
    assertThatThrownBy(() -> readWithWorkers(keys))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void unconvertedClusterRefusesWorkers() throws IOException {
    Path cluster = directory.resolve("cluster");
    Deployment deployment =
        LocalCluster.open(cluster, new LocalClusterOptions().setWorkerCount(1)).getDeployment();

    assertThatThrownBy(() -> EngineSettingsTest.restoreEarlierFormat(deployment))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("after its conversion");
  }
}
