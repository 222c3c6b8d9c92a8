package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decodes the labels of masked gets. A provider learns the same from its puts, which name each
 * item's extent and arrive in the order of their stripes.
 */
final class SlotLabels {
  private static final int INDEXES_PER_STRIPE = 8;

  /** One selected slot of a get. */
  record Slot(long epoch, long counter, int stripe, int column, int indexInItem) {
    /** Returns the position in an array with {@code width} data columns. */
    int computePosition(int width) {
      return (stripe * width + column) * StoredArray.ITEM_SLOTS + indexInItem;
    }

    boolean sharesStripeWith(Slot other) {
      return counter == other.counter && stripe == other.stripe;
    }
  }

  private final Keyring keyring;
  private final List<ArrayLabels> labelsByProvider;

  SlotLabels(Keyring keyring) {
    this.keyring = keyring;
    labelsByProvider =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(provider -> new ArrayLabels(keyring, 0, provider))
            .toList();
  }

  /** Returns the slots in the order of the reply. */
  List<Slot> listSlots(int provider, Request.GetSlots get) {
    long[] words = get.labelWords().clone();
    labelsByProvider.get(provider).decodeLabels(words);
    var slots = new ArrayList<Slot>(get.getItemCount());
    for (int item = 0; item < get.getItemCount(); item++) {
      int index = ArrayLabels.getIndex(words[2 * item + 1]);
      for (int mask = get.getMask(item); mask != 0; mask &= mask - 1) {
        slots.add(
            new Slot(
                words[2 * item],
                ArrayLabels.getCounter(words[2 * item + 1]),
                index / INDEXES_PER_STRIPE,
                index % INDEXES_PER_STRIPE,
                Integer.numberOfTrailingZeros(mask)));
      }
    }
    return slots;
  }

  Permutation createPermutation(StoredArray array) {
    ExtentName name = array.name();
    return Permutation.forArray(
        keyring,
        0,
        array.provider(),
        name.epoch(),
        name.counter(),
        name.keyGeneration(),
        array.slotCount());
  }

  Label computeExtentLabel(StoredArray array) {
    long[] words = {
      array.name().epoch(), ArrayLabels.packIndex(array.name().counter(), ArrayLabels.EXTENT_INDEX)
    };
    labelsByProvider.get(array.provider()).encodeIds(words);
    return new Label(words[0], words[1]);
  }
}
