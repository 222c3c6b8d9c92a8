package com.vadelma.vault.common;

import java.net.Socket;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Presents the node's certificate, and rereads its file at most once a second. A renewal keeps the
 * key and the subject, so it replaces one file atomically. An invalid replacement is logged and
 * ignored. Thread-safe.
 */
final class ReloadingKeyManager extends X509ExtendedKeyManager {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingKeyManager.class);
  private static final String ALIAS = "node";
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path certificateFile;
  private final PrivateKey privateKey;
  private final X509TrustManager verifier;
  private X509Certificate certificate;
  private long lastReloadNanos = System.nanoTime();
  private String lastFailure = "";

  ReloadingKeyManager(Path certificateFile, Path keyFile, X509TrustManager verifier) {
    this.certificateFile = certificateFile;
    this.privateKey = PemFiles.readPrivateKey(keyFile);
    this.certificate = PemFiles.readCertificate(certificateFile);
    this.verifier = verifier;
  }

  synchronized X509Certificate getCertificate() {
    if (System.nanoTime() - lastReloadNanos >= RELOAD_INTERVAL_NANOS) {
      lastReloadNanos = System.nanoTime();
      try {
        reloadCertificate();
        lastFailure = "";
      } catch (ConfigException | CertificateException e) {
        if (!lastFailure.equals(e.toString())) {
          lastFailure = e.toString();
          LOG.warn("Ignoring the new content of {}: {}", certificateFile, e.getMessage());
        }
      }
    }
    return certificate;
  }

  private void reloadCertificate() throws CertificateException {
    X509Certificate candidate = PemFiles.readCertificate(certificateFile);
    if (candidate.equals(certificate)) {
      return;
    }
    if (!candidate.getPublicKey().equals(certificate.getPublicKey())
        || !candidate.getSubjectX500Principal().equals(certificate.getSubjectX500Principal())) {
      throw new CertificateException("it is for another key or node; copy this node's renewal");
    }
    verifier.checkClientTrusted(new X509Certificate[] {candidate}, "EC");
    certificate = candidate;
    LOG.info("Loaded a certificate that expires at {}", candidate.getNotAfter().toInstant());
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {getCertificate()};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return privateKey;
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
    return chooseAlias(types);
  }

  @Override
  public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
    return chooseAlias(type);
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] types, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(types);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String type, Principal[] issuers, SSLEngine engine) {
    return chooseAlias(type);
  }

  private static @Nullable String chooseAlias(String... keyTypes) {
    return Arrays.asList(keyTypes).contains("EC") ? ALIAS : null;
  }
}
