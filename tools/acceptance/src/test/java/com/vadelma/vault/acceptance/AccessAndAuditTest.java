package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class AccessAndAuditTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final byte[] BODY = "body".getBytes(UTF_8);

  private final TestCluster cluster;

  AccessAndAuditTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns a client with a new credential; {@code options} are separated by spaces. */
  private VaultClient issueCredential(String options) throws IOException {
    String token =
        cluster.runCli(("credentials issue " + options).split(" ")).assertSuccess().getText();
    return new VaultClient(
        ClientConfig.readClusterFile(cluster.nodes.getClusterFile()).setToken(token.strip()));
  }

  private static int sendRequest(VaultClient client, int gateway, String method, String id) {
    return client.send(gateway, ApiRequest.forRecord(method, id)).getStatus();
  }

  @Test
  void credentialsChangeUnderLoadAndReachAGatewayThatWasDown() throws IOException {
    try (var _ = new BackgroundLoad(cluster.client, "access-load");
        VaultClient lab = issueCredential("lab --rights read,write --id-prefix Lab/")) {
      lab.put("Lab/1", BODY);
      assertThat(sendRequest(lab, 2, "DELETE", "Lab/1")).isEqualTo(403);
      assertThat(sendRequest(lab, 2, "GET", "Patient/1")).isEqualTo(403);
      ApiRequest routing = ApiRequest.of("GET", "/v1/routing");
      assertThat(lab.call(routing).parseJson().hasNonNull("routing_key")).isFalse();
      assertThat(cluster.runCli("credentials", "list").getText()).contains("\"Lab/\"");

      cluster.nodes.killNode("g2");
      cluster.runCli("credentials", "revoke", "lab").assertSuccess();
      try (VaultClient limited = issueCredential("limited --rights read --rate 1")) {
        cluster.restoreNodes();

        for (int gateway = 0; gateway < 3; gateway++) {
          assertThat(sendRequest(lab, gateway, "GET", "Lab/1")).isEqualTo(401);
        }
        assertThat(limited.get("Lab/1")).isPresent();
        assertThat(Polling.waitUntil(TIMEOUT, () -> sendRequest(limited, 2, "GET", "Lab/1") == 429))
            .isTrue();
      }
    }
  }

  @Test
  void tokenExpiresAtEveryGateway() throws IOException {
    try (VaultClient visitor = issueCredential("visitor --rights read --expires 10s")) {
      assertThat(visitor.get("absent")).isEmpty();
      assertThat(visitor.send(0, ApiRequest.of("GET", "/v1/export/0")).getText())
          .contains("export right");
      assertThat(cluster.runCli("credentials", "list").getText()).contains("expires_at");
      for (int gateway : List.of(0, 1, 2)) {
        assertThat(
                Polling.waitUntil(
                    TIMEOUT, () -> sendRequest(visitor, gateway, "GET", "absent") == 401))
            .isTrue();
      }
    }
  }

  @Test
  void lostAdminTokenIsReplacedFromAGatewaysBundle() throws IOException {
    try (VaultClient lost = issueCredential("lost --rights admin")) {
      String bundle = cluster.nodes.getNode("g1").bundleDirectory().toString();
      String token =
          TestCluster.runVadelma(
                  new byte[0], List.of("credentials", "reset-admin", bundle, "--name=lost"))
              .assertSuccess()
              .getText()
              .strip();
      ApiRequest request = ApiRequest.of("GET", "/v1/admin/credentials");
      assertThat(lost.send(0, request).getStatus()).isEqualTo(401);
      assertThat(lost.send(0, request.withHeader("Authorization", "Bearer " + token)).getStatus())
          .isEqualTo(200);
    }
  }

  @Test
  void controlCharactersInMessagesAreEscaped(@TempDir Path directory) throws IOException {
    assertThat(cluster.runCli("safe-to-stop", "g\033[31m\n0").errorText())
        .contains("[31m")
        .doesNotContain("\033")
        .doesNotContain("\n0");
    Path file = Files.writeString(directory.resolve("name\033[31m"), "invalid");
    assertThat(cluster.runCli("import", file.toString()).errorText())
        .contains("[31m")
        .doesNotContain("\033");
    cluster.client.put("escape/\233", BODY);
    Path token =
        Files.write(
            directory.resolve("token"),
            cluster
                .runCli("credentials", "issue", "escape", "--rights=export", "--id-prefix=escape/")
                .output());
    String line = cluster.runCli("export", "--token-file=" + token).assertSuccess().getText();
    assertThat(line).doesNotContain("\233");
    assertThat(Json.MAPPER.readTree(line).get("id").asText()).isEqualTo("escape/\233");
    assertThat(cluster.runCli("status", "\033[31m").errorText())
        .contains("[31m")
        .doesNotContain("\033");
  }

  @Test
  void routingKeyGivesTheShardThatTheGatewayReports() throws GeneralSecurityException {
    JsonNode routing = cluster.client.call(ApiRequest.of("GET", "/v1/routing")).parseJson();
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(
        new SecretKeySpec(
            HexFormat.of().parseHex(routing.get("routing_key").asText()), "HmacSHA256"));
    int shardCount = routing.get("shard_count").asInt();
    assertThat(shardCount).isGreaterThan(1);
    for (int index = 0; index < 20; index++) {
      String id = "Routed/ä" + index;
      mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(id.getBytes(UTF_8).length).array());
      int hash = ByteBuffer.wrap(mac.doFinal(id.getBytes(UTF_8))).getInt();
      assertThat(cluster.client.call(ApiRequest.forRecord("GET", id)).getHeader("vadelma-shard"))
          .isEqualTo(Integer.toString(Integer.remainderUnsigned(hash, shardCount)));
    }
  }

  @Test
  void auditLogNamesEachAccessAndSurvivesACrash() throws IOException {
    String id = "Audited/Mäkinen";
    String etag;
    try (VaultClient writer = issueCredential("writer --rights write")) {
      etag = writer.put(id, BODY).etag();
      assertThat(sendRequest(writer, 1, "GET", id)).isEqualTo(403);
    }
    cluster.client.get(id);
    cluster.client.delete(id);
    assertThat(
            Polling.waitUntil(TIMEOUT, () -> listAccesses(id).getLast().startsWith("admin delete")))
        .isTrue();
    cluster.nodes.killNode("g1");
    cluster.restoreNodes();

    assertThat(listAccesses(id))
        .containsExactlyInAnyOrder(
            "writer store 201 " + etag,
            "writer fetch 403 null",
            "admin fetch 200 " + etag,
            "admin delete 204 null");
    assertThat(cluster.runCli("audit", "verify").assertSuccess().errorText())
        .contains("g1: warning: the gateway crashed");
  }

  /** Leaves out attempts that the client had to repeat. */
  private List<String> listAccesses(String id) throws IOException {
    String lines = cluster.runCli("audit", "list", id).assertSuccess().getText();
    return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll().stream()
        .filter(line -> line.get("status").asInt() < 500)
        .map(
            line ->
                String.join(
                    " ",
                    line.get("caller").asText(),
                    line.get("action").asText(),
                    line.get("status").asText(),
                    line.get("etag").asText()))
        .toList();
  }

  @Test
  void verifyFailsOnAModifiedCopy(@TempDir Path copy) throws IOException {
    Path bundle = cluster.nodes.getNode("g0").bundleDirectory();
    try (var files = Files.list(GatewayConfig.load(bundle).auditDirectory())) {
      Path firstFile = files.sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(firstFile);
      bytes[50] ^= 1;
      Files.write(copy.resolve(firstFile.getFileName()), bytes);
    }

    CommandResult result =
        cluster.runCli(
            "audit", "verify", "--bundle", bundle.toString(), "--audit-directory", copy.toString());

    assertThat(result.assertExitCode(1).errorText()).contains("is not authentic");
  }
}
