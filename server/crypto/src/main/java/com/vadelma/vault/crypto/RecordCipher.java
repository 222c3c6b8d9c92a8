package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts one version of a record with AES-256-GCM. Not thread-safe.
 *
 * <p>The key is an HMAC of a salt that only the directory holds, so erasing the salt erases every
 * copy. The salt is an HMAC of discarded random bytes and of all other input. So a restored memory
 * image, which repeats the random bytes, never uses one key for two messages, and the nonce can be
 * constant. The ciphertext reveals its length.
 *
 * <pre>
 * associated data: record tag (12) | version (8)
 * plaintext:       media type code (7 bits), id length (9 bits) | id | literal | body
 * literal:         length (2) | ASCII text; only if the code is 127
 * </pre>
 */
public final class RecordCipher {
  private static final int ID_LENGTH_BITS = 9;
  private static final int MAX_ID_BYTES = (1 << ID_LENGTH_BITS) - 1;
  private static final int SALT_BYTES = 16;
  private static final int ASSOCIATED_BYTES = 20;

  /** Larger records get buffers of their own. */
  private static final int BUFFER_BYTES = 64 << 10;

  private static final GCMParameterSpec NONCE = Ciphers.createGcmParameters(0);

  /** A ciphertext, and the salt without which it cannot be opened. */
  public record Sealed(long saltHigh, long saltLow, byte[] ciphertext) {
    @Override
    public String toString() {
      return "Sealed[redacted]";
    }
  }

  /** An authentic record. */
  public record Opened(byte[] id, byte[] body, MediaType mediaType) {}

  private final Mac saltMac;
  private final Mac keyMac;
  private final Cipher cipher = Ciphers.createGcmCipher();
  private final ByteBuffer associatedData = ByteBuffer.allocate(ASSOCIATED_BYTES);
  private final ByteBuffer salt = ByteBuffer.allocate(SALT_BYTES);
  private final byte[] plaintextBuffer = new byte[BUFFER_BYTES];
  private final byte[] ciphertextBuffer = new byte[BUFFER_BYTES];

  /** Uses only the index secret of {@code keyring}, so key rotation changes nothing. */
  public RecordCipher(Keyring keyring) {
    saltMac = Ciphers.createHmac(KeyedHash.deriveKey(keyring, "record-salt").getEncoded());
    keyMac = Ciphers.createHmac(KeyedHash.deriveKey(keyring, "record-key").getEncoded());
  }

  public static int computeCiphertextBytes(byte[] id, byte[] body, MediaType mediaType) {
    return Character.BYTES
        + id.length
        + mediaType.getEncodedSize()
        + body.length
        + Ciphers.GCM_TAG_BYTES;
  }

  /** Encrypts a version of the record with the tag ({@code tagHigh}, {@code tagLow}). */
  public Sealed sealRecord(
      long tagHigh,
      int tagLow,
      long version,
      byte[] id,
      byte[] body,
      MediaType mediaType,
      RandomGenerator random) {
    if (id.length > MAX_ID_BYTES) {
      throw new IllegalArgumentException("id has " + id.length + " bytes, over " + MAX_ID_BYTES);
    }
    byte[] ciphertext = new byte[computeCiphertextBytes(id, body, mediaType)];
    int plaintextBytes = ciphertext.length - Ciphers.GCM_TAG_BYTES;
    byte[] plaintext = selectBuffer(plaintextBuffer, plaintextBytes);
    encodePlaintext(id, body, mediaType, ByteBuffer.wrap(plaintext));
    associatedData.clear().putLong(tagHigh).putInt(tagLow).putLong(version);

    saltMac.update(salt.clear().putLong(random.nextLong()).putLong(random.nextLong()).array());
    saltMac.update(associatedData.array());
    saltMac.update(plaintext, 0, plaintextBytes);
    var digest = ByteBuffer.wrap(saltMac.doFinal());
    var sealed = new Sealed(digest.getLong(), digest.getLong(), ciphertext);
    try {
      initializeCipher(Cipher.ENCRYPT_MODE, sealed.saltHigh(), sealed.saltLow());
      cipher.doFinal(plaintext, 0, plaintextBytes, ciphertext, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
    return sealed;
  }

  /**
   * Returns the record whose ciphertext is the concatenation of {@code blocks}, or null unless it
   * was sealed with this tag, version and salt.
   */
  public @Nullable Opened openRecord(
      long tagHigh, int tagLow, long version, long saltHigh, long saltLow, byte[][] blocks) {
    int ciphertextBytes = 0;
    for (byte[] block : blocks) {
      ciphertextBytes += block.length;
    }
    var ciphertext = ByteBuffer.wrap(selectBuffer(ciphertextBuffer, ciphertextBytes));
    for (byte[] block : blocks) {
      ciphertext.put(block);
    }
    byte[] plaintext = selectBuffer(plaintextBuffer, ciphertextBytes);
    associatedData.clear().putLong(tagHigh).putInt(tagLow).putLong(version);
    try {
      initializeCipher(Cipher.DECRYPT_MODE, saltHigh, saltLow);
      int plaintextBytes = cipher.doFinal(ciphertext.array(), 0, ciphertextBytes, plaintext, 0);
      return decodePlaintext(ByteBuffer.wrap(plaintext, 0, plaintextBytes));
    } catch (AEADBadTagException _) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
  }

  private void initializeCipher(int mode, long saltHigh, long saltLow)
      throws GeneralSecurityException {
    byte[] key = keyMac.doFinal(salt.clear().putLong(saltHigh).putLong(saltLow).array());
    cipher.init(mode, new SecretKeySpec(key, "AES"), NONCE);
    cipher.updateAAD(associatedData.array());
  }

  private static byte[] selectBuffer(byte[] reusableBuffer, int byteCount) {
    return byteCount <= reusableBuffer.length ? reusableBuffer : new byte[byteCount];
  }

  private static void encodePlaintext(
      byte[] id, byte[] body, MediaType mediaType, ByteBuffer output) {
    output.putChar((char) (mediaType.getCode() << ID_LENGTH_BITS | id.length)).put(id);
    if (mediaType.isLiteral()) {
      byte[] literal = mediaType.getText().getBytes(StandardCharsets.US_ASCII);
      output.putChar((char) literal.length).put(literal);
    }
    output.put(body);
  }

  private static Opened decodePlaintext(ByteBuffer input) {
    int codeAndIdLength = input.getChar();
    byte[] id = readBytes(input, codeAndIdLength & MAX_ID_BYTES);
    int code = codeAndIdLength >>> ID_LENGTH_BITS;
    MediaType mediaType =
        code == MediaType.LITERAL_CODE
            ? MediaType.fromText(
                new String(readBytes(input, input.getChar()), StandardCharsets.US_ASCII))
            : MediaType.fromCode(code);
    return new Opened(id, readBytes(input, input.remaining()), mediaType);
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }
}
