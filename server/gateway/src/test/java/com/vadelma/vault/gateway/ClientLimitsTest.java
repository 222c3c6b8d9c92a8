package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.http.HttpTimers;
import com.vadelma.vault.gateway.routing.MemoryBudget;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  @Test
  void largeBatchReplyLeavesTheMemoryOfSmallBodies() throws IOException {
    cluster.send(cluster.createPut(0, "r", createBody(8000)));
    try (var streams = new Http2Socket(cluster.openSocket(2), 0)) {
      streams.writeHeaders(1, createGet("/v1/batch/get").method("POST"), false);
      streams.writeData(1, Json.toBytes(Map.of("ids", Collections.nCopies(1000, "r"))), true);
      streams.flush();
      FakeCluster.waitUntil(() -> cluster.getReservedBytes(2) > 10_000_000);

      MemoryBudget budget = cluster.getBudget(2);
      int bodyCount = 0;
      while (budget.tryReserve(60_000)) {
        bodyCount++;
      }
      IntStream.range(0, bodyCount).forEach(_ -> budget.releaseBytes(60_000));
      assertThat(bodyCount * 60_000).isGreaterThan(budget.getSmallPoolBytes() / 10 * 9);
    }
  }

  @Test
  void pollsOfTheRoutingTableTakeNothingFromTheRateLimit() throws IOException {
    String authorization =
        "Bearer " + issueToken("{'name':'idle','rights':['READ'],'requests_per_second':1}");
    for (int count = 0; count < 20; count++) {
      var request =
          cluster.createRequest(1, "/v1/routing").setHeader("Authorization", authorization);
      assertThat(cluster.send(request).statusCode()).isEqualTo(200);
    }
    var fetch =
        cluster.createRequest(1, "/v1/records/absent").setHeader("Authorization", authorization);
    assertProblem(cluster.send(fetch), 404, "record_not_found");
  }

  @Test
  void unreadFhirRepresentationsHoldLittleMoreThanTheirReservations() throws IOException {
    String members =
        IntStream.range(0, 1500).mapToObj("\"%d\":0"::formatted).collect(Collectors.joining(","));
    byte[] body = ("{\"resourceType\":\"Basic\",\"id\":\"1\"," + members + "}").getBytes(UTF_8);
    long initialBytes = measureLiveHeapBytes();
    long writeCount = cluster.store.countWrites();
    try (var streams = new Http2Socket(cluster.openSocket(0), 0)) {
      for (int index = 0; index < 300; index++) {
        streams.writeHeaders(
            2 * index + 1,
            createGet("/fhir/Basic/1").method("PUT").add("prefer", "return=representation"),
            false);
        streams.writeData(2 * index + 1, body, true);
      }
      streams.flush();
      FakeCluster.waitUntil(() -> cluster.store.countWrites() == writeCount + 300);
      assertThat(measureLiveHeapBytes() - initialBytes)
          .isLessThan(4L * cluster.getReservedBytes(0));
    }
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .flatMap(pool -> Stream.ofNullable(pool.getCollectionUsage()))
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }

  private Http2Headers createGet(String path) {
    return Http2Socket.createRequest("GET", path)
        .add("authorization", "Bearer " + cluster.clientConfig.getToken());
  }
}
