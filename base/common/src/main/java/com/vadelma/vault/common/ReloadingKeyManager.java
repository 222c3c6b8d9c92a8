package com.vadelma.vault.common;

import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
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
 * Presents the node's certificate, and rereads its file at most once a second. A new certificate is
 * used once the key file holds its key, so the two files may be replaced in either order. An
 * invalid replacement is logged and ignored. Thread-safe.
 */
final class ReloadingKeyManager extends X509ExtendedKeyManager {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingKeyManager.class);
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record KeyMaterial(X509Certificate certificate, PrivateKey privateKey) {
    String getAlias() {
      return certificate.getSerialNumber().toString();
    }
  }

  private final Path certificateFile;
  private final Path keyFile;
  private final X509TrustManager verifier;
  private KeyMaterial current;

  /** Serves the handshakes that chose their alias before the last reload. */
  private KeyMaterial previous;

  private long lastReloadNanos = System.nanoTime();
  private String lastFailure = "";

  ReloadingKeyManager(Path certificateFile, Path keyFile, X509TrustManager verifier) {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    current =
        new KeyMaterial(
            PemFiles.readCertificate(certificateFile), PemFiles.readPrivateKey(keyFile));
    previous = current;
    this.verifier = verifier;
  }

  X509Certificate getCertificate() {
    return reloadIfDue().certificate();
  }

  private synchronized KeyMaterial reloadIfDue() {
    if (System.nanoTime() - lastReloadNanos >= RELOAD_INTERVAL_NANOS) {
      lastReloadNanos = System.nanoTime();
      try {
        reloadCertificate();
        lastFailure = "";
      } catch (ConfigException | GeneralSecurityException e) {
        if (!lastFailure.equals(e.toString())) {
          lastFailure = e.toString();
          LOG.warn("Ignoring the new content of {}: {}", certificateFile, e.getMessage());
        }
      }
    }
    return current;
  }

  private void reloadCertificate() throws GeneralSecurityException {
    X509Certificate candidate = PemFiles.readCertificate(certificateFile);
    if (candidate.equals(current.certificate())) {
      return;
    }
    PrivateKey privateKey = PemFiles.readPrivateKey(keyFile);
    if (!candidate.getSubjectX500Principal().equals(current.certificate().getSubjectX500Principal())
        || !PemFiles.isKeyPair(candidate.getPublicKey(), privateKey)) {
      throw new CertificateException(
          "it is for another key or node; copy this node's certificate and key from its bundle");
    }
    verifier.checkClientTrusted(new X509Certificate[] {candidate}, "EC");
    previous = current;
    current = new KeyMaterial(candidate, privateKey);
    LOG.info("Loaded a certificate that expires at {}", candidate.getNotAfter().toInstant());
  }

  private synchronized KeyMaterial getKeyMaterial(String alias) {
    return previous.getAlias().equals(alias) ? previous : current;
  }

  private String getCurrentAlias() {
    return reloadIfDue().getAlias();
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {getKeyMaterial(alias).certificate()};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return getKeyMaterial(alias).privateKey();
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {getCurrentAlias()};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {getCurrentAlias()};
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

  private @Nullable String chooseAlias(String... keyTypes) {
    return Arrays.asList(keyTypes).contains("EC") ? getCurrentAlias() : null;
  }
}
