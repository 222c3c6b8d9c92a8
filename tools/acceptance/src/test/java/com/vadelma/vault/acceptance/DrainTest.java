package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SubmissionPublisher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class DrainTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DRAIN_REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CHUNK_INTERVAL = Duration.ofMillis(100);
  private static final int CHUNK_COUNT = 50;
  private static final int CHUNK_BYTES = 128;

  /**
   * The first client has no retries and no idempotency keys, so it would see any interrupted write.
   */
  @Test
  void leadershipLeavesAndReturnsWithoutAFailedRequest(TestCluster cluster) throws IOException {
    ClientConfig all = ClientConfig.readClusterFile(cluster.nodes.getClusterFile());
    var other =
        new ClientConfig(List.of(all.getGatewayUrls().get(1)), all.getCaFile(), all.getToken());
    waitUntilFirstGatewayLeads(cluster);

    try (var client = new VaultClient(other.disableRetries());
        var load = new BackgroundLoad(client, "drain");
        var http2Client = new VaultClient(all.setHttp2(true));
        var _ = new BackgroundLoad(http2Client, "drain-http2")) {
      cluster.nodes.stopNode("g0");
      load.waitForProgress();
      cluster.restoreNodes();
      waitUntilFirstGatewayLeads(cluster);
      load.waitForProgress();
    }
  }

  /**
   * One store for each HTTP version starts before SIGTERM. Its body is sent only once the client
   * port has closed, and takes longer than the drain's other steps, which have 4 s in all.
   */
  @Test
  void requestsInProgressAreFinished(TestCluster cluster) throws Exception {
    var records = TestCluster.generateRecords("drain-upload", 2, CHUNK_COUNT * CHUNK_BYTES, 1);
    try (var http1Upload = new Upload(cluster, "drain-upload/0", records, Version.HTTP_1_1);
        var http2Upload = new Upload(cluster, "drain-upload/1", records, Version.HTTP_2)) {
      List<Upload> uploads = List.of(http1Upload, http2Upload);
      uploads.forEach(Upload::sendHead);
      for (Upload upload : uploads) {
        upload.waitForContinue();
      }

      FutureTask<?> stopTask = startStop(cluster);
      try {
        for (int index = 0; index < CHUNK_COUNT; index++) {
          Thread.sleep(CHUNK_INTERVAL);
          for (Upload upload : uploads) {
            assertThat(upload.response)
                .as("the %s response before chunk %d", upload.client.version(), index)
                .isNotDone();
            upload.sendChunk(index);
          }
        }
        uploads.forEach(Upload::assertCreated);
      } finally {
        stopTask.get();
      }
    }
    cluster.assertRecords(records);
  }

  /** The upload takes 20 s, at over twice the least rate that a gateway accepts. */
  @Test
  @ExpectedFailure(issue = "N-long-request-at-sigterm", message = "a slow store is answered")
  void requestThatOutlastsTheDrainIsFinished(TestCluster cluster) throws Exception {
    var records = TestCluster.generateRecords("drain-slow", 1, CHUNK_COUNT * (16 << 10), 1);
    try (var upload = new Upload(cluster, "drain-slow/0", records, Version.HTTP_1_1)) {
      upload.sendHead();
      upload.waitForContinue();
      long stopNanos = System.nanoTime();
      FutureTask<?> stopTask = startStop(cluster);
      try {
        for (int index = 0; index < CHUNK_COUNT && !upload.response.isDone(); index++) {
          upload.sendChunk(index);
          Thread.sleep(CHUNK_INTERVAL.multipliedBy(4));
        }
        int status =
            upload.response.handle((reply, _) -> reply == null ? 0 : reply.statusCode()).join();
        assertThat(Duration.ofNanos(System.nanoTime() - stopNanos))
            .as("the time from SIGTERM to the end of the store, with status %d", status)
            .isGreaterThanOrEqualTo(DRAIN_REQUEST_TIMEOUT);
        assertThat(status).as("the status, or 0 for a closed connection").isIn(0, 201, 503);
        assertThat(status).as("a slow store is answered").isEqualTo(201);
      } finally {
        stopTask.get();
      }
    }
  }

  /** Sends SIGTERM to g0, and returns once its client port has closed. */
  private static FutureTask<?> startStop(TestCluster cluster) throws IOException {
    var stopTask =
        new FutureTask<>(
            () -> {
              cluster.nodes.stopNode("g0");
              return null;
            });
    Thread.startVirtualThread(stopTask);
    URI url = URI.create(cluster.getUrl(0, ""));
    assertThat(Polling.waitUntil(TIMEOUT, () -> isConnectionRefused(url)))
        .as("the drain closes the client port")
        .isTrue();
    return stopTask;
  }

  private static boolean isConnectionRefused(URI url) throws IOException {
    try (var _ = new Socket(url.getHost(), url.getPort())) {
      return false;
    } catch (SocketException e) {
      return true;
    }
  }

  private static void waitUntilFirstGatewayLeads(TestCluster cluster) throws IOException {
    ApiRequest routing = ApiRequest.of("GET", "/v1/routing");
    String url = cluster.getUrl(0, "");
    assertThat(
            Polling.waitUntil(TIMEOUT, () -> cluster.client.call(routing).getText().contains(url)))
        .isTrue();
  }

  /** A store at g0, without retries, whose body the test sends in chunks. */
  private static final class Upload implements AutoCloseable {
    private final SubmissionPublisher<ByteBuffer> chunks = new SubmissionPublisher<>();
    private final byte[] body;
    private final HttpClient client;
    private final HttpRequest request;
    private CompletableFuture<HttpResponse<String>> response;

    /** Opens the connection, so that no TLS handshake counts against an upload's timeout. */
    Upload(TestCluster cluster, String id, Map<String, byte[]> records, Version version)
        throws Exception {
      body = records.get(id);
      client =
          HttpClient.newBuilder().sslContext(cluster.createSslContext()).version(version).build();
      HttpRequest.Builder builder =
          HttpRequest.newBuilder(URI.create(cluster.getUrl(0, "/v1/records/" + id)))
              .header("authorization", "Bearer " + cluster.getToken())
              .timeout(TIMEOUT);
      assertThat(client.send(builder.build(), BodyHandlers.discarding()).version())
          .isEqualTo(version);
      request =
          builder
              .expectContinue(true)
              .PUT(BodyPublishers.fromPublisher(chunks, body.length))
              .build();
    }

    void sendHead() {
      response = client.sendAsync(request, BodyHandlers.ofString());
    }

    /** The client subscribes to the body when the gateway has admitted the request with a 100. */
    void waitForContinue() throws IOException {
      assertThat(Polling.waitUntil(TIMEOUT, chunks::hasSubscribers))
          .as("the %s store is admitted", client.version())
          .isTrue();
    }

    void sendChunk(int index) {
      int chunkBytes = body.length / CHUNK_COUNT;
      chunks.submit(ByteBuffer.wrap(body, index * chunkBytes, chunkBytes));
      if (index == CHUNK_COUNT - 1) {
        chunks.close();
      }
    }

    void assertCreated() {
      assertThat(response.join().statusCode()).as(response.join().body()).isEqualTo(201);
    }

    @Override
    public void close() {
      client.shutdownNow();
    }
  }
}
