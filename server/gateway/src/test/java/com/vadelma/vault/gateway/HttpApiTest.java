package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.audit.AuditEntry;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.Shard;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest extends FakeClusterTestBase {
  private static final int MAX_BYTES = Operation.MAX_BODY_BYTES;

  private HttpRequest.Builder createRecordRequest(String id) {
    return cluster.createRequest(2, "/v1/records/" + id);
  }

  private String createHead(String requestLine, String headers) {
    return "%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s\r\n"
        .formatted(requestLine, cluster.clientConfig.getToken(), headers);
  }

  private Socket sendText(int gateway, String text) throws IOException {
    Socket socket = cluster.openSocket(gateway);
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return socket;
  }

  private String exchangeText(String text) throws IOException {
    try (Socket socket = sendText(1, text)) {
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void bodiesOfEverySizeSurviveForwarding(Version version) throws IOException {
    for (int size : new int[] {0, 1, 65_535, 65_536, 65_537, 131_072, 1_000_000, MAX_BYTES}) {
      byte[] body = createBody(size);
      String id = version + "-" + size;
      HttpResponse<byte[]> stored = cluster.send(cluster.createPut(1, id, body).version(version));
      HttpResponse<byte[]> fetched = cluster.send(createRecordRequest(id).version(version));
      HttpResponse<byte[]> head = cluster.send(createRecordRequest(id).HEAD().version(version));

      assertThat(stored.statusCode()).isEqualTo(201);
      assertThat(fetched.version()).isEqualTo(version);
      assertThat(fetched.body()).isEqualTo(body);
      assertThat(fetched.headers().firstValue("etag"))
          .isEqualTo(stored.headers().firstValue("etag"));
      assertThat(fetched.headers().firstValue("vadelma-shard")).hasValue("0");
      assertThat(head.headers().firstValueAsLong("content-length")).hasValue(size);
      cluster.send(createRecordRequest(id).DELETE());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void bodyWithoutLengthIsStoredAfterContinue(Version version) throws IOException {
    byte[] body = createBody(300_001);
    var stream = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body));

    cluster.send(createRecordRequest("chunked").PUT(stream).expectContinue(true).version(version));

    assertThat(cluster.send(createRecordRequest("chunked")).body()).isEqualTo(body);
    cluster.send(createRecordRequest("chunked").DELETE());
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void oversizedBodyIsRefusedWithOrWithoutLength(Version version) throws IOException {
    byte[] body = new byte[MAX_BYTES + 1];
    for (var publisher :
        List.of(
            BodyPublishers.ofByteArray(body),
            BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))) {
      assertProblem(
          cluster.send(createRecordRequest("big").PUT(publisher).version(version)),
          413,
          "body_too_large");
    }
    assertProblem(cluster.send(createRecordRequest("big")), 404, "record_not_found");
  }

  @Test
  void conditionsReachTheShard() throws IOException {
    var created = cluster.send(cluster.createPut(1, "c", BODY).header("If-None-Match", "*"));
    String etag = created.headers().firstValue("etag").orElseThrow();

    assertThat(
            List.of(
                cluster.send(cluster.createPut(1, "c", BODY).header("If-None-Match", "*")),
                cluster.send(createRecordRequest("c").header("If-None-Match", "\"x\", W/" + etag)),
                cluster.send(cluster.createPut(1, "c", BODY).header("If-Match", "W/" + etag)),
                cluster.send(cluster.createPut(1, "c", BODY).header("If-Match", "unquoted")),
                cluster.send(cluster.createPut(1, "c", BODY).header("If-Match", etag)),
                cluster.send(createRecordRequest("c").DELETE().header("If-Match", etag)),
                cluster.send(createRecordRequest("c").DELETE())))
        .extracting(HttpResponse::statusCode)
        .containsExactly(412, 304, 412, 400, 200, 412, 204);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "%", "%4", "%zz", "%ff", "%c0%80", "%ed%a0%80", "a?b", "a#b"})
  void invalidIdIsRefused(String id) throws IOException {
    assertThat(exchangeText(createHead("GET /v1/records/" + id, "Connection: close\r\n")))
        .startsWith("HTTP/1.1 400")
        .contains("invalid_id");
  }

  @Test
  void requestWithoutValidTokenIsRefused() throws IOException {
    var response =
        cluster.send(cluster.createPut(0, "t", BODY).setHeader("Authorization", "Bearer x"));

    assertProblem(response, 401, "unauthenticated");
    assertThat(response.headers().firstValue("www-authenticate")).hasValue("Bearer");
    assertThat(exchangeText("GET /v1/status HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 401");
    assertThat(exchangeText("GET /livez HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void unknownPathAndMethodAreExplained() throws IOException {
    assertProblem(cluster.send(cluster.createRequest(0, "/v2")), 404, "unknown_path");
    assertProblem(
        cluster.send(createRecordRequest("a").POST(BodyPublishers.noBody())),
        405,
        "method_not_allowed");
  }

  @Test
  void pipelinedRequestsTakeEffectInOrder() throws IOException {
    var requests = new StringBuilder();
    for (int index = 0; index < 100; index++) {
      requests.append(createHead("PUT /v1/records/p", "Content-Length: 4\r\n"));
      requests.append("<%02d>".formatted(index));
      requests.append(createHead("PUT /v1/records/%", "Content-Length: 1\r\n")).append('x');
      requests.append(createHead("GET https://test/v1/records/p", ""));
    }
    requests.append(createHead("DELETE /v1/records/p", "Connection: close\r\n"));

    assertThat(exchangeText(requests.toString()))
        .containsSubsequence(IntStream.range(0, 100).mapToObj("<%02d>"::formatted).toList())
        .contains("HTTP/1.1 204");
  }

  @Test
  void malformedRequestsAreRefusedAndChangeNothing() throws IOException {
    long writeCount = cluster.store.countWrites();
    String put = "PUT /v1/records/m";
    for (String request :
        List.of(
            "nonsense\r\n\r\n",
            createHead(put, "Content-Length: -1\r\n"),
            createHead(put, "X: " + "x".repeat(17_000) + "\r\n"),
            createHead(put, "Transfer-Encoding: gzip, chunked\r\n") + "0\r\n\r\n",
            createHead(put, "Transfer-Encoding: chunked\r\n") + "1\r\na\r\nzz\r\n")) {
      assertThat(exchangeText(request)).startsWith("HTTP/1.1 400");
    }
    sendText(0, createHead(put, "Content-Length: 9\r\n") + "cut").close();
    cluster.checkNothingIsHeld();
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  @Test
  void stalledUploadsTimeOutAndDoNotStarveSmallRequests() throws IOException {
    var uploads = new ArrayList<Socket>();
    for (int count = 0; count < 3; count++) {
      uploads.add(
          sendText(2, createHead("PUT /v1/records/s", "Content-Length: " + MAX_BYTES + "\r\n")));
    }
    FakeCluster.waitUntil(() -> cluster.getReservedBytes(2) >= 3 * MAX_BYTES);

    assertProblem(cluster.send(cluster.createPut(2, "s", new byte[3 << 20])), 503, "overloaded");
    assertProblem(cluster.send(createRecordRequest("s")), 404, "record_not_found");
    for (Socket upload : uploads) {
      try (upload) {
        assertThat(new String(upload.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 408");
      }
    }
  }

  @Test
  void cancelledDownloadsLeaveTheirConnectionUsable() throws IOException, InterruptedException {
    cluster.send(cluster.createPut(0, "cancelled", new byte[MAX_BYTES]));
    for (int count = 0; count < 5; count++) {
      var request = createRecordRequest("cancelled").version(Version.HTTP_2).build();
      var download = cluster.httpClient.send(request, HttpResponse.BodyHandlers.ofInputStream());
      cluster.store.delayNanos = 100_000_000;
      var neighbour = cluster.sendAsync(createRecordRequest("absent").version(Version.HTTP_2));
      download.body().close();

      assertThat(download.statusCode()).isEqualTo(200);
      assertThat(neighbour.join().statusCode()).isEqualTo(404);
      cluster.checkNothingIsHeld();
    }
    cluster.send(createRecordRequest("cancelled").DELETE());
  }

  @Test
  void slowReadersHoldBoundedMemory() throws IOException {
    cluster.send(cluster.createPut(0, "slow", new byte[MAX_BYTES]));
    cluster.send(cluster.createPut(0, "small", BODY));
    var readers = new ArrayList<Socket>();
    var statusLines = new ArrayList<String>();
    for (int count = 0; count < 4; count++) {
      readers.add(sendText(0, createHead("GET /v1/records/slow", "")));
      statusLines.add(new String(readers.getLast().getInputStream().readNBytes(12), UTF_8));
    }

    assertThat(statusLines).endsWith("HTTP/1.1 200", "HTTP/1.1 503");
    assertThat(cluster.send(cluster.createRequest(0, "/v1/records/small")).body()).isEqualTo(BODY);
    for (Socket reader : readers) {
      reader.close();
    }
    cluster.send(createRecordRequest("slow").DELETE());
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void exportReturnsEveryRecord(Version version) throws IOException {
    var expected = new HashMap<String, byte[]>();
    for (int index = 0; index < 20; index++) {
      expected.put("\"ä\n" + index, createBody(index * 10_000));
      cluster.send(cluster.createPut(0, "%22%C3%A4%0A" + index, createBody(index * 10_000)));
    }

    var exported = new HashMap<String, byte[]>();
    for (int partition = 0; partition < Shard.PARTITION_COUNT; partition++) {
      var response =
          cluster.send(cluster.createRequest(1, "/v1/export/" + partition).version(version));
      List<String> lines = new String(response.body(), UTF_8).lines().toList();
      assertThat(lines.getLast()).isEqualTo("{\"end\":true,\"count\":%d}", lines.size() - 1);
      for (String line : lines.subList(0, lines.size() - 1)) {
        var record = Json.MAPPER.readTree(line);
        exported.put(record.get("id").asText(), record.get("body_base64").binaryValue());
      }
    }
    assertThat(exported).containsAllEntriesOf(expected);
    assertProblem(
        cluster.send(cluster.createRequest(1, "/v1/export/256")), 400, "invalid_argument");
  }

  @Test
  void exportContinuesPastAnUnreadableRecordAndReportsIt() throws IOException {
    byte[] damagedBody = createBody(77);
    cluster.send(cluster.createPut(0, "unreadable", damagedBody));
    RecordTag tag =
        new RecordLocator(cluster.readKeyring(0)).computeTag("unreadable".getBytes(UTF_8));
    int partition = Math.floorMod(tag.high(), Shard.PARTITION_COUNT);
    cluster.store.outcomeEditor =
        outcome ->
            outcome instanceof Outcome.Found found && Arrays.equals(found.body(), damagedBody)
                ? new Outcome.Refused(Outcome.RefusalCause.PAGE_UNREADABLE)
                : outcome;

    byte[] stream = cluster.send(cluster.createRequest(1, "/v1/export/" + partition)).body();

    assertThat(new String(stream, UTF_8).lines().toList().getLast())
        .isEqualTo(
            "{\"end\":false,\"readable_count\":%d,\"unreadable_id_hashes\":[\"%s\"]}",
            cluster.store.listTags(partition).size() - 1, AuditEntry.formatIdHash(tag));
  }
}
