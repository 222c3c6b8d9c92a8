package com.vadelma.vault.verification.obliviousness.virtual;

import static com.vadelma.vault.verification.obliviousness.virtual.NaiveBayes.packFeature;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Score;
import com.vadelma.vault.verification.obliviousness.virtual.FaultyProviders.Fault;
import com.vadelma.vault.verification.obliviousness.virtual.FaultyProviders.StripeSlot;
import com.vadelma.vault.verification.obliviousness.virtual.RoundTrace.ArrayView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives one real and one dummy slot of a round the same fault, and lets a classifier name the real
 * one from all later requests: those for the slot's stripe, and the reads of its partition.
 */
final class FaultedSlots implements VirtualCluster.Observer {
  private static final int ROUNDS_PER_PAIR = 12;

  /**
   * The other pairs are at the closing provider. Each damaged pad keeps one more array, and a shard
   * whose damage table is full refuses misses.
   */
  private static final int PAIRS_PER_PAD_PAIR = 9;

  /** A slot is observed until well after it has returned. */
  private static final long OBSERVED_NANOS = 3 * FaultyProviders.FAULT_NANOS;

  private static final class FaultedSlot {
    final long read;
    final long startNanos;
    final LongList requestDelaysNanos = new LongArrayList();

    FaultedSlot(long read, long startNanos) {
      this.read = read;
      this.startNanos = startNanos;
    }
  }

  private record Pair(Fault fault, int round, FaultedSlot real, FaultedSlot dummy) {}

  private final VirtualCluster cluster;
  private final RoundTrace trace;
  private final FaultyProviders providers;
  private final List<Pair> pairs = new ArrayList<>();
  private final Map<StripeSlot, FaultedSlot> slots = new HashMap<>();
  private final LongList roundTimesNanos = new LongArrayList();
  private int nextRound;

  /** Must follow {@code trace} among the observers, from the first round on. */
  FaultedSlots(VirtualCluster cluster, RoundTrace trace) {
    this.cluster = cluster;
    this.trace = trace;
    providers = new FaultyProviders(cluster);
  }

  @Override
  public void afterEntry(LogEntry entry) {
    Command.Round command = VirtualCluster.findRound(entry);
    if (command == null) {
      return;
    }
    roundTimesNanos.add(cluster.scheduler.nanoTime());
    int round = trace.getRoundCount() - 1;
    TakenRound taken = DirectoryInspector.getNewestRound(cluster.getDirectory());
    int lastStep = taken.getReadingStepCount() - 1;
    int tier = Addresses.TOP_LEVEL + (pairs.size() % PAIRS_PER_PAD_PAIR == 0 ? 1 : 0);
    if (round >= nextRound
        && lastStep > 0
        && (taken.getRealTiers(0) & 1 << tier) != 0
        && taken.getRealTiers(lastStep) == 0) {
      nextRound = round + ROUNDS_PER_PAIR;
      Fault fault = Fault.values()[pairs.size() % Fault.values().length];
      pairs.add(
          new Pair(
              fault,
              round,
              startFault(taken.getAddress(0, tier), fault),
              startFault(taken.getAddress(lastStep, tier), fault)));
    }
  }

  private FaultedSlot startFault(int address, Fault fault) {
    SlotLabels.Slot slot = providers.locateSlot(address);
    providers.startFault(slot, fault);
    var faulted = new FaultedSlot(trace.computeRead(address), cluster.scheduler.nanoTime());
    slots.put(StripeSlot.fromSlot(slot), faulted);
    return faulted;
  }

  @Override
  public void onRequest(StorageMember node, Request request, boolean isFromJob) {
    if (!isFromJob && request instanceof Request.GetSlots get) {
      for (SlotLabels.Slot slot : cluster.labels.listSlots(node.provider(), get)) {
        FaultedSlot faulted = slots.get(StripeSlot.fromSlot(slot));
        if (faulted != null) {
          faulted.requestDelaysNanos.add(cluster.scheduler.nanoTime() - faulted.startNanos);
        }
      }
    }
  }

  /** Classifies the pairs since the last call. */
  Finding classifyPairs(String subject) {
    Score score =
        NaiveBayes.measureSelection(
            pairs,
            pair ->
                NaiveBayes.Trial.ofPair(
                    extractFeatures(pair, pair.real), extractFeatures(pair, pair.dummy)));
    pairs.clear();
    return score.toFinding(Check.FAULTED_SLOT, subject);
  }

  private int[] extractFeatures(Pair pair, FaultedSlot slot) {
    int fault = pair.fault.ordinal();
    var features = new IntArrayList();
    features.add(packFeature(0, fault, 0, slot.requestDelaysNanos.size()));
    slot.requestDelaysNanos.forEach(
        nanos ->
            features.add(packFeature(1, fault, 0, NaiveBayes.computeLogBin(nanos / 1_000_000))));
    // A step for the slot's block after its return would read its partition once more.
    ArrayView faulted = trace.getArray(slot.read);
    for (int round = pair.round + 1; round < trace.getRoundCount(); round++) {
      long delayNanos = roundTimesNanos.getLong(round) - slot.startNanos;
      if (delayNanos > OBSERVED_NANOS) {
        break;
      }
      for (long read : trace.getReads(round)) {
        ArrayView array = trace.getArray(read);
        if (array.tier() == faulted.tier() && array.firstBucket() == faulted.firstBucket()) {
          features.add(packFeature(2, fault, 0, (int) (16 * delayNanos / OBSERVED_NANOS)));
        }
      }
    }
    return features.toIntArray();
  }
}
