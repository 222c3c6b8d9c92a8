package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies the restart rules of the systemd units to the exit codes of real node processes. */
@ExtendWith(SharedCluster.class)
class RestartRuleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final TestCluster cluster;

  @TempDir Path directory;

  RestartRuleTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * {@code firstFailedCall} counts the calls of each thread: 1 fails the start, 30 a later write.
   */
  @ParameterizedTest
  @CsvSource({"p1-n1, provider, 1", "p1-n1, provider, 30", "g1, gateway, 30"})
  void nodeIsNotRestartedAfterAFailedFsync(String name, String role, int firstFailedCall)
      throws IOException, InterruptedException {
    var records = TestCluster.generateRecords("restart-rule", 20, 3000, 1);
    cluster.storeRecords(records);
    cluster.nodes.stopNode(name);
    ProcessBuilder command = buildNodeCommand(role, name);
    command
        .command()
        .addAll(
            0,
            List.of(
                "strace",
                "--follow-forks",
                "--seccomp-bpf",
                "--output=" + directory.resolve("trace"),
                "--trace=fsync,fdatasync",
                "--inject=fsync,fdatasync:error=EIO:when=" + firstFailedCall + "+"));
    Path logFile = directory.resolve("log");
    Process process = command.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
    try {
      Polling.waitUntil(
          TIMEOUT,
          () -> {
            cluster.storeRecords(records);
            return !process.isAlive();
          });
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
    }

    int exitCode = process.waitFor();
    assertThat(logFile).content().contains("Input/output error");
    assertThat(isRestarted(role, exitCode)).as("restart after exit code %d", exitCode).isFalse();
    cluster.assertRecords(records);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"wrap_command\": [\"false\"], \"unwrap_command\": [\"false\"]}",
        "{\"wrap_command\": [\"false\"], \"unwrap_command\": [\"./not-mounted\"]}",
        "{\"passphrase_file\": \"not-mounted\"}"
      })
  void gatewayIsRestartedAfterAFailedKeyUnwrap(String keyWrapping) throws IOException {
    cluster.nodes.stopNode("g1");
    Path file = cluster.nodes.getNode("g1").bundleDirectory().resolve(GatewayConfig.FILE_NAME);
    byte[] original = Files.readAllBytes(file);
    var config = (ObjectNode) Json.MAPPER.readTree(original);
    Files.write(file, Json.toBytes(config.set("key_wrapping", Json.MAPPER.readTree(keyWrapping))));
    try {
      CommandResult result = CommandResult.run(buildNodeCommand("gateway", "g1"), new byte[0]);

      assertThat(isRestarted("gateway", result.exitCode()))
          .as("restart after exit code %d", result.exitCode())
          .isTrue();
      assertThat(result.errorText()).containsPattern("'false' failed|not-mounted");
    } finally {
      Files.write(file, original);
    }
  }

  @Test
  void nodeIsNotRestartedAfterAConfigurationMistake() throws IOException {
    for (String role : List.of("gateway", "provider")) {
      CommandResult result =
          TestCluster.runVadelma(new byte[0], List.of(role, directory.toString()));
      assertThat(isRestarted(role, result.assertExitCode(2).exitCode())).as(role).isFalse();
    }
  }

  private ProcessBuilder buildNodeCommand(String role, String name) {
    ProcessBuilder command =
        TestCluster.buildCommand(
            List.of(role, cluster.nodes.getNode(name).bundleDirectory().toString()));
    command.command().add(1, "-Xmx1g");
    return command;
  }

  /** Evaluates {@code Restart=on-failure} as systemd.service(5) defines it. */
  private static boolean isRestarted(String role, int exitCode) throws IOException {
    var unit = new Properties();
    try (Reader reader =
        Files.newBufferedReader(Path.of("packaging/systemd/vadelma-" + role + "@.service"))) {
      unit.load(reader);
    }
    assertThat(unit).containsEntry("Restart", "on-failure");
    String finalCodes =
        "0 %s %s".formatted(unit.get("SuccessExitStatus"), unit.get("RestartPreventExitStatus"));
    return !List.of(finalCodes.split(" ")).contains(Integer.toString(exitCode));
  }
}
