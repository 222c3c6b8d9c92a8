package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.RoundCommitter.PendingRound;
import com.vadelma.vault.shard.RoundCommitter.SentSlot;
import com.vadelma.vault.shard.ShardMetrics.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Seals a round's pages, splits them into shares and writes those.
 *
 * <p>A page takes a durable pad at three providers and sends its closing share to the fourth. The
 * other three get a new pad in the same slot, so every provider receives one share per slot and
 * cannot tell which kind.
 */
final class PageWriter {
  private static final int PROVIDERS = Membership.PROVIDER_COUNT;
  private static final int NO_PROVIDER = -1;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final PadPool padPool;
  private final RoundCommitter committer;

  /** The length of a share without its MAC. */
  private final int shareBytes;

  /** As long as what a provider stores of a pad, without its MAC. */
  private final byte[] padZeros;

  private final byte[][] scratch;

  PageWriter(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      PadPool padPool,
      RoundCommitter committer) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
    this.padPool = padPool;
    this.committer = committer;
    shareBytes = context.settings.pageBytes() - ShareAuthenticator.MAC_BYTES;
    padZeros = new byte[context.getPadItemBytes() - ShareAuthenticator.MAC_BYTES];
    scratch = new byte[2][shareBytes];
  }

  /** Writes {@code pages}, followed by {@code padSlotCount} slots that hold only pads. */
  void writeRound(OpenExtent target, List<PageDraft> pages, int padSlotCount) {
    var round = new WriteRound(target, pages, pages.size() + padSlotCount);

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
    private final int[] closingProviders;
    private final List<Batch> batches = new ArrayList<>();

    WriteRound(OpenExtent target, List<PageDraft> pages, int slotCount) {
      this.target = target;
      this.pages = pages;
      this.slotCount = slotCount;
      extent = target.extent;
      firstOffset = target.beginRound(slotCount);
      shareSlots = new long[pages.size()][PROVIDERS];
      closingProviders = new int[slotCount];
      Arrays.setAll(
          closingProviders,
          index -> index < pages.size() ? chooseClosingProvider(pages.get(index)) : NO_PROVIDER);
    }

    private long getSlot(int index) {
      return Slots.of(extent.getNumber(), firstOffset + index);
    }

    void sendShares() {
      for (int provider = 0; provider < PROVIDERS; provider++) {
        createBatches(provider);
      }
      for (int index = 0; index < slotCount; index++) {
        byte[] closingShare = index < pages.size() ? closePage(index) : padZeros;
        for (Batch batch : batches) {
          int offset = batch.offsets()[index];
          if (offset < 0) {
            continue;
          }
          if (batch.provider() == closingProviders[index]) {
            System.arraycopy(closingShare, 0, batch.shares(), offset, shareBytes);
          } else {
            keys.getPadGenerator(extent)
                .applyPad(batch.provider(), getSlot(index), padZeros, batch.shares(), offset);
          }
          keys.getAuthenticator(batch.provider(), extent)
              .writeMac(getSlot(index), batch.shares(), offset, batch.itemBytes());
        }
      }
      int[] putCounts = new int[PROVIDERS];
      batches.forEach(batch -> putCounts[batch.provider()]++);
      PendingRound round =
          committer.beginRound(
              target,
              IntStream.range(0, slotCount).mapToObj(this::describeSlot).toList(),
              putCounts);
      batches.forEach(batch -> sendBatch(batch, round));
    }

    private SentSlot describeSlot(int index) {
      return index < pages.size()
          ? new SentSlot(getSlot(index), shareSlots[index], pages.get(index).entries)
          : new SentSlot(getSlot(index), null, List.of());
    }

    /** A request holds items of one size, so seeds travel apart from closing shares. */
    private void createBatches(int provider) {
      Label[] labels = new Label[slotCount];
      Arrays.setAll(labels, index -> keys.computeShareLabel(provider, extent, getSlot(index)));
      var order = new ArrayList<>(IntStream.range(0, slotCount).boxed().toList());
      if (context.isEnabled(Mechanism.LABEL_ORDER)) {
        order.sort(Comparator.comparing(index -> labels[index]));
      }
      if (padZeros.length == shareBytes) {
        addBatch(provider, labels, order, shareBytes);
      } else {
        var byKind =
            order.stream()
                .collect(
                    Collectors.groupingBy(
                        index -> closingProviders[index] == provider,
                        TreeMap::new,
                        Collectors.toList()));
        byKind.forEach(
            (closing, indexes) ->
                addBatch(provider, labels, indexes, closing ? shareBytes : padZeros.length));
      }
    }

    private void addBatch(int provider, Label[] labels, List<Integer> indexes, int contentBytes) {
      int itemBytes = contentBytes + ShareAuthenticator.MAC_BYTES;
      var batch =
          new Batch(
              provider,
              new ArrayList<>(indexes.size()),
              new int[slotCount],
              itemBytes,
              new byte[indexes.size() * itemBytes]);
      Arrays.fill(batch.offsets(), -1);
      for (int index : indexes) {
        batch.offsets()[index] = batch.labels().size() * itemBytes;
        batch.labels().add(labels[index]);
      }
      batches.add(batch);
    }

    private void sendBatch(Batch batch, PendingRound round) {
      int provider = batch.provider();

      round.addWrite(
          QuorumWrite.send(
              nodes,
              extent.getReplicas(provider),
              new Request.Put(
                  keys.getOwner(provider),
                  keys.computeExtentLabel(provider, extent),
                  batch.labels(),
                  batch.shares()),
              durable -> round.onPutAnswered(provider, durable),
              node -> inventory.markIncomplete(extent, node)));
    }

    /** Seals page {@code index} and returns its closing share, valid until the next call. */
    private byte[] closePage(int index) {
      long slot = getSlot(index);
      List<OutgoingEntry> entries = pages.get(index).entries;
      var pageEntries = new ArrayList<PageEntry>(entries.size());
      entries.forEach(entry -> pageEntries.add(entry.getEntry()));
      context.addCount(
          Counter.ENTRY_BYTES_WRITTEN, context.pageCapacity - pages.get(index).getFreeBytes());
      int closingProvider = closingProviders[index];
      byte[] share = keys.getPageCipher(extent).sealPage(slot, pageEntries, shareBytes);
      shareSlots[index][closingProvider] = slot;
      for (int step = 1; step < PROVIDERS; step++) {
        int provider = (closingProvider + step) % PROVIDERS;
        long padSlot = padPool.takePad(provider, slot);
        shareSlots[index][provider] = padSlot;
        byte[] output = scratch[step % scratch.length];
        keys.applyPad(
            context.pages.getExtentOf(padSlot),
            provider,
            padSlot,
            context.settings.padSeedBytes(),
            share,
            output);
        share = output;
      }
      if (!context.environment.observer().equals(ShardObserver.NONE)) {
        reportPage(slot, closingProvider, shareSlots[index], entries);
      }
      return share;
    }
  }

  /**
   * One provider's part of a round.
   *
   * @param offsets by slot, where its share lies in {@code shares}, or -1
   */
  private record Batch(
      int provider, List<Label> labels, int[] offsets, int itemBytes, byte[] shares) {}

  /** Consecutive fragments close at different providers, so that none sees a run of equal age. */
  private int chooseClosingProvider(PageDraft page) {
    for (OutgoingEntry outgoing : page.entries) {
      PageEntry entry = outgoing.getEntry();
      if (entry.fragmentIndex() != RecordLocation.WHOLE_RECORD
          && context.isEnabled(Mechanism.FRAGMENT_SPREADING)) {
        return Math.floorMod(entry.version() + entry.fragmentIndex(), PROVIDERS);
      }
    }
    return context.random.nextInt(PROVIDERS);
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
