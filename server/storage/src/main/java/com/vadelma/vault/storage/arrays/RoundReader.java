package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.storage.ReadThread;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.ArrayStore.ValueSink;
import com.vadelma.vault.storage.nodes.NodeProber;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.StorageNode;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads the slots of rounds, or of a refill, on a {@link ReadThread}, since positions, gets, TLS
 * and authentication are half of a leader's serial work; see journal/read-thread.md. Only the
 * leader's thread may call it, and that thread runs all callbacks.
 *
 * <p>The read thread has its own {@link NodeTable}. Each read passes it the results of the leader's
 * listings. When it sees a node fail, return or restart, the leader probes that node. Its replies
 * do not count for the barrier.
 */
public final class RoundReader {
  private static final int VALUE_STRIDE = StoredArray.SHARE_BYTES;

  private final NodeTable leaderTable;
  private final NodeProber prober;

  // Confined to the read thread.
  private final NodeTable table;
  private final ArrayStore arrays;

  public RoundReader(NodeTable leaderTable, NodeProber prober, ReadThread thread) {
    this.leaderTable = leaderTable;
    this.prober = prober;
    StorageEnvironment environment = leaderTable.getEnvironment().moveToThread(thread);
    table = new NodeTable(environment, new ChangeListener());
    arrays = new StripedArrayStore(table, new ExtentKeys(environment));
  }

  /**
   * Like {@link ArrayStore#readSlots}, but {@code sink} receives all values in the task that runs
   * {@code onComplete}.
   *
   * @param slots runs on the read thread
   */
  public void readSlots(
      int provider,
      Supplier<SlotList> slots,
      Priority priority,
      ValueSink sink,
      Consumer<int[]> onComplete) {
    startRead(provider, () -> readSlotList(provider, slots.get(), priority, sink, onComplete));
  }

  /** The same for {@link ArrayStore#readLogBatches}. */
  public void readLogBatches(
      LogExtent extent, int[] batchCellCounts, ValueSink sink, Consumer<int[]> onComplete) {
    startRead(
        extent.closingProvider(),
        () -> {
          byte[] values = new byte[Arrays.stream(batchCellCounts).sum() * VALUE_STRIDE];
          arrays.readLogBatches(
              extent,
              batchCellCounts,
              (cell, buffer, offset) ->
                  System.arraycopy(buffer, offset, values, cell * VALUE_STRIDE, VALUE_STRIDE),
              badCells -> completeRead(values, badCells, sink, onComplete));
        });
  }

  private void startRead(int provider, Runnable read) {
    List<StorageNode.Listing> listings = leaderTable.getListings(provider);
    executeOn(
        table,
        () -> {
          table.refreshMembership();
          table.applyListings(listings);
          read.run();
        });
  }

  private void readSlotList(
      int provider, SlotList slots, Priority priority, ValueSink sink, Consumer<int[]> onComplete) {
    byte[] values = new byte[slots.size() * VALUE_STRIDE];
    arrays.readSlots(
        provider,
        slots,
        priority,
        (index, buffer, offset) ->
            System.arraycopy(
                buffer, offset, values, index * VALUE_STRIDE, slots.getArray(index).valueBytes()),
        badIndexes -> completeRead(values, badIndexes, sink, onComplete));
  }

  private void completeRead(
      byte[] values, int[] badIndexes, ValueSink sink, Consumer<int[]> onComplete) {
    executeOn(
        leaderTable,
        () -> {
          deliverValues(values, badIndexes, sink);
          onComplete.accept(badIndexes);
        });
  }

  /** {@code badIndexes} is sorted. */
  private static void deliverValues(byte[] values, int[] badIndexes, ValueSink sink) {
    for (int index = 0; index < values.length / VALUE_STRIDE; index++) {
      if (Arrays.binarySearch(badIndexes, index) < 0) {
        sink.acceptValue(index, values, index * VALUE_STRIDE);
      }
    }
  }

  /** Drops the read thread's ciphers of retired key generations. */
  public void forgetRetiredKeys() {
    executeOn(table, arrays::forgetRetiredKeys);
  }

  /** Sends no further request. */
  public void stop() {
    table.stop();
  }

  private static void executeOn(NodeTable target, Runnable task) {
    target.getEnvironment().scheduler().execute(() -> target.runUnlessStopped(task));
  }

  private final class ChangeListener implements NodeTable.Listener {
    @Override
    public long getTicket() {
      return 0;
    }

    @Override
    public void onNodeReplied(StorageNode node, long ticket) {}

    @Override
    public void onNodeRestarted(StorageNode node) {}

    @Override
    public void onPutFailed(StorageNode node, Request.Put.Stream stream, Response response) {}

    @Override
    public void onHealthChanged() {}

    @Override
    public void onNodeChanged(StorageNode node) {
      int nodeId = node.getId();
      executeOn(leaderTable, () -> prober.probeNode(nodeId));
    }
  }
}
