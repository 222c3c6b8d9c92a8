package com.vadelma.vault.storage.nodes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeSpace;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** What one thread has observed of one storage node. {@link NodeTable} keeps it up to date. */
public final class StorageNode {
  /** Longer than a healthy node's reply to a probe, a round's get or a log batch. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(25);

  /** Longer than a listing takes, so that the order of their replies decides no layout. */
  private static final long VERIFICATION_NANOS = MILLISECONDS.toNanos(300);

  /** The gets that a late node may have unanswered. Their replies show when it has recovered. */
  private static final int MAX_GETS_WHILE_LATE = 4;

  private static final long RECENT_LOSS_NANOS = MILLISECONDS.toNanos(3000);

  StorageMember member;

  /** Whether the node may take new extents. */
  boolean isEligible;

  boolean isReachable = true;
  boolean isVerified;
  boolean areWritesSuspended;
  long suspensionNanos;

  /** What the node reported with its latest reply; null before the first. */
  Response.@Nullable NodeState state;

  long lastReplyNanos;

  /** When a request last failed without a reply; meaningless while the node is reachable. */
  long lastLossNanos;

  /** The unanswered requests of {@link TrafficClass#INTERACTIVE}. */
  int awaitedRequestCount;

  long awaitedSinceNanos;

  /** Meaningless while the node is verified. */
  long unverifiedSinceNanos;

  /** Whether it has missed a write, and has not stored a probe since. */
  boolean needsWriteProbe;

  long unansweredBulkBytes;

  // The unanswered puts of TrafficClass.BULK, and since when no reply has come for them. A node
  // whose disk hangs still answers gets from its page cache.
  int unansweredPutCount;
  long putSilentSinceNanos;

  final PeakLatency bulkLatency = new PeakLatency();
  final SlowWriteHistory slowWrites = new SlowWriteHistory();

  private long lastGetNumber;

  // By traffic class, the highest numbers of a get that became late, and of one that has ended.
  private final long[] lateGetNumbers = new long[TrafficClass.values().length];
  private final long[] endedGetNumbers = new long[TrafficClass.values().length];

  private final int[] unansweredGetCounts = new int[TrafficClass.values().length];

  private int extentCount;
  private boolean losesPieces;
  private LongSet lackedCounters = LongSet.of();

  /** The result of the latest listing of a node. {@code lackedCounters} never changes. */
  public record Listing(int nodeId, boolean isVerified, LongSet lackedCounters) {}

  StorageNode(StorageMember member, boolean isVerified, long nowNanos) {
    this.member = member;
    this.isVerified = isVerified;
    lastReplyNanos = nowNanos;
    unverifiedSinceNanos = nowNanos;
  }

  public StorageMember getMember() {
    return member;
  }

  public int getId() {
    return member.id();
  }

  public int getProvider() {
    return member.provider();
  }

  public boolean isReachable() {
    return isReachable;
  }

  /** Returns whether the node is unreachable by evidence that is at most a few seconds old. */
  public boolean hasRecentlyLostRequest(long nowNanos) {
    return !isReachable && nowNanos - lastLossNanos < RECENT_LOSS_NANOS;
  }

  /** Returns the longest recent round trip of a bulk request, which shows the node's load. */
  public long getBulkLatencyNanos(long nowNanos) {
    return bulkLatency.getNanos(nowNanos);
  }

  /** Returns for how long bulk puts have been waiting without a reply to any of them. */
  public long getPutSilenceNanos(long nowNanos) {
    return unansweredPutCount == 0 ? 0 : nowNanos - putSilentSinceNanos;
  }

  /** Returns whether the present incarnation's extents were compared with the directory. */
  public boolean isVerified() {
    return isVerified;
  }

  boolean isVerificationOverdue(long nowNanos) {
    return !isVerified && nowNanos - unverifiedSinceNanos > VERIFICATION_NANOS;
  }

  public boolean hasIncarnation(long incarnation) {
    return state != null && state.incarnation() == incarnation;
  }

  /**
   * Returns whether the node may take new extents or holds one of the shard. Only then does its
   * reply count as contact with its provider, or drained nodes would hide an outage.
   */
  public boolean isInUse() {
    return isEligible || extentCount > 0;
  }

  /** Returns how many extents the directory placed on the node at the latest count. */
  public int getExtentCount() {
    return extentCount;
  }

  public void setExtentCount(int extentCount) {
    this.extentCount = extentCount;
  }

  /** Returns whether the latest listing lacked items of the array or log extent {@code counter}. */
  public boolean lacksArray(long counter) {
    return lackedCounters.contains(counter);
  }

  public void setLackedArrays(LongSet counters) {
    lackedCounters = counters;
  }

  Listing getListing() {
    return new Listing(getId(), isVerified, lackedCounters);
  }

  /** Returns whether the node may take new extents. */
  public boolean isEligible() {
    return isEligible;
  }

  /** Returns whether the node's pieces have had to be repaired again and again. */
  boolean losesPieces() {
    return losesPieces;
  }

  public void setLosesPieces(boolean losesPieces) {
    this.losesPieces = losesPieces;
  }

  public boolean hasReplied() {
    return state != null;
  }

  /** Returns what the node last reported, or zeros. */
  public NodeSpace getSpace() {
    return state == null
        ? new NodeSpace(0, 0)
        : new NodeSpace(state.usedBytes(), state.spareBytes());
  }

  public boolean isLowOnSpace() {
    return state != null && state.lowSpace();
  }

  public boolean acceptsWrites() {
    return isReachable && !areWritesSuspended;
  }

  /** Returns for how long the node has been unreachable or unwritable; 0 if it takes writes. */
  public long getUnavailableNanos(long nowNanos) {
    return Math.max(
        isReachable ? 0 : nowNanos - lastReplyNanos,
        areWritesSuspended ? nowNanos - suspensionNanos : 0);
  }

  /** Returns whether the node replies, but rejects or loses its puts. */
  public boolean rejectsWrites() {
    return isReachable && areWritesSuspended;
  }

  /**
   * Returns whether the node is unreachable, or has answered neither a get that exceeded its hedge
   * delay nor a later one. If one slow get kept it late, occasional slow gets at all nodes would
   * look like an overload, and prevent the hedges.
   */
  public boolean isLate(TrafficClass trafficClass) {
    int index = trafficClass.ordinal();
    return !isReachable || lateGetNumbers[index] > endedGetNumbers[index];
  }

  /** Returns whether the node is late, and a further get would only lengthen its queue. */
  public boolean isBacklogged(TrafficClass trafficClass) {
    return isLate(trafficClass)
        && unansweredGetCounts[trafficClass.ordinal()] >= MAX_GETS_WHILE_LATE;
  }

  /** Returns the number of a get that is about to be sent, for {@link #recordEndedGet}. */
  public long assignGetNumber(TrafficClass trafficClass) {
    unansweredGetCounts[trafficClass.ordinal()]++;
    return ++lastGetNumber;
  }

  public void recordLateGet(TrafficClass trafficClass, long number) {
    int index = trafficClass.ordinal();
    lateGetNumbers[index] = Math.max(lateGetNumbers[index], number);
  }

  public void recordEndedGet(TrafficClass trafficClass, long number) {
    int index = trafficClass.ordinal();
    unansweredGetCounts[index]--;
    endedGetNumbers[index] = Math.max(endedGetNumbers[index], number);
  }

  /** Returns whether a request that clients wait for would probably wait for this node. */
  boolean isStalled(long nowNanos) {
    return isLate(TrafficClass.INTERACTIVE)
        || (awaitedRequestCount > 0 && nowNanos - awaitedSinceNanos > STALL_NANOS);
  }
}
