package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class MonitoringTest {
  private static final Pattern SELECTOR =
      Pattern.compile("\\b((?:vadelma|jvm|process)_[a-z_]+)(?:\\{([^}]*)})?");
  private static final Pattern MATCHER = Pattern.compile("([a-z_]+)=~?\"([^\"]*)\"");
  private static final Path DOCUMENTATION = Path.of("docs/reference/monitoring.md");

  private final TestCluster cluster;

  MonitoringTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  private List<String> scrapeLines() {
    // Refreshes the report from which the gauges of the members come.
    cluster.client.call(ApiRequest.of("GET", "/v1/cluster"));
    return IntStream.range(0, 3)
        .mapToObj(gateway -> cluster.client.send(gateway, ApiRequest.of("GET", "/metrics")))
        .flatMap(response -> response.getText().lines())
        .toList();
  }

  /** Returns the selectors in {@code text} that match no sample. */
  private List<String> findUnknownSelectors(String text) {
    List<String> lines = scrapeLines();
    assertThat(text).containsPattern(SELECTOR);
    return SELECTOR
        .matcher(text)
        .results()
        .filter(selector -> lines.stream().noneMatch(line -> matchesSample(selector, line)))
        .map(MatchResult::group)
        .toList();
  }

  private static boolean matchesSample(MatchResult selector, String line) {
    return line.split("[{ ]")[0].equals(selector.group(1))
        && MATCHER
            .matcher(String.valueOf(selector.group(2)))
            .results()
            .allMatch(
                label -> line.matches(".*%s=\"(%s)\".*".formatted(label.group(1), label.group(2))));
  }

  @Test
  void alertsAndDashboardUseOnlyRealMetrics() throws IOException {
    String alerts = Files.readString(Path.of("monitoring/alerts.yml"));
    List<String> queries =
        Json.MAPPER
            .readTree(Path.of("monitoring/dashboard.json").toFile())
            .findValuesAsText("expr");

    assertThat(findUnknownSelectors(alerts + String.join("\n", queries))).isEmpty();
    assertThat(findUnknownSelectors("vadelma_typo + vadelma_request_errors_total{cause=\"typo\"}"))
        .hasSize(2);
  }

  @Test
  void everyMetricIsDocumented() throws IOException {
    List<String> names =
        scrapeLines().stream()
            .filter(line -> line.startsWith("# TYPE vadelma_"))
            .map(line -> line.split(" ")[2])
            .toList();

    assertThat(Files.readString(DOCUMENTATION)).contains(names);
  }

  @Test
  void providerOutageShowsInMetricsAndReadiness() throws IOException {
    String refusals = "vadelma_request_errors_total{cause=\"provider_unavailable\"";
    double refusalCount = cluster.sumMetric(refusals);
    for (String node : cluster.nodes.getProviderNodeNames(2)) {
      cluster.nodes.pauseNode(node);
    }

    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () ->
                    cluster.sumMetric("vadelma_provider_unreachable{provider=\"2\"}") > 0
                        && cluster
                            .client
                            .send(0, ApiRequest.of("GET", "/readyz"))
                            .getText()
                            .contains("providers [2]")))
        .isTrue();
    assertThat(cluster.client.send(0, ApiRequest.forRecord("GET", "absent")).getStatus())
        .isEqualTo(503);
    assertThat(cluster.sumMetric(refusals)).isGreaterThan(refusalCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/metrics", "/v1/status", "/v1/cluster"})
  void countsAndSizesNeedTheMonitorRight(String path) throws IOException {
    ApiRequest request = ApiRequest.of("GET", path);
    assertThat(
            cluster.runCurl(new byte[0], "-H", "Authorization:", cluster.getUrl(0, path)).getText())
        .contains("\"status\":401");
    assertThat(sendWithRights("READ,WRITE,DELETE", request).getText())
        .contains("\"status\":403", "monitor right");
    assertThat(sendWithRights("MONITOR", request).getStatus()).isEqualTo(200);
    assertThat(sendWithRights("ADMIN", request).getStatus()).isEqualTo(200);
  }

  @Test
  void monitorRightAllowsStatusAndNothingElse(@TempDir Path directory) throws IOException {
    String tokenFile = directory.resolve("token").toString();
    Files.write(
        Path.of(tokenFile),
        cluster
            .runCli("credentials", "issue", "prometheus", "--rights", "monitor")
            .assertSuccess()
            .output());
    cluster.runCli("status", "--wait", "60", "--token-file", tokenFile).assertSuccess();
    for (String path : List.of("/v1/records/a", "/v1/export/0", "/v1/admin/credentials")) {
      assertThat(sendWithRights("MONITOR", ApiRequest.of("GET", path)).getStatus()).isEqualTo(403);
    }

    Files.write(
        Path.of(tokenFile),
        cluster
            .runCli("credentials", "issue", "no-monitor", "--rights", "read")
            .assertSuccess()
            .output());
    assertThat(cluster.runCli("status", "--token-file", tokenFile).assertExitCode(2).errorText())
        .contains("monitor right");
  }

  /** Sends {@code request} with a new credential that has the comma-separated {@code rights}. */
  private ApiResponse sendWithRights(String rights, ApiRequest request) {
    byte[] grant =
        Json.toBytes(Map.of("name", "m" + UUID.randomUUID(), "rights", rights.split(",")));
    JsonNode issued =
        cluster
            .client
            .send(0, ApiRequest.of("POST", "/v1/admin/credentials").withBody(grant))
            .parseJson();
    return cluster.client.send(
        0, request.withHeader("Authorization", "Bearer " + issued.get("token").asText()));
  }
}
