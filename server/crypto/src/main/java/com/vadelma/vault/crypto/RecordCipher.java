package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts one version of a record with AES-256-GCM. Not thread-safe.
 *
 * <p>The key is an HMAC of a salt that only the directory holds, so erasing the salt erases every
 * copy. The salt is an HMAC of discarded random bytes and of all other input. So a restored memory
 * image, which repeats the random bytes, never uses one key for two records. Each segment of 16 KiB
 * is a GCM message whose nonce is its offset. The ciphertext reveals its length.
 *
 * <pre>
 * associated data: record tag (12) | version (8) | length of the whole ciphertext (4)
 * plaintext:       [keys] | media type code (7 bits), id length (9 bits) | id | literal | body
 * keys:            code 126 (7 bits), zero (9 bits) | {@link IndexKeys#toBytes}
 * literal:         length (2) | ASCII text; only if the code is 127
 * </pre>
 */
public final class RecordCipher {
  private static final int ID_LENGTH_BITS = 9;
  private static final int MAX_ID_BYTES = (1 << ID_LENGTH_BITS) - 1;
  private static final char KEYS_MARKER = 126 << ID_LENGTH_BITS;
  private static final int SALT_BYTES = 16;
  private static final int ASSOCIATED_BYTES = 24;

  /** The JDK's GCM is many times slower on a rare long input; see journal/engine-ciphers.md. */
  private static final int SEGMENT_BYTES = 16 << 10;

  private static final int SEALED_SEGMENT_BYTES = SEGMENT_BYTES + Ciphers.GCM_TAG_BYTES;

  /** A ciphertext, and the salt without which it cannot be opened. */
  public record Sealed(long saltHigh, long saltLow, byte[] ciphertext) {
    @Override
    public String toString() {
      return "Sealed[redacted]";
    }
  }

  /** An authentic record. */
  public record Opened(byte[] id, byte[] body, MediaType mediaType, IndexKeys indexKeys) {}

  private final Mac saltMac;
  private final Mac keyMac;
  private final Cipher cipher = Ciphers.createGcmCipher();
  private final ByteBuffer associatedData = ByteBuffer.allocate(ASSOCIATED_BYTES);
  private final ByteBuffer salt = ByteBuffer.allocate(SALT_BYTES);
  private final ByteBuffer plaintext = ByteBuffer.allocate(SEGMENT_BYTES);
  private final byte[] sealedSegment = new byte[SEALED_SEGMENT_BYTES];

  /** Uses only the index secret of {@code keyring}, so key rotation changes nothing. */
  public RecordCipher(Keyring keyring) {
    saltMac = Ciphers.createHmac(KeyedHash.deriveKey(keyring, "record-salt").getEncoded());
    keyMac = Ciphers.createHmac(KeyedHash.deriveKey(keyring, "record-key").getEncoded());
  }

  public static int computeCiphertextBytes(
      byte[] id, byte[] body, MediaType mediaType, IndexKeys indexKeys) {
    int keyBytes = indexKeys.isEmpty() ? 0 : Character.BYTES + indexKeys.toBytes().length;
    int plaintextBytes =
        keyBytes + Character.BYTES + id.length + mediaType.getEncodedSize() + body.length;
    return plaintextBytes + Math.ceilDiv(plaintextBytes, SEGMENT_BYTES) * Ciphers.GCM_TAG_BYTES;
  }

  /** Encrypts a version of the record with the tag ({@code tagHigh}, {@code tagLow}). */
  public Sealed sealRecord(
      long tagHigh,
      int tagLow,
      long version,
      byte[] id,
      byte[] body,
      MediaType mediaType,
      IndexKeys indexKeys,
      RandomGenerator random) {
    byte[] ciphertext = new byte[computeCiphertextBytes(id, body, mediaType, indexKeys)];
    associatedData
        .clear()
        .putLong(tagHigh)
        .putInt(tagLow)
        .putLong(version)
        .putInt(ciphertext.length);
    encodeHeader(id, mediaType, indexKeys, plaintext.clear());
    ByteBuffer digest = computeSalt(body, random);
    var sealed = new Sealed(digest.getLong(), digest.getLong(), ciphertext);
    SecretKey key = deriveKey(sealed.saltHigh(), sealed.saltLow());
    int bodyOffset = 0;
    for (int offset = 0; offset < ciphertext.length; offset += SEALED_SEGMENT_BYTES) {
      int bodyBytes = Math.min(plaintext.remaining(), body.length - bodyOffset);
      plaintext.put(body, bodyOffset, bodyBytes);
      bodyOffset += bodyBytes;
      try {
        initializeCipher(Cipher.ENCRYPT_MODE, key, offset);
        cipher.doFinal(plaintext.array(), 0, plaintext.position(), ciphertext, offset);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("AES-GCM failed", e);
      }
      plaintext.clear();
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
    associatedData.clear().putLong(tagHigh).putInt(tagLow).putLong(version).putInt(ciphertextBytes);
    SecretKey key = deriveKey(saltHigh, saltLow);
    var input = new BlockReader(blocks);
    Opened opened = null;
    int bodyOffset = 0;
    for (int offset = 0; offset < ciphertextBytes; offset += SEALED_SEGMENT_BYTES) {
      int sealedBytes = Math.min(SEALED_SEGMENT_BYTES, ciphertextBytes - offset);
      input.readBytes(sealedSegment, sealedBytes);
      if (!openSegment(key, offset, sealedBytes)) {
        return null;
      }
      if (opened == null) {
        int tagBytes = Math.ceilDiv(ciphertextBytes, SEALED_SEGMENT_BYTES) * Ciphers.GCM_TAG_BYTES;
        opened = decodeHeader(plaintext, ciphertextBytes - tagBytes);
      }
      int bodyBytes = plaintext.remaining();
      plaintext.get(opened.body(), bodyOffset, bodyBytes);
      bodyOffset += bodyBytes;
    }
    return opened;
  }

  /** Decrypts {@link #sealedSegment} into {@link #plaintext}; returns whether it is authentic. */
  private boolean openSegment(SecretKey key, int offset, int sealedBytes) {
    try {
      initializeCipher(Cipher.DECRYPT_MODE, key, offset);
      plaintext.clear().limit(cipher.doFinal(sealedSegment, 0, sealedBytes, plaintext.array(), 0));
      return true;
    } catch (AEADBadTagException _) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
  }

  /** Covers the associated data, the header in {@link #plaintext}, and {@code body}. */
  private ByteBuffer computeSalt(byte[] body, RandomGenerator random) {
    saltMac.update(salt.clear().putLong(random.nextLong()).putLong(random.nextLong()).array());
    saltMac.update(associatedData.array());
    saltMac.update(plaintext.array(), 0, plaintext.position());
    return ByteBuffer.wrap(saltMac.doFinal(body));
  }

  private SecretKey deriveKey(long saltHigh, long saltLow) {
    return new SecretKeySpec(
        keyMac.doFinal(salt.clear().putLong(saltHigh).putLong(saltLow).array()), "AES");
  }

  private void initializeCipher(int mode, SecretKey key, int offset)
      throws GeneralSecurityException {
    cipher.init(mode, key, Ciphers.createGcmParameters(offset));
    cipher.updateAAD(associatedData.array());
  }

  private static void encodeHeader(
      byte[] id, MediaType mediaType, IndexKeys indexKeys, ByteBuffer output) {
    if (id.length > MAX_ID_BYTES) {
      throw new IllegalArgumentException("id has " + id.length + " bytes, over " + MAX_ID_BYTES);
    }
    if (!indexKeys.isEmpty()) {
      output.putChar(KEYS_MARKER).put(indexKeys.toBytes());
    }
    output.putChar((char) (mediaType.getCode() << ID_LENGTH_BITS | id.length)).put(id);
    if (mediaType.isLiteral()) {
      byte[] literal = mediaType.getText().getBytes(StandardCharsets.US_ASCII);
      output.putChar((char) literal.length).put(literal);
    }
  }

  /** Returns the record with an unfilled body, which is the rest of {@code plaintextBytes}. */
  private static Opened decodeHeader(ByteBuffer input, int plaintextBytes) {
    int codeAndIdLength = input.getChar();
    IndexKeys indexKeys = IndexKeys.NONE;
    if (codeAndIdLength == KEYS_MARKER) {
      indexKeys = IndexKeys.readFrom(input);
      codeAndIdLength = input.getChar();
    }
    byte[] id = readBytes(input, codeAndIdLength & MAX_ID_BYTES);
    int code = codeAndIdLength >>> ID_LENGTH_BITS;
    MediaType mediaType =
        code == MediaType.LITERAL_CODE
            ? MediaType.fromText(
                new String(readBytes(input, input.getChar()), StandardCharsets.US_ASCII))
            : MediaType.fromCode(code);
    return new Opened(id, new byte[plaintextBytes - input.position()], mediaType, indexKeys);
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  /** Reads the concatenation of blocks. */
  private static final class BlockReader {
    private final byte[][] blocks;
    private int blockIndex;
    private int blockOffset;

    BlockReader(byte[][] blocks) {
      this.blocks = blocks;
    }

    void readBytes(byte[] target, int byteCount) {
      for (int offset = 0; offset < byteCount; ) {
        byte[] block = blocks[blockIndex];
        int length = Math.min(block.length - blockOffset, byteCount - offset);
        System.arraycopy(block, blockOffset, target, offset, length);
        offset += length;
        blockOffset += length;
        if (blockOffset == block.length) {
          blockIndex++;
          blockOffset = 0;
        }
      }
    }
  }
}
