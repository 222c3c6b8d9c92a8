package com.vadelma.vault.directory;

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
 * itself, so no insertion rehashes the whole table, and is copied on the first write after {@link
 * #createSnapshot}, so a snapshot takes constant time.
 *
 * <pre>
 * key high (8) | key low (4) | small value (4) | first value (8), zero if empty | second value (8)
 * </pre>
 */
final class CompactTable {
  static final int PARTITION_COUNT = 256;
  private static final int ROW_LONGS = 4;
  private static final int MIN_CAPACITY = 8;
  private static final long[] NO_ROWS = new long[0];
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final long[][] partitions = new long[PARTITION_COUNT][];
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
    long[] rows = partitions[selectPartition(keyHigh)];
    if (rows.length == 0) {
      return null;
    }
    int index = findIndex(rows, keyHigh, keyLow);
    return isEmpty(rows, index) ? null : readRow(rows, index);
  }

  void put(Row row) {
    if (row.first() == 0) {
      throw new IllegalArgumentException("the first value of a row must not be zero");
    }
    int partition = selectPartition(row.keyHigh());
    int capacity = partitions[partition].length / ROW_LONGS;
    if ((rowCounts[partition] + 1) * 5L > capacity * 4L) {
      resizePartition(partition, Math.max(MIN_CAPACITY, capacity + capacity / 4));
    }
    long[] rows = getWritableRows(partition);
    int index = findIndex(rows, row.keyHigh(), row.keyLow());
    if (isEmpty(rows, index)) {
      rowCounts[partition]++;
      size++;
    }
    rows[index] = row.keyHigh();
    rows[index + 1] = (long) row.keyLow() << Integer.SIZE | Integer.toUnsignedLong(row.small());
    rows[index + 2] = row.first();
    rows[index + 3] = row.second();
  }

  /** Removes a row and returns it, or null if the key is absent. */
  @Nullable Row remove(long keyHigh, int keyLow) {
    Row removed = get(keyHigh, keyLow);
    if (removed == null) {
      return null;
    }
    int partition = selectPartition(keyHigh);
    long[] rows = getWritableRows(partition);
    int gap = findIndex(rows, keyHigh, keyLow);
    // Shifts back each following row whose probe sequence passes the gap.
    for (int index = computeNextIndex(rows, gap);
        !isEmpty(rows, index);
        index = computeNextIndex(rows, index)) {
      int home = computeHomeIndex(rows, rows[index], readKeyLow(rows, index));
      if (Math.floorMod(index - home, rows.length) >= Math.floorMod(index - gap, rows.length)) {
        System.arraycopy(rows, index, rows, gap, ROW_LONGS);
        gap = index;
      }
    }
    Arrays.fill(rows, gap, gap + ROW_LONGS, 0);
    rowCounts[partition]--;
    size--;
    return removed;
  }

  void forEachInPartition(int partition, Consumer<Row> action) {
    long[] rows = partitions[partition];
    for (int index = 0; index < rows.length; index += ROW_LONGS) {
      if (!isEmpty(rows, index)) {
        action.accept(readRow(rows, index));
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
    long[][] frozenPartitions = partitions.clone();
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
      long[] packedRows = new long[rowCount * ROW_LONGS];
      ByteBuffer.wrap(bytes).asLongBuffer().get(packedRows);
      table.partitions[partition] = packedRows;
      table.rowCounts[partition] = rowCount;
      table.size += rowCount;
      table.resizePartition(partition, Math.max(MIN_CAPACITY, rowCount + rowCount * 2 / 5));
    }
    return table;
  }

  private static void writePartition(DataOutputStream output, long[] rows, int rowCount)
      throws IOException {
    var bytes = ByteBuffer.allocate(rowCount * ROW_LONGS * Long.BYTES);
    var longs = bytes.asLongBuffer();
    for (int index = 0; index < rows.length; index += ROW_LONGS) {
      if (!isEmpty(rows, index)) {
        longs.put(rows, index, ROW_LONGS);
      }
    }
    output.writeInt(rowCount);
    output.write(bytes.array());
  }

  private void resizePartition(int partition, int capacity) {
    long[] oldRows = partitions[partition];
    long[] rows = new long[capacity * ROW_LONGS];
    for (int index = 0; index < oldRows.length; index += ROW_LONGS) {
      if (!isEmpty(oldRows, index)) {
        int target = findIndex(rows, oldRows[index], readKeyLow(oldRows, index));
        System.arraycopy(oldRows, index, rows, target, ROW_LONGS);
      }
    }
    partitions[partition] = rows;
    shared[partition] = false;
  }

  private long[] getWritableRows(int partition) {
    if (shared[partition]) {
      partitions[partition] = partitions[partition].clone();
      shared[partition] = false;
    }
    return partitions[partition];
  }

  /** Returns the index of the key's row, or of the empty row where it belongs. */
  private static int findIndex(long[] rows, long keyHigh, int keyLow) {
    int index = computeHomeIndex(rows, keyHigh, keyLow);
    while (!isEmpty(rows, index) && (rows[index] != keyHigh || readKeyLow(rows, index) != keyLow)) {
      index = computeNextIndex(rows, index);
    }
    return index;
  }

  private static int computeHomeIndex(long[] rows, long keyHigh, int keyLow) {
    long hash = (keyHigh ^ keyLow) * GOLDEN_RATIO;
    return (int) Math.unsignedMultiplyHigh(hash, rows.length / ROW_LONGS) * ROW_LONGS;
  }

  private static int selectPartition(long keyHigh) {
    return (int) (keyHigh >>> (Long.SIZE - Byte.SIZE));
  }

  private static int computeNextIndex(long[] rows, int index) {
    return index + ROW_LONGS == rows.length ? 0 : index + ROW_LONGS;
  }

  private static boolean isEmpty(long[] rows, int index) {
    return rows[index + 2] == 0;
  }

  private static int readKeyLow(long[] rows, int index) {
    return (int) (rows[index + 1] >>> Integer.SIZE);
  }

  private static Row readRow(long[] rows, int index) {
    return new Row(
        rows[index],
        readKeyLow(rows, index),
        (int) rows[index + 1],
        rows[index + 2],
        rows[index + 3]);
  }
}
