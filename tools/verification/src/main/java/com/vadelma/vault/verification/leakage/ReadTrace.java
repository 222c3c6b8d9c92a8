package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.Membership;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The read rounds of one shard as each provider sees them, with their ground truth. It takes 8
 * bytes for each label that a scored round reads, so it holds a shard of millions of records.
 */
final class ReadTrace {
  static final int NONE = -1;

  /**
   * One label of a read round.
   *
   * @param isPaired whether its request has another label of the same or an adjacent flush, as a
   *     decoy causes
   * @param isClosing ground truth: whether it is its page's closing share
   * @param fetchIndex ground truth: the fetch that needs it, or {@link #NONE}
   */
  record LabelRead(int putRound, boolean isPaired, boolean isClosing, int fetchIndex) {}

  /**
   * A cache miss of a chart, or of a record of one page.
   *
   * @param previousRound the round of the previous store or miss
   */
  record Fetch(int index, int round, int previousRound, boolean followsStore, boolean isChart) {
    int getInterval() {
      return round - previousRound;
    }
  }

  /** The fetches of the scored rounds, by index. */
  final List<Fetch> fetches = new ArrayList<>();

  /** The rounds of all stores and misses of charts, in order. A provider sees their volume. */
  final IntList chartAccessRounds = new IntArrayList();

  /** For each round, the pages that were logged or read up to its end. */
  final IntList retiredCounts = new IntArrayList();

  /** For each round, the put round of the last page that the sweep has read. */
  final IntList sweptRounds = new IntArrayList();

  /** The first scored round. */
  int firstRound = Integer.MAX_VALUE;

  private final IntList requestOffsets = IntArrayList.of(0);
  private final IntList putRounds = new IntArrayList();
  private final IntList fetchIndexes = new IntArrayList();
  private final BitSet pairedLabels = new BitSet();
  private final BitSet closingLabels = new BitSet();

  /** Returns the number of rounds that have ended, which is the index of the current one. */
  int getRoundCount() {
    return retiredCounts.size();
  }

  boolean isScoring() {
    return getRoundCount() >= firstRound;
  }

  /** Call it for each provider in turn, in each scored round. */
  void addRequest(List<LabelRead> labels) {
    for (LabelRead label : labels) {
      pairedLabels.set(putRounds.size(), label.isPaired());
      closingLabels.set(putRounds.size(), label.isClosing());
      putRounds.add(label.putRound());
      fetchIndexes.add(label.fetchIndex());
    }
    requestOffsets.add(putRounds.size());
  }

  void endRound(int retiredCount, int sweptRound) {
    retiredCounts.add(retiredCount);
    sweptRounds.add(sweptRound);
  }

  List<LabelRead> listLabels(int round, int provider) {
    int request = (round - firstRound) * Membership.PROVIDER_COUNT + provider;
    var labels = new ArrayList<LabelRead>();
    for (int index = requestOffsets.getInt(request);
        index < requestOffsets.getInt(request + 1);
        index++) {
      labels.add(
          new LabelRead(
              putRounds.getInt(index),
              pairedLabels.get(index),
              closingLabels.get(index),
              fetchIndexes.getInt(index)));
    }
    return labels;
  }
}
