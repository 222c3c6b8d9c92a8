package com.vadelma.vault.engine.records;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.engine.cache.CachedBlock;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Requester;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The assembly of one version of a record, which all its fetches share. It keeps each block as it
 * arrives, so a record may exceed the cache.
 */
final class RecordRead implements CachedBlock.Reader {
  /** A record with more blocks waits behind smaller ones. */
  private static final int MAX_SMALL_BLOCKS = 64;

  final RecordTag tag;
  final RecordEntry entry;
  final byte[][] blocks;
  final List<PendingOperation> waiters = new ArrayList<>(1);

  /** The indexes of the blocks that need a round. */
  final IntArrayList unrequestedIndexes = new IntArrayList();

  /** Whose budgets hold it: the first fetch's. Null until one has joined. */
  @Nullable Requester owner;

  // Those of the fetch that decides its position in the queue.
  Requester requester = Requester.DEFAULT;
  long arrivalNanos;
  boolean isBulk;

  int missingCount;
  int abandonedCount;
  boolean hasStarted;
  boolean isEnded;

  private final Consumer<RecordRead> onProgress;

  /** {@code blocks} has the cached blocks. {@code onProgress} runs when another one arrives. */
  RecordRead(RecordTag tag, RecordEntry entry, byte[][] blocks, Consumer<RecordRead> onProgress) {
    this.tag = tag;
    this.entry = entry;
    this.blocks = blocks;
    this.onProgress = onProgress;
  }

  boolean isLarge() {
    return blocks.length > MAX_SMALL_BLOCKS;
  }

  void enterStage(Stage stage, long nowNanos) {
    for (PendingOperation waiter : waiters) {
      waiter.trace.enterStage(stage, nowNanos);
    }
  }

  @Override
  public void acceptBlock(int index, byte[] value) {
    if (!isEnded) {
      blocks[index] = value;
      missingCount--;
      onProgress.accept(this);
    }
  }
}
