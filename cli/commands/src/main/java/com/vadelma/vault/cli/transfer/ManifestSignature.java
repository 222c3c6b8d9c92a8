package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.apache.commons.lang3.ArrayUtils;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;

/**
 * The detached Ed25519 signature of an export's manifest, which holds each file's SHA-256. {@code
 * openssl pkeyutl -rawin} makes and verifies the same 64 bytes.
 *
 * <p>While the manifest is replaced, the file also holds the signature of the previous one, so that
 * an export can be resumed after a crash at any point.
 */
public final class ManifestSignature {
  static final String FILE_NAME = ExportManifest.FILE_NAME + ".sig";
  private static final String ALGORITHM = "Ed25519";
  private static final int SIGNATURE_BYTES = 64;

  private ManifestSignature() {}

  public static PrivateKey readSigningKey(Path file) throws IOException {
    byte[] encoded = BackupEncryption.readPrivateKeyInfo(file).getEncoded();
    try {
      return KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    } catch (GeneralSecurityException e) {
      throw new ConfigException(
          file + " is not an Ed25519 key; create one with 'openssl genpkey -algorithm ed25519'", e);
    }
  }

  public static PublicKey readVerificationKey(Path file) throws IOException {
    byte[] encoded =
        BackupEncryption.readPem(file) instanceof SubjectPublicKeyInfo info
            ? info.getEncoded()
            : new byte[0];
    try {
      return KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(encoded));
    } catch (GeneralSecurityException e) {
      throw new ConfigException(
          file + " is not a PEM Ed25519 public key; write it with 'openssl pkey -in KEY -pubout'",
          e);
    }
  }

  /** Replaces the manifest in {@code directory} with {@code content}, and signs that. */
  static void writeSignedManifest(Path directory, byte[] content, PrivateKey key)
      throws IOException {
    Path file = directory.resolve(FILE_NAME);
    byte[] signature = computeSignature(content, key);
    byte[] signatures = signature;
    for (byte[] previous : readSignatures(directory)) {
      signatures = ArrayUtils.addAll(signatures, previous);
    }
    DurableFiles.writeAtomically(file, signatures);
    DurableFiles.writeAtomically(directory.resolve(ExportManifest.FILE_NAME), content);
    DurableFiles.writeAtomically(file, signature);
  }

  /** Returns whether {@code manifest}, which was read from {@code directory}, is signed. */
  static boolean isSignedBy(Path directory, ExportManifest manifest, PublicKey key)
      throws IOException {
    return hasSignature(
        directory, manifest, (content, signature) -> verifySignature(content, signature, key));
  }

  /** Needs no public key, since Ed25519 is deterministic. */
  static boolean isSignedWith(Path directory, ExportManifest manifest, PrivateKey key)
      throws IOException {
    return hasSignature(
        directory,
        manifest,
        (content, signature) -> MessageDigest.isEqual(signature, computeSignature(content, key)));
  }

  private static boolean hasSignature(
      Path directory, ExportManifest manifest, BiPredicate<byte[], byte[]> isValid)
      throws IOException {
    byte[] content = Files.readAllBytes(directory.resolve(ExportManifest.FILE_NAME));
    // Compares the values, since the file may have been replaced after it was parsed.
    return readSignatures(directory).stream()
            .anyMatch(signature -> isValid.test(content, signature))
        && Json.fromBytes(content, ExportManifest.class).equals(manifest);
  }

  private static List<byte[]> readSignatures(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    var signatures = new ArrayList<byte[]>();
    for (int end = SIGNATURE_BYTES; end <= bytes.length; end += SIGNATURE_BYTES) {
      signatures.add(Arrays.copyOfRange(bytes, end - SIGNATURE_BYTES, end));
    }
    return signatures;
  }

  private static byte[] computeSignature(byte[] content, PrivateKey key) {
    try {
      Signature signer = Signature.getInstance(ALGORITHM);
      signer.initSign(key);
      signer.update(content);
      return signer.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Ed25519 failed", e);
    }
  }

  private static boolean verifySignature(byte[] content, byte[] signature, PublicKey key) {
    try {
      Signature verifier = Signature.getInstance(ALGORITHM);
      verifier.initVerify(key);
      verifier.update(content);
      return verifier.verify(signature);
    } catch (SignatureException malformedSignature) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Ed25519 failed", e);
    }
  }
}
