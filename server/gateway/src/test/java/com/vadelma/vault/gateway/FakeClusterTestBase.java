package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.audit.AuditReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Shares one cluster among the tests of a class, and restores it after each. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FakeClusterTestBase {
  static final byte[] BODY = "body".getBytes(UTF_8);

  FakeCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException, GeneralSecurityException {
    cluster = new FakeCluster(directory, getEngine());
    cluster.waitUntilVoting();
  }

  /** Returns the engine that the gateways' settings name. The shard is a fake with either. */
  ShardSettings.Engine getEngine() {
    return ShardSettings.DEFAULT.engine();
  }

  @AfterEach
  void restoreCluster() throws IOException {
    cluster.store.delayNanos = 0;
    cluster.store.outcomeEditor = UnaryOperator.identity();
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      cluster.startGateway(gateway);
    }
    cluster.electLeader(0);
    cluster.waitUntilReady();
    cluster.waitUntilVoting();
    cluster.checkNothingIsHeld();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  HttpRequest.Builder createPost(int gateway, String subpath, String json) {
    return cluster
        .createRequest(gateway, "/v1/admin/" + subpath)
        .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')));
  }

  String issueToken(String json) throws IOException {
    return parseJson(cluster.send(createPost(1, "credentials", json))).get("token").asText();
  }

  static byte[] createBody(int size) {
    byte[] body = new byte[size];
    new Random(size).nextBytes(body);
    return body;
  }

  static JsonNode parseJson(HttpResponse<byte[]> response) throws IOException {
    return Json.MAPPER.readTree(response.body());
  }

  static void assertProblem(HttpResponse<byte[]> response, int status, String code)
      throws IOException {
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.headers().firstValue("content-type")).hasValue("application/problem+json");
    assertThat(parseJson(response).path("code").asText()).isEqualTo(code);
    assertThat(response.headers().firstValue("retry-after").isPresent())
        .isEqualTo(status == 429 || status == 503);
  }

  List<AuditEvent> readAuditLog(int gateway) throws IOException {
    GatewayConfig config = cluster.getConfig(gateway);
    Keyring keyring = cluster.readKeyring(gateway);
    var events = new ArrayList<AuditEvent>();
    AuditReader.readLog(config.auditDirectory(), keyring, config.name(), null, events::add);
    return events;
  }

  /** Returns once the gateway has admitted the request, whose body the caller then sends. */
  Socket startUpload(int gateway, String requestLine, String token, int bodyBytes)
      throws IOException {
    Socket socket = cluster.openSocket(gateway);
    String head =
        "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n"
            .formatted(requestLine, token, bodyBytes);
    socket.getOutputStream().write((head + "Expect: 100-continue\r\n\r\n").getBytes(UTF_8));
    assertThat(readHead(socket)).startsWith("HTTP/1.1 100");
    return socket;
  }

  static String readHead(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) input.readUnsignedByte());
    }
    return head.toString();
  }
}
