package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Seals, stripes, reads and authenticates the slots of one shard. It is confined to one thread,
 * which also runs all callbacks, never before the call that takes them has returned.
 */
public interface ArrayStore {
  /** A read or write in progress. */
  interface Transfer {
    /** Sends no further request, and runs no further callback. */
    void cancel();

    /** Spreads the remaining requests evenly at this rate before parity. It starts unlimited. */
    void setBytesPerSecond(double bytesPerSecond);
  }

  /** The write of a log batch. */
  interface BatchTransfer extends Transfer {
    /** Returns whether one node has stored the batch long ago, and the others have not. */
    boolean isStalled();
  }

  /** Receives authentic values. {@code buffer} is reused after the call. */
  interface ValueSink {
    void acceptValue(int index, byte[] buffer, int offset);
  }

  /** Supplies the values of an array, each once and in the order of their positions. */
  interface ValueSource {
    void copyValue(int position, byte[] buffer, int offset);

    /** The write has begun or ceased to wait for a single node. Such waits have a bounded sum. */
    default void onStragglerChanged(boolean isAwaited) {}
  }

  /** Whether a client waits for a read. */
  enum Priority {
    /** One sorted get for each data node, which is hedged if it is late. */
    INTERACTIVE,
    /** Gets of bounded size, of which a bounded number is in flight. */
    BULK
  }

  /** When an array is deleted under load. Nodes keep each lifetime in files of its own. */
  enum Lifetime {
    /** With a log extent. */
    LOG,
    /** Within seconds. */
    SHORT,
    /** Within minutes. */
    MEDIUM,
    /** Several times later than {@link #MEDIUM}. */
    LONG
  }

  /**
   * The nodes that acknowledged a write.
   *
   * @param layout the written one, with its incomplete columns
   * @param incarnations by column, that of the node which acknowledged all its puts
   * @param slowColumns the bit mask of the columns whose puts took much longer than the others'
   */
  record WriteReceipt(int provider, Layout layout, long[] incarnations, int slowColumns) {}

  /**
   * Reads {@code slots}, and passes each authentic one to {@code sink} exactly once. A get without
   * a reply is rebuilt from the other nodes, or repeated with a backoff until it is cancelled.
   *
   * @param onComplete receives the indexes of the slots that are missing or forged, also after
   *     reconstruction and one retry
   */
  Transfer readSlots(
      int provider, SlotList slots, Priority priority, ValueSink sink, Consumer<int[]> onComplete);

  /**
   * Writes all slots of {@code array}.
   *
   * @param onComplete receives null if the write missed its quorum or its deadline
   */
  Transfer writeArray(
      StoredArray array,
      Lifetime lifetime,
      ValueSource source,
      Consumer<@Nullable WriteReceipt> onComplete);

  /**
   * Writes the closing shares of one batch as one item. It reads {@code shares} before it returns.
   *
   * @param onComplete runs as soon as a write quorum has synced, or with null if none can
   */
  BatchTransfer writeLogBatch(
      LogExtent extent,
      int firstCell,
      int cellCount,
      byte[] shares,
      Consumer<@Nullable WriteReceipt> onComplete);

  /**
   * Reads the closing shares of all batches of {@code extent}, like {@link #readSlots}. An index is
   * a cell's.
   */
  Transfer readLogBatches(
      LogExtent extent, int[] batchCellCounts, ValueSink sink, Consumer<int[]> onComplete);

  /** Overwrites the last values that were sealed or opened. No sink or source may call it. */
  default void eraseBuffers() {}

  /** Drops the ciphers of retired key generations, which an unused store would keep. */
  default void forgetRetiredKeys() {}
}
