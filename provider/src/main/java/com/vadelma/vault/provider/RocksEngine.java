package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.protocol.Response.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An experiment: shares in RocksDB, with a synced WAL and blob files. It has no repair, forwarding,
 * erasure or space limit, and rejects the requests for the first two.
 *
 * <pre>
 * key: owner (8) | extent (16) | label (16)
 * </pre>
 *
 * <p>An extent is one key range, so one tombstone deletes it. A read names only the label, so an
 * index in memory gives its extent, as in the segment engine.
 */
final class RocksEngine implements StorageEngine {
  private static final int KEY_BYTES = Long.BYTES + 2 * Label.BYTES;

  private static final class StoredExtent {
    final long owner;
    final Label name;
    final List<Label> labels = new ArrayList<>();
    long labelDigest;

    StoredExtent(long owner, Label name) {
      this.owner = owner;
      this.name = name;
    }

    byte[] createKey(Label label) {
      return ByteBuffer.allocate(KEY_BYTES)
          .putLong(owner)
          .putLong(name.high())
          .putLong(name.low())
          .putLong(label.high())
          .putLong(label.low())
          .array();
    }
  }

  private record PendingPut(Request.Put put, Consumer<Reply> callback) {}

  private final Response.NodeState state;
  private final Executor writer;
  private final Executor readers;
  private final Options options;
  private final WriteOptions syncedWrite;
  private final RocksDB database;
  private final Queue<PendingPut> pendingPuts = new ConcurrentLinkedQueue<>();
  private final Map<Label, StoredExtent> extentsByShare = new ConcurrentHashMap<>();

  /** Belongs to the writer thread. */
  private final Map<Label, StoredExtent> extents = new HashMap<>();

  RocksEngine(Path directory, long incarnation, Executor writer, Executor readers)
      throws IOException {
    this.writer = writer;
    this.readers = readers;
    state = new Response.NodeState(incarnation, false);
    RocksDB.loadLibrary();
    options = createOptions();
    syncedWrite = new WriteOptions().setSync(true);
    try {
      database = RocksDB.open(options, directory.toString());
      loadIndex();
    } catch (RocksDBException e) {
      throw new IOException("cannot open RocksDB in " + directory, e);
    }
  }

  /** Extents die in write order, so whole blob files die and need no garbage collection. */
  private static Options createOptions() {
    return new Options()
        .setCreateIfMissing(true)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setEnableBlobFiles(true)
        .setMinBlobSize(256)
        .setWriteBufferSize(32 << 20)
        .setMaxWriteBufferNumber(4)
        .setLevel0FileNumCompactionTrigger(2)
        .setRecycleLogFileNum(4)
        .setBytesPerSync(1 << 20)
        .setMaxBackgroundJobs(4)
        .setAvoidUnnecessaryBlockingIO(true)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setFilterPolicy(new BloomFilter(10))
                .setBlockCache(new LRUCache(64 << 20)));
  }

  private void loadIndex() throws RocksDBException {
    try (RocksIterator iterator = database.newIterator()) {
      for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
        ByteBuffer key = ByteBuffer.wrap(iterator.key());
        indexShare(
            key.getLong(),
            new Label(key.getLong(), key.getLong()),
            new Label(key.getLong(), key.getLong()));
      }
      iterator.status();
    }
  }

  private StoredExtent indexShare(long owner, Label extentName, Label label) {
    StoredExtent extent =
        extents.computeIfAbsent(extentName, name -> new StoredExtent(owner, name));
    extent.labels.add(label);
    extent.labelDigest ^= label.low();
    extentsByShare.put(label, extent);
    return extent;
  }

  @Override
  public void handleRequest(Request request, Consumer<Reply> callback) {
    switch (request) {
      case Request.Probe _ -> callback.accept(createReply(null));
      case Request.Put put when put.forwardTargets().isEmpty() && !put.labels().isEmpty() -> {
        pendingPuts.add(new PendingPut(put, callback));
        writer.execute(this::commitPuts);
      }
      case Request.Get get -> readers.execute(() -> callback.accept(readShares(get.labels())));
      case Request.Delete delete ->
          writer.execute(() -> callback.accept(deleteExtents(delete.extents())));
      case Request.ListExtents list ->
          writer.execute(() -> callback.accept(listExtents(list.owner())));
      default -> callback.accept(createReply("the RocksDB engine does not support this request"));
    }
  }

  /** Whatever arrived during the previous sync shares one batch and one sync of the WAL. */
  private void commitPuts() {
    if (pendingPuts.isEmpty()) {
      return;
    }
    List<Consumer<Reply>> callbacks = new ArrayList<>();
    try (var batch = new WriteBatch()) {
      for (PendingPut pending = pendingPuts.poll(); pending != null; pending = pendingPuts.poll()) {
        addShares(batch, pending.put());
        callbacks.add(pending.callback());
      }
      database.write(syncedWrite, batch);
    } catch (RocksDBException e) {
      throw new IllegalStateException("a RocksDB write failed; check the disk", e);
    }
    callbacks.forEach(callback -> callback.accept(createReply(null)));
  }

  private void addShares(WriteBatch batch, Request.Put put) throws RocksDBException {
    int shareBytes = put.shares().length / put.labels().size();
    for (int index = 0; index < put.labels().size(); index++) {
      Label label = put.labels().get(index);
      if (!extentsByShare.containsKey(label)) {
        batch.put(
            indexShare(put.owner(), put.extent(), label).createKey(label),
            Arrays.copyOfRange(put.shares(), index * shareBytes, (index + 1) * shareBytes));
      }
    }
  }

  private Reply readShares(List<Label> labels) {
    List<byte @Nullable []> shares = new ArrayList<>(labels.size());
    labels.forEach(label -> shares.add(readShare(label)));
    return new Response.Shares(state, shares);
  }

  private byte @Nullable [] readShare(Label label) {
    StoredExtent extent = extentsByShare.get(label);
    try {
      return extent == null ? null : database.get(extent.createKey(label));
    } catch (RocksDBException e) {
      throw new IllegalStateException("a RocksDB read failed; check the disk", e);
    }
  }

  private Reply deleteExtents(List<Label> names) {
    for (Label name : names) {
      StoredExtent extent = extents.remove(name);
      if (extent != null) {
        extent.labels.forEach(extentsByShare::remove);
        try {
          database.deleteRange(
              extent.createKey(new Label(0, 0)),
              Arrays.copyOf(extent.createKey(new Label(-1, -1)), KEY_BYTES + 1));
        } catch (RocksDBException e) {
          throw new IllegalStateException("a RocksDB deletion failed; check the disk", e);
        }
      }
    }
    return createReply(null);
  }

  private Reply listExtents(long owner) {
    return new Response.Extents(
        state,
        extents.values().stream()
            .filter(extent -> extent.owner == owner)
            .map(extent -> new ExtentSummary(extent.name, extent.labels.size(), extent.labelDigest))
            .toList());
  }

  @Override
  public Reply createReply(@Nullable String failure) {
    return failure == null ? new Response.Done(state) : new Response.Rejected(state, failure);
  }

  @Override
  public int getShareBytes(Label label) {
    byte[] share = readShare(label);
    return share == null ? 0 : share.length;
  }

  /** The node's threads must have stopped. */
  @Override
  public void close() {
    database.close();
    syncedWrite.close();
    options.close();
  }
}
