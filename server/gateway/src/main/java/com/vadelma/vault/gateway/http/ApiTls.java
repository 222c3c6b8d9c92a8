package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.PemFiles;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.util.DomainWildcardMappingBuilder;
import io.netty.util.Mapping;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS of the API port. A client that asks for a name of the operator's certificate gets that
 * one. All others get the node's, which the cluster's own tools trust. Thread-safe.
 */
final class ApiTls {
  private static final Logger LOG = LoggerFactory.getLogger(ApiTls.class);

  /** Allows for the queue of handshakes when all clients reconnect at once. */
  private static final long HANDSHAKE_TIMEOUT_MILLIS = TimeUnit.SECONDS.toMillis(30);

  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_CLIENT_HELLO_BYTES = 16 << 10;

  /** The type of a DNS name among a certificate's alternative names, by RFC 5280. */
  private static final int DNS_NAME_TYPE = 2;

  private final File certificateFile;
  private final File keyFile;
  private final SslContext nodeContext;
  private final Executor handshakeExecutor;
  private @Nullable Mapping<String, SslContext> contextsByName;
  private List<Long> modificationTimes;
  private long lastCheckNanos = System.nanoTime();

  /** Throws {@link ConfigException} if {@code tlsDirectory} has an invalid api.pem or api.key. */
  ApiTls(NodeTls tls, Path tlsDirectory, Executor handshakeExecutor) throws IOException {
    this.handshakeExecutor = handshakeExecutor;
    certificateFile = tlsDirectory.resolve("api.pem").toFile();
    keyFile = tlsDirectory.resolve("api.key").toFile();
    nodeContext = buildContext(tls.createHttpsServerBuilder());
    modificationTimes = readModificationTimes();
    contextsByName = loadContexts();
  }

  private static SslContext buildContext(SslContextBuilder builder) throws IOException {
    return builder
        .protocols("TLSv1.3", "TLSv1.2")
        .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                ApplicationProtocolNames.HTTP_2,
                ApplicationProtocolNames.HTTP_1_1))
        .build();
  }

  /** Returns the first handler of a client's connection. */
  ChannelHandler createHandler(ByteBufAllocator allocator) {
    Mapping<String, SslContext> contexts = reloadIfDue();
    if (contexts == null) {
      return createSslHandler(nodeContext, allocator);
    }
    return new SniHandler(contexts, MAX_CLIENT_HELLO_BYTES, HANDSHAKE_TIMEOUT_MILLIS) {
      @Override
      protected SslHandler newSslHandler(SslContext context, ByteBufAllocator handlerAllocator) {
        return createSslHandler(context, handlerAllocator);
      }
    };
  }

  private SslHandler createSslHandler(SslContext context, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator, handshakeExecutor);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    return handler;
  }

  private List<Long> readModificationTimes() {
    return List.of(certificateFile.lastModified(), keyFile.lastModified());
  }

  private synchronized @Nullable Mapping<String, SslContext> reloadIfDue() {
    if (System.nanoTime() - lastCheckNanos < RELOAD_INTERVAL_NANOS) {
      return contextsByName;
    }
    lastCheckNanos = System.nanoTime();
    List<Long> times = readModificationTimes();
    if (!times.equals(modificationTimes)) {
      modificationTimes = times;
      try {
        contextsByName = loadContexts();
      } catch (ConfigException e) {
        LOG.warn("Keeping the API's previous certificate: {}", e.getMessage());
      }
    }
    return contextsByName;
  }

  private @Nullable Mapping<String, SslContext> loadContexts() {
    if (!certificateFile.exists() && !keyFile.exists()) {
      return null;
    }
    try {
      X509Certificate[] chain = readChain();
      SslContext context =
          buildContext(
              SslContextBuilder.forServer(readMatchingKey(chain[0].getPublicKey()), chain)
                  .sslProvider(SslProvider.OPENSSL));
      var mapping = new DomainWildcardMappingBuilder<>(nodeContext);
      List<String> names = listDnsNames(chain[0]);
      names.forEach(name -> mapping.add(name, context));
      LOG.info("The API presents {} for the names {}", certificateFile, names);
      return mapping.build();
    } catch (IOException
        | GeneralSecurityException
        | IllegalArgumentException
        | ConfigException e) {
      throw new ConfigException(
          "%s must hold a PEM certificate chain with DNS names, and %s its unencrypted PKCS #8 key (%s); correct or remove both"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  private X509Certificate[] readChain() throws IOException, CertificateException {
    var input = new ByteArrayInputStream(Files.readAllBytes(certificateFile.toPath()));
    X509Certificate[] chain =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(input)
            .toArray(X509Certificate[]::new);
    if (chain.length == 0) {
      throw new CertificateException("there is no certificate");
    }
    return chain;
  }

  /** Netty accepts a key of another certificate, and then fails each handshake. */
  private PrivateKey readMatchingKey(PublicKey publicKey) throws GeneralSecurityException {
    PrivateKey key =
        KeyFactory.getInstance(publicKey.getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(PemFiles.readBlock(keyFile.toPath())));
    if (!PemFiles.isKeyPair(publicKey, key)) {
      throw new CertificateException("the key is that of another certificate");
    }
    return key;
  }

  private static List<String> listDnsNames(X509Certificate certificate)
      throws CertificateException {
    Collection<List<?>> entries = certificate.getSubjectAlternativeNames();
    List<String> names =
        Objects.requireNonNullElse(entries, List.<List<?>>of()).stream()
            .filter(entry -> entry.getFirst().equals(DNS_NAME_TYPE))
            .map(entry -> String.valueOf(entry.get(1)))
            .toList();
    if (names.isEmpty()) {
      throw new CertificateException("the certificate has no DNS name");
    }
    return names;
  }
}
