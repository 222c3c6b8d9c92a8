package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.ShardMetrics.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Seals a round's pages, splits them into shares and writes those.
 *
 * <p>A page takes a durable pad at three providers and sends its closing share to the fourth. The
 * other three get a new pad in the same slot, so every provider receives one share per slot and
 * cannot tell which kind. Nothing is proposed until all four have made the whole round durable.
 */
final class PageWriter {
  private static final int PROVIDERS = Membership.PROVIDER_COUNT;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final PadPool padPool;
  private final Proposer proposer;
  private final byte[] zeros;
  private final byte[][] scratch;
  private int slotsInFlight;

  PageWriter(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      PadPool padPool,
      Proposer proposer) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
    this.padPool = padPool;
    this.proposer = proposer;
    zeros = new byte[context.settings.pageBytes()];
    scratch = new byte[2][zeros.length];
  }

  /** Returns the slots that have been sent and are neither committed nor failed. */
  int getSlotsInFlight() {
    return slotsInFlight;
  }

  /** Writes {@code pages}, followed by {@code padSlotCount} slots that hold only pads. */
  void writeRound(OpenExtent target, List<PageDraft> pages, int padSlotCount) {
    var round = new WriteRound(target, pages, pages.size() + padSlotCount);
    slotsInFlight += round.slotCount;
    context.addCount(Counter.PAGES_WRITTEN, round.slotCount);
    round.sendShares();
  }

  private final class WriteRound {
    private final OpenExtent target;
    private final Extent extent;
    private final List<PageDraft> pages;
    private final int slotCount;
    private final int firstOffset;
    private final long[][] shareSlots;
    private final List<Batch> batches;
    private int durableProviders;
    private boolean finished;

    WriteRound(OpenExtent target, List<PageDraft> pages, int slotCount) {
      this.target = target;
      this.pages = pages;
      this.slotCount = slotCount;
      extent = target.extent;
      firstOffset = target.beginRound(slotCount);
      shareSlots = new long[pages.size()][PROVIDERS];
      batches =
          IntStream.range(0, PROVIDERS)
              .mapToObj(provider -> createBatch(extent, firstOffset, slotCount, provider))
              .toList();
    }

    private long getSlot(int index) {
      return Slots.of(extent.getNumber(), firstOffset + index);
    }

    void sendShares() {
      for (int index = 0; index < slotCount; index++) {
        int closingProvider = index < pages.size() ? closePage(index) : -1;
        for (int provider = 0; provider < PROVIDERS; provider++) {
          if (provider != closingProvider) {
            Batch batch = batches.get(provider);
            keys.getPadGenerator(extent)
                .applyPad(provider, getSlot(index), zeros, batch.shares(), batch.offsets()[index]);
          }
        }
      }
      long startNanos = context.nanoTime();
      for (int index = 0; index < PROVIDERS; index++) {
        int provider = index;
        Batch batch = batches.get(provider);
        var put =
            new Request.Put(
                keys.getOwner(provider),
                keys.computeExtentLabel(provider, extent),
                batch.labels(),
                batch.shares());
        QuorumWrite.send(
            nodes,
            extent.getReplicas(provider),
            put,
            durable -> {
              context
                  .environment
                  .metrics()
                  .recordProviderLatency(provider, true, context.nanoTime() - startNanos);
              onProviderAnswered(durable);
            },
            node -> inventory.markIncomplete(extent, node));
      }
    }

    /** Seals page {@code index}, writes its closing share and returns that share's provider. */
    private int closePage(int index) {
      long slot = getSlot(index);
      List<OutgoingEntry> entries = pages.get(index).entries;
      var pageEntries = new ArrayList<PageEntry>(entries.size());
      entries.forEach(entry -> pageEntries.add(entry.getEntry()));
      context.addCount(
          Counter.ENTRY_BYTES_WRITTEN, context.pageCapacity - pages.get(index).getFreeBytes());
      int closingProvider = chooseClosingProvider(pageEntries);
      byte[] share = keys.getPageCipher(extent).sealPage(slot, pageEntries, zeros.length);
      shareSlots[index][closingProvider] = slot;
      for (int step = 1; step < PROVIDERS; step++) {
        int provider = (closingProvider + step) % PROVIDERS;
        long padSlot = padPool.takePad(provider, slot);
        shareSlots[index][provider] = padSlot;
        byte[] output = scratch[step % scratch.length];
        keys.getPadGenerator(context.pages.getExtentOf(padSlot))
            .applyPad(provider, padSlot, share, output, 0);
        share = output;
      }
      Batch batch = batches.get(closingProvider);
      System.arraycopy(share, 0, batch.shares(), batch.offsets()[index], share.length);
      if (!context.environment.observer().equals(ShardObserver.NONE)) {
        reportPage(slot, closingProvider, shareSlots[index], entries);
      }
      return closingProvider;
    }

    private void onProviderAnswered(boolean durable) {
      if (finished || (durable && ++durableProviders < PROVIDERS)) {
        return;
      }
      finished = true;
      context.addCount(Counter.FAILED_ROUNDS, durable ? 0 : 1);
      for (int index = 0; index < slotCount; index++) {
        List<OutgoingEntry> entries = index < pages.size() ? pages.get(index).entries : List.of();
        if (durable && (index >= pages.size() || !hasDegradedShare(shareSlots[index]))) {
          proposeSlot(index, entries);
        } else {
          slotsInFlight--;
          entries.forEach(OutgoingEntry::onPageFailed);
        }
      }
      target.endRound();
    }

    private void proposeSlot(int index, List<OutgoingEntry> entries) {
      long slot = getSlot(index);
      proposer.enqueue(
          new Command.AddSlot(slot, index < pages.size() ? shareSlots[index] : null),
          _ -> {
            slotsInFlight--;
            padPool.onSlotCommitted(extent, Slots.getOffset(slot));
          });
      entries.forEach(entry -> entry.onPageDurable(slot));
    }
  }

  /**
   * One provider's part of a round.
   *
   * @param offsets by slot, where its share lies in {@code shares}
   */
  private record Batch(List<Label> labels, int[] offsets, byte[] shares) {}

  private Batch createBatch(Extent extent, int firstOffset, int slotCount, int provider) {
    Label[] labels = new Label[slotCount];
    Arrays.setAll(
        labels,
        index ->
            keys.computeShareLabel(
                provider, extent, Slots.of(extent.getNumber(), firstOffset + index)));
    Integer[] order = new Integer[slotCount];
    Arrays.setAll(order, index -> index);
    if (context.isEnabled(Mechanism.LABEL_ORDER)) {
      Arrays.sort(order, Comparator.comparing(index -> labels[index]));
    }
    var batch =
        new Batch(
            new ArrayList<>(slotCount), new int[slotCount], new byte[slotCount * zeros.length]);
    for (int index : order) {
      batch.offsets()[index] = batch.labels().size() * zeros.length;
      batch.labels().add(labels[index]);
    }
    return batch;
  }

  /** Consecutive fragments close at different providers, so that none sees a run of equal age. */
  private int chooseClosingProvider(List<PageEntry> entries) {
    for (PageEntry entry : entries) {
      if (entry.fragmentIndex() != PageEntry.WHOLE_RECORD
          && context.isEnabled(Mechanism.FRAGMENT_SPREADING)) {
        return Math.floorMod(entry.version() + entry.fragmentIndex(), PROVIDERS);
      }
    }
    return context.random.nextInt(PROVIDERS);
  }

  private boolean hasDegradedShare(long[] shareSlots) {
    for (int provider = 0; provider < PROVIDERS; provider++) {
      if (inventory.isDegraded(Slots.getExtentNumber(shareSlots[provider]), provider)) {
        return true;
      }
    }
    return false;
  }

  private void reportPage(
      long slot, int closingProvider, long[] shareSlots, List<OutgoingEntry> entries) {
    List<Label> labels =
        IntStream.range(0, PROVIDERS)
            .mapToObj(
                provider ->
                    keys.computeShareLabel(
                        provider,
                        context.pages.getExtentOf(shareSlots[provider]),
                        shareSlots[provider]))
            .toList();
    List<ShardObserver.EntryTruth> truths =
        entries.stream()
            .map(
                entry ->
                    new ShardObserver.EntryTruth(
                        entry.getTag(),
                        entry.getEntry().version(),
                        Math.max(0, entry.getEntry().fragmentIndex()),
                        entry.getFragmentCount(),
                        entry.isRelocation()))
            .toList();
    context
        .environment
        .observer()
        .onPageWritten(context.environment.shard(), slot, closingProvider, labels, truths);
  }
}
