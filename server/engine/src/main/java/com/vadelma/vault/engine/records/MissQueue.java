package com.vadelma.vault.engine.records;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.rounds.MissedBlocks;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Orders the reads that wait for a round: small records first, and large ones in turns. */
final class MissQueue implements MissedBlocks {
  private static final int BLOCKS_PER_TURN = 64;

  /** Large records get this part of each round first, so that small ones cannot starve them. */
  private static final int LARGE_SHARE_DIVISOR = 8;

  private final LeaderContext context;
  private final BlockCache cache;
  private final Consumer<RecordRead> onDropped;
  private final ArrayDeque<RecordRead> smallReads = new ArrayDeque<>();
  private final ArrayDeque<RecordRead> largeReads = new ArrayDeque<>();
  private final QueueDelayLimit delayLimit = new QueueDelayLimit();
  private int waitingCount;
  private long missedCount;

  /** {@code onDropped} must end a read that has waited too long in an overloaded queue. */
  MissQueue(LeaderContext context, BlockCache cache, Consumer<RecordRead> onDropped) {
    this.context = context;
    this.cache = cache;
    this.onDropped = onDropped;
  }

  void addRead(RecordRead read) {
    if (!read.unrequestedIndexes.isEmpty()) {
      waitingCount += read.unrequestedIndexes.size();
      missedCount += read.unrequestedIndexes.size();
      (read.isLarge() ? largeReads : smallReads).add(read);
    }
  }

  void removeRead(RecordRead read) {
    waitingCount -= read.unrequestedIndexes.size();
    read.unrequestedIndexes.clear();
    if (read.isLarge()) {
      largeReads.remove(read);
    }
    // Reads time out in order, so this keeps the queue short while no round leaves.
    while (!smallReads.isEmpty() && smallReads.element().unrequestedIndexes.isEmpty()) {
      smallReads.remove();
    }
  }

  @Override
  public int getWaitingCount() {
    return waitingCount;
  }

  @Override
  public long getMissedCount() {
    return missedCount;
  }

  @Override
  public int[] takeBlocks(int maxCount) {
    int limit = Math.clamp(cache.getPinnableBytes() / StoredArray.SHARE_BYTES, 0, maxCount);
    var taken = new IntArrayList(Math.min(limit, waitingCount));
    takeLargeBlocks(taken, limit / LARGE_SHARE_DIVISOR);
    long now = context.nanoTime();
    while (taken.size() < limit && !smallReads.isEmpty()) {
      RecordRead read = smallReads.element();
      if (read.unrequestedIndexes.isEmpty()) {
        smallReads.remove();
      } else if (!read.hasStarted
          && delayLimit.shouldDrop(read.waiters.getFirst().arrivalNanos, now)) {
        onDropped.accept(read);
      } else {
        takeBlocksOf(read, taken, limit);
      }
    }
    takeLargeBlocks(taken, limit);
    return taken.toIntArray();
  }

  private void takeLargeBlocks(IntArrayList taken, int limit) {
    while (taken.size() < limit && !largeReads.isEmpty()) {
      RecordRead read = largeReads.remove();
      takeBlocksOf(read, taken, Math.min(limit, taken.size() + BLOCKS_PER_TURN));
      if (!read.unrequestedIndexes.isEmpty()) {
        largeReads.add(read);
      }
    }
  }

  private void takeBlocksOf(RecordRead read, IntArrayList taken, int limit) {
    if (!read.hasStarted) {
      read.hasStarted = true;
      read.enterStage(Stage.PROVIDERS, context.nanoTime());
    }
    while (taken.size() < limit && !read.unrequestedIndexes.isEmpty()) {
      int index = read.unrequestedIndexes.popInt();
      int block = read.entry.blocks()[index];
      cache.awaitBlock(block, context.directory.getBlockBytes(block)).setReader(read, index);
      taken.add(block);
      waitingCount--;
    }
  }
}
