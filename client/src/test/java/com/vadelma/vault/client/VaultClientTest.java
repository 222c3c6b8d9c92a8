package com.vadelma.vault.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.X509Bundle;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.SocketException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class VaultClientTest {
  private static final byte[] BODY = {1, 2, 3};

  @TempDir Path directory;
  private X509Bundle authority;
  private MockGateway gateway;
  private VaultClient client;

  @BeforeEach
  void startGateway() throws Exception {
    authority = MockGateway.createAuthority();
    Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM());
    gateway = new MockGateway(authority);
  }

  @AfterEach
  void stopGateway() {
    client.close();
    gateway.close();
  }

  @Test
  void retriesCarryOneIdempotencyKeyAndOtherStoresAnother() throws IOException {
    openClient(config -> config, gateway);
    gateway.respondInTurn(504, 0, 503, 201);
    assertThat(client.put("a", BODY)).isEqualTo(new StoreResult("\"7\"", true));
    client.put("a", BODY);

    var keys = gateway.listHeaderValues("Idempotency-Key");
    assertThat(keys).hasSize(5).doesNotContainNull();
    assertThat(keys.subList(0, 4)).containsOnly(keys.getFirst()).doesNotContain(keys.getLast());
  }

  @ParameterizedTest
  @CsvSource({
    "403, RefusedException",
    "415, RefusedException",
    "429, RefusedException",
    "503, RefusedException",
    "412, PreconditionFailedException",
    "500, OutcomeUnknownException",
    "504, OutcomeUnknownException",
    "0, OutcomeUnknownException"
  })
  void withoutRetriesEachAnswerIsReportedAsIs(int status, String expectedType) throws IOException {
    openClient(ClientConfig::disableRetries, gateway);
    gateway.respondInTurn(status, 201);
    assertThatThrownBy(() -> client.put("a", BODY))
        .isInstanceOfSatisfying(
            VaultException.class,
            failure -> {
              assertThat(failure.getClass().getSimpleName()).isEqualTo(expectedType);
              assertThat(failure.getStatus()).isEqualTo(status);
            });
    assertThat(gateway.listHeaderValues("Idempotency-Key")).hasSize(1).containsOnlyNulls();
  }

  @Test
  void refusalAfterAnUnknownAttemptStaysUnknown() throws IOException {
    openClient(config -> config, gateway);
    gateway.respondInTurn(504, 503, 401);
    assertThatThrownBy(() -> client.delete("a")).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void failedFetchIsRefusedAndNeverAbsent() throws IOException {
    openClient(config -> config.setRetryTimeout(Duration.ofMillis(300)), gateway);
    gateway.respondInTurn(0, 503);
    assertThatThrownBy(() -> client.get("a")).isInstanceOf(RefusedException.class);
    gateway.respondInTurn(404);
    assertThat(client.get("a")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 204, 304, 400, 404, 412, 503})
  void statusOfAProxyIsNeitherAnAnswerNorProofOfNoEffect(int status) throws IOException {
    openClient(ClientConfig::disableRetries, gateway);
    gateway.handler = exchange -> MockGateway.respondAsProxy(exchange, status, "");

    assertThatThrownBy(() -> client.get("a"))
        .isExactlyInstanceOf(RefusedException.class)
        .hasMessageContaining("not a gateway's answer");
    assertThatThrownBy(() -> client.getEtag("a")).isExactlyInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client.getAll(List.of("a")))
        .isExactlyInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client.refresh("a", new StoredRecord(BODY, "\"7\"")))
        .isExactlyInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client.put("a", BODY)).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> client.delete("a")).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void unknownPathAtAGatewayIsNotAnAbsentRecord() throws IOException {
    openClient(config -> config, gateway);
    gateway.handler =
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
          boolean isHead = exchange.getRequestMethod().equals("HEAD");
          MockGateway.respondAsProxy(
              exchange, 404, isHead ? "" : "{\"type\":\"urn:vadelma:problem:unknown_path\"}");
        };

    assertThatThrownBy(() -> client.get("a")).isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client.getEtag("a")).isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client.getAll(List.of("a"))).isInstanceOf(RefusedException.class);
  }

  @Test
  void failsOverFromAProxyWithoutARoute() throws Exception {
    try (var proxy = new MockGateway(authority)) {
      proxy.handler = exchange -> MockGateway.respondAsProxy(exchange, 404, "no route");
      gateway.respondInTurn(200);
      openClient(config -> config, proxy, gateway);

      for (int index = 0; index < 30; index++) {
        assertThat(client.get("record" + index)).isPresent();
      }
    }
  }

  @Test
  void steadyDownloadOutlastsTheAttemptTimeout() throws IOException {
    openClient(config -> config.disableRetries().setAttemptTimeout(Duration.ofSeconds(3)), gateway);
    byte[] chunk = new byte[64 << 10];
    int chunkCount = 40;
    gateway.handler =
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "\"7\"");
          exchange.getResponseHeaders().add("Vadelma-Shard", "1");
          exchange.sendResponseHeaders(200, chunkCount * chunk.length);
          for (int index = 0; index < chunkCount; index++) {
            exchange.getResponseBody().write(chunk);
            new CompletableFuture<Void>()
                .completeOnTimeout(null, 100, TimeUnit.MILLISECONDS)
                .join();
          }
          exchange.close();
        };

    assertThat(client.get("a").orElseThrow().body()).hasSize(chunkCount * chunk.length);
  }

  @Test
  void unansweredStoreTimesOutAsUnknownAndTheClientRecovers() throws IOException {
    openClient(config -> config.disableRetries().setAttemptTimeout(Duration.ofSeconds(3)), gateway);
    gateway.handler = _ -> {};
    assertThatThrownBy(() -> client.put("a", BODY))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("timeout");
    gateway.respondInTurn(200);
    assertThat(client.put("a", BODY).created()).isFalse();
  }

  @Test
  void largeStoreAndRetriedFetchGetALongerTimeout() throws IOException {
    openClient(config -> config.setAttemptTimeout(Duration.ofSeconds(3)), gateway);
    gateway.handler =
        exchange -> {
          new CompletableFuture<Void>().completeOnTimeout(null, 4, TimeUnit.SECONDS).join();
          MockGateway.respond(exchange, 200, "slow");
        };

    var store = client.putAsync("a", new byte[RecordLimits.MAX_BODY_BYTES]);
    assertThat(client.get("a").orElseThrow().body()).asString().isEqualTo("slow");
    assertThat(store.join().created()).isFalse();
  }

  @Test
  void untrustedGatewayReceivesNoRequest() throws Exception {
    Files.writeString(
        directory.resolve("ca.pem"), MockGateway.createAuthority().getCertificatePEM());
    openClient(ClientConfig::disableRetries, gateway);
    assertThatThrownBy(() -> client.put("a", BODY))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("CA file");
    assertThat(gateway.recordRequests).isEmpty();
  }

  @Test
  void failsOverFromAGatewayThatDropsConnections() throws Exception {
    try (var broken = new MockGateway(authority)) {
      broken.respondInTurn(0);
      openClient(config -> config, broken, gateway);
      for (int index = 0; index < 20; index++) {
        client.put("record" + index, BODY);
      }
      assertThat(gateway.recordRequests).hasSize(20);
    }
  }

  @Test
  void failsOverFromASilentGatewayWithoutTheAttemptTimeout() throws Exception {
    try (var silent = new MockGateway(authority)) {
      silent.handler = _ -> {};
      silent.probeHandler = _ -> {};
      openClient(config -> config.setAttemptTimeout(Duration.ofHours(1)), silent, gateway);
      List<CompletableFuture<StoreResult>> stores =
          IntStream.range(0, 40)
              .mapToObj(index -> client.putAsync("record" + index, BODY))
              .toList();
      assertThat(stores).allMatch(store -> store.join().created());
    }
  }

  @Test
  void slowRequestIsNotRepeatedWhileItsGatewayAnswersProbes() throws Exception {
    try (var other = new MockGateway(authority)) {
      openClient(config -> config.setThreadCount(1).setConnectionsPerGateway(1), other, gateway);
      client.put("warm-up", BODY);
      var attemptCount = new AtomicInteger();
      gateway.handler =
          exchange -> {
            attemptCount.incrementAndGet();
            new CompletableFuture<Void>().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
            MockGateway.respond(exchange, 201, "");
          };
      other.handler = gateway.handler;
      client.put("a", BODY);
      assertThat(attemptCount).hasValue(1);
    }
  }

  @Test
  void routesAKnownIdToItsShardLeader() throws Exception {
    assertRoutesToLeader("{\"leaders\": [null, \"URL\"]}", "a");
  }

  /** The mock's header names shard 1, so only the key leads to shard 2. */
  @Test
  void computesTheShardFromTheRoutingKey() throws Exception {
    assertRoutesToLeader(
        "{\"leaders\": [null, null, \"URL\"], \"routing_key\": \"" + "07".repeat(32) + "\"}",
        "Patient/Mäki +8");
  }

  /** The hash of this id is 2 modulo 3, 3 modulo 5, and 5 modulo 9. */
  @Test
  void routesToTheChildWhoseClassHasTheHash() throws Exception {
    assertRoutesToLeader(
        """
        {"leaders": [null, null, null, null, "URL"], "routing_key": "%s", "children": [
          {"shard": 3, "parent": 2, "residue": 8, "modulus": 9},
          {"shard": 4, "parent": 2, "residue": 5, "modulus": 9}]}
        """
            .formatted("07".repeat(32)),
        "Patient/Mäki +8");
  }

  @Test
  void shardFunctionNeedsTheRoutingKey() throws Exception {
    openClient(ClientConfig::disableRetries, gateway);
    gateway.routing = "{\"leaders\": [null, null, null]}";
    assertThat(client.fetchShardFunction().applyAsInt("Patient/Mäki +8")).isEqualTo(-1);

    gateway.routing =
        "{\"leaders\": [null, null, null], \"routing_key\": \"" + "07".repeat(32) + "\"}";
    assertThat(client.fetchShardFunction().applyAsInt("Patient/Mäki +8")).isEqualTo(2);
  }

  private void assertRoutesToLeader(String routing, String id) throws Exception {
    try (var leader = new MockGateway(authority)) {
      openClientAndLearnLeader(leader, routing, id);

      assertThat(gateway.recordRequests).isEmpty();
    }
  }

  private void openClientAndLearnLeader(MockGateway leader, String routing, String id)
      throws IOException {
    gateway.routing = routing.replace("URL", leader.getUrl().toString());
    leader.routing = gateway.routing;
    openClient(
        config -> config.disableRetries().setAttemptTimeout(Duration.ofHours(1)), gateway, leader);

    // Random choices reach 40 in a row once in a trillion times; the test's timeout bounds this.
    while (leader.recordRequests.size() < 40) {
      client.put(id, BODY);
      if (!gateway.recordRequests.isEmpty()) {
        gateway.recordRequests.clear();
        leader.recordRequests.clear();
      }
    }
  }

  @Test
  void callWithoutRetriesMovesFromAGatewayThatRefusesConnections() throws Exception {
    var stopped = new MockGateway(authority);
    stopped.close();
    openClient(ClientConfig::disableRetries, gateway, stopped);
    for (int index = 0; index < 40; index++) {
      client.put("record" + index, BODY);
    }

    assertThat(gateway.recordRequests).hasSize(40);
  }

  @Test
  void leaderWhoseProbeIsRefusedIsAvoided() throws Exception {
    try (var leader = new MockGateway(authority)) {
      openClientAndLearnLeader(leader, "{\"leaders\": [null, \"URL\"]}", "a");
      leader.probeHandler = exchange -> MockGateway.respond(exchange, 503, "");

      // The test's timeout bounds this.
      while (gateway.recordRequests.isEmpty()) {
        assertThat(client.put("a", BODY).created()).isTrue();
      }
    }
  }

  @Test
  void callWithoutRetriesFailsOnceItsSilentLeaderIsReplaced() throws Exception {
    try (var leader = new MockGateway(authority)) {
      String routing = "{\"leaders\": [null, \"URL\"]}";
      openClientAndLearnLeader(leader, routing, "a");
      leader.handler =
          _ -> {
            leader.probeHandler = _ -> {};
            gateway.routing = routing.replace("URL", gateway.getUrl().toString());
          };

      assertThatThrownBy(
              () -> {
                // A slow mock is avoided for a moment, so the first store may go elsewhere.
                while (true) {
                  client.put("a", BODY);
                }
              })
          .isInstanceOf(OutcomeUnknownException.class)
          .hasMessageContaining("silent");
    }
  }

  @Test
  void fullQueueRefusesAndCloseEndsWaitingOperations() throws Exception {
    openClient(
        config ->
            config
                .disableRetries()
                .setThreadCount(1)
                .setConnectionsPerGateway(1)
                .setMaxQueuedRequests(1),
        gateway);
    var arrivals = new Semaphore(0);
    gateway.handler = _ -> arrivals.release();
    CompletableFuture<?> sent = client.putAsync("a", BODY);
    arrivals.acquire();
    CompletableFuture<?> queued = client.putAsync("b", BODY);
    assertThatThrownBy(() -> client.put("c", BODY)).hasMessageContaining("maxQueuedRequests");

    client.close();
    assertThatThrownBy(sent::join).hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(queued::join).hasCauseInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client.get("a")).isInstanceOf(RefusedException.class);
  }

  @Test
  void retriesBeyondTheBudgetWaitForRetryAfter() throws IOException {
    openClient(config -> config.setConnectionsPerGateway(16), gateway);
    gateway.handler =
        exchange -> {
          exchange.getResponseHeaders().add("Retry-After", "3600");
          MockGateway.respond(exchange, 503, "");
        };
    int callCount = 500;
    long startNanos = System.nanoTime();

    var calls = IntStream.range(0, callCount).mapToObj(_ -> client.getAsync("a")).toList();

    calls.forEach(
        call -> assertThatThrownBy(call::join).hasCauseInstanceOf(RefusedException.class));
    double budgetSeconds = 1 + (System.nanoTime() - startNanos) / 1e9;
    assertThat(gateway.recordRequests.size() - callCount)
        .isBetween(1, (int) (budgetSeconds * RetryBudget.RETRIES_PER_SECOND));
  }

  @Test
  void closeEndsTheConnectionOfAnUnansweredProbe() throws Exception {
    try (var listener =
        MockGateway.createSslContext(authority)
            .getServerSocketFactory()
            .createServerSocket(0, 8, InetAddress.getByName("127.0.0.1"))) {
      var urls =
          List.of(gateway.getUrl(), URI.create("https://127.0.0.1:" + listener.getLocalPort()));
      client =
          new VaultClient(
              new ClientConfig(urls, directory.resolve("ca.pem"), "token")
                  .setAttemptTimeout(Duration.ofHours(1)));
      try (var probe = listener.accept()) {
        probe.setSoTimeout(30_000);
        var reader =
            new BufferedReader(
                new InputStreamReader(probe.getInputStream(), StandardCharsets.US_ASCII));
        assertThat(reader.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst())
            .startsWith("GET /v1/routing");

        client.close();

        assertThat(isClosedByPeer(reader)).isTrue();
      }
    }
  }

  /** TCP resets a connection that is closed with unread input, such as a TLS session ticket. */
  private static boolean isClosedByPeer(BufferedReader reader) throws IOException {
    try {
      return reader.read() < 0;
    } catch (SocketException e) {
      return "Connection reset".equals(e.getMessage());
    }
  }

  @Test
  void invalidArgumentsAreRejectedBeforeSending() throws IOException {
    openClient(config -> config, gateway);
    for (String id : new String[] {"", "x".repeat(257), "ä".repeat(129), "\ud800"}) {
      assertThatIllegalArgumentException().isThrownBy(() -> client.get(id));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.put("a", new byte[RecordLimits.MAX_BODY_BYTES + 1]));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.delete("a", WriteOptions.ifMatch("\"1\"\r\nX: y")));
    assertThat(gateway.recordRequests).isEmpty();
  }

  @Test
  void randomIdsSurvivePercentEncoding() throws IOException {
    openClient(config -> config, gateway);
    var random = new Random(1);
    for (int count = 0; count < 2000; count++) {
      int[] codePoints =
          random.ints(1 + random.nextInt(30), 0, count % 2 == 0 ? 128 : 0xd800).toArray();
      String id = new String(codePoints, 0, codePoints.length);
      assertThat(URI.create(ApiRequest.forRecord("GET", id).path()).getPath())
          .isEqualTo("/v1/records/" + id);
    }
  }

  private void openClient(UnaryOperator<ClientConfig> customizer, MockGateway... gateways)
      throws IOException {
    var urls = Arrays.stream(gateways).map(MockGateway::getUrl).toList();
    client =
        new VaultClient(
            customizer.apply(new ClientConfig(urls, directory.resolve("ca.pem"), "token")));
  }
}
