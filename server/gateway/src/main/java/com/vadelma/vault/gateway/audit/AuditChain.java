package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.crypto.Keyring;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Seals the blocks of one gateway's audit log. Each block's MAC covers the previous block's MAC, so
 * without the keyring no block can be changed, removed, reordered or moved to another gateway's log
 * unnoticed. Removing the newest blocks shows only against a copy of the head. Not thread-safe.
 *
 * <pre>
 * format version (4) | event bytes (4) | number (8) | previous MAC (32) | events | MAC (32)
 * </pre>
 */
final class AuditChain {
  static final int FORMAT_VERSION = 1;
  static final int MAC_BYTES = 32;
  static final int HEADER_BYTES = 16 + MAC_BYTES;
  static final int MAX_EVENT_BYTES = 16 << 20;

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

    ByteBuffer getEvents() {
      return ByteBuffer.wrap(content).position(HEADER_BYTES);
    }

    int getLength() {
      return content.length + MAC_BYTES;
    }
  }

  private final KeyedHash hash;
  private final byte[] gatewayName;

  AuditChain(Keyring keyring, String gatewayName) {
    hash = new KeyedHash(keyring, "audit-chain");
    this.gatewayName = gatewayName.getBytes(StandardCharsets.UTF_8);
  }

  Block sealBlock(Head head, ByteBuffer events) {
    byte[] content =
        ByteBuffer.allocate(HEADER_BYTES + events.remaining())
            .putInt(FORMAT_VERSION)
            .putInt(events.remaining())
            .putLong(head.nextNumber())
            .put(head.mac())
            .put(events)
            .array();
    return new Block(content, computeMac(content));
  }

  boolean isAuthentic(Block block) {
    return MessageDigest.isEqual(block.mac(), computeMac(block.content()));
  }

  private byte[] computeMac(byte[] content) {
    return hash.computeHash(gatewayName, content).array();
  }
}
