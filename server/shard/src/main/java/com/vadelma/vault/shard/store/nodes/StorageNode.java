package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one leader has observed of one storage node. {@link StorageNodes} keeps it up to date. */
public final class StorageNode {

  StorageMember member;

  /** All nodes of the provider, this one included. */
  List<StorageNode> providerNodes = List.of();

  boolean isEligible = true;

  boolean isInUse = true;
  boolean reachable = true;

  /**
   * Whether a request has failed without a reply since the last one that had any. A lost put does
   * not make a node with suspended writes unreachable, although the node may be down.
   */
  boolean hasLostRequest;

  boolean probing;
  int outstandingRequests;
  long lastReplyNanos;
  long lastProbeNanos;

  /** By stream, when the first of the puts was sent that have all failed without a reply. */
  final Map<Request.Put.Stream, Long> putsLostSinceNanos = new EnumMap<>(Request.Put.Stream.class);

  /** Whether {@link WriteMonitor} has suspended writes to the node, and since when. */
  boolean areWritesSuspended;

  long suspensionNanos;

  /** Whether the node returned a forged share or listing. Reads then prefer its peers. */
  boolean suspect;

  /** Since when the node has not replied; meaningless while no request is outstanding. */
  long awaitedSinceNanos;

  /** What the node reported with its latest reply; null before the first. */
  Response.@Nullable NodeState state;

  /** Whether the leader has compared this incarnation's extents with the directory. */
  boolean verified;

  /** The write acknowledgements that count only once the node is verified. */
  final List<Runnable> deferredAcknowledgements = new ArrayList<>();

  /** The puts for which the node holds up a quorum, or did so recently. */
  int stalledPutCount;

  /** The extent of each unanswered put. */
  final List<Label> extentsBeingWritten = new ArrayList<>();

  /** The extent number of each put that became durable without this node's answer, so far. */
  final LongList unconfirmedExtents = new LongArrayList();

  StorageNode(StorageMember member, long nowNanos) {
    this.member = member;
    lastReplyNanos = nowNanos;
    lastProbeNanos = nowNanos;
  }

  public StorageMember getMember() {
    return member;
  }

  public boolean isReachable() {
    return reachable;
  }

  /**
   * Returns whether the node may take new extents or holds one of the shard. Only then does its
   * reply count as contact with its provider.
   */
  public boolean isInUse() {
    return isInUse;
  }

  /** Returns whether the node's {@link PeerGroup} may take new extents. */
  public boolean isEligible() {
    return isEligible;
  }

  public long getLastReplyNanos() {
    return lastReplyNanos;
  }

  public boolean isVerified() {
    return verified;
  }

  /** Records that this incarnation's extents have been compared with the directory. */
  public void markVerified() {
    verified = true;
  }

  public boolean isSuspect() {
    return suspect;
  }

  public void markSuspect() {
    suspect = true;
  }

  /**
   * Returns whether the node replies, and has answered each durable put of {@code extentNumber}.
   * Until it is verified, nothing shows which extents it missed or lost while it was down.
   */
  public boolean canServeExtent(long extentNumber) {
    return isServing() && !unconfirmedExtents.contains(extentNumber);
  }

  /** Returns whether the node is verified, and its latest request had a reply. */
  public boolean isServing() {
    return reachable && verified && !hasLostRequest;
  }

  /** Returns the extent of each unanswered put. */
  public List<Label> getExtentsBeingWritten() {
    return Collections.unmodifiableList(extentsBeingWritten);
  }

  /**
   * Counts the acknowledgements that waited for a listing. They count as failures if the node is
   * still unverified.
   */
  public void countDeferredAcknowledgements() {
    var deferred = List.copyOf(deferredAcknowledgements);
    deferredAcknowledgements.clear();
    deferred.forEach(Runnable::run);
  }

  public int getId() {
    return member.id();
  }

  public int getProvider() {
    return member.provider();
  }

  /**
   * Returns whether the node's release can check whole copies against digests, or require
   * agreement.
   */
  public boolean canCheckCopyDigests() {
    return state == null || !Release.VERSIONS_BEFORE_0_4.contains(state.release());
  }

  public boolean isLowOnSpace() {
    return state != null && state.lowSpace();
  }

  /**
   * Returns the used bytes that the node reports, capped at the sum of its peers' reports. A true
   * report cannot exceed that, because each piece has a copy or parity at a peer.
   */
  public long getUsedBytes() {
    long reportedBytes = getReportedUsedBytes();
    long boundedBytes = 0;
    for (int index = 0; index < providerNodes.size() && boundedBytes < reportedBytes; index++) {
      StorageNode peer = providerNodes.get(index);
      if (!peer.equals(this)) {
        boundedBytes += Math.min(reportedBytes - boundedBytes, peer.getReportedUsedBytes());
      }
    }
    return boundedBytes;
  }

  private long getReportedUsedBytes() {
    return state == null ? 0 : Math.max(0, state.usedBytes());
  }

  public long getSpareBytes() {
    return state == null ? 0 : Math.max(0, state.spareBytes());
  }

  /** Returns whether requests have been outstanding, without any reply, since {@code nanos}. */
  boolean isSilentSince(long nanos) {
    return outstandingRequests > 0 && awaitedSinceNanos - nanos <= 0;
  }

  public boolean acceptsWrites() {
    return reachable && !areWritesSuspended;
  }

  /** Returns whether the node replies, but rejects or loses its puts. */
  boolean isUnwritable() {
    return reachable && areWritesSuspended;
  }

  /** Returns for how long the node has been unreachable or unwritable; 0 if it takes writes. */
  public long getUnavailableNanos(long nowNanos) {
    return Math.max(
        reachable ? 0 : nowNanos - lastReplyNanos,
        areWritesSuspended ? nowNanos - suspensionNanos : 0);
  }

  boolean isSlow() {
    return stalledPutCount > 0;
  }

  /** Ranks the node as a target for new shares; lower is better. */
  public int getWritePenalty() {
    return 2 * getLastingWritePenalty() + (isSlow() ? 1 : 0);
  }

  /** Like {@link #getWritePenalty}, without slowness, which may end at any moment. */
  int getLastingWritePenalty() {
    if (!acceptsWrites()) {
      return 2;
    }
    return isLowOnSpace() ? 1 : 0;
  }

  /**
   * Ranks the node as a source of shares; lower is better. Outstanding requests count, because they
   * accumulate at a paused node.
   */
  int getReadPenalty() {
    return outstandingRequests + (suspect ? 1 << 16 : 0) + (reachable ? 0 : 1 << 24);
  }
}
