package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class BenchTest {
  private final TestCluster cluster;

  BenchTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void openLoopRunsReportLatenciesAndResources() throws IOException {
    JsonNode report =
        runBench(
            0,
            "--dataset open --records 500 --rate 100,200 --hot-share 0.2 --connections 24"
                + " --reconnect-at 1");
    assertThat(report.path("read_back").path("records").asInt()).isEqualTo(500);
    assertThat(report.path("runs")).hasSize(2);
    JsonNode run = report.path("runs").get(1);
    assertThat(run.path("series")).hasSize(2);
    assertThat(run.at("/latency/fetch/count").asInt())
        .isGreaterThan(run.at("/latency/store/count").asInt());
    assertThat(run.at("/per_operation/gateway_cpu_us").asDouble()).isPositive();
    assertThat(run.path("hit_rate").asDouble()).isPositive();
    assertThat(run.path("stored_bytes_per_live_byte").asDouble()).isGreaterThan(12);
  }

  @Test
  void loadWorkloadCreatesRecordsInAClosedLoopOverHttp2() throws IOException {
    JsonNode report = runBench(0, "--workload load --clients 8 --http2");
    assertThat(report.at("/runs/0/latency").properties()).hasSize(1);
    assertThat(report.at("/read_back/records").asInt())
        .isGreaterThanOrEqualTo(report.at("/runs/0/latency/store/count").asInt())
        .isPositive();
  }

  @Test
  void laterRunReusesRecordsAndDetectsLostForeignAndStaleOnes() throws IOException {
    String options = "--dataset reused --records 200 --partition-count 2 --partition 1 ";
    runBench(0, options + "--load-only");
    byte[] staleBody = cluster.client.get("bench/reused/7").orElseThrow().body();
    runBench(0, options + "--workload uniform --clients 8 --no-conditional");

    cluster.client.delete("bench/reused/1");
    cluster.storeRecords(
        Map.of(
            "bench/reused/3",
            cluster.client.get("bench/reused/5").orElseThrow().body(),
            "bench/reused/7",
            staleBody));
    assertThat(runBench(1, options + "--reuse --load-only").path("wrong_answers").asInt())
        .isEqualTo(3);
  }

  @Test
  void runningGeneratorExcludesAnotherAndSavesItsStateOnSigterm() throws IOException {
    String options = "--dataset stopped --records 100 ";
    String command =
        "bench --rate 100 --warmup 0 " + options + "--cluster " + cluster.nodes.getClusterFile();
    Process generator = TestCluster.buildCommand(List.of(command.split(" "))).start();
    try {
      assertThat(generator.errorReader().lines().anyMatch(line -> line.startsWith("load:")))
          .isTrue();
      assertThat(cluster.runCli(("bench " + options).split(" ")).errorText())
          .contains("another generator has locked");
      generator.toHandle().destroy();
      assertThat(generator.inputReader().readLine()).contains("\"interrupted\":true");
    } finally {
      generator.destroyForcibly();
    }
    assertThat(runBench(0, options + "--reuse --load-only").path("load").isNull()).isTrue();
  }

  private JsonNode runBench(int expectedExitCode, String options) throws IOException {
    String command =
        "bench --warmup 0 --duration 2 --load-clients 32 --retry --read-back " + options;
    return Json.MAPPER.readTree(
        cluster
            .runCli(command.split(" "))
            .assertExitCode(expectedExitCode)
            .getText()
            .lines()
            .toList()
            .getLast());
  }
}
