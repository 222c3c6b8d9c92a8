package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.storage.nodes.StorageNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One get to one node, and its reply. A <em>part</em> is one column of one {@link ItemRead}. The
 * request has each label once, in ascending order, so it does not show which parts are hedges.
 */
final class NodeGet {
  final StorageNode node;

  /** Orders the gets to {@link #node}. */
  final long number;

  /** Whether its parts were hedged from the start, because the node was late already. */
  boolean isHedgedAtOnce;

  boolean isAnswered;

  private final int slotBytes;

  /** Whether the items are log batches, which are too long for a mask and are read whole. */
  private final boolean isLog;

  private final List<ItemRead> items = new ArrayList<>();
  private final IntArrayList columns = new IntArrayList();
  private int[] labelIndexesByPart = IntArrays.EMPTY_ARRAY;

  // By label.
  private short[] masks = new short[0];
  private int[] slotCountsBefore = IntArrays.EMPTY_ARRAY;

  private int slotCount;
  private @Nullable Response reply;

  NodeGet(StorageNode node, TrafficClass trafficClass, int slotBytes, boolean isLog) {
    this.node = node;
    number = node.assignGetNumber(trafficClass);
    this.slotBytes = slotBytes;
    this.isLog = isLog;
  }

  void addPart(ItemRead item, int column) {
    items.add(item);
    columns.add(column);
  }

  int getPartCount() {
    return items.size();
  }

  ItemRead getItem(int part) {
    return items.get(part);
  }

  int getColumn(int part) {
    return columns.getInt(part);
  }

  /** Returns a bound on the size of the reply, once the request has been created. */
  int getReplyBytes() {
    return (isLog ? Math.min(items.size() * Short.SIZE, LogExtent.CELL_COUNT) : slotCount)
        * slotBytes;
  }

  Request createRequest(ArrayLabels labels, TrafficClass trafficClass) {
    int partCount = items.size();
    long[] words = new long[2 * partCount];
    int[] order = new int[partCount];
    for (int part = 0; part < partCount; part++) {
      ItemRead item = items.get(part);
      words[2 * part] = item.name.epoch();
      words[2 * part + 1] =
          ExtentKeys.packItemIndex(item.name, item.layout, item.stripe, columns.getInt(part));
      order[part] = part;
    }
    labels.encodeIds(words);
    IntArrays.quickSort(order, (left, right) -> compareLabels(words, left, right));

    long[] sortedWords = new long[words.length];
    labelIndexesByPart = new int[partCount];
    masks = new short[partCount];
    int labelCount = 0;
    for (int index = 0; index < partCount; index++) {
      int part = order[index];
      if (index == 0 || compareLabels(words, order[index - 1], part) != 0) {
        System.arraycopy(words, 2 * part, sortedWords, 2 * labelCount++, 2);
      }
      labelIndexesByPart[part] = labelCount - 1;
      masks[labelCount - 1] |= (short) items.get(part).selectedSlots;
    }
    if (labelCount < partCount) {
      masks = Arrays.copyOf(masks, labelCount);
      sortedWords = Arrays.copyOf(sortedWords, 2 * labelCount);
    }
    slotCountsBefore = new int[labelCount];
    for (int label = 0; label < labelCount; label++) {
      slotCountsBefore[label] = slotCount;
      slotCount += Integer.bitCount(Short.toUnsignedInt(masks[label]));
    }
    return isLog
        ? new Request.Get(ExtentKeys.convertToLabels(sortedWords))
        : new Request.GetSlots(sortedWords, masks, slotBytes, trafficClass);
  }

  private static int compareLabels(long[] words, int left, int right) {
    int order = Long.compareUnsigned(words[2 * left], words[2 * right]);
    return order != 0 ? order : Long.compareUnsigned(words[2 * left + 1], words[2 * right + 1]);
  }

  /** Returns whether {@code response} answers the get. Any other is equivalent to silence. */
  boolean acceptResponse(Response response) {
    boolean isValid =
        switch (response) {
          case Response.Slots slots -> !isLog && slots.slots().writerIndex() == getReplyBytes();
          case Response.Shares shares -> isLog && shares.shares().size() == masks.length;
          default -> false;
        };
    reply = isValid ? response : null;
    return isValid;
  }

  /** Copies the reply out of the transport's buffer, for a reconstruction in a later task. */
  void detachReply() {
    reply = reply == null ? null : reply.detachFromBuffer();
  }

  /** Returns whether the reply has all selected slots of {@code part}. */
  boolean holdsPart(int part) {
    int label = labelIndexesByPart[part];
    if (reply instanceof Response.Shares shares) {
      byte[] batch = shares.shares().get(label);
      int slotEnd = Integer.SIZE - Integer.numberOfLeadingZeros(items.get(part).selectedSlots);
      return batch != null && batch.length >= getCellOffset(part, slotEnd);
    }
    return reply instanceof Response.Slots slots && !slots.missingItems().get(label);
  }

  /** Copies a slot of a part that the reply holds. */
  void copySlot(int part, int slot, byte[] target, int targetOffset) {
    int label = labelIndexesByPart[part];
    if (reply instanceof Response.Slots slots) {
      int index = slotCountsBefore[label] + Integer.bitCount(masks[label] & ((1 << slot) - 1));
      slots.slots().getBytes(index * slotBytes, target, targetOffset, slotBytes);
    } else if (reply instanceof Response.Shares shares) {
      byte[] batch = shares.shares().get(label);
      System.arraycopy(batch, getCellOffset(part, slot), target, targetOffset, slotBytes);
    }
  }

  private int getCellOffset(int part, int slot) {
    ItemRead item = items.get(part);
    return (item.firstPosition + slot - item.stripe) * slotBytes;
  }
}
