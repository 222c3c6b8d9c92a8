package com.vadelma.vault.common;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * Who a certificate says a node is: {@code CN=g0,OU=gateway} or {@code CN=p2-n0,OU=provider-2}.
 *
 * @param provider 0 to 3 for a provider node, or -1 for a gateway
 */
public record NodeIdentity(int provider, String name) {
  /** The form of a node name. */
  public static final Pattern NAME_PATTERN = Pattern.compile("[a-z0-9][a-z0-9-]{0,62}");

  private static final int NO_PROVIDER = -1;
  private static final Pattern SUBJECT_PATTERN =
      Pattern.compile("CN=(" + NAME_PATTERN + "),OU=(?:gateway|provider-([0-3]))");

  public static NodeIdentity ofGateway(String name) {
    return new NodeIdentity(NO_PROVIDER, name);
  }

  public static NodeIdentity ofProviderNode(int provider, String name) {
    return new NodeIdentity(provider, name);
  }

  /** Parses the subject of {@code certificate} without verifying it. */
  public static NodeIdentity fromCertificate(X509Certificate certificate)
      throws CertificateException {
    Matcher subject = SUBJECT_PATTERN.matcher(certificate.getSubjectX500Principal().getName());
    if (!subject.matches()) {
      throw new CertificateException("the certificate's subject names no Vadelma node");
    }
    int provider = subject.group(2) == null ? NO_PROVIDER : Integer.parseInt(subject.group(2));
    return new NodeIdentity(provider, subject.group(1));
  }

  public boolean isGateway() {
    return provider == NO_PROVIDER;
  }

  public X500Principal toSubject() {
    return new X500Principal(
        "CN=" + name + ",OU=" + (isGateway() ? "gateway" : "provider-" + provider));
  }
}
