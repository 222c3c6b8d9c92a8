package com.vadelma.vault.common;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** PEM files that hold one certificate, revocation list or PKCS #8 elliptic-curve key. */
public final class PemFiles {
  private PemFiles() {}

  public static X509Certificate readCertificate(Path file) {
    try {
      var input = new ByteArrayInputStream(readBlock(file));
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigException(file + " is not a PEM certificate; restore it from its bundle", e);
    }
  }

  public static PrivateKey readPrivateKey(Path file) {
    try {
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(readBlock(file)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigException(file + " is not a PKCS #8 EC key; restore it from its bundle", e);
    }
  }

  /** Returns whether the EC or RSA keys belong together. */
  public static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey)
      throws GeneralSecurityException {
    var algorithm =
        Signature.getInstance(publicKey instanceof RSAKey ? "SHA256withRSA" : "SHA256withECDSA");
    algorithm.initSign(privateKey);
    byte[] signature = algorithm.sign();
    algorithm.initVerify(publicKey);
    return algorithm.verify(signature);
  }

  /** Returns a trust manager whose only anchor is the certificate in {@code authorityFile}. */
  public static X509TrustManager readTrustManager(Path authorityFile) {
    return createTrustManager(readCertificate(authorityFile));
  }

  /** Returns a trust manager whose only anchor is {@code authority}. */
  public static X509TrustManager createTrustManager(Certificate authority) {
    try {
      var anchors = KeyStore.getInstance("PKCS12");
      anchors.load(null, null);
      anchors.setCertificateEntry("authority", authority);
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(anchors);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot create a PKIX trust manager", e);
    }
  }

  /** Writes {@code der} as one block of {@code type}, such as "CERTIFICATE". */
  public static void writeDurably(Path file, String type, byte[] der) throws IOException {
    String body =
        Base64.getMimeEncoder(64, "\n".getBytes(StandardCharsets.US_ASCII)).encodeToString(der);
    DurableFiles.writeAtomically(
        file, "-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----\n");
  }

  public static byte[] readBlock(Path file) {
    return Base64.getMimeDecoder()
        .decode(ConfigFiles.readText(file).replaceAll("-----[A-Z0-9 ]+-----", ""));
  }
}
