package com.vadelma.vault.client;

import com.vadelma.vault.network.RevocationFormat;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.security.auth.x500.X500Principal;

/** Refuses the gateway certificates that the cluster's authority has revoked. Immutable. */
final class GatewayTrustManager extends X509ExtendedTrustManager {
  private record Holder(X500Principal issuer, X500Principal subject) {}

  private final X509ExtendedTrustManager delegate;
  private final Map<Holder, Long> revokedGenerations;

  GatewayTrustManager(X509ExtendedTrustManager delegate) {
    this(delegate, Map.of());
  }

  private GatewayTrustManager(
      X509ExtendedTrustManager delegate, Map<Holder, Long> revokedGenerations) {
    this.delegate = delegate;
    this.revokedGenerations = revokedGenerations;
  }

  /**
   * Returns a trust manager that also enforces the list {@code encoded}, in PEM or DER. Returns
   * this one if the list adds nothing, or if its issuer is not trusted, as behind a proxy.
   */
  GatewayTrustManager addRevocations(byte[] encoded) throws GeneralSecurityException {
    var list =
        (X509CRL)
            CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(encoded));
    X500Principal issuer = list.getIssuerX500Principal();
    List<X509Certificate> authorities =
        Arrays.stream(getAcceptedIssuers())
            .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
            .toList();
    if (authorities.isEmpty()) {
      return this;
    }
    if (authorities.stream().noneMatch(authority -> isSignedBy(list, authority))) {
      throw new GeneralSecurityException("the cluster's authority did not sign the list");
    }
    var merged = new HashMap<>(revokedGenerations);
    for (X509CRLEntry entry :
        Objects.requireNonNullElse(list.getRevokedCertificates(), Set.<X509CRLEntry>of())) {
      var subject =
          new X500Principal("CN=" + RevocationFormat.parseNodeName(entry) + ",OU=gateway");
      merged.merge(
          new Holder(issuer, subject),
          RevocationFormat.getKeyGeneration(entry.getSerialNumber()),
          Math::max);
    }
    return merged.equals(revokedGenerations) ? this : new GatewayTrustManager(delegate, merged);
  }

  private static boolean isSignedBy(X509CRL list, X509Certificate authority) {
    try {
      list.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private void checkNotRevoked(X509Certificate certificate) throws CertificateException {
    X500Principal subject = certificate.getSubjectX500Principal();
    Long revoked =
        revokedGenerations.get(new Holder(certificate.getIssuerX500Principal(), subject));
    if (revoked != null
        && RevocationFormat.getKeyGeneration(certificate.getSerialNumber()) <= revoked) {
      throw new CertificateException(
          "the certificate of " + subject.getName() + " is revoked; install the gateway's new one");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, engine);
    checkNotRevoked(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, socket);
    checkNotRevoked(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType);
    checkNotRevoked(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("a client accepts no connections");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }
}
