package com.vadelma.vault.common;

import com.vadelma.vault.network.RevocationFormat;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The parts of a node's certificate that decide whether it is revoked.
 *
 * <pre>
 * serial number: | key generation | random (127 bits) |
 * </pre>
 *
 * @param keyGeneration starts at 0 and increases with each revocation of the node. A renewal keeps
 *     the key and its generation, so one revocation covers every certificate of a stolen key.
 */
public record NodeCertificate(NodeIdentity identity, long keyGeneration) {
  /** Parses {@code certificate} without verifying it. */
  public static NodeCertificate fromCertificate(X509Certificate certificate)
      throws CertificateException {
    return new NodeCertificate(
        NodeIdentity.fromCertificate(certificate), getKeyGeneration(certificate.getSerialNumber()));
  }

  /** Returns the peer's certificate of a completed handshake. */
  public static NodeCertificate fromSession(SSLSession session) throws SSLPeerUnverifiedException {
    try {
      return fromCertificate((X509Certificate) session.getPeerCertificates()[0]);
    } catch (CertificateException e) {
      throw new SSLPeerUnverifiedException(e.getMessage());
    }
  }

  public static BigInteger createSerialNumber(long keyGeneration) {
    return BigInteger.valueOf(keyGeneration)
        .shiftLeft(RevocationFormat.RANDOM_BITS)
        .or(new BigInteger(RevocationFormat.RANDOM_BITS, new SecureRandom()));
  }

  public static long getKeyGeneration(BigInteger serialNumber) {
    return RevocationFormat.getKeyGeneration(serialNumber);
  }
}
