package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.Operation;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests without a valid token take nothing that valid requests need. */
class AnonymousRequestTest extends FakeClusterTestBase {
  @Test
  void probesReserveNoBodyMemory() throws IOException {
    String head =
        "GET /livez HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            .formatted(Operation.MAX_BODY_BYTES);
    try (Socket upload = cluster.openSocket(2);
        var streams = new Http2Socket(cluster.openSocket(2), 65_535)) {
      upload.getOutputStream().write(head.getBytes(ISO_8859_1));
      String statusLine = new String(upload.getInputStream().readNBytes(12), ISO_8859_1);
      streams.writeHeaders(1, Http2Socket.createRequest("GET", "/livez"), false);
      streams.writeHeaders(3, Http2Socket.createRequest("GET", "/livez"), true);

      assertThat(streams.readOutcome()).contains("live");
      assertThat(cluster.getReservedBytes(2)).isZero();
      assertThat(statusLine).endsWith("400");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/livez", "/v1/records/a", "/unknown"})
  void http2ClientThatTakesNoResponseIsDisconnected(String path) throws IOException {
    SSLSocket socket = cluster.openSocket(2);
    try (var streams = new Http2Socket(socket, 0)) {
      socket.setSoTimeout(20_000);
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 4000; index++) {
                  streams.writeHeaders(2 * index + 1, Http2Socket.createRequest("GET", path), true);
                }
                streams.readOutcome();
              })
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void http2ClientThatTakesItsResponsesGetsEvery401() throws IOException {
    int requestCount = 1000;
    try (var streams = new Http2Socket(cluster.openSocket(2), 65_535)) {
      for (int index = 0; index < requestCount; index++) {
        streams.writeHeaders(
            2 * index + 1, Http2Socket.createRequest("HEAD", "/v1/records/a"), true);
      }
      for (int index = 0; index < requestCount; index++) {
        assertThat(streams.readOutcome()).isEmpty();
      }
    }
  }

  @Test
  void validRequestSurvivesAnonymousStreamsOnItsConnection() throws IOException {
    try (var proxy = new Http2Socket(cluster.openSocket(2), 0)) {
      Http2Headers put =
          Http2Socket.createRequest("PUT", "/v1/records/proxied")
              .add("authorization", "Bearer " + cluster.clientConfig.getToken());
      proxy.writeHeaders(1, put, false);
      for (int index = 1; index <= 1000; index++) {
        proxy.writeHeaders(2 * index + 1, Http2Socket.createRequest("GET", "/livez"), true);
      }
      assertThat(proxy.readOutcome()).isEqualTo("reset");
      proxy.writeData(1, BODY, true);
      proxy.flush();

      FakeCluster.waitUntil(
          () -> cluster.send(cluster.createRequest(2, "/v1/records/proxied")).statusCode() == 200);
    }
  }

  /** The limit is below the 30 s after which any stalled download is closed. */
  @Test
  @Timeout(value = 25, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void http1ClientThatPipelinesWithoutReadingIsDisconnected() throws IOException {
    byte[] requests = "GET /a HTTP/1.1\r\n\r\n".repeat(1000).getBytes(ISO_8859_1);
    try (Socket socket = cluster.openSocket(2)) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  socket.getOutputStream().write(requests);
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void headWithThousandsOfFieldsIsRefused() throws IOException {
    try (Socket socket = cluster.openSocket(2)) {
      String head = "GET /livez HTTP/1.0\r\n" + "a:\r\n".repeat(2000) + "\r\n";
      socket.getOutputStream().write(head.getBytes(ISO_8859_1));
      assertThat(socket.getInputStream().readNBytes(12)).asString(ISO_8859_1).endsWith("400");
    }
  }

  @Test
  void denialsAreCountedInAFewAuditEvents() throws IOException {
    int requestCount = 3000;
    List<String> paths = List.of("/v1/records/a", "/v1/status", "/v1/admin/keys");
    for (int index = 0; index < requestCount; index++) {
      var request = cluster.createRequest(1, paths.get(index % paths.size()));
      assertThat(cluster.send(request.setHeader("Authorization", "Bearer x")).statusCode())
          .isEqualTo(401);
    }
    cluster.send(cluster.createPut(1, "audited", BODY));
    cluster.stopGateway(1);

    List<AuditEvent> events = readAuditLog(1);
    assertThat(events.size()).isLessThan(100);
    assertThat(events)
        .anyMatch(event -> event.actor().caller().equals("admin") && event.status() == 201);
    assertThat(events).anyMatch(event -> event.status() == 401 && event.id().equals("a"));
    assertThat(events.stream().mapToLong(AnonymousRequestTest::countDenials).sum())
        .isEqualTo(requestCount);
  }

  private static long countDenials(AuditEvent event) {
    if (event.action() == AuditEvent.Action.UNAUTHENTICATED) {
      return event.version();
    }
    return event.status() == 401 ? 1 : 0;
  }
}
