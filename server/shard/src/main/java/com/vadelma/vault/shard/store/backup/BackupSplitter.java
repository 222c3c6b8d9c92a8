package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.XorShares;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.core.LeaderContext;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Splits the pages of one backup extent into shares, in the order of their ids. */
final class BackupSplitter {
  private static final int NO_PROVIDER = -1;

  private final LeaderContext context;
  private final BackupFormat format;
  private final BackupPadPool<Share> padPool;

  record Share(Label label, byte[] bytes) {}

  BackupSplitter(LeaderContext context, BackupFormat format, BackupPadPool<Share> padPool) {
    this.padPool = padPool;
    this.context = context;
    this.format = format;
  }

  /** Returns what each provider receives for the sealed {@code pages} of the next batch. */
  List<SortedMap<Label, byte[]>> splitBatch(long batchIndex, List<byte[]> pages) {
    List<SortedMap<Label, byte[]>> output = createOutput();
    if (batchIndex == 0) {
      padPool.fillPool(() -> addPadSlots(output));
    }
    for (int index = 0; index < pages.size(); index++) {
      long pageId = BackupFormat.toPageId(batchIndex, index);
      long selector = format.computeSelector(pageId);
      int closingProvider = BackupPadPool.selectClosingProvider(selector);
      List<Share> shares = padPool.exchangePads(selector, addSlot(pageId, closingProvider, output));
      addClosingShare(pages.get(index), shares, closingProvider, output);
    }
    return output;
  }

  /** Returns the closing shares of {@code pages}, each of which takes one of {@code padSlots}. */
  List<SortedMap<Label, byte[]>> splitFallbackBatch(
      List<byte[]> pages, int closingProvider, List<List<Share>> padSlots) {
    List<SortedMap<Label, byte[]>> output = createOutput();
    for (int index = 0; index < pages.size(); index++) {
      Label label = format.computeLabel(closingProvider, BackupFormat.toPageId(0, index));
      var shares = new ArrayList<>(padSlots.get(index));
      shares.set(closingProvider, new Share(label, new byte[0]));
      addClosingShare(pages.get(index), shares, closingProvider, output);
    }
    return output;
  }

  /** Returns an empty map of shares for each provider. */
  static List<SortedMap<Label, byte[]>> createOutput() {
    return Stream.<SortedMap<Label, byte[]>>generate(TreeMap::new)
        .limit(Membership.PROVIDER_COUNT)
        .toList();
  }

  /** Adds the extent's slots that hold only pads to {@code output}, and returns them. */
  List<List<Share>> addPadSlots(List<SortedMap<Label, byte[]>> output) {
    return BackupFormat.PAD_SLOT_IDS.stream()
        .map(slotId -> addSlot(slotId, NO_PROVIDER, output))
        .toList();
  }

  private void addClosingShare(
      byte[] page, List<Share> shares, int closingProvider, List<SortedMap<Label, byte[]>> output) {
    byte[][] operands = shares.stream().map(Share::bytes).toArray(byte[][]::new);
    operands[closingProvider] = page;
    output
        .get(closingProvider)
        .put(
            shares.get(closingProvider).label(),
            XorShares.combineShares(operands[0], operands[1], operands[2], operands[3]));
    context.observer.onBackupPageWritten(context.shard, shares.stream().map(Share::label).toList());
  }

  /**
   * Adds a new pad to the {@code output} of each provider but {@code closingProvider}, whose share
   * stays empty.
   */
  private List<Share> addSlot(
      long slotId, int closingProvider, List<SortedMap<Label, byte[]>> output) {
    var shares = new ArrayList<Share>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      var share =
          new Share(
              format.computeLabel(provider, slotId),
              new byte[provider == closingProvider ? 0 : context.settings.pageBytes()]);
      context.random.nextBytes(share.bytes());
      output.get(provider).put(share.label(), share.bytes());
      shares.add(share);
    }
    return shares;
  }
}
