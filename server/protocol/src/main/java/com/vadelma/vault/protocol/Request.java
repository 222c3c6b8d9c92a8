package com.vadelma.vault.protocol;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A request from a shard leader to one storage node.
 *
 * <p>An extent is named by a label of its own. {@code owner} is a pseudorandom value that groups
 * the extents of one shard. Both differ between providers.
 */
public sealed interface Request {
  /**
   * Adds immutable shares to an extent, which is created on first use. Answered with {@link
   * Response.Done} once all are durable. A label that the node already holds is left unchanged.
   *
   * @param shares the shares of {@code labels}, concatenated, all of one size; never modified
   */
  record Put(long owner, Label extent, List<Label> labels, byte[] shares, Stream stream)
      implements Request {
    /** The urgency and expected lifetime of the shares. Sent by ordinal. */
    public enum Stream {
      /** Bulk writes of long-lived shares. */
      DATA,
      /** Small batches of the write-ahead log. Clients wait for them; deleted after seconds. */
      LOG,
      /** Bulk writes of the write-ahead log's pads, which are deleted after seconds. */
      LOG_PADS,
      /** The directory backup. Deletes of records wait for its small batches. */
      BACKUP,
      /** Bulk writes of arrays of pads, which outlive the arrays of {@link #DATA} several times. */
      PADS,
      /** Bulk writes of the arrays of levels 0 and 1, which are deleted before log pads. */
      LOW_LEVELS;

      /** Returns whether no client waits for the puts. */
      public boolean isBulk() {
        return this != LOG && this != BACKUP;
      }

      /** Returns whether the shares are deleted within seconds under load. */
      public boolean isShortLived() {
        return this == LOG || this == LOG_PADS || this == LOW_LEVELS;
      }
    }

    /** Creates a put of {@link Stream#DATA}. */
    public Put(long owner, Label extent, List<Label> labels, byte[] shares) {
      this(owner, extent, labels, shares, Stream.DATA);
    }

    /**
     * Creates a put of {@code shareCount} random shares. All gateways use one extent per node for
     * these, so each deletion of it also removes any earlier probe.
     */
    public static Put createWriteProbe(
        int nodeId, int shareCount, int pageBytes, Stream stream, RandomGenerator random) {
      byte[] shares = new byte[shareCount * pageBytes];
      random.nextBytes(shares);
      List<Label> labels =
          IntStream.range(0, shareCount)
              .mapToObj(_ -> new Label(random.nextLong(), random.nextLong()))
              .sorted()
              .toList();
      return new Put(nodeId, Label.getWriteProbeExtent(nodeId), labels, shares, stream);
    }

    /** Returns a put of other shares with the same owner, extent and stream. */
    public Put withShares(List<Label> newLabels, byte[] newShares) {
      return new Put(owner, extent, newLabels, newShares, stream);
    }
  }

  /** Reads whole items. Answered with {@link Response.Shares}. */
  record Get(List<Label> labels) implements Request {}

  /**
   * Reads selected slots of items. Slot {@code i} of an item starts at byte {@code i * slotBytes}.
   * Answered with {@link Response.Slots}. The node verifies no checksum, so the caller must
   * authenticate each slot. Nobody modifies the arrays after the construction.
   *
   * @param labelWords {@link Label#high} and {@link Label#low} of each item. The labels are
   *     strictly ascending, so that their order shows nothing.
   * @param masks one per item, not zero; bit {@code i} selects slot {@code i}
   */
  record GetSlots(long[] labelWords, short[] masks, int slotBytes, TrafficClass trafficClass)
      implements Request {
    public static final int SLOTS_PER_ITEM = Short.SIZE;
    public static final int MAX_ITEM_COUNT = 16_384;
    public static final int MAX_SLOT_BYTES = 4096;

    /** The limit on the total size of the selected slots. */
    public static final int MAX_SELECTED_BYTES = 8 << 20;

    public GetSlots {
      if (masks.length > MAX_ITEM_COUNT || labelWords.length != 2 * masks.length) {
        throw new IllegalArgumentException(
            "%d label words and %d masks are not 0 to %d items"
                .formatted(labelWords.length, masks.length, MAX_ITEM_COUNT));
      }
      long selectedBytes = (long) countSlots(masks) * slotBytes;
      if (slotBytes < 1 || slotBytes > MAX_SLOT_BYTES || selectedBytes > MAX_SELECTED_BYTES) {
        throw new IllegalArgumentException(
            "slotBytes is %d and the masks select %d bytes; the limits are 1 to %d, and %d"
                .formatted(slotBytes, selectedBytes, MAX_SLOT_BYTES, MAX_SELECTED_BYTES));
      }
      for (int index = 0; index < masks.length; index++) {
        if (masks[index] == 0) {
          throw new IllegalArgumentException("the mask of item " + index + " is zero");
        }
        if (index > 0
            && getLabel(labelWords, index - 1).compareTo(getLabel(labelWords, index)) >= 0) {
          throw new IllegalArgumentException(
              "the label of item " + index + " is not above the previous one");
        }
      }
    }

    public int getItemCount() {
      return masks.length;
    }

    public Label getLabel(int index) {
      return getLabel(labelWords, index);
    }

    private static Label getLabel(long[] labelWords, int index) {
      return new Label(labelWords[2 * index], labelWords[2 * index + 1]);
    }

    public List<Label> listLabels() {
      return IntStream.range(0, masks.length).mapToObj(this::getLabel).toList();
    }

    /** Returns the mask of item {@code index} as an unsigned value. */
    public int getMask(int index) {
      return Short.toUnsignedInt(masks[index]);
    }

    /** Returns the size below which item {@code index} lacks a selected slot. */
    public int getMinItemBytes(int index) {
      return (Integer.SIZE - Integer.numberOfLeadingZeros(getMask(index))) * slotBytes;
    }

    /** Returns the size of the reply's buffer. */
    public int countSelectedBytes() {
      return countSlots(masks) * slotBytes;
    }

    private static int countSlots(short[] masks) {
      int slotCount = 0;
      for (short mask : masks) {
        slotCount += Integer.bitCount(Short.toUnsignedInt(mask));
      }
      return slotCount;
    }
  }

  /** Checks that the node is alive. Answered with {@link Response.Done}. */
  record Probe() implements Request {}

  /** Erases extents, present or not. Answered with {@link Response.Done}. */
  record Delete(List<Label> extents) implements Request {}

  /** Lists the extents of one owner. Answered with {@link Response.Extents}. */
  record ListExtents(long owner) implements Request {}

  /** Lists the labels of one extent. Answered with {@link Response.Labels}. */
  record ListLabels(Label extent) implements Request {}

  /**
   * Lists opaque tokens for the files that may hold deleted shares. Answered with {@link
   * Response.Labels}. Once a later reply has none of these tokens, all shares that were deleted
   * before this request are erased. A node's tokens are valid within one incarnation. A PostgreSQL
   * server's survive restarts, and also cover its live shares.
   */
  record ListErasureTokens() implements Request {}
}
