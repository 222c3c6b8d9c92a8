package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Seals and names the copies of a cluster document at one provider. Not thread-safe.
 *
 * <p>A document's name is a keyed hash of its plaintext, and selects its own AES-256-GCM key, so
 * the nonce is constant and all gateways produce the same bytes. Keys derive from the index secret
 * and differ between providers. The number of blocks is not hidden.
 *
 * <pre>
 * plaintext: format version (4) | length (4) | document | zeros
 * sealed:    ciphertext | tag (16), a whole number of blocks
 * </pre>
 */
public final class DocumentCipher {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int LABEL_BYTES = 16;
  private static final int TAG_BYTES = Ciphers.GCM_TAG_BYTES;

  /** The first input of each keyed hash. The ordinals are stored. */
  private enum Purpose {
    OWNER,
    NAME,
    LABEL,
    KEY
  }

  /** A sealed document and its 16-byte name. */
  public record Sealed(byte[] name, byte[] bytes) {}

  private final KeyedHash hash;

  /** Derives keys that are independent for each {@code documentName} and {@code provider}. */
  public DocumentCipher(Keyring keyring, String documentName, int provider) {
    hash = new KeyedHash(keyring, "document/" + documentName + "/" + provider);
  }

  /** Returns the value that groups the document's versions at the provider. */
  public long computeOwner() {
    return ByteBuffer.wrap(computeHash(Purpose.OWNER, new byte[0])).getLong();
  }

  /** Returns the 16-byte label of one block of the document {@code name}. */
  public byte[] computeBlockLabel(byte[] name, int blockIndex) {
    var input = ByteBuffer.allocate(name.length + Integer.BYTES).put(name).putInt(blockIndex);
    return Arrays.copyOf(computeHash(Purpose.LABEL, input.array()), LABEL_BYTES);
  }

  /** Pads and seals {@code document} to a multiple of {@code blockBytes}. */
  public Sealed sealDocument(byte[] document, int blockBytes) {
    int blockCount = Math.ceilDiv(HEADER_BYTES + document.length + TAG_BYTES, blockBytes);
    var plaintext = ByteBuffer.allocate(blockCount * blockBytes - TAG_BYTES);
    plaintext.putInt(FORMAT_VERSION).putInt(document.length).put(document);
    byte[] name = Arrays.copyOf(computeHash(Purpose.NAME, plaintext.array()), LABEL_BYTES);
    return new Sealed(
        name, Ciphers.transformBytes(createCipher(Cipher.ENCRYPT_MODE, name), plaintext.array()));
  }

  /** Returns the document, or null if {@code sealed} is not authentic. */
  public byte @Nullable [] openDocument(Sealed sealed) {
    ByteBuffer plaintext;
    try {
      plaintext =
          ByteBuffer.wrap(createCipher(Cipher.DECRYPT_MODE, sealed.name()).doFinal(sealed.bytes()));
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
    int formatVersion = plaintext.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "a backed-up document has format version " + formatVersion + "; use a newer release");
    }
    byte[] document = new byte[plaintext.getInt()];
    plaintext.get(document);
    return document;
  }

  private Cipher createCipher(int mode, byte[] name) {
    Cipher cipher = Ciphers.createGcmCipher();
    try {
      cipher.init(
          mode,
          new SecretKeySpec(computeHash(Purpose.KEY, name), "AES"),
          Ciphers.createGcmParameters(0));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM rejected its key", e);
    }
    return cipher;
  }

  private byte[] computeHash(Purpose purpose, byte[] input) {
    return hash.computeHash(new byte[] {(byte) purpose.ordinal()}, input).array();
  }
}
