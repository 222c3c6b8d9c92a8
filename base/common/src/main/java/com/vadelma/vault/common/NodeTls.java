package com.vadelma.vault.common;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A node's TLS material. Thread-safe. Every context and key manager presents a renewed certificate
 * from the next handshake on, so create each once and keep it.
 *
 * <p>Gateways and provider nodes have separate authorities. Clients trust only that of the
 * gateways, so a provider's certificate cannot act as a gateway even to a plain HTTPS client.
 */
public final class NodeTls {
  public static final String CERTIFICATE_FILE = "node.pem";
  public static final String KEY_FILE = "node.key";
  public static final String GATEWAY_AUTHORITY_FILE = "gateway-ca.pem";
  public static final String PROVIDER_AUTHORITY_FILE = "provider-ca.pem";

  private static final String PROTOCOL = "TLSv1.3";

  private final X509TrustManager gatewayAuthority;
  private final X509TrustManager providerAuthority;
  private final RevocationStore revocations;
  private final ReloadingKeyManager keyManager;

  private NodeTls(Path directory, @Nullable Path savedListFile) {
    gatewayAuthority = PemFiles.readTrustManager(directory.resolve(GATEWAY_AUTHORITY_FILE));
    providerAuthority = PemFiles.readTrustManager(directory.resolve(PROVIDER_AUTHORITY_FILE));
    revocations =
        new RevocationStore(
            gatewayAuthority.getAcceptedIssuers()[0],
            directory.resolve(RevocationList.FILE_NAME),
            savedListFile);
    keyManager =
        new ReloadingKeyManager(
            directory.resolve(CERTIFICATE_FILE),
            directory.resolve(KEY_FILE),
            new RoleTrustManager(gatewayAuthority, providerAuthority, revocations, _ -> true));
    try {
      revocations.checkNotRevoked(NodeCertificate.fromCertificate(keyManager.getCertificate()));
    } catch (CertificateException e) {
      throw new ConfigException(
          "%s: %s; copy the node's new %s and %s from its bundle"
              .formatted(directory, e.getMessage(), KEY_FILE, CERTIFICATE_FILE),
          e);
    }
  }

  /** Reads the PEM files in {@code tlsDirectory}. Newer revocation lists stay in memory. */
  public static NodeTls load(Path tlsDirectory) {
    return new NodeTls(tlsDirectory, null);
  }

  /** Reads {@code tlsDirectory}, and keeps the newest revocation list in {@code dataDirectory}. */
  public static NodeTls load(Path tlsDirectory, Path dataDirectory) {
    var tls = new NodeTls(tlsDirectory, dataDirectory.resolve(RevocationList.FILE_NAME));
    try {
      tls.checkOwnCertificate();
    } catch (CertificateException e) {
      // The node keeps running, because it loads a renewed certificate by itself.
      LoggerFactory.getLogger(NodeTls.class)
          .error("No peer will accept this node: {}", e.getMessage());
    }
    return tls;
  }

  public RevocationStore getRevocations() {
    return revocations;
  }

  /**
   * Returns the TLS handler for one connection between nodes. It ends the connection once the
   * peer's certificate is revoked.
   *
   * @param context from {@link #createServerContext} or {@link #createClientContext}
   */
  public ChannelHandler createHandler(SslContext context, Channel channel) {
    return new RevocationHandler(context.newHandler(channel.alloc()), revocations);
  }

  /** Returns a server context for mutual TLS that admits the peers that pass {@code isAllowed}. */
  public SslContext createServerContext(Predicate<NodeIdentity> isAllowed) {
    return buildContext(
        createHttpsServerBuilder()
            .protocols(PROTOCOL)
            .clientAuth(ClientAuth.REQUIRE)
            .trustManager(createTrustManager(isAllowed)));
  }

  /** Returns a client context for mutual TLS that connects only to {@code server}. */
  public SslContext createClientContext(NodeIdentity server) {
    return buildContext(
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL)
            .protocols(PROTOCOL)
            .endpointIdentificationAlgorithm(null)
            .keyManager(keyManager)
            .trustManager(createTrustManager(server::equals)));
  }

  /** Returns a builder for a server that asks for no client certificate. The caller adds ALPN. */
  public SslContextBuilder createHttpsServerBuilder() {
    return SslContextBuilder.forServer(keyManager).sslProvider(SslProvider.OPENSSL);
  }

  /** Returns a factory of blocking mutual-TLS sockets to the peers that pass {@code isAllowed}. */
  public SSLSocketFactory createSocketFactory(Predicate<NodeIdentity> isAllowed) {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          new KeyManager[] {keyManager}, new TrustManager[] {createTrustManager(isAllowed)}, null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS 1.3 context", e);
    }
  }

  /** Returns the key manager, for libraries that build their own contexts. */
  public X509ExtendedKeyManager getKeyManager() {
    return keyManager;
  }

  /** Returns a trust manager that admits the peers that pass {@code isAllowed}. */
  public X509ExtendedTrustManager createTrustManager(Predicate<NodeIdentity> isAllowed) {
    return new RoleTrustManager(gatewayAuthority, providerAuthority, revocations, isAllowed);
  }

  /** Throws if a peer with the same revocation list would refuse this node's certificate. */
  public void checkOwnCertificate() throws CertificateException {
    createTrustManager(_ -> true)
        .checkClientTrusted(new X509Certificate[] {getCertificate()}, "EC");
  }

  /** Returns the certificate in use. */
  public X509Certificate getCertificate() {
    return keyManager.getCertificate();
  }

  /** Returns when the certificate in use expires. */
  public Instant getCertificateExpiry() {
    return keyManager.getCertificate().getNotAfter().toInstant();
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
