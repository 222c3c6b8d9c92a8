package com.vadelma.vault.directory.tables;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.TableSlice;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from 96-bit keys to rows of longs, with no object per row.
 *
 * <p>Rows are in 256 linear-probing arrays, selected by the top byte of the key. Each array grows
 * by itself, so no insertion rehashes the whole table. A snapshot takes constant time. The order of
 * rows depends on the table's history, so it must not influence replicated state.
 *
 * <pre>
 * key high (8) | key low (4) | small value (4) | first value (8), zero if empty | further values
 * </pre>
 */
public final class CompactTable {
  public static final int PARTITION_COUNT = 256;

  private static final int KEY_HIGH = 0;
  private static final int KEY_LOW = 1;
  private static final int FIRST_VALUE = 2;
  private static final int POSITION_HASH_BITS = Integer.SIZE - Byte.SIZE;
  private static final int MIN_CAPACITY = 8;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final int rowLongs;
  private final long[] emptyRow;
  private final RowArray[] partitions = new RowArray[PARTITION_COUNT];
  private final int[] rowCounts = new int[PARTITION_COUNT];
  private final boolean[] isShared = new boolean[PARTITION_COUNT];
  private long rowCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchRow}. */
  long prefetchSum;

  /** Creates a table whose rows have {@code rowLongs} longs, including the two of the key. */
  public CompactTable(int rowLongs) {
    this.rowLongs = rowLongs;
    emptyRow = new long[rowLongs];
    Arrays.fill(partitions, new RowArray(MIN_CAPACITY, rowLongs));
    Arrays.fill(isShared, true);
  }

  /** Returns the second long of a row. */
  public static long packKeyLow(int keyLow, int smallValue) {
    return (long) keyLow << Integer.SIZE | Integer.toUnsignedLong(smallValue);
  }

  public static long getKeyHigh(long[] row) {
    return row[KEY_HIGH];
  }

  public static int getKeyLow(long[] row) {
    return (int) (row[KEY_LOW] >>> Integer.SIZE);
  }

  public static int getSmallValue(long[] row) {
    return (int) row[KEY_LOW];
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns a copy of the key's row, or null. */
  public long @Nullable [] findRow(long keyHigh, int keyLow) {
    RowArray rows = partitions[selectPartition(keyHigh)];
    int index = findIndex(rows, keyHigh, keyLow);
    return isEmpty(rows, index) ? null : rows.getRow(index);
  }

  /**
   * Loads the first rows of a key's probe sequence into the processor's cache. No branch depends on
   * them, so the cache misses of consecutive calls overlap.
   */
  public void prefetchRow(long keyHigh, int keyLow) {
    RowArray rows = partitions[selectPartition(keyHigh)];
    int index = scaleHash(rows, computeHash(keyHigh, keyLow));
    prefetchSum +=
        rows.getValue(index, KEY_HIGH)
            + rows.getValue(Math.min(index + 1, rows.capacity - 1), FIRST_VALUE);
  }

  /** Adds or replaces a row. */
  public void putRow(long... row) {
    if (row.length != rowLongs || row[FIRST_VALUE] == 0) {
      throw new IllegalArgumentException(
          "a row must have " + rowLongs + " longs, and a first value other than zero");
    }
    int partition = selectPartition(getKeyHigh(row));
    int capacity = partitions[partition].capacity;
    if ((rowCounts[partition] + 1) * 5L > capacity * 4L) {
      resizePartition(partition, capacity + capacity / 4);
    }
    RowArray rows = getWritableRows(partition);
    int index = findIndex(rows, getKeyHigh(row), getKeyLow(row));
    if (isEmpty(rows, index)) {
      rowCounts[partition]++;
      rowCount++;
    }
    rows.setRow(index, row, 0);
  }

  /** Removes the key's row, if there is one. */
  public void removeRow(long keyHigh, int keyLow) {
    int partition = selectPartition(keyHigh);
    int gap = findIndex(partitions[partition], keyHigh, keyLow);
    if (isEmpty(partitions[partition], gap)) {
      return;
    }
    RowArray rows = getWritableRows(partition);
    // Shifts back each following row whose probe sequence passes the gap.
    for (int index = getNextIndex(rows, gap);
        !isEmpty(rows, index);
        index = getNextIndex(rows, index)) {
      int home = scaleHash(rows, computeRowHash(rows, index));
      if (Math.floorMod(index - home, rows.capacity) >= Math.floorMod(index - gap, rows.capacity)) {
        rows.copyRow(gap, rows, index);
        gap = index;
      }
    }
    rows.setRow(gap, emptyRow, 0);
    rowCounts[partition]--;
    rowCount--;
  }

  public void forEachInPartition(int partition, Consumer<long[]> action) {
    RowArray rows = partitions[partition];
    for (int index = 0; index < rows.capacity; index++) {
      if (!isEmpty(rows, index)) {
        action.accept(rows.getRow(index));
      }
    }
  }

  /**
   * Visits the rows of {@code slice}. A key's position is its partition, followed by the top bits
   * of the hash that orders the partition, so the slice is one run of rows in each of its
   * partitions.
   */
  public void forEachInSlice(TableSlice slice, Consumer<long[]> action) {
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
      RowArray rows, long firstHash, long lastHash, Consumer<long[]> action) {
    int firstIndex = scaleHash(rows, firstHash);
    int lastHomeIndex = scaleHash(rows, lastHash);
    for (int index = firstIndex; index < firstIndex + rows.capacity; index++) {
      if (!isEmpty(rows, index % rows.capacity)) {
        long hash = computeRowHash(rows, index % rows.capacity);
        if (Long.compareUnsigned(hash - firstHash, lastHash - firstHash) <= 0) {
          action.accept(rows.getRow(index % rows.capacity));
        }
      } else if (index >= lastHomeIndex) {
        return;
      }
    }
  }

  /** Returns a writer of the present rows, which later changes do not affect. */
  public Snapshot createSnapshot() {
    Arrays.fill(isShared, true);
    RowArray[] frozenPartitions = partitions.clone();
    int[] frozenCounts = rowCounts.clone();
    return output -> {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        Streams.writeLongs(output, packRows(frozenPartitions[partition], frozenCounts[partition]));
      }
    };
  }

  private long[] packRows(RowArray rows, int count) {
    long[] packedRows = new long[count * rowLongs];
    for (int index = 0, offset = 0; index < rows.capacity; index++) {
      if (!isEmpty(rows, index)) {
        rows.copyRowTo(index, packedRows, offset);
        offset += rowLongs;
      }
    }
    return packedRows;
  }

  /** Reads a snapshot into this table, which must be empty. */
  public void readSnapshot(DataInputStream input) throws IOException {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      long[] packedRows = Streams.readLongs(input);
      int count = packedRows.length / rowLongs;
      var rows = new RowArray(Math.max(MIN_CAPACITY, count + count * 2 / 5), rowLongs);
      for (int offset = 0; offset < packedRows.length; offset += rowLongs) {
        int keyLow = (int) (packedRows[offset + KEY_LOW] >>> Integer.SIZE);
        rows.setRow(findIndex(rows, packedRows[offset + KEY_HIGH], keyLow), packedRows, offset);
      }
      partitions[partition] = rows;
      isShared[partition] = false;
      rowCounts[partition] = count;
      rowCount += count;
    }
  }

  private void resizePartition(int partition, int capacity) {
    RowArray oldRows = partitions[partition];
    var rows = new RowArray(capacity, rowLongs);
    for (int index = 0; index < oldRows.capacity; index++) {
      if (!isEmpty(oldRows, index)) {
        int target = findIndex(rows, oldRows.getValue(index, KEY_HIGH), readKeyLow(oldRows, index));
        rows.copyRow(target, oldRows, index);
      }
    }
    partitions[partition] = rows;
    isShared[partition] = false;
  }

  private RowArray getWritableRows(int partition) {
    if (isShared[partition]) {
      partitions[partition] = new RowArray(partitions[partition]);
      isShared[partition] = false;
    }
    return partitions[partition];
  }

  /** Returns the index of the key's row, or of the empty row where it belongs. */
  private static int findIndex(RowArray rows, long keyHigh, int keyLow) {
    int index = scaleHash(rows, computeHash(keyHigh, keyLow));
    while (!isEmpty(rows, index)
        && (rows.getValue(index, KEY_HIGH) != keyHigh || readKeyLow(rows, index) != keyLow)) {
      index = getNextIndex(rows, index);
    }
    return index;
  }

  private static long computeRowHash(RowArray rows, int index) {
    return computeHash(rows.getValue(index, KEY_HIGH), readKeyLow(rows, index));
  }

  private static long computeHash(long keyHigh, int keyLow) {
    return (keyHigh ^ keyLow) * GOLDEN_RATIO;
  }

  private static int scaleHash(RowArray rows, long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, rows.capacity);
  }

  private static int selectPartition(long keyHigh) {
    return (int) (keyHigh >>> (Long.SIZE - Byte.SIZE));
  }

  private static int getNextIndex(RowArray rows, int index) {
    return index + 1 == rows.capacity ? 0 : index + 1;
  }

  private static boolean isEmpty(RowArray rows, int index) {
    return rows.getValue(index, FIRST_VALUE) == 0;
  }

  private static int readKeyLow(RowArray rows, int index) {
    return (int) (rows.getValue(index, KEY_LOW) >>> Integer.SIZE);
  }
}
