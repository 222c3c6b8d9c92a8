package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;

class ForwardingTest extends FakeClusterTestBase {
  /** Sends a write, and returns once the leader has applied it but withholds the answer. */
  private CompletableFuture<HttpResponse<byte[]>> sendUnansweredWrite(HttpRequest.Builder request)
      throws IOException {
    long writeCount = cluster.store.countWrites();
    cluster.store.delayNanos = TimeUnit.HOURS.toNanos(1);
    var response = cluster.sendAsync(request);
    FakeCluster.waitUntil(() -> cluster.store.countWrites() > writeCount);
    return response;
  }

  @Test
  void writeWhoseAnswerIsLostIsUnknown() throws IOException {
    var response = sendUnansweredWrite(cluster.createPut(1, "lost", BODY));
    cluster.stopGateway(0);

    assertProblem(response.join(), 504, "outcome_unknown");
  }

  @Test
  void writeWithIdempotencyKeyIsRetriedAtTheNextLeader() throws IOException {
    var response =
        sendUnansweredWrite(cluster.createPut(1, "retried", BODY).header("Idempotency-Key", "k"));
    long writeCount = cluster.store.countWrites();
    cluster.stopGateway(0);
    cluster.store.delayNanos = 0;
    cluster.electLeader(2);

    assertThat(response.join().statusCode()).isEqualTo(201);
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  @Test
  void refusalAfterAnUnknownAttemptIsUnknown() throws IOException {
    var attemptCount = new AtomicInteger();
    cluster.store.outcomeEditor =
        _ ->
            attemptCount.incrementAndGet() == 1
                ? new Outcome.Unknown()
                : new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE);

    assertProblem(
        cluster.send(cluster.createPut(1, "u", BODY).header("Idempotency-Key", "k")),
        504,
        "outcome_unknown");
    attemptCount.set(1);
    assertProblem(cluster.send(cluster.createPut(1, "u", BODY)), 503, "provider_unavailable");
  }

  @Test
  void frozenLeaderMakesWritesUnknownAndFetchesRefused() throws IOException {
    CompletableFuture<Void> resumed = cluster.freezeGateway(0);
    try {
      var write = cluster.sendAsync(cluster.createPut(1, "frozen", BODY));
      var fetch = cluster.sendAsync(cluster.createRequest(1, "/v1/records/frozen"));

      assertProblem(write.join(), 504, "outcome_unknown");
      assertProblem(fetch.join(), 503, "no_leader");
    } finally {
      resumed.complete(null);
    }
  }

  @Test
  void slowOperationOutlastsTheHeartbeatTimeout() throws IOException {
    cluster.store.delayNanos = TimeUnit.MILLISECONDS.toNanos(2500);

    assertThat(cluster.send(cluster.createPut(1, "slow", BODY)).statusCode()).isEqualTo(201);
  }

  @Test
  void writeWaitsForAnElection() throws IOException {
    cluster.electLeader(-1);
    var response = cluster.sendAsync(cluster.createPut(1, "elected", BODY));
    FakeCluster.waitUntil(
        () -> cluster.getFrontEnd(1).getHttpServer().getActiveRequestCount() == 1);
    cluster.electLeader(2);

    assertThat(response.join().statusCode()).isEqualTo(201);
    cluster.waitUntilReady();
    assertThat(
            parseJson(cluster.send(cluster.createRequest(0, "/v1/routing")))
                .at("/leaders/0")
                .asText())
        .isEqualTo(cluster.clientConfig.getGatewayUrls().get(2).toString());
  }

  @Test
  void writeOutlastsTheRoutingDeadlineDuringATransfer() throws IOException {
    transferLeadership(-1);
    var response = cluster.sendAsync(cluster.createPut(1, "transferred", BODY));
    assertThatThrownBy(() -> response.get(2200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    var readiness = cluster.send(cluster.createRequest(1, "/readyz"));
    assertThat(readiness.statusCode()).isEqualTo(200);
    assertThat(parseJson(readiness).at("/problems/0").asText())
        .isEqualTo("shard 0: its leadership is being transferred");

    cluster.electLeader(2);

    assertThat(response.join().statusCode()).isEqualTo(201);
  }

  @Test
  void transferDuringAnOutageDoesNotDelayRefusals() throws IOException {
    var attemptCount = new AtomicInteger();
    cluster.store.outcomeEditor =
        _ -> {
          attemptCount.incrementAndGet();
          return new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE);
        };
    cluster.store.unreachableProviders = List.of(2);
    try {
      FakeCluster.waitUntil(
          () -> cluster.send(cluster.createRequest(0, "/readyz")).statusCode() == 503);
      transferLeadership(2);
      assertProblem(
          cluster.send(cluster.createPut(0, "outage", BODY)), 503, "provider_unavailable");
      assertThat(attemptCount).hasValue(1);
    } finally {
      cluster.store.unreachableProviders = List.of();
    }
  }

  private void transferLeadership(int successor) {
    var shard = cluster.getFrontEnd(0).getShards().getShard(0);
    CompletableFuture.supplyAsync(shard::prepareTransfer, shard.getExecutor()).join().join();
    cluster.electLeader(successor);
    shard.getExecutor().execute(shard::finishTransfer);
  }

  /** The shard's thread stops next, and would drop an operation that a router still sent. */
  @Test
  void removalOfAShardWaitsForEveryRouter() {
    CompletableFuture<Void> resumed = cluster.freezeGateway(2);
    var removal = CompletableFuture.runAsync(() -> cluster.getFrontEnd(2).removeShard(0));
    try {
      assertThatThrownBy(() -> removal.get(100, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
    } finally {
      resumed.complete(null);
      removal.join();
      cluster.stopGateway(2);
    }
  }

  @Test
  void withoutLeaderRequestsAreRefusedAndReadinessNamesTheShard() throws IOException {
    cluster.electLeader(-1);

    assertProblem(cluster.send(cluster.createPut(1, "none", BODY)), 503, "no_leader");
    assertThat(parseJson(cluster.send(cluster.createRequest(1, "/readyz"))).get("detail").asText())
        .contains("shard 0: no leader");
  }

  @Test
  void failedStatusShowsInReadinessAndPollingContinues() throws IOException {
    cluster.store.isStatusFailing = true;
    try {
      FakeCluster.waitUntil(
          () ->
              parseJson(cluster.send(cluster.createRequest(1, "/readyz")))
                  .path("detail")
                  .asText()
                  .contains("shard 0: its leader cannot report its status"));
      assertThat(cluster.getFrontEnd(0).getShards().getShard(0).getRecentStatus()).isNull();
    } finally {
      cluster.store.isStatusFailing = false;
    }
    cluster.waitUntilReady();
  }

  @Test
  void onlyGatewayCertificatesMayForward() throws IOException, GeneralSecurityException {
    Path providerTls = ProviderConfig.load(cluster.getBundle("p0-n0")).tlsDirectory();

    assertThat(readFirstByte(cluster.getConfig(1).tlsDirectory())).isZero();
    assertThatThrownBy(() -> readFirstByte(providerTls)).isInstanceOf(IOException.class);
  }

  private int readFirstByte(Path tlsDirectory) throws IOException, GeneralSecurityException {
    NodeTls tls = NodeTls.load(tlsDirectory);
    var context = SSLContext.getInstance("TLS");
    context.init(
        new KeyManager[] {tls.getKeyManager()},
        new TrustManager[] {tls.createTrustManager(_ -> true)},
        null);
    var target = cluster.getConfig(0);
    try (Socket socket =
        context.getSocketFactory().createSocket(target.host(), target.forwardPort())) {
      return new DataInputStream(socket.getInputStream()).readByte();
    }
  }
}
