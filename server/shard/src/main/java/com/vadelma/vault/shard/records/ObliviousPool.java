package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.RecordCache;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.oblivious.Block;
import com.vadelma.vault.shard.store.oblivious.BlockStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the shuffle pool with a write-back cache in front of a {@link BlockStore}. A stored
 * entry is dirty until the cache evicts its record or it leaves the log window.
 */
public final class ObliviousPool extends ShufflePool {
  /** The log bytes per live byte after which a dirty entry is written back. */
  private static final double LOG_WINDOW_FRACTION = 0.1;

  private static final int MAX_ROUND_BLOCKS = 256;
  private static final int MAX_ROUND_FRAGMENTS = 16;

  private final LeaderContext context;
  private final RecordTable records;
  private final Proposer proposer;
  private final RecordCache.Reservation memory;
  private final BlockStore blockStore;
  private final Map<RecordTag, List<StoredEntry>> entriesByTag = new HashMap<>();
  private final SequencedSet<StoredEntry> dirtyEntries = new LinkedHashSet<>();
  private final SequencedSet<StoredEntry> writeBackQueue = new LinkedHashSet<>();
  private final ArrayDeque<PendingRelocation> relocations = new ArrayDeque<>();
  private long logBytes;

  private record PendingRelocation(long evictionCount, Command command) {}

  private static final class StoredEntry {
    final RecordTag tag;
    final long version;
    final int fragmentIndex;
    final long logOffset;
    final List<Block> blocks = new ArrayList<>(0);

    /** Null after the write-back. */
    @Nullable PageEntry body;

    StoredEntry(RecordTag tag, PageEntry body, long logOffset) {
      this.tag = tag;
      this.body = body;
      this.logOffset = logOffset;
      version = body.version();
      fragmentIndex = body.fragmentIndex();
    }
  }

  ObliviousPool(
      LeaderContext context,
      RecordTable records,
      Proposer proposer,
      RecordCache.Reservation memory,
      BlockStore blockStore) {
    super(context, records, proposer, memory);
    if (records.getRecordCount() > 0) {
      throw new IllegalStateException("the oblivious store cannot take over a shard with records");
    }
    this.context = context;
    this.records = records;
    this.proposer = proposer;
    this.memory = memory;
    this.blockStore = blockStore;
    memory.setEvictionListener(tag -> listEntries(tag).forEach(this::queueWriteBack));
  }

  private List<StoredEntry> listEntries(RecordTag tag) {
    return entriesByTag.getOrDefault(tag, List.of());
  }

  private @Nullable StoredEntry findStoredEntry(RecordTag tag, long version, int fragmentIndex) {
    for (StoredEntry entry : listEntries(tag)) {
      if (entry.version == version && entry.fragmentIndex == fragmentIndex) {
        return entry;
      }
    }
    return null;
  }

  @Override
  @Nullable PageEntry findEntry(RecordTag tag, long version, int fragmentIndex) {
    StoredEntry entry = findStoredEntry(tag, version, fragmentIndex);
    return entry == null ? null : entry.body;
  }

  @Override
  protected boolean addEntry(
      RecordTag tag, PageEntry body, long sourceSlot, PoolCredit.Source source, double maxDelay) {
    if (records.findEntrySlot(tag, body.version(), body.fragmentIndex()) != sourceSlot) {
      return false;
    }
    logBytes += body.getEncodedSize();
    var entry = new StoredEntry(tag, body, logBytes);
    entriesByTag.computeIfAbsent(tag, _ -> new ArrayList<>(1)).add(entry);
    dirtyEntries.add(entry);
    return true;
  }

  @Override
  void removeDeadEntries(RecordTag tag) {
    var liveEntries = new ArrayList<StoredEntry>(1);
    for (StoredEntry entry : listEntries(tag)) {
      if (records.findEntrySlot(tag, entry.version, entry.fragmentIndex) != Slots.NONE) {
        liveEntries.add(entry);
      } else {
        dirtyEntries.remove(entry);
        writeBackQueue.remove(entry);
        entry.blocks.forEach(blockStore::removeBlock);
      }
    }
    entriesByTag.compute(tag, (_, _) -> liveEntries.isEmpty() ? null : liveEntries);
  }

  private void queueWriteBack(StoredEntry entry) {
    if (entry.body != null && dirtyEntries.remove(entry)) {
      writeBackQueue.add(entry);
    }
  }

  public int getWriteBackCount() {
    return writeBackQueue.size();
  }

  /** Divides the memory, and releases the log pages of entries whose blocks have been evicted. */
  @Override
  public void releaseDueEntries() {
    memory.setLiveBytes(records.getLiveBytes());
    long stashBytes =
        (long) (blockStore.getSettings().stashFraction() * memory.getFairShareBytes());
    memory.setUsedBytes(stashBytes);
    blockStore.prepareSteps(stashBytes);
    while (!dirtyEntries.isEmpty()
        && logBytes - dirtyEntries.getFirst().logOffset
            > LOG_WINDOW_FRACTION * records.getLiveBytes()) {
      queueWriteBack(dirtyEntries.getFirst());
    }
    while (!writeBackQueue.isEmpty() && blockStore.admitsSteps()) {
      writeBackEntry(writeBackQueue.removeFirst());
    }
    while (!relocations.isEmpty()
        && relocations.element().evictionCount() <= blockStore.getDurableEvictionCount()) {
      proposer.enqueueForNextLogEntry(relocations.remove().command(), _ -> {});
    }
  }

  private void writeBackEntry(StoredEntry entry) {
    PageEntry body = Objects.requireNonNull(entry.body);
    int blockBytes = blockStore.getSettings().blockBytes();
    byte[] bytes = PageCodec.encodeEntry(body);
    for (int offset = 0; offset < bytes.length; offset += blockBytes) {
      entry.blocks.add(
          blockStore.insertBlock(Arrays.copyOfRange(bytes, offset, offset + blockBytes)));
    }
    entry.body = null;
    // Waits for a whole cycle, so that the log's release does not depend on the blocks' positions.
    relocations.add(
        new PendingRelocation(
            blockStore.getCycleEnd(),
            new Command.Relocate(
                entry.tag, entry.version, entry.fragmentIndex, Slots.BLOCK_STORE)));
  }

  public boolean canSendReads() {
    return blockStore.admitsSteps();
  }

  /** Sends one read round for the waiting {@code fetches}. */
  public void sendReads(FetchTable fetches) {
    var entries = new ArrayList<StoredEntry>();
    var blocks = new ArrayList<Block>();
    var blockTags = new ArrayList<RecordTag>();
    fetches.requestEntries(
        MAX_ROUND_FRAGMENTS,
        () -> blocks.size() < MAX_ROUND_BLOCKS,
        (tag, version, fragmentIndex) -> {
          StoredEntry entry = Objects.requireNonNull(findStoredEntry(tag, version, fragmentIndex));
          entries.add(entry);
          blocks.addAll(entry.blocks);
          entry.blocks.forEach(_ -> blockTags.add(tag));
        });
    BlockStore.ReadObserver observer =
        (label, blockIndex, isClosing) ->
            context.observer.onSlotRead(
                label, blockIndex < 0 ? null : blockTags.get(blockIndex), isClosing);
    blockStore.readBlocks(
        blocks,
        context.observer.equals(ShardObserver.NONE) ? null : observer,
        plaintexts -> {
          Iterator<byte[]> iterator = plaintexts.iterator();
          for (StoredEntry entry : entries) {
            var bytes =
                ByteBuffer.allocate(entry.blocks.size() * blockStore.getSettings().blockBytes());
            entry.blocks.forEach(_ -> bytes.put(iterator.next()));
            fetches.onEntryRead(entry.tag, PageCodec.decodeEntries(bytes.array()).getFirst(), true);
          }
        });
  }
}
