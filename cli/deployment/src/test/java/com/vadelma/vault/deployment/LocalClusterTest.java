package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.PostgresqlConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command acts on the cluster in its directory. The program sleep stands for the node g0. */
class LocalClusterTest {
  @TempDir Path directory;
  private Path original;
  private Process process;

  @BeforeEach
  void startNode() throws IOException {
    original = directory.resolve("original");
    LocalCluster cluster =
        LocalCluster.open(original, new LocalClusterOptions().setNodesPerProvider(3));
    process =
        new NodeProcess(cluster.getNode("g0").pidFile(), cluster.getLogFile("g0"))
            .startProcess(List.of("sleep", "600"), Map.of());
  }

  @AfterEach
  void stopNode() {
    process.destroyForcibly().onExit().join();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-a", "-al"})
  void copyHasNoneOfTheOriginalsProcessesOrFiles(String copyOption) throws Exception {
    Path copy = directory.resolve("copy");
    assertThat(
            new ProcessBuilder("cp", copyOption, original.toString(), copy.toString())
                .start()
                .waitFor())
        .isZero();

    LocalCluster attached = LocalCluster.attach(copy, new LocalClusterOptions());
    attached.stopAll();
    assertThat(process.isAlive()).isTrue();
    assertThat(attached.getNode("g0").bundleDirectory()).startsWith(copy);
    assertThat(LocalCluster.open(copy, new LocalClusterOptions()).isRunning("g0")).isFalse();
  }

  @Test
  void movedDirectoryKeepsItsProcesses() throws IOException {
    Path moved = Files.move(original, directory.resolve("moved"));
    assertThat(LocalCluster.attach(moved, new LocalClusterOptions()).findPid("g0"))
        .hasValue(process.pid());
  }

  @Test
  void gatewaysAreAssignedToZonesInTurnOnlyAtCreation() throws IOException {
    var options = new LocalClusterOptions().setNodesPerProvider(3).setGatewayCount(4);
    Path zoned = directory.resolve("zoned");
    assertThatThrownBy(() -> LocalCluster.open(zoned, options.setZoneCount(2)))
        .hasMessageContaining("--zones is 2; give a value from 3");

    LocalCluster cluster = LocalCluster.open(zoned, options.setZoneCount(3));

    assertThat(cluster.getGatewayNames())
        .extracting(name -> cluster.getNode(name).zone())
        .containsExactly("z0", "z1", "z2", "z0");
    assertThat(cluster.getDeployment().readState().membership().learnerGateways())
        .containsExactly("g3");
    assertThatThrownBy(() -> LocalCluster.open(original, new LocalClusterOptions().setZoneCount(3)))
        .hasMessageContaining("membership apply");
  }

  @Test
  void reopeningRefusesAnotherPostgresqlProvider() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("connection.json"),
            "{\"url\": \"jdbc:postgresql://127.0.0.1/vault\", \"user\": \"u\", \"password\":"
                + " \"p\"}");
    var options =
        new LocalClusterOptions()
            .setPostgresqlProvider(1, Json.readFile(file, PostgresqlConnection.class));
    assertThatThrownBy(() -> LocalCluster.open(original, options))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("--postgresql");
  }
}
