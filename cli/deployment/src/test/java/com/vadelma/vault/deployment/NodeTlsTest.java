package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.NodeCertificate;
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
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeTlsTest {
  private static final NodeIdentity GATEWAY = NodeIdentity.ofGateway("g0");
  private static final NodeIdentity PROVIDER_NODE = NodeIdentity.ofProviderNode(0, "p0-n0");

  private static final Duration RELOAD_DELAY = Duration.ofMillis(1100);

  /** A client resumes sessions by host and port, and then sees the earlier certificates. */
  private static final AtomicInteger NEXT_PORT = new AtomicInteger();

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
    assertThat(NodeCertificate.fromSession(sessions.get(0)).identity()).isEqualTo(PROVIDER_NODE);
    assertThat(NodeCertificate.fromSession(sessions.get(1)).identity()).isEqualTo(GATEWAY);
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
            new NodeCertificate(GATEWAY, 0),
            PemFiles.readCertificate(file).getPublicKey(),
            List.of("127.0.0.1"),
            Duration.ofDays(1));
    assertRefused(
        loadTls("g0").createClientContext(PROVIDER_NODE),
        loadTls("p0-n0").createServerContext(NodeIdentity::isGateway));
  }

  @Test
  void expiredCertificateIsNamed() throws IOException {
    Path file = getTlsFile("g0", NodeTls.CERTIFICATE_FILE);
    new CertificateAuthority(deployment.getAuthorityFile(NodeTls.GATEWAY_AUTHORITY_FILE))
        .issueCertificate(
            file,
            new NodeCertificate(GATEWAY, 0),
            PemFiles.readCertificate(file).getPublicKey(),
            List.of("127.0.0.1"),
            Duration.ofSeconds(-1));
    assertThatThrownBy(loadTls("g0")::checkOwnCertificate)
        .hasMessageContainingAll("expired at", "certificates renew");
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
      assertThat(NodeCertificate.fromSession(runHandshake(client, gateway).get(0)).identity())
          .isEqualTo(GATEWAY);
      assertRefused(client, loadTls("p0-n0").createHttpsServerBuilder().build());
    }
  }

  /** Only handshakes run here, since any other call that reloads the file would hide a fault. */
  @Test
  void existingContextsPresentRenewedCertificates() throws Exception {
    SslContext client = loadTls("g0").createClientContext(PROVIDER_NODE);
    SslContext server = loadTls("p0-n0").createServerContext(NodeIdentity::isGateway);
    List<Certificate> oldCertificates = fetchCertificates(client, server);

    renewCertificates();

    List<Certificate> renewed = List.of(readCertificate("p0-n0"), readCertificate("g0"));
    assertThat(renewed).doesNotContainAnyElementsOf(oldCertificates);
    waitUntilPresented(client, server, renewed);
  }

  @Test
  void invalidCertificateIsIgnoredUntilAValidOneReplacesIt() throws Exception {
    SslContext client = loadTls("g0").createClientContext(PROVIDER_NODE);
    SslContext server = loadTls("p0-n0").createServerContext(NodeIdentity::isGateway);
    List<Certificate> oldCertificates = fetchCertificates(client, server);
    Path file = getTlsFile("p0-n0", NodeTls.CERTIFICATE_FILE);
    copyFile(file, directory.resolve("own.pem"));
    copyFile(getTlsFile("p0-n1", NodeTls.CERTIFICATE_FILE), file);

    Thread.sleep(RELOAD_DELAY);
    assertThat(fetchCertificates(client, server)).isEqualTo(oldCertificates);

    copyFile(directory.resolve("own.pem"), file);
    renewCertificates();
    waitUntilPresented(client, server, List.of(readCertificate("p0-n0"), readCertificate("g0")));
  }

  @Test
  void newKeyIsPresentedOnceBothFilesHaveArrived() throws Exception {
    SslContext client = loadTls("g0").createClientContext(PROVIDER_NODE);
    SslContext server = loadTls("p0-n0").createServerContext(NodeIdentity::isGateway);
    List<Certificate> oldCertificates = fetchCertificates(client, server);
    Path keyFile = getTlsFile("p0-n0", NodeTls.KEY_FILE);
    copyFile(keyFile, directory.resolve("old.key"));
    revokeCertificates("p0-n0");
    copyFile(keyFile, directory.resolve("new.key"));
    copyFile(directory.resolve("old.key"), keyFile);

    Thread.sleep(RELOAD_DELAY);
    assertThat(fetchCertificates(client, server)).isEqualTo(oldCertificates);

    copyFile(directory.resolve("new.key"), keyFile);
    waitUntilPresented(client, server, List.of(readCertificate("p0-n0"), readCertificate("g0")));
  }

  @Test
  void revokedClientAndRevokedServerAreRefused() throws IOException {
    SslContext oldClient = loadCopy("g0").createClientContext(PROVIDER_NODE);
    SslContext oldServer = loadCopy("p0-n0").createServerContext(NodeIdentity::isGateway);
    revokeCertificates("g0", "p0-n0");
    SslContext newClient = loadTls("g0").createClientContext(PROVIDER_NODE);
    SslContext newServer = loadTls("p0-n0").createServerContext(NodeIdentity::isGateway);

    assertRefused(oldClient, newServer);
    assertRefused(newClient, oldServer);
    assertThat(runHandshake(newClient, newServer)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"g0, true", "g0, false", "p0-n0, true", "p0-n0, false"})
  void openConnectionCarriesNothingAfterARevocation(String revokedName, boolean isSenderRevoked)
      throws Exception {
    NodeTls clientTls = loadCopy("g0");
    NodeTls serverTls = loadCopy("p0-n0");
    EmbeddedChannel client = openChannel(clientTls, clientTls.createClientContext(PROVIDER_NODE));
    EmbeddedChannel server = openChannel(serverTls, serverTls.createServerContext(_ -> true));
    exchangeFlights(client, server);
    boolean isClientRevoked = revokedName.equals("g0");
    EmbeddedChannel sender = isClientRevoked == isSenderRevoked ? client : server;
    EmbeddedChannel receiver = sender.equals(client) ? server : client;
    assertThat(isDelivered(sender, receiver)).isTrue();

    revokeCertificates(revokedName);
    (isClientRevoked ? serverTls : clientTls)
        .getRevocations()
        .offerList(deployment.getRevocations().readList().getEncoded());

    assertThat(isDelivered(sender, receiver)).isFalse();
    assertThat((isClientRevoked ? server : client).isOpen()).isFalse();
  }

  private static EmbeddedChannel openChannel(NodeTls tls, SslContext context) {
    var channel = new EmbeddedChannel();
    channel.pipeline().addLast(tls.createHandler(context, channel));
    return channel;
  }

  private static boolean isDelivered(EmbeddedChannel sender, EmbeddedChannel receiver) {
    var _ = sender.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    transferMessages(sender, receiver);
    return receiver.releaseInbound();
  }

  private void revokeCertificates(String... names) throws IOException {
    deployment.getRevocations().revokeCertificates(List.of(names));
    deployment.writeBundles();
  }

  /** Loads a copy of the node's files, which later changes to its bundle do not reach. */
  private NodeTls loadCopy(String name) throws IOException {
    Path copy = Files.createTempDirectory(directory, name);
    try (var files = Files.list(getTlsFile(name, ""))) {
      for (Path file : files.toList()) {
        copyFile(file, copy.resolve(file.getFileName()));
      }
    }
    return NodeTls.load(copy);
  }

  private Certificate readCertificate(String name) {
    return PemFiles.readCertificate(getTlsFile(name, NodeTls.CERTIFICATE_FILE));
  }

  private static void waitUntilPresented(
      SslContext client, SslContext server, List<Certificate> expected) throws IOException {
    Polling.waitUntil(
        Duration.ofSeconds(10), () -> fetchCertificates(client, server).equals(expected));
    assertThat(fetchCertificates(client, server)).isEqualTo(expected);
  }

  /** Returns the certificates of a new handshake: the server's, then the client's. */
  private static List<Certificate> fetchCertificates(SslContext client, SslContext server)
      throws SSLException {
    List<SSLSession> sessions = runHandshake(client, server);
    return List.of(
        sessions.get(0).getPeerCertificates()[0], sessions.get(1).getPeerCertificates()[0]);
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
    SslHandler clientHandler =
        clientContext.newHandler(allocator, "127.0.0.1", NEXT_PORT.incrementAndGet());
    SslHandler serverHandler = serverContext.newHandler(allocator);
    var client = new EmbeddedChannel(clientHandler);
    var server = new EmbeddedChannel(serverHandler);
    exchangeFlights(client, server);
    assertThat(clientHandler.handshakeFuture().isSuccess()).isTrue();
    assertThat(serverHandler.handshakeFuture().isSuccess()).isTrue();
    return List.of(clientHandler.engine().getSession(), serverHandler.engine().getSession());
  }

  private static void exchangeFlights(EmbeddedChannel client, EmbeddedChannel server) {
    for (int flight = 0; flight < 4; flight++) {
      transferMessages(client, server);
      transferMessages(server, client);
    }
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object message; (message = source.readOutbound()) != null; ) {
      target.writeInbound(message);
    }
  }
}
