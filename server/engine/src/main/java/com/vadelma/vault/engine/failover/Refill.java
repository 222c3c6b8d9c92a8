package com.vadelma.vault.engine.failover;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PadExpander;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Permutations;
import com.vadelma.vault.engine.damage.DamageTracker;
import com.vadelma.vault.engine.rounds.RepeatedRead;
import com.vadelma.vault.engine.rounds.StepReader;
import com.vadelma.vault.storage.ReadThread;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.ArrayStore.ValueSink;
import com.vadelma.vault.storage.arrays.RoundReader;
import com.vadelma.vault.storage.arrays.SlotList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the pinned blocks that a new leader's cache lacks, newest first. After the cache's mark,
 * it reads every slot of every round in the window and each retained log extent whole, so providers
 * see only what they have seen before. Requests go on meanwhile, and only jobs wait.
 *
 * <p>A full shard has 3.5 million such slots, which took the shard thread 21 s. So other threads
 * request and authenticate them.
 */
public final class Refill {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);
  private static final int CHUNK_STEPS = 4096;

  /** Of chunks, and of log extents. Each holds about 20 MB until it is complete. */
  private static final int CONCURRENT_READS = 2;

  private final LeaderContext context;
  private final ShardStorage storage;
  private final List<ReadThread> threads;
  private final Permutations permutations;
  private final DamageTracker damage;
  private final StepReader reader;
  private final List<RoundReader> threadReaders = new ArrayList<>();
  private final PadExpander expander = new PadExpander();
  private final ArrayDeque<TakenRound> rounds = new ArrayDeque<>();
  private final ArrayDeque<RetainedLog> logs = new ArrayDeque<>();
  private int runningCount = 2 * CONCURRENT_READS;
  private long startNanos;
  private int readCount;

  public Refill(
      LeaderContext context,
      ShardStorage storage,
      List<ReadThread> threads,
      Permutations permutations,
      DamageTracker damage) {
    this.context = context;
    this.storage = storage;
    this.threads = threads;
    this.permutations = permutations;
    this.damage = damage;
    reader = new StepReader(context, this::selectReader, permutations, damage);
  }

  /** Must precede this leader's first round and batch. */
  public void start(CopyMark mark) {
    startNanos = context.nanoTime();
    context.directory.listWindowRounds().stream()
        .filter(round -> round.getFirstStep() >= mark.step())
        .forEach(rounds::add);
    context.directory.listRetainedLogs().stream()
        .filter(log -> log.startOffset() + countBytes(log) > mark.logOffset())
        // A superseded extent has no pinned block, and one silent node could block its read.
        .filter(log -> !context.directory.getDamage().isSuperseded(log.extent().name().counter()))
        .forEach(logs::add);
    LOG.info(
        "shard {}: the new leader reads {} rounds and {} log extents again",
        context.shard,
        rounds.size(),
        logs.size());
    for (int count = 0; count < CONCURRENT_READS; count++) {
      readNextLog();
      readNextChunk();
    }
  }

  public boolean isComplete() {
    return runningCount == 0;
  }

  /** Rotates the providers over the threads, since the closing provider has the most slots. */
  private RoundReader selectReader() {
    int index = (readCount + readCount / Membership.PROVIDER_COUNT) % threads.size();
    readCount++;
    while (threadReaders.size() <= index) {
      threadReaders.add(storage.openRefillReader(threads.get(threadReaders.size())));
    }
    return threadReaders.get(index);
  }

  private void finishRead() {
    if (--runningCount == 0) {
      storage.closeRefillReaders();
      threadReaders.clear();
      LOG.info(
          "shard {}: the refill took {} ms",
          context.shard,
          TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - startNanos));
    }
  }

  private static int countBytes(RetainedLog log) {
    return Arrays.stream(log.batchCellCounts()).sum() * SHARE_BYTES;
  }

  private void readNextChunk() {
    if (rounds.isEmpty()) {
      finishRead();
      return;
    }
    var chunk = new ArrayList<TakenRound>();
    for (int stepCount = 0; stepCount < CHUNK_STEPS && !rounds.isEmpty(); ) {
      chunk.add(rounds.removeLast());
      stepCount += chunk.getLast().getReadingStepCount();
    }
    reader.readRounds(chunk, Priority.BULK, () -> context.execute(this::readNextChunk));
  }

  private void readNextLog() {
    if (logs.isEmpty()) {
      finishRead();
    } else {
      new LogRead(logs.removeLast()).start();
    }
  }

  private final class LogRead {
    private final RetainedLog log;
    private final byte[] cells;
    private final Set<SlotId> badSlots = new HashSet<>();
    private int remainingCount = Membership.PROVIDER_COUNT;

    LogRead(RetainedLog log) {
      this.log = log;
      cells = new byte[countBytes(log)];
    }

    void start() {
      LogExtent extent = log.extent();
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        if (provider == extent.closingProvider()) {
          readShares(
              provider,
              SHARE_BYTES,
              (sink, callback) ->
                  selectReader().readLogBatches(extent, log.batchCellCounts(), sink, callback));
        } else {
          readPads(extent.getPadArray(provider));
        }
      }
    }

    private void readPads(StoredArray pads) {
      Permutation permutation = permutations.createPermutation(pads);
      readShares(
          pads.provider(),
          pads.valueBytes(),
          (sink, callback) ->
              selectReader()
                  .readSlots(
                      pads.provider(),
                      () -> listCells(pads, permutation),
                      Priority.BULK,
                      sink,
                      callback));
    }

    private static SlotList listCells(StoredArray pads, Permutation permutation) {
      var slots = new SlotList(pads.slotCount());
      for (int position : permutation.computePositions()) {
        slots.addSlot(pads, position);
      }
      return slots;
    }

    private void readShares(
        int provider, int valueBytes, BiConsumer<ValueSink, Consumer<int[]>> attempt) {
      var sink =
          new RepeatedRead.Sink() {
            @Override
            public void acceptValue(int cell, byte[] buffer, int offset) {
              if (cell * SHARE_BYTES < cells.length) {
                expander.xorShare(
                    buffer, offset, valueBytes, cells, cell * SHARE_BYTES, SHARE_BYTES);
              }
            }

            @Override
            public SlotId getSlotId(int cell) {
              return new SlotId(log.extent().name().counter(), provider, cell);
            }

            @Override
            public void markMissing(int cell) {
              badSlots.add(getSlotId(cell));
            }
          };
      new RepeatedRead(context, damage, attempt, sink, this::onProviderComplete).start();
    }

    private void onProviderComplete() {
      if (--remainingCount == 0) {
        context.directory.forEachLoggedBlock(
            log,
            (block, offset, byteCount) ->
                damage.pinBlock(
                    block,
                    Arrays.copyOfRange(cells, offset, offset + byteCount),
                    badSlots.isEmpty() ? List.of() : listMissingSlots(offset, byteCount)));
        context.execute(Refill.this::readNextLog);
      }
    }

    /** Returns the references of the block at {@code offset}, which spans one or two cells. */
    private List<MissingSlotReference> listMissingSlots(int offset, int byteCount) {
      var references = new ArrayList<MissingSlotReference>();
      for (int cell = offset / SHARE_BYTES; cell * SHARE_BYTES < offset + byteCount; cell++) {
        for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
          var slot = new SlotId(log.extent().name().counter(), provider, cell);
          if (badSlots.contains(slot)) {
            references.add(new MissingSlotReference(slot, offset - cell * SHARE_BYTES));
          }
        }
      }
      return references;
    }
  }
}
