package com.vadelma.vault.engine.records;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;

import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.rounds.MissedBlocks;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Requester;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;

/**
 * Orders the reads that wait for a round: small records first, then large ones in turns, then bulk
 * work. Within each class, the requesters get equal numbers of blocks.
 */
final class MissQueue implements MissedBlocks {
  private static final int BLOCKS_PER_TURN = 64;

  /** Each lower class gets this part of each round first, so that none starves. */
  private static final int LOWER_SHARE_DIVISOR = 8;

  /** A longer read is bulk work while other requesters use the shard, since it would be a burst. */
  private static final int MAX_INTERACTIVE_BLOCKS = 256;

  private final LeaderContext context;
  private final BlockCache cache;
  private final BulkPacer pacer;
  private final Consumer<RecordRead> onDropped;
  private final FairQueue<RecordRead> smallReads = new FairQueue<>(read -> read.requester);
  private final FairQueue<RecordRead> largeReads = new FairQueue<>(read -> read.requester);
  private final FairQueue<RecordRead> bulkReads = new FairQueue<>(read -> read.requester);
  private final QueueDelayLimit smallDelayLimit;
  private final QueueDelayLimit bulkDelayLimit;
  private int interactiveCount;
  private int bulkCount;
  private long missedCount;

  /** {@code onDropped} must end a read that has waited too long in an overloaded queue. */
  MissQueue(
      LeaderContext context, BlockCache cache, BulkPacer pacer, Consumer<RecordRead> onDropped) {
    this.context = context;
    this.cache = cache;
    this.pacer = pacer;
    this.onDropped = onDropped;
    smallDelayLimit = new QueueDelayLimit(context.nanoTime());
    bulkDelayLimit = new QueueDelayLimit(context.nanoTime());
  }

  void addRead(RecordRead read) {
    missedCount += read.unrequestedIndexes.size();
    enqueueRead(read);
  }

  private void enqueueRead(RecordRead read) {
    if (!read.unrequestedIndexes.isEmpty()) {
      read.isBulk = isBulk(read, read.requester);
      countBlocks(read, read.unrequestedIndexes.size());
      selectQueue(read).addLast(read);
    }
  }

  private boolean isBulk(RecordRead read, Requester requester) {
    return requester.isBulk()
        || (read.blocks.length > MAX_INTERACTIVE_BLOCKS && pacer.isContended(requester));
  }

  private FairQueue<RecordRead> selectQueue(RecordRead read) {
    return read.isBulk ? bulkReads : read.isLarge() ? largeReads : smallReads;
  }

  private void countBlocks(RecordRead read, int count) {
    if (read.isBulk) {
      bulkCount += count;
    } else {
      interactiveCount += count;
    }
  }

  /** Makes a bulk read interactive if {@code fetch}, which joins it, is. */
  void promoteRead(RecordRead read, PendingOperation fetch) {
    Requester requester = fetch.operation.requester();
    if (read.isBulk && !read.unrequestedIndexes.isEmpty() && !isBulk(read, requester)) {
      bulkReads.removeElement(read);
      bulkCount -= read.unrequestedIndexes.size();
      read.requester = requester;
      read.arrivalNanos = fetch.arrivalNanos;
      enqueueRead(read);
    }
  }

  void removeRead(RecordRead read) {
    countBlocks(read, -read.unrequestedIndexes.size());
    read.unrequestedIndexes.clear();
    if (read.isLarge()) {
      selectQueue(read).removeElement(read);
    }
    // Reads time out in order, so this keeps the queue short while no round leaves.
    selectQueue(read).removeFinished(read.requester, other -> other.unrequestedIndexes.isEmpty());
  }

  /**
   * Beside interactive requests, bulk blocks cause no burst and do not add to those that would. A
   * burst would delay those requests, and show their size.
   */
  @Override
  public int getWaitingCount() {
    RecordRead head = bulkReads.findHead();
    if (head == null || !pacer.isContended(head.requester)) {
      return interactiveCount + bulkCount;
    }
    long startableCount = Math.min(bulkCount, pacer.getCreditBytes() / SHARE_BYTES);
    return Math.max(interactiveCount, Math.clamp(startableCount, 0, MAX_INTERACTIVE_BLOCKS));
  }

  @Override
  public boolean hasContendedBulkWork() {
    return pacer.hasContendedBulkWork();
  }

  @Override
  public long getMissedCount() {
    return missedCount;
  }

  @Override
  public int[] takeBlocks(int maxCount) {
    int limit = Math.clamp(cache.getPinnableBytes() / SHARE_BYTES, 0, maxCount);
    var taken = new IntArrayList(Math.min(limit, interactiveCount + bulkCount));
    takeBlocksFrom(largeReads, taken, limit / LOWER_SHARE_DIVISOR);
    takeBlocksFrom(bulkReads, taken, taken.size() + limit / LOWER_SHARE_DIVISOR);
    takeBlocksFrom(smallReads, taken, limit);
    takeBlocksFrom(largeReads, taken, limit);
    takeBlocksFrom(bulkReads, taken, limit);
    return taken.toIntArray();
  }

  private void takeBlocksFrom(FairQueue<RecordRead> queue, IntArrayList taken, int limit) {
    long now = context.nanoTime();
    for (RecordRead read; taken.size() < limit && (read = queue.findHead()) != null; ) {
      if (read.unrequestedIndexes.isEmpty()) {
        queue.removeHead();
      } else if (shouldDrop(read, now)) {
        onDropped.accept(read);
      } else if (read.isBulk && pacer.isContended(read.requester) && pacer.getCreditBytes() <= 0) {
        return;
      } else {
        int count = takeBlocksOf(read, taken, Math.min(limit, taken.size() + BLOCKS_PER_TURN));
        queue.chargeHead((long) count * SHARE_BYTES);
        if (read.isBulk) {
          pacer.chargeBytes(read.requester, (long) count * SHARE_BYTES);
        }
        if (read.unrequestedIndexes.isEmpty()) {
          queue.removeHead();
        } else if (read.isLarge()) {
          queue.requeueHead();
        }
      }
    }
  }

  private boolean shouldDrop(RecordRead read, long nowNanos) {
    return !read.hasStarted
        && !read.isLarge()
        && (read.isBulk ? bulkDelayLimit : smallDelayLimit).shouldDrop(read.arrivalNanos, nowNanos);
  }

  /** Returns the number of blocks that it has added to {@code taken}. */
  private int takeBlocksOf(RecordRead read, IntArrayList taken, int limit) {
    if (!read.hasStarted) {
      read.hasStarted = true;
      read.enterStage(Stage.PROVIDERS, context.nanoTime());
    }
    int count = Math.min(limit - taken.size(), read.unrequestedIndexes.size());
    for (int remaining = count; remaining > 0; remaining--) {
      int index = read.unrequestedIndexes.popInt();
      int block = read.entry.blocks()[index];
      cache.awaitBlock(block, context.directory.getBlockBytes(block)).setReader(read, index);
      taken.add(block);
    }
    countBlocks(read, -count);
    return count;
  }
}
