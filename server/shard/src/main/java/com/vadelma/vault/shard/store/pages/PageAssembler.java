package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.crypto.XorShares;
import com.vadelma.vault.directory.Slots;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects the authentic shares of one page, and opens it and prepares its delivery on the thread
 * that adds the last one. Thread-safe if its cipher is, as that of any page with a striped share
 * is.
 */
final class PageAssembler {
  private final long slot;
  private final PageCipher cipher;
  private final int shareBytes;
  private final Function<byte[], Runnable> deliveryFactory;
  private final byte[][] shares = new byte[Slots.SHARE_COUNT][];
  private int shareCount;
  private @Nullable Runnable delivery;

  PageAssembler(
      long slot, PageCipher cipher, int pageBytes, Function<byte[], Runnable> deliveryFactory) {
    this.deliveryFactory = deliveryFactory;
    this.slot = slot;
    this.cipher = cipher;
    shareBytes = pageBytes - ShareAuthenticator.MAC_BYTES;
  }

  /** Ignores a second share of {@code provider}. */
  synchronized void addShare(int provider, byte[] share) {
    if (shares[provider] != null) {
      return;
    }
    shares[provider] = share;
    if (++shareCount == Slots.SHARE_COUNT) {
      byte[] plaintext =
          cipher.openPage(
              slot,
              XorShares.combineShares(shares[0], shares[1], shares[2], shares[3], shareBytes));
      delivery = plaintext == null ? null : deliveryFactory.apply(plaintext);
    }
  }

  /** Returns null if a share is missing or the page does not authenticate. */
  synchronized @Nullable Runnable getDelivery() {
    return delivery;
  }
}
