package com.vadelma.vault.consensus.comparison;

import java.util.Arrays;
import java.util.List;

/**
 * A gateway's recent delays, and the rules that compare two gateways.
 *
 * <p>Each rule takes a low percentile of the slower gateway and a high percentile of the faster
 * one, over a window that is at least as long. So a fault that both share makes neither slower,
 * even if it is intermittent, or starts and ends at different times for them.
 *
 * @param intervalMillis the total delay of each interval, newest first
 * @param heldMillis its delay when it last gave up a shard, or 0 once that hold-down has ended
 */
public record DelayReport(List<Integer> intervalMillis, int heldMillis, Capacity capacity) {
  static final int MAX_INTERVAL_COUNT = 25;

  /** A gateway that has just started is compared with none. */
  private static final int MIN_INTERVAL_COUNT = 7;

  private static final double SLOW_MULTIPLE = 1.5;

  /** A smaller difference is within what a shard's own traffic adds to its leader. */
  private static final int SLOW_MARGIN_MILLIS = 20;

  /** With a greater difference requests time out, so even a busy member is better. */
  private static final int URGENT_MARGIN_MILLIS = 200;

  /** By how much one gateway is slower than another. Least first. */
  public enum Difference {
    NONE,
    /** Worth a planned transfer, to a warm member with spare capacity. */
    CLEAR,
    URGENT
  }

  /** Returns how much slower this gateway is than {@code other}. */
  public Difference compareWith(DelayReport other) {
    return compareWith(other, 0);
  }

  private Difference compareWith(DelayReport other, int minOtherMillis) {
    if (!isComplete() || !other.isComplete()) {
      return Difference.NONE;
    }
    int latestOtherMillis = other.intervalMillis.getFirst();
    // A cut link shows as a delay until its probes time out, and then as a fault.
    if (selectHighest(2, 2) >= Delay.FAULT_MILLIS
        && exceeds(
            selectHighest(4, 4),
            Math.max(latestOtherMillis, other.selectHighest(2, 12)),
            URGENT_MARGIN_MILLIS)) {
      return Difference.URGENT;
    }
    // Each slow interval of the other gateway costs two more of this one.
    for (int rank = 1; rank <= 3; rank++) {
      int ownRank = 3 + 2 * rank;
      int recentMillis = Math.min(intervalMillis.getFirst(), selectHighest(ownRank, ownRank + 2));
      int highMillis = Math.max(latestOtherMillis, other.selectHighest(rank, MAX_INTERVAL_COUNT));
      if (exceeds(recentMillis, Math.max(minOtherMillis, highMillis), URGENT_MARGIN_MILLIS)) {
        return Difference.URGENT;
      }
    }
    int otherMillis = Math.max(minOtherMillis, other.getHighMillis());
    int lastingMillis = Math.min(getLowMillis(), selectHighest(4, 7));
    if (exceeds(lastingMillis, otherMillis, URGENT_MARGIN_MILLIS)) {
      return Difference.URGENT;
    }
    return exceeds(lastingMillis, otherMillis, SLOW_MARGIN_MILLIS)
        ? Difference.CLEAR
        : Difference.NONE;
  }

  /**
   * Returns what a shard of this leader would gain at {@code member}. A shard's own load makes any
   * leader slower than an idle member, so the member needs the capacity for it, and counts as no
   * faster than it was when it last led.
   */
  public Difference predictGain(DelayReport member) {
    Difference difference = compareWith(member, member.heldMillis);
    return difference == Difference.CLEAR && !member.capacity.canTakeShardOf(capacity)
        ? Difference.NONE
        : difference;
  }

  /** Like {@link #compareWith}, but only for a difference of the whole window. */
  public boolean isLastinglySlowerThan(DelayReport other) {
    return other.isComplete() && exceeds(getLowMillis(), other.getHighMillis(), SLOW_MARGIN_MILLIS);
  }

  /**
   * Returns whether this gateway may take a shard from {@code leader} because the placement says
   * so. It compares medians, which leaves a gap to the rules that would move the shard away again.
   */
  public boolean canReplace(DelayReport leader) {
    return heldMillis == 0 && hasSimilarMedian(leader);
  }

  boolean hasSimilarMedian(DelayReport other) {
    return canServe() && !exceeds(getMedianMillis(), other.getMedianMillis(), SLOW_MARGIN_MILLIS);
  }

  /** Returns whether it has had no fault in the latest interval, and at most one before. */
  public boolean canServe() {
    return isComplete()
        && intervalMillis.getFirst() < Delay.FAULT_MILLIS
        && selectHighest(2, MIN_INTERVAL_COUNT) < Delay.FAULT_MILLIS;
  }

  /** Returns the greater of the medians of the whole window and of its newest intervals. */
  public int getMedianMillis() {
    return Math.max(
        selectHighest(intervalMillis.size() / 2 + 1, MAX_INTERVAL_COUNT), selectHighest(4, 7));
  }

  boolean isFaulty() {
    return selectHighest(4, 4) >= Delay.FAULT_MILLIS;
  }

  private boolean isComplete() {
    return intervalMillis.size() >= MIN_INTERVAL_COUNT;
  }

  private int getLowMillis() {
    return selectHighest(18, MAX_INTERVAL_COUNT);
  }

  private int getHighMillis() {
    return Math.max(selectHighest(4, MAX_INTERVAL_COUNT), selectHighest(2, 4));
  }

  private static boolean exceeds(int millis, int otherMillis, int marginMillis) {
    return millis > SLOW_MULTIPLE * otherMillis + marginMillis;
  }

  /** Returns the delay that {@code rank} of the newest {@code count} intervals reach, or 0. */
  private int selectHighest(int rank, int count) {
    int[] millis = new int[Math.min(count, intervalMillis.size())];
    Arrays.setAll(millis, intervalMillis::get);
    Arrays.sort(millis);
    return rank > millis.length ? 0 : millis[millis.length - rank];
  }
}
