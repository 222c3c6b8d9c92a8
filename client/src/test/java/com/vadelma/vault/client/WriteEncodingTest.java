package com.vadelma.vault.client;

import static com.vadelma.vault.client.RawHttpServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class WriteEncodingTest extends RawHttpTestBase {
  private static final String EXPIRED_PROBLEM = "{\"type\":\"urn:vadelma:problem:write_expired\"}";

  /** Answers with {@code statuses} in turn. The clock id of each response is its index. */
  private void respondInTurn(int... statuses) {
    server.handler =
        _ -> {
          int index = server.requests.size() - 1;
          return formatResponse(
              statuses[index],
              "Content-Type: application/problem+json\r\nVadelma-Time: %d-1000\r\n"
                  .formatted(index),
              statuses[index] == 408 ? EXPIRED_PROBLEM : "");
        };
  }

  private List<String> listStartClockIds() {
    return server.requests.stream()
        .skip(1)
        .map(
            request ->
                request.headers().getOrDefault("Vadelma-Start-Time", "none").replaceAll("-.*", ""))
        .toList();
  }

  @Test
  void startTimeIsFixedByTheFirstUnknownAttempt() {
    respondInTurn(200, 503, 504, 503, 408, 201);

    assertThatThrownBy(() -> retryingClient.put("a", BODY))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(listStartClockIds()).containsExactly("0", "1", "1", "1");
  }

  @Test
  void outdatedTimeEstimateIsRenewedWithoutARetry() {
    respondInTurn(200, 408, 201);

    assertThat(client.put("a", BODY, WriteOptions.UNCONDITIONAL.withIdempotencyKey("k")).created())
        .isTrue();
    assertThat(listStartClockIds()).containsExactly("0", "1");
  }

  @Test
  void writesUseAMethodThatProxiesDoNotRepeat() {
    respondInTurn(200, 201, 204);
    client.put("a", BODY);
    client.delete("a");

    assertThat(server.requests)
        .map(request -> request.method() + " " + request.headers().get("Vadelma-Method"))
        .containsExactly("GET null", "POST PUT", "POST DELETE");
  }

  @Test
  void gatewayOfAnEarlierReleaseGetsThePlainMethod() {
    respondInTurn(200, 405, 201);

    assertThat(client.put("a", BODY).created()).isTrue();
    assertThat(server.requests)
        .map(RawHttpServer.Request::method)
        .containsExactly("GET", "POST", "PUT");
  }
}
