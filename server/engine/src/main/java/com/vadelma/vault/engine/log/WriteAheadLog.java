package com.vadelma.vault.engine.log;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.Barrier;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.core.SizeLadder;
import com.vadelma.vault.engine.jobs.JobScheduler;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.arrays.ArrayStore.BatchTransfer;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes stores durable, a batch at a time.
 *
 * <pre>
 * SENT     -> PROPOSED  its closing shares and its pads are durable, all providers have replied
 *                       since it left, and all earlier batches are proposed
 * SENT     -> failed    its put or an earlier one failed or stalled, or a pad may be lost; its stores
 *                       wait again
 * PROPOSED -> applied   its blocks are dirty, and its stores are answered
 * </pre>
 */
public final class WriteAheadLog {
  private static final int MAX_BATCH_BYTES = LogExtent.MAX_BATCH_CELLS * SHARE_BYTES;
  private static final int MAX_SENT_BATCHES = 8;

  /**
   * The limit of the retained log, in multiples of its age limit. Only the window's advance
   * releases it, and overwrites of dirty blocks need no step, so they could otherwise fill the
   * providers.
   */
  private static final int MAX_RETAINED_AGES = 8;

  // A stalled batch wastes the rest of its extent's pads, so their number has a budget.
  private static final long STALL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_STALL_BURST = 4;

  private final LeaderContext context;
  private final Barrier barrier;
  private final Proposer proposer;
  private final ShardStorage storage;
  private final BlockCache cache;
  private final WaitingWrites writes;
  private final LogExtentSupply supply;
  private final ArrayDeque<Batch> sentBatches = new ArrayDeque<>();
  private final ArrayDeque<Batch> proposedBatches = new ArrayDeque<>();
  private final byte[] buffer = new byte[MAX_BATCH_BYTES];
  private @Nullable OpenLogExtent current;

  /** The cells of the batches that are sent or proposed, and so not yet in the directory. */
  private int unappliedCells;

  private long loggedBlockBound;

  /** When the budget of stalled batches will be whole again. */
  private long stallBudgetNanos;

  private static final class Batch {
    final BatchContents contents;
    final OpenLogExtent extent;
    final int firstCell;
    final int cellCount;
    final long ticket;
    @Nullable BatchTransfer write;
    @Nullable WriteReceipt receipt;

    /** Whether the round whose log entry it should have shared has left. */
    boolean isLate;

    Batch(BatchContents contents, OpenLogExtent extent, int cellCount, long ticket) {
      this.contents = contents;
      this.extent = extent;
      this.cellCount = cellCount;
      this.ticket = ticket;
      firstCell = extent.nextCell;
    }
  }

  public WriteAheadLog(
      LeaderContext context,
      Barrier barrier,
      Proposer proposer,
      ShardStorage storage,
      JobScheduler jobs,
      BlockCache cache,
      WaitingWrites writes) {
    this.context = context;
    this.barrier = barrier;
    this.proposer = proposer;
    this.storage = storage;
    this.cache = cache;
    this.writes = writes;
    supply = new LogExtentSupply(context, proposer, storage, jobs);
    stallBudgetNanos = context.nanoTime();
  }

  /** Returns whether stores wait for the write-back of the oldest dirty blocks. */
  public boolean isLogFull() {
    return hasWaitingWrites() && computeLogBytes() < writes.getNeededBytes();
  }

  /**
   * Returns whether the window must advance, so that stores will not wait for the log's release.
   */
  public boolean isRetainedLogLong() {
    long maxCells = MAX_RETAINED_AGES * context.directory.getMaxLogAgeCells();
    // Extents are released whole, and one exceeds the age limit of a small shard.
    return context.directory.getRetainedLogCells()
        > maxCells - Math.max(maxCells / 2, 4 * LogExtent.CELL_COUNT);
  }

  /** Returns whether stores wait for pinned blocks to leave the window. */
  public boolean isMemoryFull() {
    return hasWaitingWrites() && computeMemoryBytes() < writes.getNeededBytes();
  }

  public boolean hasWaitingWrites() {
    return writes.getWaitingBytes() > 0;
  }

  /** Returns the cells whose pads are ready. */
  public int countReadyCells() {
    return supply.countReadyCells()
        + (current == null ? 0 : current.extent.cellCount() - current.nextCell);
  }

  /** Returns whether the first attempt to write pads has not ended. */
  public boolean isAwaitingFirstExtent() {
    return supply.isAwaitingFirstExtent();
  }

  /**
   * Returns the sum over the proposed batches of their cells, or their blocks if those are more.
   */
  public long getLoggedBlockBound() {
    return loggedBlockBound;
  }

  /** Writes the pads of later batches. Returns whether it began an extent of full size. */
  public boolean prepareExtents() {
    return supply.openExtents();
  }

  /** Sends the waiting stores, in several batches only if they fill one. */
  public void sendBatches() {
    boolean hasSent = hasWaitingWrites() && trySendBatch();
    while (hasSent && writes.getWaitingBytes() >= MAX_BATCH_BYTES / 2) {
      hasSent = trySendBatch();
    }
  }

  private boolean trySendBatch() {
    if (sentBatches.size() >= MAX_SENT_BATCHES) {
      return false;
    }
    long neededBytes = Math.min(writes.getWaitingBytes(), MAX_BATCH_BYTES);
    OpenLogExtent extent = selectExtent(countCells((int) neededBytes));
    if (extent == null) {
      return false;
    }
    long admissibleBytes = Math.min(computeLogBytes(), computeMemoryBytes());
    BatchContents contents = writes.takeBatch(MAX_BATCH_BYTES, admissibleBytes);
    if (contents == null) {
      return false;
    }
    int cellCount = countCells(contents.getByteCount());
    var batch = new Batch(contents, extent, cellCount, barrier.takeTicket());
    contents.copyBytes(buffer);
    Arrays.fill(buffer, contents.getByteCount(), cellCount * SHARE_BYTES, (byte) 0);
    extent.applyPads(buffer, cellCount);
    extent.nextCell += cellCount;
    extent.unproposedBatchCount++;
    unappliedCells += cellCount;
    sentBatches.add(batch);
    batch.write =
        storage
            .getArrays()
            .writeLogBatch(
                extent.extent,
                batch.firstCell,
                cellCount,
                buffer,
                receipt -> onBatchWritten(batch, receipt));
    context.metrics.addCount(Counter.LOG_BATCHES, 1);
    context.metrics.addCount(Counter.LOG_PAGES, cellCount);
    return true;
  }

  private static int countCells(int byteCount) {
    return SizeLadder.roundUp(Math.ceilDiv(byteCount, SHARE_BYTES));
  }

  /** Returns the bytes that can be appended before a dirty block would leave the retained log. */
  private long computeLogBytes() {
    long maxAgeCells = context.directory.getMaxLogAgeCells();
    long logCells =
        Math.min(
                maxAgeCells - context.directory.getOldestDirtyAgeCells(),
                MAX_RETAINED_AGES * maxAgeCells - context.directory.getRetainedLogCells())
            - unappliedCells;
    // Padding adds up to a quarter.
    return (logCells - SizeLadder.MIN_SIZE) * SHARE_BYTES * 4 / 5;
  }

  private long computeMemoryBytes() {
    return cache.getPinnableBytes() - (long) unappliedCells * SHARE_BYTES;
  }

  private @Nullable OpenLogExtent selectExtent(int cellCount) {
    OpenLogExtent previous = current;
    if (previous == null || previous.nextCell + cellCount > previous.extent.cellCount()) {
      current = supply.takeExtent();
      if (previous != null) {
        closeIfUsedUp(previous);
      }
    }
    return current;
  }

  private void closeIfUsedUp(OpenLogExtent extent) {
    if (!extent.equals(current) && extent.unproposedBatchCount == 0) {
      supply.closeExtent(extent);
    }
  }

  private void onBatchWritten(Batch batch, @Nullable WriteReceipt receipt) {
    batch.receipt = receipt;
    if (receipt == null && sentBatches.contains(batch)) {
      failSentBatches();
    }
    context.requestPoll();
  }

  /**
   * Fails all sent batches, since a later one may continue an upload of the failed one. Their
   * extents take no more batches, so that no pad is used twice.
   */
  private void failSentBatches() {
    context.metrics.addCount(Counter.FAILED_ROUNDS, 1);
    while (!sentBatches.isEmpty()) {
      Batch batch = sentBatches.removeLast();
      unappliedCells -= batch.cellCount;
      batch.contents.onFailed();
      supply.abandonExtent(batch.extent);
    }
    if (current != null && current.isClosed) {
      current = null;
    }
  }

  /**
   * Must precede the proposal of a refresh, which closes all extents in the directory. The stores
   * of the sent batches wait for a new extent.
   */
  public void closeAllExtents() {
    sentBatches.forEach(batch -> supply.closeExtent(batch.extent));
    if (current != null) {
      supply.closeExtent(current);
      current = null;
    }
    supply.closeSpareExtents();
    if (!sentBatches.isEmpty()) {
      failSentBatches();
    }
  }

  /**
   * Makes the batches that are on their way take a log entry of their own once they are durable.
   */
  public void markBatchesLate() {
    sentBatches.forEach(batch -> batch.isLate = true);
  }

  /** Proposes the batches that have become durable, in order. */
  public void proposeBatches() {
    while (!sentBatches.isEmpty()) {
      Batch batch = sentBatches.element();
      WriteReceipt receipt = batch.receipt;
      if (batch.write != null && batch.write.isStalled()) {
        moveStalledBatches();
        return;
      }
      if (receipt == null || !barrier.hasContactedProviders(batch.ticket)) {
        return;
      }
      // Its stores' timeouts then refuse them, whereas proposed ones would have unknown outcomes.
      if (!storage.getBackup().canAnswerNewStore()) {
        return;
      }
      if (storage.isDurable(receipt) && supply.hasDurablePads(batch.extent)) {
        proposeBatch(sentBatches.remove());
      } else {
        failSentBatches();
      }
    }
  }

  /** The next extent closes at another provider. The stall spends no provider's retry budget. */
  private void moveStalledBatches() {
    long now = context.nanoTime();
    long spentNanos = Math.max(0, stallBudgetNanos - now) + STALL_INTERVAL_NANOS;
    if (spentNanos <= MAX_STALL_BURST * STALL_INTERVAL_NANOS && supply.countReadyCells() > 0) {
      stallBudgetNanos = now + spentNanos;
      sentBatches.forEach(batch -> supply.closeExtent(batch.extent));
      failSentBatches();
    }
  }

  private void proposeBatch(Batch batch) {
    proposedBatches.add(batch);
    List<LoggedWrite> loggedWrites = batch.contents.proposeWrites();
    int blockCount = 0;
    for (LoggedWrite write : loggedWrites) {
      blockCount += Math.ceilDiv(write.byteCount(), SHARE_BYTES);
    }
    loggedBlockBound += Math.max(batch.cellCount, blockCount);
    proposer.enqueueCommand(
        new Command.AppendLog(
            batch.extent.extent.name(), batch.firstCell, batch.cellCount, loggedWrites),
        this::onBatchApplied);
    if (batch.isLate) {
      proposer.expediteLogEntry();
    }
    batch.extent.unproposedBatchCount--;
    closeIfUsedUp(batch.extent);
  }

  /** See {@link com.vadelma.vault.directory.state.DirectoryListener#onBlockLogged}. */
  public void onBlockLogged(int block, int writeIndex, int batchOffset, int byteCount) {
    proposedBatches.element().contents.onBlockLogged(block, writeIndex, batchOffset, byteCount);
  }

  private void onBatchApplied(CommandResult result) {
    if (!(result instanceof CommandResult.Appended appended)) {
      throw new IllegalStateException("the directory rejected a batch of an open log extent");
    }
    Batch batch = proposedBatches.remove();
    unappliedCells -= batch.cellCount;
    batch.contents.onApplied(appended.results());
  }
}
