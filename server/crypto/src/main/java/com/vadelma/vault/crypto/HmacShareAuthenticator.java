package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;

/**
 * The share MAC of format version 2: the first 128 bits of HMAC-SHA256 of slot (8) | share. It has
 * no nonce, so two shares for one slot do not help to forge a third. Thread-safe.
 */
public final class HmacShareAuthenticator implements ShareAuthenticator {
  /** Only copied, never updated. */
  private final Mac prototype;

  public HmacShareAuthenticator(
      Keyring keyring, int generation, int shard, long epoch, int provider) {
    String purpose = "share-hmac/" + shard + "/" + epoch + "/" + provider;
    prototype =
        Ciphers.createHmac(
            keyring.deriveGenerationBytes(generation, purpose, Keyring.SECRET_BYTES));
  }

  @Override
  public void writeMac(long slot, byte[] items, int offset, int itemBytes) {
    int shareBytes = itemBytes - MAC_BYTES;
    byte[] shareMac = computeMac(slot, items, offset, shareBytes);
    System.arraycopy(shareMac, 0, items, offset + shareBytes, MAC_BYTES);
  }

  @Override
  public boolean isAuthentic(long slot, byte[] item) {
    int shareBytes = item.length - MAC_BYTES;
    return shareBytes >= 0
        && MessageDigest.isEqual(
            computeMac(slot, item, 0, shareBytes),
            Arrays.copyOfRange(item, shareBytes, item.length));
  }

  private byte[] computeMac(long slot, byte[] items, int offset, int shareBytes) {
    Mac mac = Ciphers.copyMac(prototype);
    mac.update(ByteBuffer.allocate(Long.BYTES).putLong(slot).array());
    mac.update(items, offset, shareBytes);
    return Arrays.copyOf(mac.doFinal(), MAC_BYTES);
  }
}
