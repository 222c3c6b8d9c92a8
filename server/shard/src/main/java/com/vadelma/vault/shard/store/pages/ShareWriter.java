package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.PadPool;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.QuorumWrite;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import com.vadelma.vault.shard.store.pages.RoundCommitter.PendingRound;
import com.vadelma.vault.shard.store.pages.RoundCommitter.SentSlot;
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
final class ShareWriter {
  private static final int PROVIDERS = Membership.PROVIDER_COUNT;
  private static final int NO_PROVIDER = -1;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final PadPool padPool;
  private final RoundCommitter committer;
  private final Comparator<Label> labelOrder;

  /** The length of a share without its MAC. */
  private final int shareBytes;

  /** Zeros of the length of a stored pad or seed, without its MAC. */
  private final byte[] padZeros;

  private final byte[][] scratch;

  ShareWriter(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      PadPool padPool,
      RoundCommitter committer,
      Comparator<Label> labelOrder) {
    this.labelOrder = labelOrder;
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
    this.padPool = padPool;
    this.committer = committer;
    shareBytes = context.settings.pageBytes() - ShareAuthenticator.MAC_BYTES;
    padZeros = new byte[nodes.getPadItemBytes() - ShareAuthenticator.MAC_BYTES];
    scratch = new byte[2][shareBytes];
  }

  /** Writes {@code pages}, followed by {@code padSlotCount} slots that hold only pads. */
  void writeRound(OpenExtent target, List<? extends OutgoingPage> pages, int padSlotCount) {
    var round = new WriteRound(target, pages, pages.size() + padSlotCount);

    context.addCount(Counter.PAGES_WRITTEN, round.slotCount);
    round.sendShares();
  }

  private final class WriteRound {
    private final OpenExtent target;
    private final Extent extent;
    private final List<? extends OutgoingPage> pages;
    private final int slotCount;
    private final int firstOffset;
    private final long[][] shareSlots;
    private final int[] closingProviders;
    private final List<Batch> batches = new ArrayList<>();

    WriteRound(OpenExtent target, List<? extends OutgoingPage> pages, int slotCount) {
      this.target = target;
      this.pages = pages;
      this.slotCount = slotCount;
      extent = target.extent;
      firstOffset = target.beginRound(slotCount);
      shareSlots = new long[pages.size()][PROVIDERS];
      closingProviders = new int[slotCount];
      Arrays.setAll(
          closingProviders,
          index -> index < pages.size() ? pages.get(index).getClosingProvider() : NO_PROVIDER);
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
          ? new SentSlot(getSlot(index), shareSlots[index], pages.get(index))
          : new SentSlot(getSlot(index), null, null);
    }

    /**
     * Sorts the slots of {@code provider} into puts. A put holds items of one size, so pads that
     * are stored as seeds get a put of their own.
     */
    private void createBatches(int provider) {
      Label[] labels = new Label[slotCount];
      Arrays.setAll(labels, index -> keys.computeShareLabel(provider, extent, getSlot(index)));
      var order = new ArrayList<>(IntStream.range(0, slotCount).boxed().toList());
      order.sort(Comparator.comparing(index -> labels[index], labelOrder));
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
          QuorumWrite.sendPut(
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
      OutgoingPage page = pages.get(index);
      int closingProvider = closingProviders[index];
      byte[] share = keys.getPageCipher(extent).sealPage(slot, page.encodePlaintext(shareBytes));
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
      if (!context.observer.equals(ShardObserver.NONE)) {
        reportPage(page, slot, shareSlots[index]);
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

  private void reportPage(OutgoingPage page, long slot, long[] shareSlots) {
    List<Label> labels =
        IntStream.range(0, PROVIDERS)
            .mapToObj(
                provider ->
                    keys.computeShareLabel(
                        provider,
                        context.pages.getExtentOf(shareSlots[provider]),
                        shareSlots[provider]))
            .toList();
    page.reportContents(
        context.observer,
        context.shard,
        new PagePlacement(slot, page.getClosingProvider(), labels));
  }
}
