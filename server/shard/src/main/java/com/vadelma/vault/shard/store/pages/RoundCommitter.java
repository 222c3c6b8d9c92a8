package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LatencyThreshold;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.extents.ExtentAllocator;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.PadPool;
import com.vadelma.vault.shard.store.nodes.QuorumWrite;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the slots of rounds as their shares become durable.
 *
 * <p>A round normally takes one log entry, once all four providers have made it durable. After
 * twice the delay at which it counts as late, the round is stalled: its extent is replaced, and its
 * entries go into a new round.
 *
 * <p>That needs a spare node at the late provider. Without one, the pages that close at the others
 * are proposed ahead of a late round, since their pads are older. The late provider can then tell
 * from the clients' latency which stores closed there; see journal/late-providers.md.
 */
final class RoundCommitter {
  private static final int PROVIDERS = Membership.PROVIDER_COUNT;

  private static final int STALL_DELAY_MULTIPLE = 2;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final Inventory inventory;
  private final PadPool padPool;
  private final Proposer proposer;
  private final LatencyThreshold lateThreshold = new LatencyThreshold();

  /** The rounds that have not been late, oldest first. */
  private final ArrayDeque<PendingRound> recentRounds = new ArrayDeque<>();

  /** The rounds that have been late and not stalled, oldest first. */
  private final ArrayDeque<PendingRound> lateRounds = new ArrayDeque<>();

  private int slotsInFlight;
  private boolean repeatDue;

  /**
   * A slot whose shares are on their way.
   *
   * @param shareSlots as in {@link Command.AddSlot}
   * @param page null if the slot holds only pads
   */
  record SentSlot(long slot, long @Nullable [] shareSlots, @Nullable OutgoingPage page) {}

  RoundCommitter(
      LeaderContext context,
      StorageNodes nodes,
      Inventory inventory,
      PadPool padPool,
      Proposer proposer) {
    this.context = context;
    this.nodes = nodes;
    this.inventory = inventory;
    this.padPool = padPool;
    this.proposer = proposer;
  }

  /** Returns the slots that have been sent and are neither committed nor failed. */
  int getSlotsInFlight() {
    return slotsInFlight;
  }

  /**
   * Returns whether a round stalled or failed and no round of pages has followed. This ignores what
   * the round held, so that its repetition does not show a store or where one closed.
   */
  boolean isRepeatDue() {
    return repeatDue;
  }

  /** Begins a round that sends each provider its element of {@code putCounts} puts. */
  PendingRound beginRound(OpenExtent target, List<SentSlot> slots, int[] putCounts) {
    var round = new PendingRound(target, slots, putCounts);
    slotsInFlight += slots.size();
    repeatDue = repeatDue && !round.hasPages();
    recentRounds.add(round);
    return round;
  }

  /**
   * Proposes the durable pages of each round that has become late, if no late provider has a spare
   * node. It first waits for the barrier, because a store needs a reply from every provider. It
   * proposes nothing once {@code backup} is so far behind that stores would wait for it: their
   * timeout then refuses them instead of leaving their outcome unknown.
   */
  void proposePagesOfLateRounds(DirectoryBackup backup) {
    while (!recentRounds.isEmpty()
        && recentRounds.element().isFinishedOrOlderThan(lateThreshold.getNanos())) {
      PendingRound round = recentRounds.remove();
      if (!round.finished) {
        lateRounds.add(round);
        context.barrier.addWaiter(
            () -> {
              if (backup.canAnswerNewStore()
                  && !round.target.extent.getFormat().isStriped()
                  && round.streamLateProviders().noneMatch(nodes::hasSpareNode)) {
                round.proposeDurablePages();
              }
            });
      }
    }
  }

  /** Moves the writes of stalled rounds to other nodes, where their provider has any. */
  void bypassStalledRounds(ExtentAllocator allocator) {
    while (!lateRounds.isEmpty()
        && lateRounds
            .element()
            .isFinishedOrOlderThan(STALL_DELAY_MULTIPLE * lateThreshold.getNanos())) {
      PendingRound round = lateRounds.remove();
      int[] lateProviders = round.streamLateProviders().toArray();
      // Changes nothing if most providers are late, since the gateway or its link is then the
      // cause.
      if (round.finished || lateProviders.length > PROVIDERS / 2) {
        continue;
      }
      round.writes.forEach(write -> write.markStalled(context, round.startNanos));
      allocator.abandonStalledExtents();
      if (Arrays.stream(lateProviders).noneMatch(allocator::isNextExtentStalled)) {
        round.failUnsettledPages();
      }
    }
  }

  /** A round that awaits the providers' answers. */
  final class PendingRound {
    private final OpenExtent target;
    private final List<SentSlot> slots;
    private final int[] pendingPutCounts;
    private final List<QuorumWrite> writes = new ArrayList<>(PROVIDERS);

    /** The pages whose entries have received their outcome. */
    private final BitSet settledPages = new BitSet();

    private final long startNanos = context.nanoTime();
    private boolean finished;
    private boolean repeated;
    List<Command> batchCommands = List.of();

    private PendingRound(OpenExtent target, List<SentSlot> slots, int[] putCounts) {
      this.target = target;
      this.slots = slots;
      pendingPutCounts = putCounts;
    }

    void addWrite(QuorumWrite write) {
      writes.add(write);
    }

    private IntStream streamLateProviders() {
      return IntStream.range(0, PROVIDERS).filter(provider -> pendingPutCounts[provider] > 0);
    }

    private boolean hasPages() {
      return slots.stream().anyMatch(sent -> sent.shareSlots() != null);
    }

    private boolean isFinishedOrOlderThan(long ageNanos) {
      return finished || context.nanoTime() - startNanos > ageNanos;
    }

    /** Returns the page in slot {@code index} if something still waits for its outcome. */
    private @Nullable OutgoingPage findUnsettledPage(int index) {
      OutgoingPage page = slots.get(index).page();
      return page == null || page.isEmpty() || settledPages.get(index) ? null : page;
    }

    /**
     * Makes the unsettled pages send their entries in another round. If this round still becomes
     * durable, those pages are committed without live entries.
     */
    private void failUnsettledPages() {
      requestRepeat();
      for (int index = 0; index < slots.size(); index++) {
        OutgoingPage page = findUnsettledPage(index);
        if (page != null) {
          settledPages.set(index);
          context.addCount(Counter.RESENT_PAGES, 1);
          page.onFailed();
        }
      }
    }

    private void requestRepeat() {
      repeatDue |= !repeated && hasPages();
      repeated = true;
    }

    void onPutAnswered(int provider, boolean durable) {
      long latencyNanos = context.nanoTime() - startNanos;
      context.metrics.recordProviderLatency(provider, true, latencyNanos);
      // Caps the sample, so that the many rounds of one stall do not raise the threshold enough to
      // hide the next stall.
      lateThreshold.recordLatency(Math.min(latencyNanos, lateThreshold.getNanos()));
      Invariants.checkAtMost(
          "the answered puts", 1, "the pending puts of their provider", pendingPutCounts[provider]);
      pendingPutCounts[provider]--;
      if (!finished && (!durable || Arrays.stream(pendingPutCounts).sum() == 0)) {
        finishRound(durable);
      }
    }

    private void proposeDurablePages() {
      for (int index = 0; !finished && index < slots.size(); index++) {
        SentSlot sent = slots.get(index);
        long[] shareSlots = sent.shareSlots();
        OutgoingPage page = findUnsettledPage(index);
        if (shareSlots != null
            && page != null
            && isPageDurable(sent.slot(), shareSlots)
            && !hasUnusablePad(sent)) {
          settledPages.set(index);
          context.addCount(Counter.EARLY_PAGES, 1);
          proposer.requireLogEntry();
          proposer.enqueueCommand(new Command.AddPage(sent.slot(), shareSlots));
          page.onDurable(sent.slot());
        }
      }
    }

    /**
     * Returns whether the closing share is durable and the extents of all four shares are intact. A
     * provider may be late because its nodes restarted, and may then have lost its pads.
     */
    private boolean isPageDurable(long slot, long[] shareSlots) {
      return IntStream.range(0, PROVIDERS)
          .allMatch(
              provider ->
                  (shareSlots[provider] != slot || pendingPutCounts[provider] == 0)
                      && inventory.isIntact(Slots.getExtentNumber(shareSlots[provider]), provider));
    }

    private void finishRound(boolean durable) {
      finished = true;
      // Fails the round if its extent is degraded. Committing its slots would add pads that a
      // provider may have lost, after the directory has dropped the extent's pads.
      boolean usable =
          durable
              && IntStream.range(0, PROVIDERS)
                  .noneMatch(provider -> inventory.isDegraded(target.extent.getNumber(), provider));
      if (usable) {
        batchCommands.forEach(proposer::enqueueCommand);
      } else {
        context.addCount(Counter.FAILED_ROUNDS, 1);
        requestRepeat();
        // Drops the extent's pads: its uncommitted shares raise the nodes' share counts, which
        // could then hide a loss of pads.
        IntStream.range(0, PROVIDERS)
            .forEach(provider -> inventory.markDegraded(target.extent, provider));
      }
      for (int index = 0; index < slots.size(); index++) {
        SentSlot sent = slots.get(index);
        OutgoingPage page = findUnsettledPage(index);
        if (usable) {
          // Proposes the slot even if its page has a dropped pad, since its new pads are still
          // valid.
          proposeSlot(sent);
        } else {
          slotsInFlight--;
        }
        if (page != null && usable && !hasUnusablePad(sent)) {
          page.onDurable(sent.slot());
        } else if (page != null) {
          page.onFailed();
        }
      }
      target.endRound();
    }

    private void proposeSlot(SentSlot sent) {
      proposer.requireLogEntry();
      proposer.enqueueCommand(
          new Command.AddSlot(sent.slot(), sent.shareSlots()),
          _ -> {
            slotsInFlight--;
            if (sent.slot() == slots.getFirst().slot()) {
              context.roundDelay.recordCommitTime(context.nanoTime() - startNanos);
            }
            padPool.onSlotCommitted(target.extent, Slots.getOffset(sent.slot()));
          });
    }
  }

  private boolean hasUnusablePad(SentSlot sent) {
    long[] shareSlots = sent.shareSlots();
    for (int provider = 0; shareSlots != null && provider < PROVIDERS; provider++) {
      if (shareSlots[provider] != sent.slot()
          && !padPool.isUsable(shareSlots[provider], provider)) {
        return true;
      }
    }
    return false;
  }
}
