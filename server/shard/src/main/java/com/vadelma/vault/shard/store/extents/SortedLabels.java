package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.core.Invariants;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;

/**
 * The labels of consecutive sequence numbers in their natural order, without an object per label.
 * Immutable.
 */
final class SortedLabels extends AbstractList<Label> implements RandomAccess {
  private static final int INDEX_MASK = Slots.MAX_EXTENT_SLOTS - 1;

  private final long firstSequence;
  private final long[] words;
  private final int[] indexesByRank;

  /** Sorts the labels whose high and low words are {@code words}. */
  SortedLabels(long firstSequence, long[] words) {
    this.firstSequence = firstSequence;
    this.words = words;
    int count = words.length / 2;
    Invariants.checkAtMost("the label count", count, "MAX_EXTENT_SLOTS", Slots.MAX_EXTENT_SLOTS);
    int[] keys = new int[count];
    for (int index = 0; index < count; index++) {
      int signedPrefix = (int) (words[2 * index] >>> Integer.SIZE) ^ Integer.MIN_VALUE;
      keys[index] = (signedPrefix & ~INDEX_MASK) | index;
    }
    // The JDK's vectorized sort orders the labels by their first 20 bits. The merge sort then only
    // breaks ties, which takes linear time on input that is almost sorted.
    Arrays.sort(keys);
    for (int rank = 0; rank < count; rank++) {
      keys[rank] &= INDEX_MASK;
    }
    IntArrays.mergeSort(
        keys, (first, second) -> getLabel(words, first).compareTo(getLabel(words, second)));
    indexesByRank = keys;
  }

  static Label getLabel(long[] words, int index) {
    return new Label(words[2 * index], words[2 * index + 1]);
  }

  @Override
  public Label get(int rank) {
    return getLabel(words, indexesByRank[rank]);
  }

  @Override
  public int size() {
    return indexesByRank.length;
  }

  long getFirstSequence() {
    return firstSequence;
  }

  /** Returns the sequence number of the label at {@code rank}, which for a share is its slot. */
  long getSequence(int rank) {
    return firstSequence + indexesByRank[rank];
  }

  int findRank(long sequence) {
    return IntArrayList.wrap(indexesByRank).indexOf((int) (sequence - firstSequence));
  }
}
