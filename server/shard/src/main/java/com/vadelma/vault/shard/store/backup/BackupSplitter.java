package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.XorShares;
import com.vadelma.vault.protocol.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Seals the batches of one backup extent and splits their pages into shares, in the order of their
 * ids. It reads no state of the leader, and is confined to the worker thread.
 */
final class BackupSplitter {
  private static final int NO_PROVIDER = -1;

  private final BackupFormat format;
  private final BackupPadPool<Share> padPool;
  private final RandomGenerator random;
  private final int pageBytes;

  record Share(Label label, byte[] bytes) {}

  /** The shares of one batch. */
  static final class SplitBatch {
    /** By provider. */
    final List<SortedMap<Label, byte[]>> shares =
        Stream.<SortedMap<Label, byte[]>>generate(TreeMap::new)
            .limit(Membership.PROVIDER_COUNT)
            .toList();

    /** The four labels of each page. */
    final List<List<Label>> pageLabels = new ArrayList<>();

    /** The slots that hold only pads. */
    List<List<Share>> padSlots = List.of();
  }

  /** {@code random} must be a secure generator that no other thread uses. */
  BackupSplitter(
      BackupFormat format, BackupPadPool<Share> padPool, RandomGenerator random, int pageBytes) {
    this.format = format;
    this.padPool = padPool;
    this.random = random;
    this.pageBytes = pageBytes;
  }

  SplitBatch splitBatch(long batchIndex, byte[] batch, long timeMillis) {
    List<byte[]> pages = format.sealBatch(batchIndex, batch, timeMillis, random);
    var output = new SplitBatch();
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

  /** Returns the closing shares of {@code batch}. Each page takes one of {@code padSlots}. */
  SplitBatch splitFallbackBatch(
      byte[] batch, long timeMillis, int closingProvider, List<List<Share>> padSlots) {
    List<byte[]> pages = format.sealBatch(0, batch, timeMillis, random);
    var output = new SplitBatch();
    for (int index = 0; index < pages.size(); index++) {
      Label label = format.computeLabel(closingProvider, BackupFormat.toPageId(0, index));
      var shares = new ArrayList<>(padSlots.get(index));
      shares.set(closingProvider, new Share(label, new byte[0]));
      addClosingShare(pages.get(index), shares, closingProvider, output);
    }
    return output;
  }

  /** Returns a batch with only the extent's slots of pads. */
  SplitBatch createPads() {
    var output = new SplitBatch();
    addPadSlots(output);
    return output;
  }

  /** Returns a batch with random shares in the slot of the first page. */
  SplitBatch createMarker() {
    var output = new SplitBatch();
    addSlot(BackupFormat.toPageId(0, 0), NO_PROVIDER, output);
    return output;
  }

  /**
   * Adds a random share with {@code slotId} for each provider that {@code output} has shares for.
   */
  SplitBatch addTrailer(long slotId, SplitBatch output) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      if (!output.shares.get(provider).isEmpty()) {
        var bytes = new byte[pageBytes];
        random.nextBytes(bytes);
        output.shares.get(provider).put(format.computeLabel(provider, slotId), bytes);
      }
    }
    return output;
  }

  private List<List<Share>> addPadSlots(SplitBatch output) {
    output.padSlots =
        BackupFormat.PAD_SLOT_IDS.stream()
            .map(slotId -> addSlot(slotId, NO_PROVIDER, output))
            .toList();
    return output.padSlots;
  }

  private static void addClosingShare(
      byte[] page, List<Share> shares, int closingProvider, SplitBatch output) {
    byte[][] operands = shares.stream().map(Share::bytes).toArray(byte[][]::new);
    operands[closingProvider] = page;
    output
        .shares
        .get(closingProvider)
        .put(
            shares.get(closingProvider).label(),
            XorShares.combineShares(operands[0], operands[1], operands[2], operands[3]));
    output.pageLabels.add(shares.stream().map(Share::label).toList());
  }

  /**
   * Adds a new pad to the {@code output} of each provider but {@code closingProvider}, whose share
   * stays empty.
   */
  private List<Share> addSlot(long slotId, int closingProvider, SplitBatch output) {
    var shares = new ArrayList<Share>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      var share =
          new Share(
              format.computeLabel(provider, slotId),
              new byte[provider == closingProvider ? 0 : pageBytes]);
      random.nextBytes(share.bytes());
      output.shares.get(provider).put(share.label(), share.bytes());
      shares.add(share);
    }
    return shares;
  }
}
