package com.vadelma.vault.client;

import static com.vadelma.vault.client.RawHttpServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    CompletableFuture<?> fetch = sendUnansweredFetch();
    client.getIoExecutors().getFirst().execute(client::close);

    assertThatThrownBy(() -> fetch.get(30, TimeUnit.SECONDS))
        .hasCauseInstanceOf(RefusedException.class);
  }

  @Test
  void closeEndsCallsOnReplacedConnections() {
    CompletableFuture<?> fetch = sendUnansweredFetch();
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

  private CompletableFuture<?> sendUnansweredFetch() {
    var arrival = new CompletableFuture<Boolean>();
    server.handler =
        _ -> {
          arrival.complete(true);
          return "";
        };
    CompletableFuture<?> fetch = client.getAsync("a");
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
