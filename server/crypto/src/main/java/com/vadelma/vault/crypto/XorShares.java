package com.vadelma.vault.crypto;

/** Rebuilds a page from its shares. Any three of the four are independent of the page. */
public final class XorShares {
  private XorShares() {}

  /** Returns the XOR of four shares of equal length. */
  public static byte[] combineShares(byte[] first, byte[] second, byte[] third, byte[] fourth) {
    return combineShares(first, second, third, fourth, first.length);
  }

  /** Returns the XOR of the first {@code length} bytes of four arrays. */
  public static byte[] combineShares(
      byte[] first, byte[] second, byte[] third, byte[] fourth, int length) {
    byte[] page = new byte[length];
    for (int index = 0; index < page.length; index++) {
      page[index] = (byte) (first[index] ^ second[index] ^ third[index] ^ fourth[index]);
    }
    return page;
  }
}
