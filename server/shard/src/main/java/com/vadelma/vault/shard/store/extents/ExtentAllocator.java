package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.PadGenerator;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.NodeRateLimit;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps committed, open extents ready for rounds. A round never spans two extents, because the
 * split would show a provider which of its shares came first.
 */
public final class ExtentAllocator {
  private static final int READY_EXTENTS = 3;

  /** An extent takes the shard's allowed pages divided by this, since space is freed by extent. */
  private static final int EXTENTS_PER_SHARD = 32;

  private static final int MIN_CAPACITY = 2 * RoundSizes.BULK_FLOOR_PAGES;

  /**
   * The most stalled extents that may be closed in a burst. Each extent that fills up or becomes
   * unusable allows one more. The limit exists because even an empty extent takes directory memory.
   */
  private static final int MAX_ABANDONMENT_CREDITS = 4 * READY_EXTENTS;

  /** With the period, limits the extents that are closed to repair one node's copy. */
  private static final int REPAIR_CLOSE_BURST = 16;

  private static final Duration REPAIR_CLOSE_PERIOD = Duration.ofSeconds(30);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final SecureRandom secureRandom;
  private final Inventory inventory;
  private final Proposer proposer;
  private final NodeRateLimit repairCloseLimit;
  private final ArrayDeque<OpenExtent> ready = new ArrayDeque<>();
  private final LongSet extentsInUse = new LongOpenHashSet();
  private long nextNumber;
  private int uncommittedCount;
  private int abandonmentCredits = MAX_ABANDONMENT_CREDITS;

  /** An open extent and its unfinished rounds. */
  public final class OpenExtent {
    public final Extent extent;
    private int nextOffset;
    private int roundsInFlight;
    private boolean abandoned;

    private OpenExtent(Extent extent) {
      this.extent = extent;
    }

    public int getNextOffset() {
      return nextOffset;
    }

    public int getFreeSlots() {
      return extent.getCapacity() - nextOffset;
    }

    /** Takes {@code count} slots for a round and returns the first one's offset. */
    public int beginRound(int count) {
      Invariants.checkAtMost(
          "the slot count of a round",
          count,
          "its extent's free slots",
          abandoned ? 0 : getFreeSlots());
      extentsInUse.add(extent.getNumber());
      roundsInFlight++;
      nextOffset += count;
      return nextOffset - count;
    }

    /** Call after the round has failed or proposed its slots. */
    public void endRound() {
      roundsInFlight--;
      closeIfFinished();
    }

    private void closeIfFinished() {
      if (abandoned && roundsInFlight == 0) {
        proposer.enqueueCommand(
            new Command.AdvanceExtent(extent.getNumber(), Extent.State.CLOSED),
            _ -> extentsInUse.remove(extent.getNumber()));
      }
    }
  }

  public ExtentAllocator(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      Proposer proposer,
      SecureRandom secureRandom) {
    this.keys = keys;
    this.secureRandom = secureRandom;
    this.context = context;
    this.nodes = nodes;
    this.inventory = inventory;
    this.proposer = proposer;
    repairCloseLimit = new NodeRateLimit(context, REPAIR_CLOSE_BURST, REPAIR_CLOSE_PERIOD);
  }

  /** Returns the open extents to which shares have been sent. */
  public LongSet getExtentsInUse() {
    return extentsInUse;
  }

  /** Returns a usable extent with {@code minFreeSlots} free slots, or null until one commits. */
  public @Nullable OpenExtent findExtent(int minFreeSlots) {
    while (!ready.isEmpty()
        && (ready.element().getFreeSlots() < minFreeSlots || !isUsable(ready.element().extent))) {
      abandonmentCredits = Math.min(MAX_ABANDONMENT_CREDITS, abandonmentCredits + 1);
      abandonExtent(ready.remove());
    }
    return ready.peek();
  }

  /** Proposes new extents until enough are ready. */
  public void openExtents(long allowedPages) {
    while (ready.size() + uncommittedCount < READY_EXTENTS && nodes.isWritable()) {
      int[][] replicas = new int[Membership.PROVIDER_COUNT][];
      var stripeWidths = new ArrayList<Integer>();
      for (int provider = 0; provider < replicas.length; provider++) {
        Layout layout = nodes.chooseLayout(provider, true);
        if (!nodes.hasWriteQuorum(layout)) {
          return;
        }
        replicas[provider] = layout.nodeIds();
        stripeWidths.add(layout.stripeWidth());
      }
      int minCapacity =
          Math.clamp(context.settings.minPadPoolSize() / 4, MIN_CAPACITY, Slots.MAX_EXTENT_SLOTS);
      int capacity =
          Math.clamp(allowedPages / EXTENTS_PER_SHARD, minCapacity, Slots.MAX_EXTENT_SLOTS);
      openExtent(
          capacity - capacity % RoundSizes.GROUP_PAGES,
          replicas,
          new ExtentFormat(ExtentFormat.CURRENT_VERSION, ExtentFormat.NO_PROVIDER, stripeWidths));
    }
  }

  private void openExtent(int capacity, int[][] replicas, ExtentFormat format) {
    long number = Math.max(nextNumber, context.pages.getNextExtentNumber());
    nextNumber = number + 1;
    Keyring keyring = keys.getKeyring();
    int generation = keyring.getCurrentGeneration();
    byte[] wrappedSeed = PadGenerator.generate(secureRandom).wrapSeed(keyring, generation);
    uncommittedCount++;
    proposer.enqueueCommand(
        new Command.OpenExtent(number, generation, capacity, wrappedSeed, replicas, format),
        _ -> {
          uncommittedCount--;
          ready.add(
              new OpenExtent(
                  Objects.requireNonNull(context.pages.findExtent(number), "opened extent")));
        });
  }

  /**
   * Closes the extents that the sweep needs, that repair needs, or that better nodes can replace.
   */
  public void abandonExtents(long lastUrgentExtent) {
    Predicate<OpenExtent> isOutdated =
        open -> open.extent.getNumber() <= lastUrgentExtent || isBadlyPlaced(open.extent);
    for (OpenExtent open : ready.stream().filter(isOutdated).toList()) {
      ready.remove(open);
      abandonExtent(open);
    }
  }

  /** Closes the extents whose quorum waits for a slow node, if other nodes can take their place. */
  public void abandonStalledExtents() {
    for (OpenExtent open : List.copyOf(ready)) {
      if (abandonmentCredits > 0
          && IntStream.range(0, Membership.PROVIDER_COUNT)
              .anyMatch(
                  provider -> nodes.hasFasterLayout(provider, Layout.of(open.extent, provider)))) {
        abandonmentCredits--;
        context.addCount(ShardMetrics.Counter.STALLED_EXTENTS, 1);
        ready.remove(open);
        abandonExtent(open);
        proposer.requireLogEntry();
      }
    }
  }

  /** Returns whether the next round is expected to wait for a slow node of {@code provider}. */
  public boolean isNextExtentStalled(int provider) {
    return !ready.isEmpty() && !nodes.hasFastQuorum(Layout.of(ready.element().extent, provider));
  }

  private void abandonExtent(OpenExtent open) {
    open.abandoned = true;
    open.closeIfFinished();
  }

  private boolean isUsable(Extent extent) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      if (inventory.isDegraded(extent.getNumber(), provider)
          || !nodes.hasWriteQuorum(Layout.of(extent, provider))) {
        return false;
      }
    }
    return true;
  }

  private boolean isBadlyPlaced(Extent extent) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<StorageNode> current = nodes.findNodes(extent.getReplicas(provider));

      boolean needsMoveOrRepair =
          current.stream()
              .anyMatch(
                  node ->
                      node.getMember().draining()
                          || (node.acceptsWrites()
                              && inventory.isIncomplete(extent.getNumber(), node.getId())
                              && repairCloseLimit.tryCountEvent(node)));
      if (needsMoveOrRepair
          || current.size() < extent.getReplicas(provider).length
          || nodes.hasHealthierLayout(provider, Layout.of(extent, provider))) {
        return true;
      }
    }
    return false;
  }
}
