package com.vadelma.vault.directory.records;

import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.tables.CompactTable;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * The index entries of the records that have keys, and the postings that follow from them. A
 * snapshot has only the entries.
 *
 * <pre>
 * row: tag (12) | scope (4) | 2, 4, 8 or 16 key hashes (8 each), padded with zeros
 * </pre>
 */
final class IndexTable {
  private static final int FIRST_HASH = 2;
  private static final int[] HASH_CAPACITIES = {2, 4, 8, IndexEntry.MAX_KEY_COUNT};

  /** One for each capacity. A record's row is in the first that it fits. */
  private final CompactTable[] tables =
      Arrays.stream(HASH_CAPACITIES)
          .mapToObj(capacity -> new CompactTable(FIRST_HASH + capacity))
          .toArray(CompactTable[]::new);

  private final PostingSet postings = new PostingSet();
  private long rowLongCount;

  IndexEntry findEntry(RecordTag tag) {
    for (CompactTable table : tables) {
      long[] row = table.findRow(tag.high(), tag.low());
      if (row != null) {
        return unpackEntry(row);
      }
    }
    return IndexEntry.NONE;
  }

  /** {@code previous} is the record's present entry. Either may be empty. */
  void replaceEntry(RecordTag tag, IndexEntry previous, IndexEntry entry) {
    if (previous.equals(entry)) {
      return;
    }
    if (!previous.isEmpty()) {
      int tableIndex = selectTable(previous);
      tables[tableIndex].removeRow(tag.high(), tag.low());
      rowLongCount -= FIRST_HASH + HASH_CAPACITIES[tableIndex];
      for (long keyHash : previous.keyHashes()) {
        postings.removePosting(keyHash, new Posting(previous.scope(), tag));
      }
    }
    if (!entry.isEmpty()) {
      int tableIndex = selectTable(entry);
      long[] row = new long[FIRST_HASH + HASH_CAPACITIES[tableIndex]];
      row[0] = tag.high();
      row[1] = CompactTable.packKeyLow(tag.low(), entry.scope());
      System.arraycopy(entry.keyHashes(), 0, row, FIRST_HASH, entry.keyHashes().length);
      tables[tableIndex].putRow(row);
      indexRow(row, (posting, keyHash) -> postings.addPosting(keyHash, posting));
    }
  }

  private void indexRow(long[] row, ObjLongConsumer<Posting> addPosting) {
    var tag = new RecordTag(CompactTable.getKeyHigh(row), CompactTable.getKeyLow(row));
    var posting = new Posting(CompactTable.getSmallValue(row), tag);
    for (int column = FIRST_HASH; column < row.length && row[column] != 0; column++) {
      addPosting.accept(posting, row[column]);
    }
    rowLongCount += row.length;
  }

  private static IndexEntry unpackEntry(long[] row) {
    return IndexEntry.fromPaddedHashes(
        CompactTable.getSmallValue(row), Arrays.copyOfRange(row, FIRST_HASH, row.length));
  }

  private static int selectTable(IndexEntry entry) {
    int tableIndex = 0;
    while (HASH_CAPACITIES[tableIndex] < entry.keyHashes().length) {
      tableIndex++;
    }
    return tableIndex;
  }

  List<Posting> listPostings(PostingRequest request) {
    return postings.listPostings(request);
  }

  long getRowBytes() {
    return rowLongCount * Long.BYTES;
  }

  Snapshot createSnapshot() {
    return Streams.concatenate(Arrays.stream(tables).map(CompactTable::createSnapshot).toList());
  }

  /** Reads a snapshot into this table, which must be empty. */
  void readSnapshot(DataInputStream input) throws IOException {
    PostingSet.Loader loader = postings.new Loader();
    for (CompactTable table : tables) {
      table.readSnapshot(input);
      for (int partition = 0; partition < CompactTable.PARTITION_COUNT; partition++) {
        table.forEachInPartition(
            partition,
            row -> indexRow(row, (posting, keyHash) -> loader.addPosting(keyHash, posting)));
      }
    }
    loader.finishLoading();
  }
}
