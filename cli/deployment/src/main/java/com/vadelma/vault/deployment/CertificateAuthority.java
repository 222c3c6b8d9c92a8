package com.vadelma.vault.deployment;

import com.vadelma.vault.common.NodeCertificate;
import com.vadelma.vault.common.PemFiles;
import com.vadelma.vault.common.RevocationList;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** An ECDSA P-256 authority, stored as {@code NAME.pem} and {@code NAME.key}. */
final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private final X509Certificate certificate;
  private final PrivateKey key;

  /** Opens the authority whose certificate is {@code certificateFile}. */
  CertificateAuthority(Path certificateFile) {
    certificate = PemFiles.readCertificate(certificateFile);
    key = PemFiles.readPrivateKey(getKeyFile(certificateFile));
  }

  /** Writes a new self-signed authority to {@code certificateFile} and its key beside it. */
  static void createAuthority(Path certificateFile, String commonName) throws IOException {
    PublicKey publicKey = writeNewKey(getKeyFile(certificateFile));
    var subject = new X500Principal("CN=" + commonName);
    X509v3CertificateBuilder builder =
        startCertificate(subject, publicKey, subject, publicKey, 0, AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    writeSigned(certificateFile, builder, PemFiles.readPrivateKey(getKeyFile(certificateFile)));
  }

  /** Writes a new private key to {@code keyFile} and returns its public key. */
  static PublicKey writeNewKey(Path keyFile) throws IOException {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      PemFiles.writeDurably(keyFile, "PRIVATE KEY", pair.getPrivate().getEncoded());
      return pair.getPublic();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks P-256", e);
    }
  }

  /** Writes a client and server certificate for {@code node}, valid for {@code hosts}. */
  void issueCertificate(
      Path file, NodeCertificate node, PublicKey publicKey, List<String> hosts, Duration validity)
      throws IOException {
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        startCertificate(
                certificate.getSubjectX500Principal(),
                certificate.getPublicKey(),
                node.identity().toSubject(),
                publicKey,
                node.keyGeneration(),
                validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    writeSigned(file, builder, key);
  }

  /** Returns a signed list of {@code revocations}, whose CRL number is their count. */
  RevocationList signRevocations(Set<RevocationList.Revocation> revocations) throws IOException {
    try {
      var builder =
          new JcaX509v2CRLBuilder(certificate, Date.from(Instant.now().minus(CLOCK_SKEW)));
      builder
          .setNextUpdate(certificate.getNotAfter())
          .addExtension(
              Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(revocations.size())))
          .addExtension(
              Extension.authorityKeyIdentifier,
              false,
              new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
      for (RevocationList.Revocation revocation : revocations) {
        var nodeName =
            Extension.create(
                new ASN1ObjectIdentifier(RevocationList.NODE_NAME_OID),
                false,
                new DERUTF8String(revocation.nodeName()));
        builder.addCRLEntry(
            revocation.serialNumber(),
            Date.from(revocation.revocationTime()),
            new Extensions(nodeName));
      }
      return RevocationList.parse(builder.build(createSigner(key)).getEncoded(), certificate);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot sign the revocation list: " + e.getMessage(), e);
    }
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Principal issuer,
      PublicKey issuerKey,
      X500Principal subject,
      PublicKey subjectKey,
      long keyGeneration,
      Duration validity)
      throws IOException {
    Instant now = Instant.now();
    try {
      var identifiers = new JcaX509ExtensionUtils();
      return new JcaX509v3CertificateBuilder(
              issuer,
              NodeCertificate.createSerialNumber(keyGeneration),
              Date.from(now.minus(CLOCK_SKEW)),
              Date.from(now.plus(validity)),
              subject,
              subjectKey)
          .addExtension(
              Extension.subjectKeyIdentifier,
              false,
              identifiers.createSubjectKeyIdentifier(subjectKey))
          .addExtension(
              Extension.authorityKeyIdentifier,
              false,
              identifiers.createAuthorityKeyIdentifier(issuerKey));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot compute a key identifier", e);
    }
  }

  private static void writeSigned(Path file, X509v3CertificateBuilder builder, PrivateKey key)
      throws IOException {
    PemFiles.writeDurably(file, "CERTIFICATE", builder.build(createSigner(key)).getEncoded());
  }

  private static ContentSigner createSigner(PrivateKey key) {
    try {
      return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    } catch (OperatorCreationException e) {
      throw new IllegalStateException("the JDK lacks ECDSA", e);
    }
  }

  private static Path getKeyFile(Path certificateFile) {
    return certificateFile.resolveSibling(
        certificateFile.getFileName().toString().replace(".pem", ".key"));
  }
}
