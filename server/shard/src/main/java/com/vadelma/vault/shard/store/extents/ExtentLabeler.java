package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.protocol.Label;
import java.nio.ByteBuffer;

/** Computes the labels of one extent at one provider, on the thread that owns {@code cipher}. */
record ExtentLabeler(LabelCipher cipher, int shard, long epoch) {
  Label computeShareLabel(long slot) {
    return Label.fromBytes(cipher.computeLabel(new ItemId(ItemId.KIND_DATA, shard, epoch, slot)));
  }

  SortedLabels sortLabels(int kind, long firstSequence, int count) {
    return new SortedLabels(firstSequence, computeLabels(kind, firstSequence, count));
  }

  /** Returns how many shares of the batch have a label below {@code label}, without sorting. */
  int computeRank(Label label, long firstSlot, int slotCount) {
    long[] words = computeLabels(ItemId.KIND_DATA, firstSlot, slotCount);
    int rank = 0;
    for (int index = 0; index < slotCount; index++) {
      rank += SortedLabels.getLabel(words, index).compareTo(label) < 0 ? 1 : 0;
    }
    return rank;
  }

  /** Returns the high and the low word of each label. */
  private long[] computeLabels(int kind, long firstSequence, int count) {
    long[] words = new long[2 * count];
    ByteBuffer.wrap(cipher.computeLabels(new ItemId(kind, shard, epoch, firstSequence), count))
        .asLongBuffer()
        .get(words);
    return words;
  }
}
