package com.vadelma.vault.shard.store.oblivious;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.XorShares;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores blocks as three pads in permuted arrays and a closing share in a Ring ORAM.
 *
 * <p>The shard thread updates positions at once, as if rebuilds were atomic, and workers move the
 * bytes later. Every dependency between two transfers follows from the arrays that they touch and
 * never from a slot's owner. A generation that is not yet stored is read from memory, without a
 * get.
 */
public final class BlockStore {
  private static final int PROVIDERS = Membership.PROVIDER_COUNT;
  private static final int NONE = Block.NONE;
  private static final int READ_FLOOR = 8;
  private static final int MIN_HIGH_WATER_BLOCKS = 8192;
  private static final int MIN_ARRAY_SLOTS = 16;
  private static final int MAX_PENDING_REBUILDS = 16;
  private static final int EVICTIONS_PER_DELETION = 8;

  /** The reads per step for which tree nodes have dummy slots. */
  private static final double READ_FRACTION = 0.8;

  private final LeaderContext context;
  private final ObliviousSettings settings;
  private final Proposer proposer;
  private final Workers workers;
  private final ArrayStorage storage;

  /** Tree nodes by level, then pad arrays. An array's provider is its index modulo 4. */
  private final List<Generation> arrays = new ArrayList<>();

  private final List<Set<Block>> stashByRoot = new ArrayList<>();
  private final int[] levelOffsets;
  private final int leafCount;
  private final int firstPadArray;
  private final ArrayDeque<PadDeadline> padDeadlines = new ArrayDeque<>();
  private final ArrayDeque<RetainedGeneration> retainedGenerations = new ArrayDeque<>();

  /** Completes when all read rounds so far have produced their values. */
  private CompletableFuture<?> previousRounds = CompletableFuture.allOf();

  private long nextGenerationNumber;
  private long stepCount;
  private long evictionCount;
  private long durableEvictionCount;
  private CompletableFuture<?> previousEvictions = CompletableFuture.allOf();
  private int blockCount;
  private int highWaterBlocks = MIN_HIGH_WATER_BLOCKS;
  private int pendingRebuildCount;
  private double evictionInterval = 1;
  private double pendingSteps;
  private double pendingReads;

  /** Separate executors, so that a read round does not queue behind rebuilds. */
  public record Workers(Executor rounds, Executor rebuilds) {}

  /** Receives the ground truth of each label of a read round. */
  public interface ReadObserver {
    /** {@code blockIndex} is the index of the requested block, or -1 for a dummy. */
    void onSlotRead(Label label, int blockIndex, boolean isClosing);
  }

  private record PadDeadline(long step, int array) {}

  private record RetainedGeneration(long lastEviction, Generation generation) {}

  public BlockStore(
      LeaderContext context,
      ObliviousSettings settings,
      StorageNodes nodes,
      Proposer proposer,
      Workers workers) {
    this.context = context;
    this.settings = settings;
    this.proposer = proposer;
    this.workers = workers;
    storage = new ArrayStorage(context, nodes);
    levelOffsets = new int[settings.depth() + 1];
    int width = settings.rootCount();
    for (int level = 0; level < settings.depth(); level++) {
      levelOffsets[level + 1] = levelOffsets[level] + width;
      width *= settings.fanOut();
    }
    leafCount = width / settings.fanOut();
    firstPadArray = levelOffsets[settings.depth()];
    while (arrays.size() < firstPadArray + PROVIDERS * settings.padArrayCount()) {
      arrays.add(new Generation(nextGenerationNumber++, arrays.size() % PROVIDERS, new Block[0]));
    }
    while (stashByRoot.size() < settings.rootCount()) {
      stashByRoot.add(new LinkedHashSet<>());
    }
  }

  public ObliviousSettings getSettings() {
    return settings;
  }

  /** Returns whether reads and inserts may be added now. */
  public boolean admitsSteps() {
    return isInitialized() && pendingRebuildCount < MAX_PENDING_REBUILDS;
  }

  public boolean isInitialized() {
    return firstPadArray + padDeadlines.size() == arrays.size();
  }

  /** Returns the eviction count at which every root has been evicted once more. */
  public long getCycleEnd() {
    return evictionCount + settings.rootCount();
  }

  public long getDurableEvictionCount() {
    return durableEvictionCount;
  }

  /** Fits the eviction interval to {@code memoryBytes}, and writes the first pad arrays. */
  public void prepareSteps(long memoryBytes) {
    double budget =
        Math.max(
            0,
            (double) memoryBytes / settings.blockBytes()
                - addSlack((double) highWaterBlocks / leafCount)
                - addSlack(getPadLoad()));
    double intervalsHeld =
        (settings.rootCount() + 1 + (settings.depth() - 1) * (settings.fanOut() - 1)) / 2.0;
    evictionInterval = Math.max(1, (budget - 4 * Math.sqrt(budget)) / intervalsHeld);
    while (!isInitialized() && pendingRebuildCount < MAX_PENDING_REBUILDS) {
      int index = padDeadlines.size();
      rebuildPadArray(firstPadArray + index, (index + 1.0) / (arrays.size() - firstPadArray));
    }
  }

  /** Stashes {@code plaintext}, which has the size of a block. It takes one step. */
  public Block insertBlock(byte[] plaintext) {
    var block = new Block();
    var value = new SlotValue();
    value.setBytes(plaintext);
    drawPosition(block);
    addToStash(block, value);
    highWaterBlocks = Math.max(highWaterBlocks, ++blockCount);
    advanceClock(false);
    return block;
  }

  /** Makes the slots of {@code block} dead, without provider traffic. */
  public void removeBlock(Block block) {
    releaseSlots(block);
    blockCount--;
  }

  /** Runs one read round, and passes {@code callback} the plaintexts on the shard thread. */
  public void readBlocks(
      List<Block> blocks, @Nullable ReadObserver observer, Consumer<List<byte[]>> callback) {
    var round = new ReadRound(observer);
    var results = new ArrayList<SlotValue>();
    for (Block block : blocks) {
      results.add(round.accessBlock(block, results.size()));
    }
    for (int count = blocks.size(); count < READ_FLOOR; count++) {
      round.readCover();
    }
    previousRounds = round.startTransfer(ArrayStorage.MAX_INTERACTIVE_LABELS, workers.rounds());
    proposer.expediteLogEntry();
    context.addCount(ShardMetrics.Counter.PAGES_READ, round.reads.size());
    runAfter(
        previousRounds, () -> callback.accept(results.stream().map(SlotValue::getBytes).toList()));
    // The steps follow all reads: an eviction between two reads would wait for its own round.
    for (int count = Math.max(READ_FLOOR, blocks.size()); count > 0; count--) {
      advanceClock(true);
    }
  }

  /** Runs {@code action} on the shard thread, or throws there if {@code future} fails. */
  private void runAfter(CompletableFuture<?> future, Runnable action) {
    var _ =
        future.whenComplete(
            (_, failure) ->
                context.executeInBatch(
                    () -> {
                      if (failure != null) {
                        throw new IllegalStateException(
                            "a transfer of the oblivious store failed", failure);
                      }
                      action.run();
                    }));
  }

  private double addSlack(double load) {
    return load + settings.slack() * Math.sqrt(load);
  }

  private int computeArraySize(double load) {
    return Math.max(MIN_ARRAY_SLOTS, (int) Math.ceil(addSlack(load)));
  }

  private double getPadLoad() {
    return (double) highWaterBlocks * Block.PAD_COUNT / PROVIDERS / settings.padArrayCount();
  }

  private int getNode(int leaf, int level) {
    return levelOffsets[level] + leaf % (levelOffsets[level + 1] - levelOffsets[level]);
  }

  private void drawPosition(Block block) {
    block.leaf = context.random.nextInt(leafCount);
    for (int pad = 0; pad < Block.PAD_COUNT; pad++) {
      block.padArrays[pad] =
          firstPadArray
              + context.random.nextInt(settings.padArrayCount()) * PROVIDERS
              + (block.leaf + 1 + pad) % PROVIDERS;
    }
  }

  private void addToStash(Block block, SlotValue value) {
    block.node = NONE;
    block.stashedValue = value;
    stashByRoot.get(getNode(block.leaf, 0)).add(block);
  }

  private void releaseSlots(Block block) {
    if (block.hasPads()) {
      for (int pad = 0; pad < Block.PAD_COUNT; pad++) {
        arrays.get(block.padArrays[pad]).releaseSlot(block.padIndexes[pad]);
      }
      Arrays.fill(block.padIndexes, NONE);
    }
    if (block.node == NONE) {
      stashByRoot.get(getNode(block.leaf, 0)).remove(block);
    } else {
      arrays.get(block.node).releaseSlot(block.index);
    }
  }

  private void advanceClock(boolean isRead) {
    stepCount++;
    pendingSteps++;
    pendingReads += isRead ? 1 : 0;
    if (pendingSteps >= evictionInterval || pendingReads >= evictionInterval * READ_FRACTION) {
      pendingSteps = Math.max(0, pendingSteps - evictionInterval);
      pendingReads = Math.max(0, pendingReads - evictionInterval * READ_FRACTION);
      evictPath();
    }
    while (padDeadlines.element().step() <= stepCount) {
      rebuildPadArray(padDeadlines.remove().array(), 1);
    }
  }

  /** Keeps the live pads at their indexes, and fills all other slots from a new hash chain. */
  private void rebuildPadArray(int array, double periodFraction) {
    padDeadlines.add(
        new PadDeadline(
            stepCount + (long) (periodFraction * settings.spareRatio() * highWaterBlocks), array));
    var rebuild = new Rebuild();
    int size = computeArraySize(getPadLoad() * (1 + settings.spareRatio()));
    SlotValue[] values = Arrays.copyOf(rebuild.loadArray(array), size);
    Block[] owners = Arrays.copyOf(arrays.get(array).owners, size);
    var spares = new ArrayList<SlotValue>();
    for (int index = 0; index < size; index++) {
      if (owners[index] == null) {
        values[index] = new SlotValue();
        spares.add(values[index]);
      }
    }
    byte[] seed = storage.drawKey();
    rebuild.computations.add(
        () -> {
          SlotCipher cipher = storage.getCipher();
          byte[] zeros = new byte[settings.blockBytes()];
          byte[] link = seed;
          for (SlotValue spare : spares) {
            spare.setBytes(cipher.applyPad(link, zeros));
            link = cipher.computeNextLink(link);
          }
        });
    rebuild.replaceArray(array, owners, values, Request.Put.Stream.DATA).chainLink = seed;
    var _ = rebuild.startRebuild();
  }

  /** Moves the blocks of the next path and of its root's stash as close to the leaf as they fit. */
  private void evictPath() {
    int leaf = (int) (evictionCount++ % leafCount);
    var rebuild = new Rebuild();
    List<Block> candidates = new ArrayList<>();
    for (int level = 0; level < settings.depth(); level++) {
      SlotValue[] values = rebuild.loadArray(getNode(leaf, level));
      for (Block owner : arrays.get(getNode(leaf, level)).owners) {
        if (owner != null) {
          owner.stashedValue = values[owner.index];
          candidates.add(owner);
        }
      }
    }
    candidates.addAll(stashByRoot.set(getNode(leaf, 0), new LinkedHashSet<>()));
    for (int level = settings.depth() - 1; level >= 0; level--) {
      candidates = fillNode(rebuild, leaf, level, candidates);
    }
    candidates.forEach(block -> addToStash(block, Objects.requireNonNull(block.stashedValue)));
    context.addCount(ShardMetrics.Counter.DEFERRED_BLOCKS, candidates.size());
    context.addCount(ShardMetrics.Counter.FLUSHES, 1);
    previousEvictions = CompletableFuture.allOf(previousEvictions, rebuild.startRebuild());
    runAfter(previousEvictions, this::recordDurableEviction);
  }

  /** Replaces one node of the path to {@code leaf}, and returns the candidates that remain. */
  private List<Block> fillNode(Rebuild rebuild, int leaf, int level, List<Block> candidates) {
    int node = getNode(leaf, level);
    double load =
        level == settings.depth() - 1
            ? (double) highWaterBlocks / leafCount
            : evictionInterval * (settings.fanOut() - 1) / 2;
    if (settings.defect() == ObliviousSettings.Defect.SIZE_FROM_OCCUPANCY) {
      load = candidates.stream().filter(block -> getNode(block.leaf, level) == node).count();
    }
    var owners = new Block[computeArraySize(load + evictionInterval * READ_FRACTION)];
    var values = new SlotValue[owners.length];
    var zeros = new SlotValue();
    zeros.setBytes(new byte[settings.blockBytes()]);
    Arrays.fill(values, zeros);
    var remaining = new ArrayList<Block>();
    int count = 0;
    for (Block block : candidates) {
      if (count < owners.length
          && getNode(block.leaf, level) == node
          && tryBindPads(rebuild, block)) {
        owners[count] = block;
        values[count] = Objects.requireNonNull(block.stashedValue);
        block.stashedValue = null;
        block.node = node;
        block.index = count++;
      } else {
        remaining.add(block);
      }
    }
    rebuild.replaceArray(
        node,
        owners,
        values,
        level < settings.shortLivedLevels()
            ? Request.Put.Stream.LOG_PADS
            : Request.Put.Stream.DATA);
    return remaining;
  }

  /** Returns false, and keeps the position, if one of the block's pad arrays has no spare. */
  private boolean tryBindPads(Rebuild rebuild, Block block) {
    if (block.hasPads()) {
      return true;
    }
    for (int array : block.padArrays) {
      if (arrays.get(array).spareIndexes.isEmpty()) {
        return false;
      }
    }
    byte[][] links = new byte[Block.PAD_COUNT][];
    for (int pad = 0; pad < Block.PAD_COUNT; pad++) {
      Generation generation = arrays.get(block.padArrays[pad]);
      block.padIndexes[pad] = generation.spareIndexes.dequeueInt();
      generation.owners[block.padIndexes[pad]] = block;
      links[pad] = generation.chainLink;
      generation.chainLink = storage.getCipher().computeNextLink(links[pad]);
    }
    SlotValue plaintext = Objects.requireNonNull(block.stashedValue);
    var closingShare = new SlotValue();
    block.stashedValue = closingShare;
    rebuild.computations.add(
        () -> {
          byte[] bytes = plaintext.getBytes();
          for (byte[] link : links) {
            bytes = storage.getCipher().applyPad(link, bytes);
          }
          closingShare.setBytes(bytes);
        });
    return true;
  }

  private void recordDurableEviction() {
    if (++durableEvictionCount % EVICTIONS_PER_DELETION == 0) {
      var expired = new ArrayList<Generation>();
      while (!retainedGenerations.isEmpty()
          && retainedGenerations.element().lastEviction() <= durableEvictionCount) {
        expired.add(retainedGenerations.remove().generation());
      }
      runAfter(
          storage.deleteGenerations(expired),
          () -> context.addCount(ShardMetrics.Counter.EXTENTS_DELETED, expired.size()));
    }
  }

  /** A commit, then gets, then computations on their values. */
  private class Transfer {
    final List<ArrayStorage.SlotRead> reads = new ArrayList<>();
    final Set<CompletableFuture<?>> dependencies = new LinkedHashSet<>();
    final List<Runnable> computations = new ArrayList<>();

    SlotValue addRead(Generation generation, int index) {
      var value = new SlotValue();
      reads.add(new ArrayStorage.SlotRead(generation, index, value));
      return value;
    }

    /** The commit has the latency that recovery would need, but it carries no labels. */
    CompletableFuture<?> startTransfer(int maxLabelsPerGet, Executor executor) {
      var commit = new CompletableFuture<Boolean>();
      context.barrier.addCommitWaiter(() -> commit.complete(true));
      dependencies.add(previousRounds);
      dependencies.add(
          commit.thenComposeAsync(
              _ -> storage.readSlots(reads, maxLabelsPerGet, executor), executor));
      return ArrayStorage.combineFutures(dependencies)
          .thenRunAsync(() -> computations.forEach(Runnable::run), executor);
    }
  }

  private final class ReadRound extends Transfer {
    private final @Nullable ReadObserver observer;

    ReadRound(@Nullable ReadObserver observer) {
      this.observer = observer;
    }

    void readCover() {
      var position = new Block();
      drawPosition(position);
      readPosition(position, NONE);
      context.addCount(ShardMetrics.Counter.COVER_READS, 1);
    }

    SlotValue accessBlock(Block block, int blockIndex) {
      if (settings.defect() == ObliviousSettings.Defect.RANDOM_PATH_ON_STASH_HIT
          && !block.hasPads()) {
        releaseSlots(block);
        drawPosition(block);
      }
      List<SlotValue> shares = readPosition(block, blockIndex);
      if (block.node == NONE) {
        shares.add(Objects.requireNonNull(block.stashedValue));
      }
      SlotValue plaintext = block.hasPads() ? new SlotValue() : shares.getFirst();
      if (block.hasPads()) {
        computations.add(
            () ->
                plaintext.setBytes(
                    XorShares.combineShares(
                        shares.get(0).getBytes(),
                        shares.get(1).getBytes(),
                        shares.get(2).getBytes(),
                        shares.get(3).getBytes())));
      }
      releaseSlots(block);
      if (settings.defect() != ObliviousSettings.Defect.KEEP_POSITION) {
        drawPosition(block);
      }
      addToStash(block, plaintext);
      return plaintext;
    }

    /** Reads one slot of each array of the position, and returns the block's stored shares. */
    private List<SlotValue> readPosition(Block block, int blockIndex) {
      var shares = new ArrayList<SlotValue>(PROVIDERS);
      for (int level = 0; level < settings.depth(); level++) {
        int node = getNode(block.leaf, level);
        readSlot(node, node == block.node ? block.index : NONE, blockIndex, shares);
      }
      for (int pad = 0; pad < Block.PAD_COUNT; pad++) {
        readSlot(block.padArrays[pad], block.padIndexes[pad], blockIndex, shares);
      }
      return shares;
    }

    private void readSlot(int array, int shareIndex, int blockIndex, List<SlotValue> shares) {
      Generation generation = arrays.get(array);
      if (generation.values != null) {
        dependencies.add(generation.assembly);
        if (shareIndex != NONE) {
          shares.add(generation.values[shareIndex]);
        }
        return;
      }
      boolean isDummy = shareIndex == NONE || generation.readIndexes.get(shareIndex);
      int index = isDummy ? generation.takeDummyIndex() : shareIndex;
      if (index != NONE
          && !(isDummy && settings.defect() == ObliviousSettings.Defect.NO_DUMMY_READS)) {
        generation.readIndexes.set(index);
        SlotValue value = addRead(generation, index);
        if (generation.owners[index] != null) {
          generation.heldValues.put(index, value);
        }
        if (observer != null) {
          observer.onSlotRead(
              storage.getCipher().computeLabel(generation.number, index),
              isDummy ? NONE : blockIndex,
              array < firstPadArray);
        }
      }
      if (shareIndex != NONE) {
        shares.add(Objects.requireNonNull(generation.heldValues.get(shareIndex)));
      }
    }
  }

  private final class Rebuild extends Transfer {
    private final List<Generation> oldGenerations = new ArrayList<>();
    private final Map<Generation, Request.Put.Stream> newGenerations = new LinkedHashMap<>();

    /** Returns the values by index. It reads the unread slots, a set that providers know. */
    SlotValue[] loadArray(int array) {
      Generation generation = arrays.get(array);
      oldGenerations.add(generation);
      if (generation.values != null) {
        dependencies.add(generation.assembly);
        return generation.values;
      }
      var values = new SlotValue[generation.owners.length];
      Arrays.setAll(
          values,
          index ->
              generation.readIndexes.get(index)
                  ? generation.heldValues.get(index)
                  : addRead(generation, index));
      return values;
    }

    Generation replaceArray(
        int array, Block[] owners, SlotValue[] values, Request.Put.Stream stream) {
      var generation = new Generation(nextGenerationNumber++, array % PROVIDERS, owners);
      generation.values = values;
      arrays.set(array, generation);
      newGenerations.put(generation, stream);
      context.addCount(ShardMetrics.Counter.PAGES_WRITTEN, values.length);
      return generation;
    }

    /** Returns a future that completes when all new generations are stored. */
    CompletableFuture<?> startRebuild() {
      pendingRebuildCount++;
      context.addCount(ShardMetrics.Counter.SWEEP_READS, reads.size());
      CompletableFuture<?> assembly =
          startTransfer(ArrayStorage.MAX_BULK_LABELS, workers.rebuilds());
      var writes = new ArrayList<CompletableFuture<?>>();
      newGenerations.forEach(
          (generation, stream) -> {
            generation.assembly = assembly;
            writes.add(storage.writeGeneration(generation, stream, workers.rebuilds()));
          });
      CompletableFuture<?> completion = ArrayStorage.combineFutures(writes);
      runAfter(
          completion,
          () -> {
            pendingRebuildCount--;
            newGenerations.keySet().forEach(generation -> generation.values = null);
            oldGenerations.forEach(
                generation ->
                    retainedGenerations.add(new RetainedGeneration(getCycleEnd(), generation)));
          });
      return completion;
    }
  }
}
