package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.PadGenerator;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.NodeRateLimit;
import com.vadelma.vault.shard.store.nodes.ReplicaSet;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens and closes extents. A batch never spans two, because the split would show a provider which
 * of its shares came first.
 */
public final class ExtentAllocator {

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

  private final LongSet extentsInUse = new LongOpenHashSet();
  private long nextNumber;

  /** An open extent and its unfinished batches. */
  public final class OpenExtent {
    public final Extent extent;
    private int nextOffset;
    private int batchesInFlight;
    private boolean abandoned;

    private OpenExtent(Extent extent) {
      this.extent = extent;
    }

    public int getFreeSlots() {
      return extent.getCapacity() - nextOffset;
    }

    /** Spends the next {@code count} slots on a batch. No failure returns them. */
    public SlotRange beginBatch(int count) {
      Invariants.checkAtMost(
          "the slot count of a batch",
          count,
          "its extent's free slots",
          abandoned ? 0 : getFreeSlots());
      extentsInUse.add(extent.getNumber());
      batchesInFlight++;
      nextOffset += count;
      return new SlotRange(extent, nextOffset - count, count);
    }

    /** Call after the batch has failed or proposed its slots. */
    public void endBatch() {
      batchesInFlight--;
      closeIfFinished();
    }

    /** Closes the extent once its batches have ended. */
    public void abandon() {
      abandoned = true;
      closeIfFinished();
    }

    private void closeIfFinished() {
      if (abandoned && batchesInFlight == 0) {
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

  /**
   * Closes extents at the head of {@code queue} until one is usable and has {@code minFreeSlots}.
   */
  public @Nullable OpenExtent findExtent(Queue<OpenExtent> queue, int minFreeSlots) {
    while (!queue.isEmpty()
        && (queue.element().getFreeSlots() < minFreeSlots || !isUsable(queue.element().extent))) {
      queue.remove().abandon();
    }
    return queue.peek();
  }

  /**
   * Proposes an extent, or returns false if some provider could not store it.
   *
   * @param logProvider as in {@link ExtentFormat}
   * @param onOpened called once the extent is committed
   */
  public boolean tryOpenExtent(int capacity, int logProvider, Consumer<OpenExtent> onOpened) {
    if (!nodes.allowsWrites()) {
      return false;
    }
    List<Layout> layouts =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(provider -> nodes.chooseLayout(provider, provider != logProvider))
            .toList();
    if (!layouts.stream().allMatch(nodes::hasWriteQuorum)) {
      return false;
    }
    long number = Math.max(nextNumber, context.pages.getNextExtentNumber());
    nextNumber = number + 1;
    Keyring keyring = keys.getKeyring();
    int generation = keyring.getCurrentGeneration();
    proposer.enqueueCommand(
        new Command.OpenExtent(
            number,
            generation,
            capacity,
            PadGenerator.generate(secureRandom).wrapSeed(keyring, generation),
            layouts.stream().map(Layout::nodeIds).toArray(int[][]::new),
            new ExtentFormat(
                ExtentFormat.CURRENT_VERSION,
                logProvider,
                layouts.stream().map(Layout::stripeWidth).toList())),
        _ ->
            onOpened.accept(
                new OpenExtent(
                    Objects.requireNonNull(context.pages.findExtent(number), "opened extent"))));
    return true;
  }

  /**
   * Closes the extents of {@code queue} that are urgent, that repair needs, or that better nodes
   * can replace.
   */
  public void abandonExtents(Queue<OpenExtent> queue, Predicate<Extent> isUrgent) {
    for (OpenExtent open : List.copyOf(queue)) {
      if (isUrgent.test(open.extent) || isBadlyPlaced(open.extent)) {
        queue.remove(open);
        open.abandon();
      }
    }
  }

  private boolean isUsable(Extent extent) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      Layout layout = Layout.of(extent, provider);
      if (inventory.isDegraded(extent.getNumber(), provider)
          || !nodes.hasWriteQuorum(layout)
          || (extent.getFormat().isLog()
              ? !inventory.hasReadableQuorum(extent, provider)
              : nodes.hasFasterLayout(provider, layout))) {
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
          || new ReplicaSet(nodes, Layout.of(extent, provider)).lacksRedundancy()
          || nodes.hasHealthierLayout(provider, Layout.of(extent, provider))) {
        return true;
      }
    }
    return false;
  }
}
