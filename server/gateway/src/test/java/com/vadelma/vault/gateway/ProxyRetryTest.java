package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends what nginx sends by default if the first gateway fails before its response. */
class ProxyRetryTest extends FakeClusterTestBase {
  /** Returns the status. {@code head} is the request line and any headers. */
  private int sendRequest(int gateway, String head, String body) throws IOException {
    return sendRequest(gateway, head, body, cluster.clientConfig.getToken());
  }

  private int sendRequest(int gateway, String head, String body, String token) throws IOException {
    try (Socket socket = cluster.openSocket(gateway)) {
      String request =
          "%s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(head, token, body.length(), body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return Integer.parseInt(readHead(socket).substring(9, 12));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, HTTP/1.0, Accept: */*, 504",
    "DELETE, HTTP/1.0, Accept: */*, 504",
    "PUT, HTTP/1.0, Idempotency-Key: k, 504",
    "PUT, HTTP/1.1, X-Forwarded-For: 192.0.2.1, 504",
    "PUT, HTTP/1.1, Via: 1.1 proxy, 504",
    "PUT, HTTP/1.1, Accept: */*, 503",
    "POST, HTTP/1.0, Vadelma-Method: PUT, 503",
    "GET, HTTP/1.0, Accept: */*, 503"
  })
  void onlyAWriteThatAProxyMayHaveRepeatedIsUnknown(
      String method, String version, String header, int status) throws IOException {
    cluster.store.outcomeEditor =
        _ -> new Outcome.Refused(Outcome.RefusalCause.PROVIDER_UNAVAILABLE);

    String head = "%s /v1/records/outage %s\r\n%s".formatted(method, version, header);
    assertThat(sendRequest(2, head, "")).isEqualTo(status);
  }

  @Test
  void copyOfAConditionalWriteIsUnknownAndHasNoEffect() throws IOException {
    String head = "PUT /v1/records/created HTTP/1.0\r\nIf-None-Match: *";
    assertThat(sendRequest(1, head, "first")).isEqualTo(201);

    assertThat(sendRequest(2, head, "first")).as("the status of a copy").isEqualTo(504);
    assertThat(sendRequest(2, head, "other")).as("the status of another body").isEqualTo(412);
    cluster.send(cluster.createRequest(1, "/v1/records/created").DELETE());
    assertThat(sendRequest(2, head, "first")).as("the status of a delayed copy").isEqualTo(504);
    assertThat(cluster.send(cluster.createRequest(1, "/v1/records/created")).statusCode())
        .isEqualTo(404);
    assertThat(sendRequest(2, head + "\r\nIdempotency-Key: new", "first")).isEqualTo(201);
  }

  @Test
  void refusalThatBecomes504IsAuditedAsTheRefusal() throws IOException {
    String head = "PUT /v1/records/audited HTTP/1.0\r\nIf-None-Match: *";
    assertThat(sendRequest(1, head, "first")).isEqualTo(201);
    assertThat(sendRequest(2, head, "first")).isEqualTo(504);
    cluster.store.outcomeEditor =
        _ -> new Outcome.Refused(Outcome.RefusalCause.PROVIDER_UNAVAILABLE);
    assertThat(sendRequest(2, head, "second")).isEqualTo(504);
    cluster.store.outcomeEditor = _ -> new Outcome.Unknown();
    assertThat(sendRequest(2, "PUT /v1/records/audited HTTP/1.0", "third")).isEqualTo(504);
    cluster.stopGateway(2);

    assertThat(readAuditLog(2))
        .filteredOn(event -> event.id().equals("audited"))
        .map(AuditEvent::status)
        .isEqualTo(List.of(422, 503, 504));
  }

  /** The copy is byte for byte a new request that stores the first body again. */
  @Test
  @ExpectedFailure(issue = "L17", message = "the record after a copy of an older store")
  void copyOfAnUnconditionalWriteHasNoEffect() throws IOException {
    String head = "PUT /v1/records/copied HTTP/1.0";
    assertThat(sendRequest(1, head, "first")).isEqualTo(201);
    assertThat(cluster.send(cluster.createPut(0, "copied", BODY)).statusCode()).isEqualTo(200);

    sendRequest(2, head, "first");

    assertThat(cluster.send(cluster.createRequest(0, "/v1/records/copied")).body())
        .as("the record after a copy of an older store")
        .isEqualTo(BODY);
  }

  /** The copy is byte for byte a first request, and a gateway without a quorum knows no key. */
  @Test
  @ExpectedFailure(issue = "L17", message = "the status of a repeated POST that was applied")
  void copyOfAPostIsNotReportedAsRefused() throws IOException {
    String head =
        "POST /v1/records/posted HTTP/1.1\r\nVadelma-Method: PUT\r\nIdempotency-Key: posted"
            + "\r\nX-Forwarded-For: 192.0.2.1";
    assertThat(sendRequest(1, head, "first")).isEqualTo(201);
    cluster.store.outcomeEditor =
        _ -> new Outcome.Refused(Outcome.RefusalCause.PROVIDER_UNAVAILABLE);

    assertThat(sendRequest(2, head, "first"))
        .as("the status of a repeated POST that was applied")
        .isNotEqualTo(503);
  }

  /** The copy is byte for byte a new request with a revoked token, which must get 401. */
  @Test
  @ExpectedFailure(issue = "L17", message = "the status of an applied store")
  void copyWhoseTokenIsRevokedIsNotReportedAsRefused() throws IOException {
    String token = issueToken("{'name':'proxied','rights':['WRITE']}");
    String head = "PUT /v1/records/revoked HTTP/1.0";
    assertThat(sendRequest(1, head, "first", token)).isEqualTo(201);
    var revocation = cluster.createRequest(0, "/v1/admin/credentials/proxied").DELETE();
    assertThat(cluster.send(revocation).statusCode()).isEqualTo(204);

    assertThat(sendRequest(2, head, "first", token))
        .as("the status of an applied store")
        .isNotEqualTo(401);
  }
}
