package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership;
import java.util.ArrayList;
import java.util.List;

/**
 * The unused pads of one backup extent. A page keeps one share of its own slot, as its closing
 * share, and exchanges the other three for older pads, so shares that leave together are unrelated.
 * The choices are a keyed function of the page id, which lets a recovery repeat them without the
 * directory.
 *
 * @param <T> what the reader holds of one share
 */
final class BackupPadPool<T> {
  private final List<List<T>> slots = new ArrayList<>();

  /** Adds a slot of pads, one for each provider. */
  void addSlot(List<T> pads) {
    slots.add(new ArrayList<>(pads));
  }

  private static int selectClosingProvider(long selector) {
    return (int) Long.remainderUnsigned(selector, Membership.PROVIDER_COUNT);
  }

  /**
   * Returns the shares of the next page by provider; these are {@code slotShares} if the pool is
   * empty.
   *
   * @param selector from {@link BackupFormat#computeSelector}; each choice uses one of its bytes
   */
  List<T> exchangePads(long selector, List<T> slotShares) {
    var pageShares = new ArrayList<>(slotShares);
    for (int provider = 0; provider < pageShares.size() && !slots.isEmpty(); provider++) {
      if (provider != selectClosingProvider(selector)) {
        int index =
            Byte.toUnsignedInt((byte) (selector >>> (Byte.SIZE * (provider + 1)))) % slots.size();
        pageShares.set(provider, slots.get(index).set(provider, slotShares.get(provider)));
      }
    }
    return pageShares;
  }
}
