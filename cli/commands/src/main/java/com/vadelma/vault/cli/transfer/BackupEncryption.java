package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.MGF1ParameterSpec;
import javax.crypto.spec.OAEPParameterSpec;
import javax.crypto.spec.PSource;
import org.apache.commons.codec.digest.DigestUtils;
import org.bouncycastle.asn1.pkcs.PKCSObjectIdentifiers;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cms.CMSAlgorithm;
import org.bouncycastle.cms.CMSAuthEnvelopedDataParser;
import org.bouncycastle.cms.CMSAuthEnvelopedDataStreamGenerator;
import org.bouncycastle.cms.CMSException;
import org.bouncycastle.cms.jcajce.JceCMSContentEncryptorBuilder;
import org.bouncycastle.cms.jcajce.JceKeyTransAuthEnvelopedRecipient;
import org.bouncycastle.cms.jcajce.JceKeyTransRecipientInfoGenerator;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OutputAEADEncryptor;
import org.bouncycastle.operator.jcajce.JcaAlgorithmParametersConverter;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the files of an export to a public key, as CMS AuthEnvelopedData (RFC 5083) with
 * RSA-OAEP and AES-256-GCM, which {@code openssl cms -decrypt} also reads. It hides contents and
 * detects changes. Anyone with the public key can write such a file; see {@link ManifestSignature}.
 */
public final class BackupEncryption {
  static final String FILE_SUFFIX = ".cms";
  private static final int MIN_KEY_BITS = 2048;

  /** Decrypts as a stream, whereas the JDK's GCM buffers the whole file. */
  private static final BouncyCastleProvider PROVIDER = new BouncyCastleProvider();

  private static final OAEPParameterSpec OAEP =
      new OAEPParameterSpec(
          "SHA-256", "MGF1", MGF1ParameterSpec.SHA256, PSource.PSpecified.DEFAULT);

  private BackupEncryption() {}

  public static PublicKey readPublicKey(Path file) throws IOException {
    if (readPem(file) instanceof SubjectPublicKeyInfo info
        && new JcaPEMKeyConverter().setProvider(PROVIDER).getPublicKey(info)
            instanceof RSAPublicKey key
        && key.getModulus().bitLength() >= MIN_KEY_BITS) {
      return key;
    }
    throw new ConfigException(
        "%s is not a PEM RSA public key of at least %d bits; write it with 'openssl pkey -in KEY -pubout'"
            .formatted(file, MIN_KEY_BITS));
  }

  public static PrivateKey readPrivateKey(Path file) throws IOException {
    return new JcaPEMKeyConverter().setProvider(PROVIDER).getPrivateKey(readPrivateKeyInfo(file));
  }

  static PrivateKeyInfo readPrivateKeyInfo(Path file) throws IOException {
    if (readPem(file) instanceof PrivateKeyInfo info) {
      return info;
    }
    throw new ConfigException(
        file
            + " is not an unencrypted PKCS #8 private key in PEM; give it as <(openssl pkey -in"
            + " KEY)");
  }

  static @Nullable Object readPem(Path file) throws IOException {
    try (var parser = new PEMParser(new StringReader(ConfigFiles.readText(file)))) {
      return parser.readObject();
    }
  }

  /** Closing the result completes the message. */
  static OutputStream openEncryption(OutputStream target, PublicKey key) throws IOException {
    try {
      AlgorithmIdentifier keyAlgorithm =
          new JcaAlgorithmParametersConverter()
              .getAlgorithmIdentifier(PKCSObjectIdentifiers.id_RSAES_OAEP, OAEP);
      var generator = new CMSAuthEnvelopedDataStreamGenerator();
      generator.addRecipientInfoGenerator(
          new JceKeyTransRecipientInfoGenerator(
                  DigestUtils.sha256(key.getEncoded()), keyAlgorithm, key)
              .setProvider(PROVIDER));
      return generator.open(
          target,
          (OutputAEADEncryptor)
              new JceCMSContentEncryptorBuilder(CMSAlgorithm.AES256_GCM)
                  .setProvider(PROVIDER)
                  .build());
    } catch (CMSException | GeneralSecurityException e) {
      throw new IllegalStateException("RSA-OAEP or AES-GCM failed", e);
    }
  }

  /** The result's bytes are authentic only once it has been read to its end. */
  static InputStream openDecryption(InputStream source, PrivateKey key) throws IOException {
    try {
      return new CMSAuthEnvelopedDataParser(source)
          .getRecipientInfos()
          .iterator()
          .next()
          .getContentStream(new JceKeyTransAuthEnvelopedRecipient(key).setContentProvider(PROVIDER))
          .getContentStream();
    } catch (CMSException | RuntimeException e) {
      throw new IOException("--private-key does not decrypt it", e);
    }
  }
}
