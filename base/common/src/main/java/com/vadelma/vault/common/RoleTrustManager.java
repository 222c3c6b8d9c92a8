package com.vadelma.vault.common;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Accepts a peer if the authority of its role signed its certificate, the certificate is not
 * revoked and its identity is allowed. The node name takes the place of host name verification.
 */
final class RoleTrustManager extends X509ExtendedTrustManager {
  private final X509TrustManager gatewayAuthority;
  private final X509TrustManager providerAuthority;
  private final RevocationStore revocations;
  private final Predicate<NodeIdentity> isAllowed;

  RoleTrustManager(
      X509TrustManager gatewayAuthority,
      X509TrustManager providerAuthority,
      RevocationStore revocations,
      Predicate<NodeIdentity> isAllowed) {
    this.revocations = revocations;
    this.gatewayAuthority = gatewayAuthority;
    this.providerAuthority = providerAuthority;
    this.isAllowed = isAllowed;
  }

  private void checkPeer(X509Certificate[] chain) throws CertificateException {
    NodeCertificate certificate = NodeCertificate.fromCertificate(chain[0]);
    NodeIdentity peer = certificate.identity();
    Instant expiry = chain[0].getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now())) {
      throw new CertificateException(
          "the certificate expired at " + expiry + "; run 'vadelma certificates renew'");
    }
    (peer.isGateway() ? gatewayAuthority : providerAuthority).checkClientTrusted(chain, "EC");
    revocations.checkNotRevoked(certificate);
    if (!isAllowed.test(peer)) {
      throw new CertificateException(peer.toSubject() + " is not allowed on this connection");
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    checkPeer(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkPeer(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkPeer(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    checkPeer(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkPeer(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkPeer(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[] {
      gatewayAuthority.getAcceptedIssuers()[0], providerAuthority.getAcceptedIssuers()[0]
    };
  }
}
