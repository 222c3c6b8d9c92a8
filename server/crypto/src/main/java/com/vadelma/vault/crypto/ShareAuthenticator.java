package com.vadelma.vault.crypto;

/**
 * Authenticates single shares of one shard, epoch and provider with a MAC, so that a forged share
 * is detected without the other three. See journal/faulty-providers.md.
 *
 * <p>Without the key, a MAC looks as random as its share. Not thread-safe, unless an implementation
 * says so.
 *
 * <pre>
 * item: share | MAC (16)
 * </pre>
 */
public interface ShareAuthenticator {
  int MAC_BYTES = 16;

  /**
   * Overwrites the end of the {@code itemBytes} bytes at {@code offset} with the MAC of the rest.
   */
  void writeMac(long slot, byte[] items, int offset, int itemBytes);

  /** Returns whether {@code item} was written for {@code slot}. */
  boolean isAuthentic(long slot, byte[] item);
}
