package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.PemFiles;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.access.Authenticator;
import com.vadelma.vault.gateway.access.TokenRefusedException;
import com.vadelma.vault.gateway.endpoints.KeyRoutes;
import com.vadelma.vault.gateway.routing.HostedShard;
import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.shard.api.Requester;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/** Three real front ends in this process, with one fake shard that gateway 0 leads at first. */
final class FakeCluster implements AutoCloseable {
  static final int GATEWAY_COUNT = 3;
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Room for three 16 MiB bodies. */
  private static final int LARGE_POOL_BYTES = 50 << 20;

  final FakeShard.Store store = new FakeShard.Store();
  final ClientConfig clientConfig;
  final SSLContext sslContext;
  final HttpClient httpClient;
  private final LocalCluster files;
  private final Resources[] resources = new Resources[GATEWAY_COUNT];
  private final FrontEnd[] frontEnds = new FrontEnd[GATEWAY_COUNT];
  private final MemoryBudget[] budgets = new MemoryBudget[GATEWAY_COUNT];
  private long term;

  FakeCluster(Path directory) throws IOException, GeneralSecurityException {
    files = LocalCluster.open(directory, new LocalClusterOptions().setShardCount(1));
    clientConfig = ClientConfig.readClusterFile(files.getClusterFile());
    sslContext = SSLContext.getInstance("TLS");
    sslContext.init(
        null, new TrustManager[] {PemFiles.readTrustManager(clientConfig.getCaFile())}, null);
    httpClient = HttpClient.newBuilder().sslContext(sslContext).build();
    for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
      startGateway(gateway);
    }
    electLeader(0);
    waitUntilReady();
  }

  GatewayConfig getConfig(int gateway) {
    return GatewayConfig.load(getBundle("g" + gateway));
  }

  byte[] readKeyringFile(int gateway) throws IOException {
    return Files.readAllBytes(getConfig(gateway).keyringFile());
  }

  Keyring readKeyring(int gateway) throws IOException {
    GatewayConfig config = getConfig(gateway);
    return Keyring.fromBytes(config.keyWrapping().readSecret(config.keyringFile()));
  }

  HttpResponse<byte[]> activateKeys(int gateway, byte[] savedKeyring) throws IOException {
    byte[] body = Json.toBytes(new KeyRoutes.KeyringCopy(savedKeyring));
    return send(
        createRequest(gateway, "/v1/admin/keys/activate")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  Deployment getDeployment() {
    return files.getDeployment();
  }

  Path getBundle(String nodeName) {
    return files.getDeployment().getBundleDirectory(nodeName);
  }

  void startGateway(int gateway) throws IOException {
    if (frontEnds[gateway] != null) {
      return;
    }
    resources[gateway] = new Resources();
    budgets[gateway] = new MemoryBudget(16 << 20, LARGE_POOL_BYTES);
    var frontEnd = new FrontEnd(getConfig(gateway), budgets[gateway], resources[gateway]);
    var scheduler = resources[gateway].addThread("fake");
    frontEnd.getShards().addShard(0, new FakeShard(store, scheduler), scheduler, () -> true);
    frontEnd.startListening(List::of);
    frontEnds[gateway] = frontEnd;
  }

  void stopGateway(int gateway) {
    frontEnds[gateway] = null;
    resources[gateway].close();
  }

  /** Restarts {@code gateway} so that it connects to {@code port} in place of gateway 0. */
  void redirectLink(int gateway, int port) throws IOException {
    stopGateway(gateway);
    Path file = getConfig(gateway).membershipFile();
    Membership membership = MembershipFile.read(file);
    var gateways = new ArrayList<>(membership.gateways());
    GatewayMember leader = gateways.getFirst();
    gateways.set(
        0,
        new GatewayMember(
            leader.name(), leader.host(), leader.httpPort(), port, leader.raftPort(), false));
    MembershipFile.writeDurably(
        file, new Membership(membership.version(), gateways, membership.nodes()));
    startGateway(gateway);
    waitUntilReady();
  }

  FrontEnd getFrontEnd(int gateway) {
    return frontEnds[gateway];
  }

  /** Blocks the gateway's event loops, as SIGSTOP would, until the result is completed. */
  CompletableFuture<Void> freezeGateway(int gateway) {
    var resumed = new CompletableFuture<Void>();
    for (var loop : frontEnds[gateway].getEventLoops()) {
      var frozen = new CompletableFuture<Void>();
      loop.execute(
          () -> {
            frozen.complete(null);
            resumed.join();
          });
      frozen.join();
    }
    return resumed;
  }

  /** Makes {@code leader} the only leader; with -1, nobody leads. */
  void electLeader(int leader) {
    long newTerm = ++term;
    for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
      if (frontEnds[gateway] != null) {
        HostedShard shard = frontEnds[gateway].getShards().getShard(0);
        Runnable change =
            gateway == leader
                ? () -> shard.startLeading((_, _, _) -> {}, newTerm)
                : shard::stopLeading;
        CompletableFuture.runAsync(change, shard.getExecutor()).join();
      }
    }
  }

  void waitUntilReady() throws IOException {
    for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
      HttpRequest.Builder probe = createRequest(gateway, "/readyz");
      if (frontEnds[gateway] != null) {
        waitUntil(() -> send(probe).statusCode() == 200);
      }
    }
  }

  /** Waits until all gateways vote on changes. A ready one may still need every peer for that. */
  void waitUntilVoting() throws IOException {
    for (FrontEnd frontEnd : frontEnds) {
      waitUntil(frontEnd.getDocuments()::isVoting);
    }
  }

  /** Returns the requester of the admin token. Another one could use a pool's reserve. */
  Requester getAdminRequester() throws TokenRefusedException {
    try (var authenticator = new Authenticator()) {
      authenticator.setCredentials(getFrontEnd(0).getDocuments().getCredentials().get());
      return authenticator.findCaller("Bearer " + clientConfig.getToken(), "").getRequester();
    }
  }

  MemoryBudget getBudget(int gateway) {
    return budgets[gateway];
  }

  int getReservedBytes(int gateway) {
    return budgets[gateway].getReservedBytes();
  }

  /** Fails if any memory reservation or request is never released. */
  void checkNothingIsHeld() throws IOException {
    for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
      MemoryBudget budget = budgets[gateway];
      FrontEnd frontEnd = frontEnds[gateway];
      waitUntil(
          () ->
              budget.getReservedBytes() == 0
                  && frontEnd.getHttpServer().getActiveRequestCount() == 0);
    }
  }

  static void waitUntil(Polling.Condition condition) throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as("the condition was met in time").isTrue();
  }

  HttpRequest.Builder createRequest(int gateway, String path) {
    return HttpRequest.newBuilder(URI.create(clientConfig.getGatewayUrls().get(gateway) + path))
        .timeout(TIMEOUT)
        .header("Authorization", "Bearer " + clientConfig.getToken());
  }

  HttpRequest.Builder createPut(int gateway, String id, byte[] body) {
    return createRequest(gateway, "/v1/records/" + id)
        .PUT(HttpRequest.BodyPublishers.ofByteArray(body));
  }

  HttpResponse<byte[]> send(HttpRequest.Builder request) throws IOException {
    try {
      return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  CompletableFuture<HttpResponse<byte[]>> sendAsync(HttpRequest.Builder request) {
    return httpClient.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  SSLSocket openSocket(int gateway) throws IOException {
    URI url = clientConfig.getGatewayUrls().get(gateway);
    var socket =
        (SSLSocket) sslContext.getSocketFactory().createSocket(url.getHost(), url.getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
    for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
      stopGateway(gateway);
    }
  }
}
