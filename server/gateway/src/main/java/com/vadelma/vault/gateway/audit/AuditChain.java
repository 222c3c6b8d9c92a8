package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.crypto.AuditCipher;
import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.crypto.Keyring;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.InflaterInputStream;

/**
 * Seals the blocks of one gateway's audit log. Each block's MAC covers the previous block's MAC, so
 * without the keyring no block can be changed, removed, reordered or moved to another gateway's log
 * unnoticed. Removing the newest blocks shows only against a copy of the head. Not thread-safe.
 *
 * <pre>
 * format version (4) | event bytes (4) | number (8) | previous MAC (32) | events | MAC (32)
 * </pre>
 *
 * <p>In formats 2 and 3 the events are in a zlib stream, which is encrypted by {@link AuditCipher},
 * once for the whole block. In format 1 they are plain.
 */
final class AuditChain {
  static final int PLAIN_FORMAT_VERSION = 1;
  static final int FORMAT_VERSION = 3;
  static final int MAC_BYTES = 32;
  static final int HEADER_BYTES = 16 + MAC_BYTES;
  static final int MAX_EVENT_BYTES = 16 << 20;

  /** Adds room for zlib's framing and the cipher's counter. */
  static final int MAX_SEALED_EVENT_BYTES = MAX_EVENT_BYTES + (64 << 10);

  private static final int NUMBER_OFFSET = 8;
  private static final int PREVIOUS_MAC_OFFSET = 16;

  /** A position in the chain: the number of the next block, and the MAC of the one before it. */
  record Head(long nextNumber, byte[] mac) {
    static final Head EMPTY = new Head(0, new byte[MAC_BYTES]);

    boolean matches(Head other) {
      return nextNumber == other.nextNumber && Arrays.equals(mac, other.mac);
    }
  }

  /** The header and events of a block, and its MAC. */
  record Block(byte[] content, byte[] mac) {
    Head getHeadBefore() {
      return new Head(
          ByteBuffer.wrap(content).getLong(NUMBER_OFFSET),
          Arrays.copyOfRange(content, PREVIOUS_MAC_OFFSET, HEADER_BYTES));
    }

    Head getHeadAfter() {
      return new Head(getHeadBefore().nextNumber() + 1, mac);
    }

    int getFormatVersion() {
      return ByteBuffer.wrap(content).getInt();
    }

    int getLength() {
      return content.length + MAC_BYTES;
    }
  }

  private final KeyedHash hash;
  private final AuditCipher cipher;
  private final byte[] gatewayName;

  AuditChain(Keyring keyring, String gatewayName) {
    hash = new KeyedHash(keyring, "audit-chain");
    cipher = new AuditCipher(keyring);
    this.gatewayName = gatewayName.getBytes(StandardCharsets.UTF_8);
  }

  static boolean isKnownFormat(int formatVersion) {
    return formatVersion >= PLAIN_FORMAT_VERSION && formatVersion <= FORMAT_VERSION;
  }

  Block sealBlock(Head head, ByteBuffer plainEvents) {
    byte[] events = cipher.encryptBlock(compressEvents(plainEvents));
    byte[] content =
        ByteBuffer.allocate(HEADER_BYTES + events.length)
            .putInt(FORMAT_VERSION)
            .putInt(events.length)
            .putLong(head.nextNumber())
            .put(head.mac())
            .put(events)
            .array();
    return new Block(content, computeMac(content));
  }

  /**
   * Writes zlib's stored blocks. With compression, a block's size would show whether an id that one
   * caller guesses matches an id that another requests.
   */
  private static byte[] compressEvents(ByteBuffer events) {
    try (var deflater = new Deflater(Deflater.NO_COMPRESSION)) {
      // Exceeds zlib's bound for input that does not compress.
      byte[] output = new byte[events.remaining() + events.remaining() / 4 + 64];
      deflater.setInput(events);
      deflater.finish();
      int length = deflater.deflate(output);
      if (!deflater.finished()) {
        throw new IllegalStateException("compressed events exceed " + output.length + " bytes");
      }
      return Arrays.copyOf(output, length);
    }
  }

  /** Returns the encoded events of an authentic {@code block}. */
  ByteBuffer openEvents(Block block) throws IOException {
    byte[] events = Arrays.copyOfRange(block.content(), HEADER_BYTES, block.content().length);
    if (block.getFormatVersion() == PLAIN_FORMAT_VERSION) {
      return ByteBuffer.wrap(events);
    }
    try (var input =
        new InflaterInputStream(new ByteArrayInputStream(cipher.decryptBlock(events)))) {
      return ByteBuffer.wrap(input.readAllBytes());
    }
  }

  boolean isAuthentic(Block block) {
    return MessageDigest.isEqual(block.mac(), computeMac(block.content()));
  }

  private byte[] computeMac(byte[] content) {
    return hash.computeHash(gatewayName, content).array();
  }
}
