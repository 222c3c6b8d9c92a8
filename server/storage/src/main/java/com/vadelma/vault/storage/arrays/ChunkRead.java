package com.vadelma.vault.storage.arrays;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.storage.nodes.HedgeDelay;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.StorageNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads items of one slot size from one provider, with one get per node. Every decision follows
 * from positions and from the nodes' behavior, both of which the provider knows.
 *
 * <pre>
 * An item is requested from one column, and then from all the others:
 *   at once      if that node is late or lacks the array, and enough others are responsive
 *   by a timer   when its get becomes late, and enough others are responsive
 *   by a reply   that fails, lacks the item or does not authenticate
 * A hedge skips backlogged nodes, until its own gets are late or the attempt ends.
 * When no get is outstanding, the attempt ends. A pending item is then
 *   given up     at its second conclusive failure
 *   requested from all columns again, after a backoff, in any other case
 * </pre>
 */
final class ChunkRead {
  private static final int MAX_CONCLUSIVE_FAILURES = 2;
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(500);

  private final StoreContext context;
  private final NodeTable table;
  private final SlotRead read;
  private final TrafficClass trafficClass;
  private final HedgeDelay hedgeDelay;
  private final List<ItemRead> items;
  private final int slotBytes;
  private final boolean isLog;

  private List<NodeGet> unsentGets = new ArrayList<>();
  private int outstandingGetCount;
  private int pendingItemCount;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  ChunkRead(
      StoreContext context, SlotRead read, List<ItemRead> items, int slotBytes, boolean isLog) {
    this.context = context;
    this.read = read;
    this.items = items;
    this.slotBytes = slotBytes;
    this.isLog = isLog;
    table = context.table;
    trafficClass = read.trafficClass;
    hedgeDelay = context.getHedgeDelay(read.provider, trafficClass);
    pendingItemCount = items.size();
  }

  int getSlotBytes() {
    return slotBytes;
  }

  private boolean isEnded() {
    return pendingItemCount == 0 || read.isEnded();
  }

  void start() {
    boolean hasSkippedColumn = false;
    for (ItemRead item : items) {
      int column = item.isStriped() ? item.getOwnColumn() : selectCopy(item);
      StorageNode node = table.findNode(item.layout, column);
      if (node == null) {
        requestAllColumns(item);
        continue;
      }
      if (node.isBacklogged(trafficClass) && canHedge(item)) {
        hasSkippedColumn = true;
        hedgeItem(item);
        continue;
      }
      NodeGet get = addPart(node, item, column);
      if (!isResponsive(item, column) && canHedge(item)) {
        if (node.isLate(trafficClass) && !get.isHedgedAtOnce) {
          get.isHedgedAtOnce = true;
          context.metrics.countHedge();
        }
        hedgeItem(item);
      }
    }
    if (hasSkippedColumn) {
      context.metrics.countHedge();
    }
    sendGets();
    endAttemptIfIdle();
  }

  /** All layouts of a shard list the same node first, so a round's get goes to one node. */
  private int selectCopy(ItemRead item) {
    for (int column = 0; column < item.layout.nodeIds().size(); column++) {
      if (isResponsive(item, column)) {
        return column;
      }
    }
    return 0;
  }

  /** Returns whether {@code column} is expected to return its piece of {@code item} in time. */
  private boolean isResponsive(ItemRead item, int column) {
    StorageNode node = table.findNode(item.layout, column);
    return node != null && !node.isLate(trafficClass) && isComplete(item, column, node);
  }

  private static boolean isComplete(ItemRead item, int column, StorageNode node) {
    return (item.layout.incompleteColumns() & 1 << column) == 0
        && !node.lacksArray(item.name.counter());
  }

  /** A hedge multiplies the reads, so it would sustain an overload that makes all nodes late. */
  private boolean canHedge(ItemRead item) {
    int responsiveCount = 0;
    int otherColumns = item.getAllColumns() & ~item.requestedColumns;
    for (; otherColumns != 0; otherColumns &= otherColumns - 1) {
      responsiveCount += isResponsive(item, Integer.numberOfTrailingZeros(otherColumns)) ? 1 : 0;
    }
    return responsiveCount >= item.layout.width();
  }

  /** Requires {@link #canHedge}. */
  private void hedgeItem(ItemRead item) {
    for (int column = 0; column < item.layout.nodeIds().size(); column++) {
      StorageNode node = table.findNode(item.layout, column);
      if (node != null && node.isBacklogged(trafficClass)) {
        item.skippedColumns |= 1 << column & ~item.requestedColumns;
      }
    }
    item.requestedColumns |= item.skippedColumns;
    requestAllColumns(item);
  }

  private void requestAllColumns(ItemRead item) {
    int otherColumns = item.getAllColumns() & ~item.requestedColumns;
    for (; otherColumns != 0; otherColumns &= otherColumns - 1) {
      int column = Integer.numberOfTrailingZeros(otherColumns);
      StorageNode node = table.findNode(item.layout, column);
      if (node != null) {
        addPart(node, item, column);
      } else {
        // A node that has left the cluster will never return the piece.
        item.requestedColumns |= 1 << column;
        item.answeredColumns |= 1 << column;
      }
    }
  }

  private NodeGet addPart(StorageNode node, ItemRead item, int column) {
    item.requestedColumns |= 1 << column;
    int index = 0;
    while (index < unsentGets.size() && !unsentGets.get(index).node.equals(node)) {
      index++;
    }
    if (index == unsentGets.size()) {
      unsentGets.add(new NodeGet(node, trafficClass, slotBytes, isLog));
    }
    NodeGet get = unsentGets.get(index);
    get.addPart(item, column);
    return get;
  }

  private void sendGets() {
    if (unsentGets.isEmpty()) {
      return;
    }
    List<NodeGet> gets = unsentGets;
    unsentGets = new ArrayList<>();
    outstandingGetCount += gets.size();
    long sentNanos = table.nanoTime();
    for (NodeGet get : gets) {
      Request request = get.createRequest(context.keys.getLabels(read.provider), trafficClass);
      table.sendRequest(
          get.node,
          request,
          get.getReplyBytes(),
          response -> handleResponse(get, response, sentNanos));
    }
    table.schedule(hedgeDelay.getNanos(), () -> hedgeLateGets(gets));
  }

  /** Marks late gets even after the read has ended, so that later reads avoid their nodes. */
  private void hedgeLateGets(List<NodeGet> gets) {
    for (NodeGet get : gets) {
      if (!get.isAnswered) {
        get.node.recordLateGet(trafficClass, get.number);
      }
    }
    if (isEnded()) {
      return;
    }
    boolean isPostponed = false;
    for (NodeGet get : gets) {
      isPostponed |= !get.isAnswered && !tryHedgeGet(get);
    }
    sendGets();
    if (isPostponed) {
      table.schedule(hedgeDelay.getNanos(), () -> hedgeLateGets(gets));
    }
  }

  /** Returns whether all pending items of {@code get} are now requested from all columns. */
  private boolean tryHedgeGet(NodeGet get) {
    boolean hasHedged = false;
    boolean isPostponed = false;
    for (int part = 0; part < get.getPartCount(); part++) {
      ItemRead item = get.getItem(part);
      if (item.pendingSlots != 0 && item.skippedColumns != 0) {
        item.requestedColumns &= ~item.skippedColumns;
        item.skippedColumns = 0;
        requestAllColumns(item);
      }
      if (item.pendingSlots == 0 || item.requestedColumns == item.getAllColumns()) {
        continue;
      }
      if (canHedge(item)) {
        hedgeItem(item);
        hasHedged = true;
      } else {
        isPostponed = true;
      }
    }
    if (hasHedged) {
      context.metrics.countHedge();
    }
    return !isPostponed;
  }

  private void handleResponse(NodeGet get, Response response, long sentNanos) {
    outstandingGetCount--;
    get.isAnswered = true;
    get.node.recordEndedGet(trafficClass, get.number);
    boolean isValid = get.acceptResponse(response);
    if (isValid) {
      recordLatency(get, table.nanoTime() - sentNanos);
    }
    if (isEnded()) {
      return;
    }
    if (isValid) {
      openParts(get);
    }
    if (read.isEnded()) {
      return;
    }
    if (pendingItemCount == 0) {
      read.onChunkComplete();
      return;
    }
    for (int part = 0; part < get.getPartCount(); part++) {
      if (get.getItem(part).pendingSlots != 0) {
        requestAllColumns(get.getItem(part));
      }
    }
    sendGets();
    endAttemptIfIdle();
  }

  private void recordLatency(NodeGet get, long latencyNanos) {
    // The gets that queue at a paused node return together, and would raise the median.
    if (!get.isHedgedAtOnce) {
      hedgeDelay.recordLatency(latencyNanos);
    }
    if (trafficClass == TrafficClass.INTERACTIVE) {
      context.metrics.recordProviderLatency(read.provider, false, latencyNanos);
    }
  }

  private void openParts(NodeGet get) {
    boolean hasPieces = false;
    for (int part = 0; part < get.getPartCount(); part++) {
      ItemRead item = get.getItem(part);
      int column = get.getColumn(part);
      item.answeredColumns |= 1 << column;
      if (item.pendingSlots == 0) {
        continue;
      }
      if (!get.holdsPart(part)) {
        reportMissingPart(item, column, get.node);
        continue;
      }
      item.holdingColumns |= 1 << column;
      if (item.isStoredIn(column)) {
        context.opener.addStoredSlots(this, get, part);
      } else {
        hasPieces = true;
        addPiece(item, column, new ItemRead.Piece(get, part));
      }
    }
    context.opener.flushSlots(this);
    if (hasPieces && pendingItemCount > 0) {
      get.detachReply();
    }
  }

  /** A log batch commits without its last copy, so its absence is normal. */
  private void reportMissingPart(ItemRead item, int column, StorageNode node) {
    if (!isLog && node.isVerified() && isComplete(item, column, node)) {
      context.metrics.recordBadShare(node.getMember().name());
    }
  }

  /** Tries each set of columns that the new piece completes, since any piece may be forged. */
  private void addPiece(ItemRead item, int column, ItemRead.Piece piece) {
    if (item.pieces == null) {
      item.pieces = new ItemRead.Piece[item.layout.nodeIds().size()];
    }
    item.pieces[column] = piece;
    int available = item.holdingColumns & ~(1 << item.getOwnColumn());
    for (int subset = available; subset != 0; subset = (subset - 1) & available) {
      if ((subset & 1 << column) != 0 && Integer.bitCount(subset) == item.layout.width()) {
        context.opener.addRebuiltSlots(this, item, subset);
      }
    }
  }

  /** Receives an authentic slot, which several columns or subsets may have yielded. */
  void acceptValue(ItemRead item, int slot, byte[] values, int offset) {
    if ((item.pendingSlots & 1 << slot) != 0) {
      item.pendingSlots &= ~(1 << slot);
      pendingItemCount -= item.pendingSlots == 0 ? 1 : 0;
      read.deliverValue(item, slot, values, offset);
    }
  }

  private void endAttemptIfIdle() {
    if (outstandingGetCount == 0) {
      // In a task of its own, so that no callback runs before the read has been returned.
      table.schedule(0, this::endAttempt);
    }
  }

  private void endAttempt() {
    if (isEnded()) {
      return;
    }
    for (ItemRead item : items) {
      if (item.pendingSlots != 0
          && item.hasFailedConclusively()
          && ++item.conclusiveFailureCount == MAX_CONCLUSIVE_FAILURES) {
        read.recordBadSlots(item);
        item.pendingSlots = 0;
        pendingItemCount--;
      }
      item.resetAttempt();
    }
    if (pendingItemCount == 0) {
      read.onChunkComplete();
    } else {
      table.schedule(backoffNanos, this::retryPendingItems);
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    }
  }

  private void retryPendingItems() {
    if (isEnded()) {
      return;
    }
    table.refreshMembership();
    for (ItemRead item : items) {
      if (item.pendingSlots != 0) {
        requestAllColumns(item);
      }
    }
    sendGets();
    endAttemptIfIdle();
  }
}
