package com.vadelma.vault.client;

import static com.vadelma.vault.client.RawHttpServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ClientCallTest extends RawHttpTestBase {
  @Test
  void spacesAroundHeaderValuesAreRemoved() {
    client
        .withEndUser(" aino")
        .put(
            "a",
            BODY,
            WriteOptions.ifMatch(" \"7\"").withIdempotencyKey("k ").withMediaType(" a/b"));

    assertThat(server.requests.getLast().headers())
        .containsEntry("Vadelma-End-User", "aino")
        .containsEntry("If-Match", "\"7\"")
        .containsEntry("Idempotency-Key", "k")
        .containsEntry("Content-Type", "a/b");
  }

  @Test
  void invalidHeaderNameOrMethodIsRejected() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ApiRequest.of("GET", "/").withHeader("a:b", "c"));
    assertThatIllegalArgumentException().isThrownBy(() -> ApiRequest.of("", "/"));
  }

  @Test
  void missingEtagIsRejected() {
    assertThatIllegalArgumentException().isThrownBy(() -> WriteOptions.ifMatch(null));
    assertThatIllegalArgumentException().isThrownBy(() -> WriteOptions.ifMatch(""));
  }

  @Test
  void closeOnAnIoThreadEndsUnfinishedCalls() {
    CompletableFuture<?> fetch = sendUnansweredRequest(() -> client.getAsync("a"));
    client.getIoExecutors().getFirst().execute(client::close);

    assertThatThrownBy(() -> fetch.get(30, TimeUnit.SECONDS))
        .hasCauseInstanceOf(RefusedException.class);
  }

  @Test
  void closeAfterReopeningEndsUnfinishedCalls() {
    CompletableFuture<?> fetch = sendUnansweredRequest(() -> client.getAsync("a"));
    client
        .getIoExecutors()
        .getFirst()
        .execute(
            () -> {
              client.reopenConnections();
              client.close();
            });

    assertThatThrownBy(() -> fetch.get(30, TimeUnit.SECONDS))
        .hasCauseInstanceOf(RefusedException.class);
  }

  /** Keeps the I/O threads running, because their shutdown usually closes all channels too. */
  @Test
  void closeEndsCallsOnReplacedConnections() throws IOException {
    var config = server.config.setAttemptTimeout(Duration.ofMinutes(1));
    try (var transport = new Transport(config, VaultClient.readTrust(config.getCaFile()))) {
      CompletableFuture<?> attempt =
          sendUnansweredRequest(
              () -> transport.sendAttempt(0, new Exchange(ApiRequest.of("GET", "/a"), 0)));
      transport.forEachPool(ConnectionPool::reopenConnections);
      transport.forEachPool(ConnectionPool::close);

      assertThatThrownBy(() -> attempt.get(30, TimeUnit.SECONDS))
          .hasCauseInstanceOf(RefusedException.class);
    }
  }

  private CompletableFuture<?> sendUnansweredRequest(Supplier<CompletableFuture<?>> sender) {
    var arrival = new CompletableFuture<Boolean>();
    server.handler =
        request -> {
          // Ignores the client's own requests, such as the one for the routing table.
          if (request.path().endsWith("/a")) {
            arrival.complete(true);
          }
          return "";
        };
    CompletableFuture<?> fetch = sender.get();
    arrival.join();
    return fetch;
  }

  @Test
  void getAllNamesTheOversizedRecordThatIsRefused() {
    String batch = "{\"records\":[{\"id\":\"a\",\"status\":404},{\"id\":\"b\",\"status\":413}]}";
    server.handler =
        request ->
            request.method().equals("POST")
                ? formatResponse(200, "", batch)
                : formatResponse(503, "", "");

    assertThatThrownBy(() -> client.getAll(List.of("a", "b")))
        .hasMessageStartingWith("ids[1]")
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.getRecordId()).hasValue("b"));
  }
}
