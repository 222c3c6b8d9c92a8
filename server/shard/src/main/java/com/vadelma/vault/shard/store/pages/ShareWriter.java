package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.PadPool;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.extents.ShareBatch;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import com.vadelma.vault.shard.store.pages.RoundCommitter.PendingRound;
import com.vadelma.vault.shard.store.pages.RoundCommitter.SentSlot;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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

  /** Zeros of the length of a share. */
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
    padZeros = new byte[shareBytes];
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
      byte[][] closingShares = new byte[pages.size()][];
      Arrays.setAll(closingShares, index -> closePage(index).clone());
      var range = new ShareBatch.SlotRange(extent, firstOffset, slotCount);
      List<ShareBatch> batches =
          IntStream.range(0, PROVIDERS)
              .mapToObj(
                  provider ->
                      ShareBatch.encode(
                          keys,
                          range,
                          provider,
                          context.settings.pageBytes(),
                          labelOrder,
                          (slot, output, offset) -> {
                            int index = Slots.getOffset(slot) - firstOffset;
                            if (closingProviders[index] == provider) {
                              System.arraycopy(closingShares[index], 0, output, offset, shareBytes);
                            } else {
                              keys.getPadGenerator(extent)
                                  .applyPad(provider, slot, padZeros, output, offset);
                            }
                          }))
              .toList();
      PendingRound round =
          committer.beginRound(
              target,
              IntStream.range(0, slotCount).mapToObj(this::describeSlot).toList(),
              new int[] {1, 1, 1, 1});
      round.batchCommands = ShareBatch.listCommands(batches);
      batches.forEach(
          batch ->
              round.addWrite(
                  batch.send(
                      nodes,
                      inventory,
                      durable -> round.onPutAnswered(batch.getProvider(), durable))));
    }

    private SentSlot describeSlot(int index) {
      return index < pages.size()
          ? new SentSlot(getSlot(index), shareSlots[index], pages.get(index))
          : new SentSlot(getSlot(index), null, null);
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
            context.pages.getExtentOf(padSlot).getFormat().version() == ExtentFormat.FIRST_VERSION
                ? context.settings.padSeedBytes()
                : 0,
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
