package com.vadelma.vault.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A storage node's answer to a {@link Request}. Its contents are untrusted. */
public sealed interface Response {
  /** An answer that the node itself sent. */
  sealed interface Reply extends Response {
    NodeState state();
  }

  /**
   * What a node reports with every reply.
   *
   * @param incarnation random, drawn again at each start, after which the node may hold less data
   * @param lowSpace whether only the space reserved for relocation is left
   * @param usedBytes the space that the shares of all shards take; 0 if the member cannot tell
   * @param spareBytes how much more they may take before space is low
   * @param release the node's release version, which the transport adds from the {@link
   *     ReleaseHandshake}; empty if the member has none, such as a PostgreSQL server
   */
  record NodeState(
      long incarnation, boolean lowSpace, long usedBytes, long spareBytes, String release) {
    /** Creates a state without a release version. */
    public NodeState(long incarnation, boolean lowSpace, long usedBytes, long spareBytes) {
      this(incarnation, lowSpace, usedBytes, spareBytes, "");
    }

    /** Creates the state of a member that reports no sizes. */
    public NodeState(long incarnation, boolean lowSpace) {
      this(incarnation, lowSpace, 0, 0);
    }
  }

  /** The request succeeded. */
  record Done(NodeState state) implements Reply {}

  /**
   * The shares in the order of the requested labels; null where missing or failing its checksum.
   */
  record Shares(NodeState state, List<byte @Nullable []> shares) implements Reply {}

  /** The extents of one owner. */
  record Extents(NodeState state, List<ExtentSummary> extents) implements Reply {}

  /**
   * The distinct, durable, intact shares that the node holds of one extent.
   *
   * @param labelDigest from {@link Label#toggleInDigest}; it tells two copies of equal size but
   *     different contents apart; 0 from a member that has no peers
   */
  record ExtentSummary(Label extent, int shareCount, long labelDigest) {}

  /** The labels of the durable, intact shares that the node holds of one extent. */
  record Labels(NodeState state, List<Label> labels) implements Reply {}

  /** The node is alive but did not carry out the request, for example because its disk is full. */
  record Rejected(NodeState state, String reason) implements Reply {}

  /**
   * No reply: connection failure, full send queue or timeout. The request may still take effect.
   */
  record Unreachable(String reason) implements Response {}
}
