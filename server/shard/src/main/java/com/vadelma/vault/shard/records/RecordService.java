package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.RecordCache;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Connects the parts of one leader that know records, and hands each operation to its part. */
public final class RecordService {
  /** Creates the parts that hide when a record changes or moves. */
  public interface Factory {
    default OperationTracker createTracker(LeaderContext context, RecordTable records) {
      return new OperationTracker(context);
    }

    /** A simulation uses smaller chunks, so that its short windows have several. */
    default int getRefillChunkPages() {
      return PoolRefill.CHUNK_PAGES;
    }

    /** Orders the pages of one chunk of a new leader's refill for one provider. */
    default void shuffleRefill(LongList slots, RandomGenerator random) {
      Collections.shuffle(slots, random);
    }

    default ShufflePool createShufflePool(
        LeaderContext context,
        RecordTable records,
        PoolCopy copy,
        Proposer proposer,
        RecordCache.Reservation memory) {
      return new ShufflePool(context, records, copy, proposer, memory);
    }
  }

  private final WriteCauses writeCauses = new WriteCauses();
  private final RecordTable records;
  private final RecordCache cache;
  private final OperationTracker tracker;
  private final ShufflePool pool;
  private final FetchTable fetches;
  private final StoreQueue stores;
  private final DeleteProposer deletes;
  private final PoolInheritance inheritance;
  private final RetiredPages retiredPages;

  /** {@code onIncompleteCopy} must drop {@code copy} and start another leader. */
  public RecordService(
      LeaderContext context,
      Factory factory,
      Directory directory,
      RecordCache cache,
      Supplier<RecordLocator> locatorFactory,
      Proposer proposer,
      DirectoryBackup backup,
      PoolCopy copy,
      Runnable onIncompleteCopy) {
    this.cache = cache;
    records = directory.getRecords();
    tracker = factory.createTracker(context, records);
    var absenceVersions = new AbsenceVersions(context.random);
    var writes = new WriteProposer(context, directory, proposer, tracker, absenceVersions);
    pool = factory.createShufflePool(context, records, copy, proposer, cache.createReservation());
    copy.setMoveListener(pool::onEntryMoved);
    fetches = new FetchTable(context, records, cache, writeCauses, tracker, copy, absenceVersions);
    stores =
        new StoreQueue(
            new PendingStore.Dependencies(
                context, tracker, proposer, writes, fetches, pool, backup));

    deletes = new DeleteProposer(context, tracker, writes, fetches, backup);

    inheritance =
        new PoolInheritance(
            context,
            factory,
            fetches,
            copy,
            new PoolAdoption(context, records, pool, copy, onIncompleteCopy));
    retiredPages = new RetiredPages(context, locatorFactory, proposer, pool, fetches, inheritance);
  }

  /** Loads the record's row and cache entry, so that the cache misses of a batch overlap. */
  public void prefetchRecord(RecordTag tag) {
    records.prefetchEntry(tag, 0, RecordLocation.WHOLE_RECORD);
    cache.prefetch(tag);
  }

  public void dispatchOperation(PendingOperation pending) {
    switch (pending.operation) {
      case Operation.Fetch fetch -> fetches.addFetch(pending, fetch);
      case Operation.Store store -> stores.addStore(pending, store);
      case Operation.Delete delete -> deletes.addDelete(pending, delete);
    }
  }

  public OperationTracker getTracker() {
    return tracker;
  }

  public FetchTable getFetches() {
    return fetches;
  }

  public StoreQueue getStores() {
    return stores;
  }

  public ShufflePool getPool() {
    return pool;
  }

  public PoolInheritance getInheritance() {
    return inheritance;
  }

  public RetiredPages getRetiredPages() {
    return retiredPages;
  }

  public WriteCauses getWriteCauses() {
    return writeCauses;
  }
}
