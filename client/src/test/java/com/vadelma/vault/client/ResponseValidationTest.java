package com.vadelma.vault.client;

import static com.vadelma.vault.client.RawHttpServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseValidationTest extends RawHttpTestBase {
  @ParameterizedTest
  @ValueSource(ints = {100, 102, 103})
  void interimResponseIsSkipped(int status) {
    server.handler =
        request -> {
          String response = formatResponse(200, "", request.path());
          return "HTTP/1.1 %d Interim\r\n\r\n".formatted(status).repeat(2)
              + (request.method().equals("HEAD") ? response.replace(request.path(), "") : response);
        };

    for (String id : List.of("a", "b", "c")) {
      assertThat(client.get(id).orElseThrow().body()).asString().isEqualTo("/v1/records/" + id);
      assertThat(client.getEtag(id)).hasValue("\"7\"");
    }
  }

  @Test
  void responseToAnEarlierRequestIsRejected() {
    server.handler =
        _ ->
            formatResponse(
                200,
                "Vadelma-Request-Id: %s\r\n"
                    .formatted(server.requests.getFirst().headers().get("Vadelma-Request-Id")),
                "a");
    assertThat(client.get("a")).isPresent();

    assertThatThrownBy(() -> client.get("b"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("another request");
    assertThatThrownBy(() -> client.put("a", BODY)).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> client.openStream("/v1/records/b")).isInstanceOf(IOException.class);
  }

  @Test
  void recordThatEndsOnlyWithItsConnectionIsRejected() {
    server.handler =
        _ -> formatResponse(200, "", "a").replace("Content-Length: 1", "Connection: close");

    assertThatThrownBy(() -> client.get("a")).isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> client.openStream("/v1/records/a")).isInstanceOf(IOException.class);
  }

  /** An HTTP/2 stream can end with its headers, whatever their Content-Length. */
  @Test
  void bodyShorterThanContentLengthFailsTheAttempt() {
    var exchange = new Exchange(ApiRequest.forRecord("GET", "a"), 0);
    exchange.receiveHeaders(200, name -> name.equals("content-length") ? "5" : null);
    exchange.completeAttempt();

    assertThatThrownBy(exchange.result::join).hasCauseInstanceOf(RefusedException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"/v1/records/a", "/v1/envelopes/a", "/fhir/Patient/a", "/fhir/t1/Patient/a"})
  void successOfAProxyIsRejected(String path) {
    server.handler = _ -> "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";

    assertThatThrownBy(() -> client.call(ApiRequest.of("PUT", path)))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> client.openStream(path)).isInstanceOf(IOException.class);
  }
}
