package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.http.HttpTimers;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client with a valid token holds bounded memory, and little time of the event loops. */
class ClientLimitsTest extends FakeClusterTestBase {
  /** The timeout is below the 30 s after which any stalled download is reset. */
  @ParameterizedTest
  @ValueSource(strings = {"/v1/records/a", "/livez"})
  void unreadResponsesWithLargeHeadsAreReset(String path) throws IOException {
    Http2Headers request = createGet(path).add("if-none-match", "x".repeat(12_000));
    var socket = cluster.openSocket(2);
    try (var streams = new Http2Socket(socket, 0)) {
      socket.setSoTimeout(20_000);
      for (int index = 0; index < 1300; index++) {
        streams.writeHeaders(2 * index + 1, request, true);
      }
      assertThat(streams.readOutcome()).isEqualTo("reset");
    }
  }

  @Test
  void largeHeadOfAnAdmittedRequestIsCharged() throws IOException {
    try (var streams = new Http2Socket(cluster.openSocket(2), 0)) {
      streams.writeHeaders(
          1, createGet("/v1/records/a").add("content-type", "x".repeat(12_000)), true);
      streams.writeHeaders(3, Http2Socket.createRequest("HEAD", "/livez"), true);
      assertThat(streams.readOutcome()).isEmpty();
      assertThat(cluster.getReservedBytes(2)).isGreaterThan(12_000);
    }
  }

  @Test
  void http2ConnectionOutlastsTheSlowReadingOfItsLastResponse() throws IOException {
    cluster.send(cluster.createPut(0, "slow", createBody(1 << 20)));
    try (var streams = new Http2Socket(cluster.openSocket(2), 2 << 20)) {
      streams.enlargeConnectionWindow(2 << 20);
      streams.writeHeaders(1, createGet("/v1/records/slow"), true);
      streams.readOutcome();
      HttpTimers.advanceSeconds(cluster.getFrontEnd(2).getHttpServer(), 121);
      streams.writeHeaders(3, createGet("/livez"), true);
      assertThat(streams.readOutcome()).contains("live");
    }
  }

  private Http2Headers createGet(String path) {
    return Http2Socket.createRequest("GET", path)
        .add("authorization", "Bearer " + cluster.clientConfig.getToken());
  }
}
