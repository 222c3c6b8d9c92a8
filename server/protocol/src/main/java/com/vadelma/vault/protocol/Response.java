package com.vadelma.vault.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A storage node's answer to a {@link Request}. Its contents are untrusted. */
public sealed interface Response {
  /** Returns this response, or an equal one that stays valid after the callback. */
  default Response detachFromBuffer() {
    return this;
  }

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

  /**
   * The answer to {@link Request.GetSlots}.
   *
   * @param missingItems the indexes of the items that are absent, unreadable or too short
   * @param slots every selected slot, by item and then by ascending bit, from index 0. A missing
   *     item's slots are zeros. The callback borrows the buffer: to use it later, retain and
   *     release it, or call {@link #detachFromBuffer}.
   */
  record Slots(NodeState state, BitSet missingItems, ByteBuf slots) implements Reply {
    /** Creates a reply that needs no release. */
    public Slots(NodeState state, BitSet missingItems, byte[] slots) {
      this(state, missingItems, Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(slots)));
    }

    /** Answers {@code get} from whole {@code items}, which gives null for an absent one. */
    public static Slots selectSlots(
        NodeState state, Request.GetSlots get, Function<Label, byte @Nullable []> items) {
      var missingItems = new BitSet();
      byte[] slots = new byte[get.countSelectedBytes()];
      int offset = 0;
      for (int index = 0; index < get.getItemCount(); index++) {
        byte[] item = items.apply(get.getLabel(index));
        for (int mask = get.getMask(index); mask != 0; mask &= mask - 1) {
          if (item == null || item.length < get.getMinItemBytes(index)) {
            missingItems.set(index);
          } else {
            int itemOffset = Integer.numberOfTrailingZeros(mask) * get.slotBytes();
            System.arraycopy(item, itemOffset, slots, offset, get.slotBytes());
          }
          offset += get.slotBytes();
        }
      }
      return new Slots(state, missingItems, slots);
    }

    @Override
    public Slots detachFromBuffer() {
      return new Slots(state, missingItems, ByteBufUtil.getBytes(slots, 0, slots.writerIndex()));
    }
  }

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
