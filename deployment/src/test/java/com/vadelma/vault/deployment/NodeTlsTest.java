package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.PemFiles;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTlsTest {
  private static final NodeIdentity GATEWAY = NodeIdentity.ofGateway("g0");
  private static final NodeIdentity PROVIDER_NODE = NodeIdentity.ofProviderNode(0, "p0-n0");

  @TempDir Path directory;
  private Deployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment =
        LocalCluster.open(directory.resolve("a"), new LocalClusterOptions()).getDeployment();
  }

  @Test
  void gatewayAndProviderNodeLearnEachOthersIdentity() throws Exception {
    List<SSLSession> sessions =
        runHandshake(
            loadTls("g0").createClientContext(PROVIDER_NODE),
            loadTls("p0-n0").createServerContext(NodeIdentity::isGateway));
    assertThat(NodeIdentity.fromSession(sessions.get(0))).isEqualTo(PROVIDER_NODE);
    assertThat(NodeIdentity.fromSession(sessions.get(1))).isEqualTo(GATEWAY);
  }

  @Test
  void providerNodeIsRefusedWhereAGatewayIsExpected() {
    assertRefused(
        loadTls("p0-n0").createClientContext(GATEWAY),
        loadTls("g0").createServerContext(NodeIdentity::isGateway));
  }

  @Test
  void serverWithAnotherNameOrProviderIsRefused() {
    for (String server : List.of("p0-n1", "p1-n0")) {
      assertRefused(
          loadTls("g0").createClientContext(PROVIDER_NODE),
          loadTls(server).createServerContext(_ -> true));
    }
  }

  @Test
  void gatewayOfAnotherClusterIsRefused() throws IOException {
    SslContext server = loadTls("p0-n0").createServerContext(NodeIdentity::isGateway);
    Path trustedAuthority = getTlsFile("g0", NodeTls.PROVIDER_AUTHORITY_FILE);
    deployment =
        LocalCluster.open(directory.resolve("b"), new LocalClusterOptions()).getDeployment();
    copyFile(trustedAuthority, getTlsFile("g0", NodeTls.PROVIDER_AUTHORITY_FILE));
    assertRefused(loadTls("g0").createClientContext(PROVIDER_NODE), server);
  }

  @Test
  void gatewaySubjectFromTheProvidersAuthorityIsRefused() throws IOException {
    Path file = getTlsFile("g0", NodeTls.CERTIFICATE_FILE);
    new CertificateAuthority(deployment.getAuthorityFile(NodeTls.PROVIDER_AUTHORITY_FILE))
        .issueCertificate(
            file,
            GATEWAY,
            PemFiles.readCertificate(file).getPublicKey(),
            List.of("127.0.0.1"),
            Duration.ofDays(1));
    assertRefused(
        loadTls("g0").createClientContext(PROVIDER_NODE),
        loadTls("p0-n0").createServerContext(NodeIdentity::isGateway));
  }

  @Test
  void httpsClientAcceptsAGatewayButNoProviderNode() throws Exception {
    for (String protocol : List.of("TLSv1.2", "TLSv1.3")) {
      SslContext client =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .protocols(protocol)
              .trustManager(deployment.getCaFile().toFile())
              .build();
      SslContext gateway = loadTls("g0").createHttpsServerBuilder().build();
      assertThat(NodeIdentity.fromSession(runHandshake(client, gateway).get(0))).isEqualTo(GATEWAY);
      assertRefused(client, loadTls("p0-n0").createHttpsServerBuilder().build());
    }
  }

  @Test
  void existingContextPresentsARenewedCertificate() throws Exception {
    NodeTls tls = loadTls("p0-n0");
    SslContext server = tls.createServerContext(NodeIdentity::isGateway);
    runHandshake(loadTls("g0").createClientContext(PROVIDER_NODE), server);
    Instant oldExpiry = tls.getCertificateExpiry();

    renewCertificates();

    Polling.waitUntil(Duration.ofSeconds(30), () -> tls.getCertificateExpiry().isAfter(oldExpiry));
    SSLSession session =
        runHandshake(loadTls("g0").createClientContext(PROVIDER_NODE), server).get(0);
    assertThat(((X509Certificate) session.getPeerCertificates()[0]).getNotAfter())
        .isAfter(oldExpiry.plus(Duration.ofDays(600)));
  }

  @Test
  void certificateOfAnotherNodeIsIgnoredOnReload() throws Exception {
    NodeTls tls = loadTls("p0-n0");
    Instant expiry = tls.getCertificateExpiry();
    renewCertificates();
    copyFile(
        getTlsFile("p0-n1", NodeTls.CERTIFICATE_FILE),
        getTlsFile("p0-n0", NodeTls.CERTIFICATE_FILE));

    Thread.sleep(1100);

    assertThat(tls.getCertificateExpiry()).isEqualTo(expiry);
  }

  private void renewCertificates() throws IOException {
    Path file = deployment.getTopologyFile();
    Files.writeString(file, "certificate_days = 1000\n" + Files.readString(file));
    deployment.renewCertificates();
  }

  private NodeTls loadTls(String name) {
    return NodeTls.load(getTlsFile(name, ""));
  }

  private Path getTlsFile(String nodeName, String fileName) {
    return deployment.getBundleDirectory(nodeName).resolve("tls").resolve(fileName);
  }

  private static void copyFile(Path source, Path target) throws IOException {
    Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
  }

  private static void assertRefused(SslContext client, SslContext server) {
    assertThatThrownBy(() -> runHandshake(client, server)).hasCauseInstanceOf(SSLException.class);
  }

  /** Returns the client's session, then the server's. */
  private static List<SSLSession> runHandshake(SslContext clientContext, SslContext serverContext) {
    var allocator = Unpooled.EMPTY_BUFFER.alloc();
    SslHandler clientHandler = clientContext.newHandler(allocator, "127.0.0.1", 1);
    SslHandler serverHandler = serverContext.newHandler(allocator);
    var client = new EmbeddedChannel(clientHandler);
    var server = new EmbeddedChannel(serverHandler);
    for (int flight = 0; flight < 4; flight++) {
      transferMessages(client, server);
      transferMessages(server, client);
    }
    assertThat(clientHandler.handshakeFuture().isSuccess()).isTrue();
    assertThat(serverHandler.handshakeFuture().isSuccess()).isTrue();
    return List.of(clientHandler.engine().getSession(), serverHandler.engine().getSession());
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object message; (message = source.readOutbound()) != null; ) {
      target.writeInbound(message);
    }
  }
}
