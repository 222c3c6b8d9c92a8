package com.vadelma.vault.directory.records;

import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.tables.CompactTable;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The current version of each record, and the uploads.
 *
 * <pre>
 * row:    tag (12) | body bytes (4) | version (8) | salt (16)
 *         | first block (32 bits), flags (7 bits), ciphertext bytes (25 bits)
 * upload: version (8) | owner (8) | first block (4) | last block (4) | bytes (4)
 * </pre>
 *
 * <p>The lowest flag marks a record with a row in the {@link IndexTable}. The other flags and the
 * owner, which is for uploads that belong to a transaction instead of the epoch, are zero.
 */
public final class RecordTable {
  /** The number of partitions that {@link #listTags} divides the records into. */
  public static final int PARTITION_COUNT = CompactTable.PARTITION_COUNT;

  public static final int MAX_CIPHERTEXT_BYTES = (1 << 25) - 1;

  private static final int VERSION = 2;
  private static final int SALT_HIGH = 3;
  private static final int SALT_LOW = 4;
  private static final int CHAIN = 5;
  private static final int ROW_LONGS = 6;
  private static final long HAS_INDEX_ENTRY = MAX_CIPHERTEXT_BYTES + 1L;
  private static final long EPOCH_OWNER = 0;
  private static final byte INDEX_SECTION = 1;

  private final BlockTable blocks;
  private final CompactTable rows = new CompactTable(ROW_LONGS);
  private final IndexTable index = new IndexTable();

  /** By version. The leader's queue limit bounds them. */
  private final TreeMap<Long, BlockChain> uploads = new TreeMap<>();

  private long liveBytes;
  private long bodyBytes;
  private long placeholderCount;

  public RecordTable(BlockTable blocks) {
    this.blocks = blocks;
  }

  public @Nullable RecordEntry findRecord(RecordTag tag) {
    long[] row = rows.findRow(tag.high(), tag.low());
    if (row == null) {
      return null;
    }
    int ciphertextBytes = (int) row[CHAIN] & MAX_CIPHERTEXT_BYTES;
    int firstBlock = (int) (row[CHAIN] >>> Integer.SIZE);
    return new RecordEntry(
        row[VERSION],
        CompactTable.getSmallValue(row),
        ciphertextBytes,
        row[SALT_HIGH],
        row[SALT_LOW],
        blocks.listChain(firstBlock, BlockChain.countBlocks(ciphertextBytes)),
        (row[CHAIN] & HAS_INDEX_ENTRY) != 0);
  }

  public IndexEntry findIndexEntry(RecordTag tag) {
    return index.findEntry(tag);
  }

  private IndexEntry findIndexEntry(RecordTag tag, @Nullable RecordEntry entry) {
    return entry != null && entry.hasIndexEntry() ? index.findEntry(tag) : IndexEntry.NONE;
  }

  public List<Posting> listPostings(PostingRequest request) {
    return index.listPostings(request);
  }

  /** Returns the approximate length of the index entries in a snapshot. */
  public long getIndexBytes() {
    return index.getRowBytes();
  }

  /** Returns the current version, or {@link Precondition#ABSENT}. */
  public long findVersion(RecordTag tag) {
    long[] row = rows.findRow(tag.high(), tag.low());
    return row == null ? Precondition.ABSENT : row[VERSION];
  }

  /** See {@link CompactTable#prefetchRow}. */
  public void prefetchRecord(RecordTag tag) {
    rows.prefetchRow(tag.high(), tag.low());
  }

  public List<RecordTag> listTags(int partition) {
    var tags = new ArrayList<RecordTag>();
    rows.forEachInPartition(partition, row -> tags.add(getTag(row)));
    return tags;
  }

  /** Returns the version of each record of {@code slice}. */
  public Map<RecordTag, Long> listVersions(TableSlice slice) {
    var versions = new LinkedHashMap<RecordTag, Long>();
    rows.forEachInSlice(slice, row -> versions.put(getTag(row), row[VERSION]));
    return versions;
  }

  private static RecordTag getTag(long[] row) {
    return new RecordTag(CompactTable.getKeyHigh(row), CompactTable.getKeyLow(row));
  }

  public long getRecordCount() {
    return rows.getRowCount();
  }

  public long getLiveBytes() {
    return liveBytes;
  }

  public long getBodyBytes() {
    return bodyBytes;
  }

  public long getPlaceholderCount() {
    return placeholderCount;
  }

  /** Publishes a version. The caller frees the blocks of {@code previous}. */
  public void putRecord(
      RecordTag tag,
      @Nullable RecordEntry previous,
      long version,
      int newBodyBytes,
      long saltHigh,
      long saltLow,
      BlockChain chain,
      IndexEntry indexEntry) {
    index.replaceEntry(tag, findIndexEntry(tag, previous), indexEntry);
    if (previous != null) {
      countRecord(previous.bodyBytes(), previous.ciphertextBytes(), -1);
    }
    rows.putRow(
        tag.high(),
        CompactTable.packKeyLow(tag.low(), newBodyBytes),
        version,
        saltHigh,
        saltLow,
        (long) chain.firstBlock() << Integer.SIZE
            | (indexEntry.isEmpty() ? 0 : HAS_INDEX_ENTRY)
            | chain.byteCount());
    countRecord(newBodyBytes, chain.byteCount(), 1);
  }

  /** Removes the record whose entry is {@code previous}. The caller frees its blocks. */
  public void removeRecord(RecordTag tag, RecordEntry previous) {
    index.replaceEntry(tag, findIndexEntry(tag, previous), IndexEntry.NONE);
    rows.removeRow(tag.high(), tag.low());
    countRecord(previous.bodyBytes(), previous.ciphertextBytes(), -1);
  }

  private void countRecord(int recordBodyBytes, int ciphertextBytes, long sign) {
    bodyBytes += sign * recordBodyBytes;
    liveBytes += sign * ciphertextBytes;
    placeholderCount += ciphertextBytes == 0 ? sign : 0;
  }

  /** Returns the upload of {@code version}, or an empty chain. */
  public BlockChain getUpload(long version) {
    return uploads.getOrDefault(version, BlockChain.EMPTY);
  }

  public void putUpload(long version, BlockChain chain) {
    uploads.put(version, chain);
  }

  /** Ends the upload of {@code version}, and returns it or an empty chain. */
  public BlockChain removeUpload(long version) {
    return uploads.isEmpty()
        ? BlockChain.EMPTY
        : Objects.requireNonNullElse(uploads.remove(version), BlockChain.EMPTY);
  }

  public List<Long> listUploadVersions() {
    return List.copyOf(uploads.keySet());
  }

  public Snapshot createSnapshot() {
    long[] totals = {liveBytes, bodyBytes, placeholderCount};
    Snapshot frozenRows = rows.createSnapshot();
    var frozenUploads = new TreeMap<>(uploads);
    return output -> {
      Streams.writeLongs(output, totals);
      frozenRows.writeTo(output);
      output.writeInt(frozenUploads.size());
      for (Map.Entry<Long, BlockChain> upload : frozenUploads.entrySet()) {
        output.writeLong(upload.getKey());
        output.writeLong(EPOCH_OWNER);
        output.writeInt(upload.getValue().firstBlock());
        output.writeInt(upload.getValue().lastBlock());
        output.writeInt(upload.getValue().byteCount());
      }
    };
  }

  /** Returns the end of a checkpoint: {@code count (4) | [type (1) | section]...}. */
  public Snapshot createSectionsSnapshot() {
    if (index.getRowBytes() == 0) {
      return output -> output.writeInt(0);
    }
    Snapshot frozenIndex = index.createSnapshot();
    return output -> {
      output.writeInt(1);
      output.writeByte(INDEX_SECTION);
      frozenIndex.writeTo(output);
    };
  }

  public void readSections(DataInputStream input) throws IOException {
    int count = input.readInt();
    if (count == 1 && input.read() == INDEX_SECTION) {
      index.readSnapshot(input);
    } else if (count != 0) {
      throw new IOException("the checkpoint has unknown sections; upgrade this gateway");
    }
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    long[] totals = Streams.readLongs(input);
    liveBytes = totals[0];
    bodyBytes = totals[1];
    placeholderCount = totals[2];
    rows.readSnapshot(input);
    for (int count = input.readInt(); count > 0; count--) {
      long version = input.readLong();
      if (input.readLong() != EPOCH_OWNER) {
        throw new IOException("the checkpoint has an upload with an owner; upgrade this gateway");
      }
      uploads.put(version, new BlockChain(input.readInt(), input.readInt(), input.readInt()));
    }
  }
}
