package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.client.OutcomeUnknownException;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.gateway.routing.ClusterClock;
import com.vadelma.vault.gateway.routing.ClusterTime;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The headers and deadlines that tie a request to its response and to its time. */
class RequestIdentityTest extends FakeClusterTestBase {
  /**
   * Advances one gateway's clock by 7 minutes, and returns its new time. The others stand still.
   */
  private long skipTime(int gateway) {
    ClusterClock clock = cluster.getFrontEnd(gateway).getClock();
    ClusterTime now = clock.getTime();
    long laterMillis = now.millis() + TimeUnit.MINUTES.toMillis(7);
    clock.mergeTime(new ClusterTime(now.clockId(), laterMillis));
    return laterMillis;
  }

  private HttpRequest.Builder createKeyedPut(int gateway, String id) throws IOException {
    var response = cluster.send(cluster.createRequest(0, "/v1/time"));
    return cluster
        .createPut(gateway, id, BODY)
        .header("Idempotency-Key", "k")
        .header("Vadelma-Start-Time", response.headers().firstValue("vadelma-time").orElseThrow());
  }

  /** Makes the leader answer its first operation 7 minutes late, with {@code failure}. */
  private AtomicInteger delayFirstAttempt(Outcome failure) {
    var attemptCount = new AtomicInteger();
    cluster.store.outcomeEditor =
        outcome -> {
          if (attemptCount.incrementAndGet() > 1) {
            return outcome;
          }
          skipTime(0);
          return failure;
        };
    return attemptCount;
  }

  private void waitUntilTime(int gateway, long millis) throws IOException {
    FakeCluster.waitUntil(
        () -> cluster.getFrontEnd(gateway).getClock().getTime().millis() >= millis);
  }

  @AfterEach
  void waitUntilClocksAgree() throws IOException {
    long leaderMillis = cluster.getFrontEnd(0).getClock().getTime().millis();
    waitUntilTime(1, leaderMillis);
    waitUntilTime(2, leaderMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writeThatWaitedInADeposedLeaderIsNotRoutedAgain(int gateway) throws IOException {
    AtomicInteger attemptCount =
        delayFirstAttempt(new Outcome.Refused(Outcome.RefusalCause.NOT_LEADER));

    assertProblem(cluster.send(createKeyedPut(gateway, "deposed")), 408, "write_expired");
    assertThat(attemptCount).hasValue(1);
  }

  @Test
  void lateRetryOfTheClientIsNotApplied() throws IOException {
    AtomicInteger attemptCount = delayFirstAttempt(new Outcome.Unknown());
    try (var client = new VaultClient(cluster.clientConfig)) {
      assertThatThrownBy(() -> client.put("late", BODY))
          .isInstanceOf(OutcomeUnknownException.class);
      assertThat(attemptCount).hasValue(1);
      assertThat(client.put("late", BODY).created()).isFalse();
    }
  }

  @Test
  void uploadWithoutAStartTimeExpires() throws IOException {
    long writeCount = cluster.store.countWrites();
    String head =
        "PUT /v1/records/upload HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: 4\r\n\r\n"
            .formatted(cluster.clientConfig.getToken());
    try (Socket socket = cluster.openSocket(1)) {
      socket.getOutputStream().write(head.getBytes(ISO_8859_1));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
      waitUntilTime(1, skipTime(0));
      socket.getOutputStream().write(BODY);

      assertThat(socket.getInputStream().readAllBytes()).asString().contains("write_expired");
    }
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  /** The proxy's second copy may have got 412, and its key may be forgotten by now. */
  @Test
  void delayedUploadOfAProxiedConditionalWriteHasNoEffect() throws IOException {
    waitUntilUntimedWritesAreAdmitted();
    String head =
        "PUT /v1/records/proxied HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nVia: 1.1 proxy\r\nIf-None-Match: *\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: 4\r\n\r\n"
            .formatted(cluster.clientConfig.getToken());
    try (Socket socket = cluster.openSocket(1)) {
      socket.getOutputStream().write(head.getBytes(ISO_8859_1));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
      skipTime(0);
      waitUntilTime(1, skipTime(0));
      socket.getOutputStream().write(BODY);

      assertThat(socket.getInputStream().readAllBytes())
          .asString()
          .contains("HTTP/1.1 504", "write_expired");
    }
    assertThat(cluster.send(cluster.createRequest(1, "/v1/records/proxied")).statusCode())
        .isEqualTo(404);
  }

  @Test
  void startTimeOutlivesARestartOfEachGatewayInTurn() throws IOException {
    HttpRequest.Builder request = createKeyedPut(1, "restarted");
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      cluster.stopGateway(gateway);
      restoreCluster();
    }

    assertThat(cluster.send(request).statusCode()).isEqualTo(201);
  }

  /** A proxy that uses HTTP/1.1 and adds no header. {@link ProxyRetryTest} has the others. */
  @Test
  @ExpectedFailure(issue = "L17", message = "the status of an applied store")
  void plainPutThatAProxyRepeatsIsNotReportedAsRefused() throws IOException {
    assertThat(cluster.send(cluster.createPut(1, "repeated", BODY)).statusCode()).isEqualTo(201);
    cluster.electLeader(-1);

    assertThat(cluster.send(cluster.createPut(2, "repeated", BODY)).statusCode())
        .as("the status of an applied store")
        .isNotEqualTo(503);
  }

  @Test
  void postWithAMethodHeaderIsThatRequest() throws IOException {
    HttpRequest.Builder put = createKeyedPut(1, "tunnelled");
    var post = put.copy().POST(HttpRequest.BodyPublishers.ofByteArray(BODY));
    var delete =
        cluster.createRequest(1, "/v1/records/tunnelled").POST(HttpRequest.BodyPublishers.noBody());

    assertThat(cluster.send(post.header("Vadelma-Method", "PUT")).statusCode()).isEqualTo(201);
    assertThat(cluster.send(put).statusCode()).as("the repetition's status").isEqualTo(201);
    assertThat(cluster.send(delete.header("Vadelma-Method", "DELETE")).statusCode()).isEqualTo(204);
    assertThat(cluster.send(cluster.createRequest(1, "/v1/records/tunnelled")).statusCode())
        .isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, Vadelma-Method, DELETE",
    "POST, Vadelma-Method, GET",
    "PUT, Vadelma-Start-Time, 12",
    "PUT, Vadelma-Request-Id, a b"
  })
  void invalidHeaderIsRefused(String method, String name, String value) throws IOException {
    var request =
        cluster
            .createRequest(1, "/v1/records/invalid")
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Idempotency-Key", "k")
            .header(name, value);

    assertThat(cluster.send(request).statusCode()).isEqualTo(method.equals("POST") ? 405 : 400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/records/absent", "/v1/routing", "/fhir/Patient/1", "/unknown"})
  void responseNamesItsRequest(String path) throws IOException {
    var response = cluster.send(cluster.createRequest(1, path).header("Vadelma-Request-Id", "a-1"));

    assertThat(response.headers().allValues("vadelma-request-id")).containsExactly("a-1");
  }

  /** The copy is byte for byte a new request that reuses the key, which the API allows. */
  @Test
  @ExpectedFailure(issue = "L2", message = "the record after a delayed copy of an older store")
  void keyedWriteWithoutAStartTimeIsNotAppliedAfterItsKeyIsForgotten() throws IOException {
    waitUntilUntimedWritesAreAdmitted();
    var request = cluster.createPut(1, "untimed", BODY).header("Idempotency-Key", "k");
    assertThat(cluster.send(request).statusCode()).isEqualTo(201);
    cluster.send(cluster.createPut(1, "untimed", new byte[] {2}));
    skipTime(0);
    waitUntilTime(1, skipTime(0));
    cluster.store.forgetIdempotencyKeys();
    waitUntilUntimedWritesAreAdmitted();

    cluster.send(request);

    assertThat(cluster.send(cluster.createRequest(1, "/v1/records/untimed")).body())
        .as("the record after a delayed copy of an older store")
        .containsExactly(2);
  }

  /** A gateway counts a request's age from a few seconds before it reads it. */
  private void waitUntilUntimedWritesAreAdmitted() throws IOException {
    var request = cluster.createPut(1, "admitted", BODY).header("Idempotency-Key", "k");
    FakeCluster.waitUntil(() -> cluster.send(request).statusCode() < 300);
  }
}
