package com.vadelma.vault.simulation.controls;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.Mechanisms;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.api.RecordCache;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.records.OperationTracker;
import com.vadelma.vault.shard.records.PoolCopy;
import com.vadelma.vault.shard.records.PoolCredit;
import com.vadelma.vault.shard.records.ShufflePool;
import com.vadelma.vault.shard.rounds.RoundPlanner;
import com.vadelma.vault.shard.store.backup.BackupPadPool;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.PadPool;
import com.vadelma.vault.shard.store.pages.UnreadPages;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Creates the parts of one replica's leaders, each in its "off" form if it is disabled. */
public final class ControlMechanisms implements Mechanisms {
  private final ShardEnvironment environment;
  private final Set<Mechanism> disabled;

  /** The unread pages of the latest leader, which its tracker and shuffle pool also use. */
  private @Nullable UnreadPages unreadPages;

  private ControlMechanisms(ShardEnvironment environment, Set<Mechanism> disabled) {
    this.environment = environment;
    this.disabled = disabled;
  }

  /** Returns {@code environment} without the {@code disabled} mechanisms. */
  public static ShardEnvironment disableMechanisms(
      ShardEnvironment environment, Set<Mechanism> disabled) {
    if (disabled.isEmpty()) {
      return environment;
    }
    return environment.replaceMechanisms(
        new ControlMechanisms(environment, disabled),
        disabled.contains(Mechanism.CACHE) ? new SegmentedLruCache(0) : environment.cache());
  }

  @Override
  public RoundPlanner createPlanner() {
    return new ControlPlanner(disabled);
  }

  @Override
  public PadPool createPadPool(LeaderContext context, Inventory inventory) {
    return disabled.contains(Mechanism.PAD_POOL)
        ? new FreshPads(context, inventory)
        : Mechanisms.super.createPadPool(context, inventory);
  }

  @Override
  public <T> BackupPadPool<T> createBackupPadPool() {
    if (!disabled.contains(Mechanism.PAD_POOL)) {
      return Mechanisms.super.createBackupPadPool();
    }
    return new BackupPadPool<>() {
      @Override
      public void fillPool(Supplier<List<List<T>>> padSlots) {}
    };
  }

  @Override
  public UnreadPages createUnreadPages(LeaderContext context, Proposer proposer) {
    unreadPages = new ControlUnreadPages(context, proposer, disabled);
    return unreadPages;
  }

  @Override
  public Comparator<Label> getLabelOrder() {
    // The sort is stable, so the labels stay in the order of their selection.
    return disabled.contains(Mechanism.LABEL_ORDER) ? (_, _) -> 0 : Comparator.naturalOrder();
  }

  @Override
  public OperationTracker createTracker(LeaderContext context, RecordTable records) {
    return disabled.contains(Mechanism.WRITE_ORDER_SWEEP)
        ? new EagerDeletion(context, records, Objects.requireNonNull(unreadPages), environment)
        : Mechanisms.super.createTracker(context, records);
  }

  @Override
  public void shuffleRefill(LongList slots, RandomGenerator random) {
    // Equal seeds give all providers one order.
    Collections.shuffle(
        slots, disabled.contains(Mechanism.REFILL_ORDERS) ? new SplittableRandom(0) : random);
  }

  @Override
  public ShufflePool createShufflePool(
      LeaderContext context,
      RecordTable records,
      PoolCopy copy,
      Proposer proposer,
      RecordCache.Reservation memory) {
    UnreadPages pages = Objects.requireNonNull(unreadPages);
    boolean delaysEntries = !disabled.contains(Mechanism.RELOCATION_FLOOR);
    return new ShufflePool(context, records, copy, proposer, memory) {
      private boolean flushesAllEntries;

      @Override
      public void vacateLogExtent(Extent extent) {
        if (disabled.contains(Mechanism.LOG_REWRITES)) {
          flushesAllEntries = true;
        } else {
          super.vacateLogExtent(extent);
        }
      }

      @Override
      public void flushEntriesThrough(long lastExtentNumber) {
        super.flushEntriesThrough(flushesAllEntries ? Long.MAX_VALUE : lastExtentNumber);
        flushesAllEntries = false;
      }

      @Override
      protected long getMaxWaitingBytes() {
        return delaysEntries ? super.getMaxWaitingBytes() : 0;
      }

      // Without READ_ONCE, a page that was read keeps its entries.
      @Override
      protected boolean addEntry(
          RecordTag tag,
          PageEntry entry,
          long sourceSlot,
          PoolCredit.Source source,
          double maxDelay) {
        return pages.isUnread(sourceSlot)
            ? records.findEntrySlot(tag, entry.version(), entry.fragmentIndex()) == sourceSlot
            : super.addEntry(tag, entry, sourceSlot, source, maxDelay);
      }
    };
  }
}
