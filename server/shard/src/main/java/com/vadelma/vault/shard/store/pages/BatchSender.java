package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.core.LatencyThreshold;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.extents.ShareBatch;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.QuorumWrite;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import com.vadelma.vault.shard.store.pages.ShareSealer.PadSeed;
import com.vadelma.vault.shard.store.pages.ShareSealer.PlacedPage;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Seals batches of slots and puts them. Flushes and log pads are sealed on the worker thread. A log
 * batch is sealed on the shard thread, because it would wait longer behind a flush than it takes.
 */
final class BatchSender {
  /** The cached seeds that one call of {@link #forgetSecrets} tests, round-robin. */
  private static final int MAX_SEED_CHECKS = 1024;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final Proposer proposer;
  private final Executor worker;
  private final ShareSealer localSealer;
  private final ShareSealer workerSealer;
  private final WriteWindow window;

  /** By provider, so that one that is merely further away does not count as stalled. */
  private final List<LatencyThreshold> stallThresholds =
      streamProviders().mapToObj(_ -> new LatencyThreshold()).toList();

  /** The extents whose pad seed a sealer may hold. */
  private final LongLinkedOpenHashSet extentsWithCachedSeed = new LongLinkedOpenHashSet();

  BatchSender(
      LeaderContext context,
      StoreEnvironment environment,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      Proposer proposer,
      Comparator<Label> labelOrder) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
    this.proposer = proposer;
    worker = environment.workerExecutor();
    window = new WriteWindow(context.nanoTime());
    localSealer = new ShareSealer(keys, labelOrder, context.settings.pageBytes());
    workerSealer =
        new ShareSealer(
            new ShardKeys(context.shard, environment.keyring()),
            labelOrder,
            context.settings.pageBytes());
  }

  WriteWindow getWindow() {
    return window;
  }

  /** Returns whether a flush or a log extent's pads may be sent now. */
  boolean admitsBulkBatch() {
    return nodes.allowsWrites() && window.admitsBatch(context.nanoTime());
  }

  /** Puts {@code range} to every provider but the one at which a log extent closes. */
  void sendBulkBatch(SlotRange range, List<PlacedPage> pages, Consumer<SentBatch> onAnswered) {
    int logProvider = range.extent().getFormat().logProvider();
    ShareSealer.Job job =
        createJob(
            range, pages, streamProviders().filter(provider -> provider != logProvider).toArray());
    window.recordSentSlots(range.slotCount());

    worker.execute(
        () -> {
          List<ShareBatch> batches = workerSealer.sealBatches(job);
          context.execute(
              () ->
                  new SentBatch(range.extent(), batches, range.slotCount(), onAnswered).sendPuts());
        });
  }

  /** Puts the closing shares of log pages. */
  SentBatch sendLogBatch(SlotRange range, List<PlacedPage> pages, Consumer<SentBatch> onAnswered) {
    ShareSealer.Job job =
        createJob(range, pages, new int[] {range.extent().getFormat().logProvider()});
    var batch = new SentBatch(range.extent(), localSealer.sealBatches(job), 0, onAnswered);
    batch.sendPuts();
    return batch;
  }

  private ShareSealer.Job createJob(SlotRange range, List<PlacedPage> pages, int[] providers) {
    var seeds = new Long2ObjectOpenHashMap<PadSeed>();
    addSeed(seeds, range.getSlot(0));
    for (int index = 0; index < pages.size(); index++) {
      for (long shareSlot : pages.get(index).shareSlots()) {
        addSeed(seeds, shareSlot);
      }
      if (!context.observer.equals(ShardObserver.NONE)) {
        reportPage(range.getSlot(index), pages.get(index));
      }
    }
    return new ShareSealer.Job(range, pages, providers, seeds);
  }

  private void addSeed(Long2ObjectMap<PadSeed> seeds, long slot) {
    if (!seeds.containsKey(Slots.getExtentNumber(slot))) {
      Extent extent = context.pages.getExtentOf(slot);
      extentsWithCachedSeed.add(extent.getNumber());
      seeds.put(
          extent.getNumber(),
          new PadSeed(
              extent.getKeyGeneration(),
              Objects.requireNonNull(extent.getWrappedSeed(), "pad seed")));
    }
  }

  private void reportPage(long slot, PlacedPage placed) {
    long[] shareSlots = placed.shareSlots();
    List<Label> labels =
        streamProviders()
            .mapToObj(
                provider ->
                    keys.computeShareLabel(
                        provider,
                        context.pages.getExtentOf(shareSlots[provider]),
                        shareSlots[provider]))
            .toList();
    boolean isLogPage = context.pages.getExtentOf(slot).getFormat().isLog();
    placed
        .page()
        .reportContents(
            context.observer,
            context.shard,
            new PagePlacement(slot, placed.closingProvider(), labels, isLogPage));
  }

  /** Forgets retired keys, and the pad seeds that the directory has erased. */
  void forgetSecrets() {
    var erasedSeeds = new LongArrayList();
    for (int count = Math.min(MAX_SEED_CHECKS, extentsWithCachedSeed.size()); count > 0; count--) {
      long number = extentsWithCachedSeed.removeFirstLong();
      Extent extent = context.pages.findExtent(number);
      if (extent == null || extent.getWrappedSeed() == null) {
        erasedSeeds.add(number);
      } else {
        extentsWithCachedSeed.add(number);
      }
    }
    localSealer.forgetSecrets(erasedSeeds);
    worker.execute(() -> workerSealer.forgetSecrets(erasedSeeds));
  }

  private static IntStream streamProviders() {
    return IntStream.range(0, Membership.PROVIDER_COUNT);
  }

  /** A batch that is answered once all its providers have made it durable, or one has failed. */
  final class SentBatch {
    private final Extent extent;
    private final List<ShareBatch> batches;
    private final Consumer<SentBatch> onAnswered;
    private final Int2ObjectMap<QuorumWrite> writesByProvider = new Int2ObjectArrayMap<>();
    private final long sentNanos = context.nanoTime();
    private int durableCount;
    private boolean isAnswered;

    /** The slots that count against the write window; 0 for a log batch. */
    private int windowSlots;

    private SentBatch(
        Extent extent, List<ShareBatch> batches, int windowSlots, Consumer<SentBatch> onAnswered) {
      this.windowSlots = windowSlots;
      this.extent = extent;
      this.batches = batches;
      this.onAnswered = onAnswered;
    }

    private void sendPuts() {
      for (ShareBatch batch : batches) {
        writesByProvider.put(
            batch.getProvider(),
            batch.send(nodes, inventory, isDurable -> countAnswer(batch.getProvider(), isDurable)));
      }
    }

    private void countAnswer(int provider, boolean isDurable) {
      context.metrics.recordProviderLatency(provider, true, context.nanoTime() - sentNanos);
      durableCount += isDurable ? 1 : 0;
      if (isDurable && batches.size() > 1) {
        Objects.requireNonNull(writesByProvider.get(provider))
            .markUnconfirmedNodes(extent.getNumber());
        // Caps the sample, so that the batches of one stall do not hide the next stall.
        LatencyThreshold threshold = stallThresholds.get(provider);
        threshold.recordLatency(Math.min(context.nanoTime() - sentNanos, threshold.getNanos()));
      }
      if (!isDurable || durableCount == batches.size()) {
        deliverAnswer();
      } else if (durableCount == 1) {
        // Times a stall from the first durable provider, since a congested link delays them all.
        for (ShareBatch batch : batches) {
          int other = batch.getProvider();
          context.schedule(stallThresholds.get(other).getNanos(), () -> bypassIfStalled(other));
        }
      }
    }

    private void deliverAnswer() {
      if (!isAnswered) {
        isAnswered = true;
        releaseWindowSlots();
        onAnswered.accept(this);
      }
    }

    private void releaseWindowSlots() {
      window.recordAnsweredSlots(windowSlots);
      windowSlots = 0;
    }

    /**
     * Lets later bulk batches go to other nodes, if those would be faster. Log pads are given up,
     * because stores wait for an extent. A flush is not, because that would drop its extent's pads.
     */
    private void bypassIfStalled(int provider) {
      QuorumWrite write = Objects.requireNonNull(writesByProvider.get(provider));
      if (isAnswered || write.isComplete()) {
        return;
      }
      write.markStalled(context, sentNanos);
      if (nodes.hasFasterLayout(provider, Layout.of(extent, provider))) {
        context.addCount(ShardMetrics.Counter.STALLED_EXTENTS, 1);
        releaseWindowSlots();
        if (extent.getFormat().isLog()) {
          deliverAnswer();
        }
      }
    }

    private void indexBatches(Result result) {
      if (result.status() == Result.Status.APPLIED) {
        batches.forEach(batch -> batch.addToIndex(inventory.getStripeIndex()));
      }
    }

    /** Makes new extents avoid the nodes that hold this batch up. */
    void markStalled() {
      writesByProvider.values().forEach(write -> write.markStalled(context, sentNanos));
    }

    /**
     * Begins to propose the batch, or returns false if it is not durable or its extent is degraded.
     * The extent's pads are then dropped: its uncommitted shares raise the nodes' share counts,
     * which could hide a loss of pads.
     */
    boolean tryBeginCommit() {
      if (durableCount == batches.size()
          && streamProviders()
              .noneMatch(provider -> inventory.isDegraded(extent.getNumber(), provider))) {
        ShareBatch.listCommands(batches)
            .forEach(command -> proposer.enqueueCommand(command, this::indexBatches));
        return true;
      }
      context.addCount(ShardMetrics.Counter.FAILED_ROUNDS, 1);
      streamProviders().forEach(provider -> inventory.markDegraded(extent, provider));
      return false;
    }
  }
}
