package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.RevocationAuthority;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditSearchTest extends FakeClusterTestBase {
  private List<JsonNode> searchAudit(String query) throws IOException {
    byte[] body = cluster.send(createPost(0, "audit/search", query)).body();
    return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(body).readAll();
  }

  private HttpRequest.Builder createFetch(int gateway, String token) {
    return cluster
        .createRequest(gateway, "/v1/records/Patient/M%C3%A4ki")
        .setHeader("Authorization", "Bearer " + token);
  }

  @Test
  void accessesAtAllGatewaysHaveTheirAddressEndUserAndCredentialId() throws IOException {
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      String token = issueToken("{'name':'ward','rights':['READ']}");
      cluster.send(createFetch(gateway, token).header("Vadelma-End-User", "dr \"" + gateway));
      cluster.send(cluster.createRequest(1, "/v1/admin/credentials/ward").DELETE());
    }

    List<JsonNode> lines = searchAudit("{'ids':['Patient/Mäki'],'caller':'ward'}");

    assertThat(lines.removeLast().get("errors")).isEmpty();
    assertThat(lines)
        .map(line -> line.get("gateway").asText() + " " + line.get("end_user").asText())
        .containsExactlyInAnyOrder("g0 dr \"0", "g1 dr \"1", "g2 dr \"2");
    assertThat(lines).map(line -> line.get("address").asText()).containsOnly("127.0.0.1");
    assertThat(searchAudit("{'credential_id':" + lines.getFirst().get("credential_id") + "}"))
        .hasSize(2)
        .startsWith(lines.getFirst());
    assertThat(
            searchAudit("{'caller':'ward','id_hashes':[" + lines.getFirst().get("id_hash") + "]}"))
        .hasSize(4)
        .containsAll(lines);
    assertThat(searchAudit("{'caller':'ward','to':'2020-01-01T00:00Z'}")).hasSize(1);
  }

  @Test
  void resultOfSeveralPagesIsComplete() throws IOException {
    String token = issueToken("{'name':'scanner','rights':['READ']}");
    List<String> ids = IntStream.range(0, 20_000).mapToObj(index -> "scan/" + index).toList();
    var config =
        new ClientConfig(
            cluster.clientConfig.getGatewayUrls(), cluster.clientConfig.getCaFile(), token);
    try (var client = new VaultClient(config)) {
      client.withEndUser("nurse").getAll(ids);
    }

    List<JsonNode> lines = searchAudit("{'end_user':'nurse'}");

    assertThat(lines.removeLast().get("errors")).isEmpty();
    assertThat(lines.stream().map(line -> line.get("id").asText()).collect(Collectors.toSet()))
        .isEqualTo(Set.copyOf(ids));
  }

  @Test
  void unreachableGatewayIsAnError() throws IOException {
    cluster.stopGateway(2);

    assertThat(searchAudit("{'ids':['a']}").getLast().get("errors"))
        .singleElement()
        .asString()
        .contains("g2: its log was not searched");
  }

  @Test
  void searchIncludesADeleteThatIsAppliedAndUnanswered() throws IOException {
    var isApplied = new AtomicBoolean();
    cluster.store.outcomeEditor =
        outcome -> {
          isApplied.compareAndSet(false, outcome instanceof Outcome.Deleted);
          return outcome;
        };
    cluster.store.delayNanos = Duration.ofMillis(900).toNanos();
    cluster.sendAsync(
        cluster.createRequest(1, "/v1/records/unanswered").header("Idempotency-Key", "k").DELETE());
    FakeCluster.waitUntil(isApplied::get);

    List<JsonNode> lines = searchAudit("{'ids':['unanswered']}");

    assertThat(lines.removeLast().get("errors")).isEmpty();
    assertThat(lines).map(line -> line.get("action").asText()).containsExactly("delete");
  }

  @Test
  void absenceEtagNeedsTheAdminRight() throws IOException {
    String token = issueToken("{'name':'watcher','rights':['READ']}");

    assertThat(
            cluster
                .send(createFetch(0, token).header("Vadelma-Watch-Absence", "true").HEAD())
                .statusCode())
        .isEqualTo(403);
  }

  @Test
  void oversizedEndUserIsRefused() throws IOException {
    assertProblem(
        cluster.send(
            createFetch(0, cluster.clientConfig.getToken())
                .header("Vadelma-End-User", "a".repeat(129))),
        400,
        "invalid_header");
  }

  @Test
  void memberThatWasRemovedAfterTheStartOfTheRangeIsAWarning() throws Exception {
    RevocationAuthority authority = cluster.getDeployment().getRevocations();
    authority.revokeCertificates(List.of("g9"));
    cluster.getFrontEnd(0).getTls().getRevocations().offerList(authority.readList().getEncoded());

    assertThat(searchAudit("{'ids':['a']}").getLast().get("warnings").toString())
        .contains("g9: it was removed");
    assertThat(searchAudit("{'from':'2999-01-01T00:00Z'}").getLast().get("warnings")).isEmpty();
  }
}
