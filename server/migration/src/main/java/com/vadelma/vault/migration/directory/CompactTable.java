package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.TableSlice;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from 96-bit keys to 160-bit values with no object per row, at 40 to 50 bytes a row.
 *
 * <p>Rows live in 256 linear-probing arrays, chosen by the top byte of the key. Each array grows by
 * itself, so no insertion rehashes the whole table. A snapshot takes constant time, and a later
 * write copies only one block of its {@link BlockArray}.
 *
 * <pre>
 * key high (8) | key low (4) | small value (4) | first value (8), zero if empty | second value (8)
 * </pre>
 */
final class CompactTable {
  static final int PARTITION_COUNT = 256;
  private static final int ROW_LONGS = 4;
  private static final int POSITION_HASH_BITS = Integer.SIZE - Byte.SIZE;
  private static final int MIN_CAPACITY = 8;
  private static final BlockArray NO_ROWS = new BlockArray(0);
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final BlockArray[] partitions = new BlockArray[PARTITION_COUNT];
  private final int[] rowCounts = new int[PARTITION_COUNT];
  private final boolean[] shared = new boolean[PARTITION_COUNT];
  private long size;

  /** A copy of one row. {@code first} is never zero. */
  record Row(long keyHigh, int keyLow, int small, long first, long second) {}

  CompactTable() {
    Arrays.fill(partitions, NO_ROWS);
  }

  long size() {
    return size;
  }

  @Nullable Row get(long keyHigh, int keyLow) {
    BlockArray rows = partitions[selectPartition(keyHigh)];
    if (rows.length == 0) {
      return null;
    }
    int index = findIndex(rows, keyHigh, keyLow);
    return isEmpty(rows, index) ? null : readRow(rows, index);
  }

  /** Adds or replaces a row, and returns the replaced one. */
  @Nullable Row put(Row row) {
    if (row.first() == 0) {
      throw new IllegalArgumentException("the first value of a row must not be zero");
    }
    int partition = selectPartition(row.keyHigh());
    int capacity = partitions[partition].length / ROW_LONGS;
    if ((rowCounts[partition] + 1) * 5L > capacity * 4L) {
      resizePartition(partition, Math.max(MIN_CAPACITY, capacity + capacity / 4));
    }
    BlockArray rows = getWritableRows(partition);
    int index = findIndex(rows, row.keyHigh(), row.keyLow());
    Row replaced = isEmpty(rows, index) ? null : readRow(rows, index);
    if (replaced == null) {
      rowCounts[partition]++;
      size++;
    }
    rows.set(index, row.keyHigh());
    rows.set(index + 1, (long) row.keyLow() << Integer.SIZE | Integer.toUnsignedLong(row.small()));
    rows.set(index + 2, row.first());
    rows.set(index + 3, row.second());
    return replaced;
  }

  /** Removes a row and returns it, or null if the key is absent. */
  @Nullable Row remove(long keyHigh, int keyLow) {
    Row removed = get(keyHigh, keyLow);
    if (removed == null) {
      return null;
    }
    int partition = selectPartition(keyHigh);
    BlockArray rows = getWritableRows(partition);
    int gap = findIndex(rows, keyHigh, keyLow);
    // Shifts back each following row whose probe sequence passes the gap.
    for (int index = computeNextIndex(rows, gap);
        !isEmpty(rows, index);
        index = computeNextIndex(rows, index)) {
      int home = computeHomeIndex(rows, rows.get(index), readKeyLow(rows, index));
      if (Math.floorMod(index - home, rows.length) >= Math.floorMod(index - gap, rows.length)) {
        copyRow(rows, index, rows, gap);
        gap = index;
      }
    }
    for (int column = 0; column < ROW_LONGS; column++) {
      rows.set(gap + column, 0);
    }
    rowCounts[partition]--;
    size--;
    return removed;
  }

  void forEachInPartition(int partition, Consumer<Row> action) {
    BlockArray rows = partitions[partition];
    for (int index = 0; index < rows.length; index += ROW_LONGS) {
      if (!isEmpty(rows, index)) {
        action.accept(readRow(rows, index));
      }
    }
  }

  /**
   * Visits the rows of {@code slice}. A key's position is its partition, followed by the top bits
   * of the hash that orders the partition, so the slice is one run of rows in each of its
   * partitions.
   */
  void forEachInSlice(TableSlice slice, Consumer<Row> action) {
    long start = slice.getStartPosition();
    while (start < slice.getEndPosition()) {
      int partition = (int) (start >>> POSITION_HASH_BITS);
      long end = Math.min(slice.getEndPosition(), (partition + 1L) << POSITION_HASH_BITS);
      int shift = Long.SIZE - POSITION_HASH_BITS;
      forEachInHashRange(partitions[partition], start << shift, (end << shift) - 1, action);
      start = end;
    }
  }

  private static void forEachInHashRange(
      BlockArray rows, long firstHash, long lastHash, Consumer<Row> action) {
    int firstIndex = scaleHash(rows, firstHash);
    int lastHomeIndex = scaleHash(rows, lastHash);
    for (int index = firstIndex; index < firstIndex + rows.length; index += ROW_LONGS) {
      if (!isEmpty(rows, index % rows.length)) {
        Row row = readRow(rows, index % rows.length);
        long hash = computeHash(row.keyHigh(), row.keyLow());
        if (Long.compareUnsigned(hash - firstHash, lastHash - firstHash) <= 0) {
          action.accept(row);
        }
      } else if (index >= lastHomeIndex) {
        return;
      }
    }
  }

  void forEach(Consumer<Row> action) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      forEachInPartition(partition, action);
    }
  }

  /** Returns a writer of the present rows, which later changes do not affect. */
  Snapshot createSnapshot() {
    Arrays.fill(shared, true);
    BlockArray[] frozenPartitions = partitions.clone();
    int[] frozenCounts = rowCounts.clone();
    return output -> {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        writePartition(output, frozenPartitions[partition], frozenCounts[partition]);
      }
    };
  }

  static CompactTable readFrom(DataInputStream input) throws IOException {
    var table = new CompactTable();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      int rowCount = input.readInt();
      byte[] bytes = new byte[rowCount * ROW_LONGS * Long.BYTES];
      input.readFully(bytes);
      var packedRows = new BlockArray(rowCount * ROW_LONGS);
      var buffer = ByteBuffer.wrap(bytes);
      for (int index = 0; index < packedRows.length; index++) {
        packedRows.set(index, buffer.getLong());
      }
      table.partitions[partition] = packedRows;
      table.rowCounts[partition] = rowCount;
      table.size += rowCount;
      table.resizePartition(partition, Math.max(MIN_CAPACITY, rowCount + rowCount * 2 / 5));
    }
    return table;
  }

  private static void writePartition(DataOutputStream output, BlockArray rows, int rowCount)
      throws IOException {
    var bytes = ByteBuffer.allocate(rowCount * ROW_LONGS * Long.BYTES);
    for (int index = 0; index < rows.length; index += ROW_LONGS) {
      if (!isEmpty(rows, index)) {
        for (int column = 0; column < ROW_LONGS; column++) {
          bytes.putLong(rows.get(index + column));
        }
      }
    }
    output.writeInt(rowCount);
    output.write(bytes.array());
  }

  private void resizePartition(int partition, int capacity) {
    BlockArray oldRows = partitions[partition];
    BlockArray rows = new BlockArray(capacity * ROW_LONGS);
    for (int index = 0; index < oldRows.length; index += ROW_LONGS) {
      if (!isEmpty(oldRows, index)) {
        int target = findIndex(rows, oldRows.get(index), readKeyLow(oldRows, index));
        copyRow(oldRows, index, rows, target);
      }
    }
    partitions[partition] = rows;
    shared[partition] = false;
  }

  private static void copyRow(
      BlockArray source, int sourceIndex, BlockArray target, int targetIndex) {
    for (int column = 0; column < ROW_LONGS; column++) {
      target.set(targetIndex + column, source.get(sourceIndex + column));
    }
  }

  private BlockArray getWritableRows(int partition) {
    if (shared[partition]) {
      partitions[partition] = new BlockArray(partitions[partition]);
      shared[partition] = false;
    }
    return partitions[partition];
  }

  /** Returns the index of the key's row, or of the empty row where it belongs. */
  private static int findIndex(BlockArray rows, long keyHigh, int keyLow) {
    int index = computeHomeIndex(rows, keyHigh, keyLow);
    while (!isEmpty(rows, index)
        && (rows.get(index) != keyHigh || readKeyLow(rows, index) != keyLow)) {
      index = computeNextIndex(rows, index);
    }
    return index;
  }

  private static int computeHomeIndex(BlockArray rows, long keyHigh, int keyLow) {
    return scaleHash(rows, computeHash(keyHigh, keyLow));
  }

  private static long computeHash(long keyHigh, int keyLow) {
    return (keyHigh ^ keyLow) * GOLDEN_RATIO;
  }

  private static int scaleHash(BlockArray rows, long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, rows.length / ROW_LONGS) * ROW_LONGS;
  }

  private static int selectPartition(long keyHigh) {
    return (int) (keyHigh >>> (Long.SIZE - Byte.SIZE));
  }

  private static int computeNextIndex(BlockArray rows, int index) {
    return index + ROW_LONGS == rows.length ? 0 : index + ROW_LONGS;
  }

  private static boolean isEmpty(BlockArray rows, int index) {
    return rows.get(index + 2) == 0;
  }

  private static int readKeyLow(BlockArray rows, int index) {
    return (int) (rows.get(index + 1) >>> Integer.SIZE);
  }

  private static Row readRow(BlockArray rows, int index) {
    return new Row(
        rows.get(index),
        readKeyLow(rows, index),
        (int) rows.get(index + 1),
        rows.get(index + 2),
        rows.get(index + 3));
  }
}
