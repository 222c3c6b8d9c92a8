package com.vadelma.vault.engine.refresh;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.damage.DamageTracker;
import com.vadelma.vault.engine.log.WriteAheadLog;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.repair.RepairSelector;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a refresh for an erasure, a new key or a smaller shard, and a repair for lost or misplaced
 * pieces, one at a time. The directory then continues it under any leader. Providers already know
 * each cause.
 *
 * <p>An array with a damaged slot outlives a refresh. So each cause needs a new event before it
 * starts another, or a provider could keep a shard without requests writing.
 */
public final class RefreshScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(RefreshScheduler.class);
  private static final long CHECK_PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /**
   * How long a node that replies may lack pieces. On a shard in use, scheduled jobs replace the
   * short-lived extents meanwhile, and nodes that return together share one repair.
   */
  private static final long BUSY_LACKING_NANOS = SECONDS.toNanos(5);

  private static final long IDLE_LACKING_NANOS = SECONDS.toNanos(1);

  /** How long N must be unchanged, so that one refresh follows a bulk delete instead of several. */
  private static final long STABLE_SIZE_NANOS = SECONDS.toNanos(5);

  /** For slots that return during a refresh, and for corrections that exceed a job's finish. */
  private static final int SPARE_RELEASE_COUNT = 2;

  private static final long UNSET = -1;

  /** A whole refresh starts on all shards together, so it is slower. But repairs wait for it. */
  private static final int BUSY_REFRESH_DIVISOR = 4;

  private final LeaderContext context;
  private final ShardDirectory directory;
  private final Proposer proposer;
  private final ShardStorage storage;
  private final WriteAheadLog log;
  private final DamageTracker damage;
  private final BooleanSupplier isInUse;
  private final RepairSelector repairs;
  private boolean isProposed;
  private int publicBlockCount;
  private long resizeNanos;

  /**
   * The refreshes for returned slots that remain until the next request, or {@link #UNSET} before
   * the first. A provider causes them, so their number is fixed then.
   */
  private long remainingReleaseCount = UNSET;

  /** The urgent bytes while the shard is in use, or -1 if an earlier leader started the refresh. */
  private long busyUrgentBytes = -1;

  private long urgentBytes;

  // As of the start of this leader's last refresh.
  private long refreshedCounter = -1;
  private long refreshedMillis;
  private int refreshedKeyGeneration;

  /** {@code isInUse} tells whether clients have sent requests lately. */
  public RefreshScheduler(
      LeaderContext context,
      Proposer proposer,
      ShardStorage storage,
      WriteAheadLog log,
      DamageTracker damage,
      BooleanSupplier isInUse) {
    this.context = context;
    this.proposer = proposer;
    this.storage = storage;
    this.log = log;
    this.damage = damage;
    this.isInUse = isInUse;
    directory = context.directory;
    repairs = storage.createRepairSelector();
  }

  public void start() {
    context.schedulePeriodically(CHECK_PERIOD_NANOS, this::startDueRefresh);
  }

  /**
   * Returns the bytes of arrays that the present refresh should replace within minutes. That is all
   * of a repair, and all of any refresh of a shard without requests. It is 0 without a refresh.
   */
  public long getUrgentBytes() {
    return urgentBytes;
  }

  private void updateUrgentBytes() {
    if (!directory.isRefreshing()) {
      urgentBytes = 0;
    } else if (busyUrgentBytes >= 0 && isInUse.getAsBoolean()) {
      // A repair of only log extents replaces no array, but needs its level 0 passes.
      urgentBytes = Math.max(1, busyUrgentBytes);
    } else {
      // An array that is only kept for its damaged slots is not rewritten.
      urgentBytes = countArrayBytes(counter -> !directory.getDamage().isSuperseded(counter));
    }
  }

  private long countArrayBytes(LongPredicate isSelected) {
    long[] byteCount = {0};
    directory.forEachArray(
        array -> {
          if (isSelected.test(array.name().counter())) {
            byteCount[0] += (long) array.slotCount() * array.valueBytes();
          }
        });
    return byteCount[0];
  }

  private void startDueRefresh() {
    updateUrgentBytes();
    repairs.scanExtents();
    if (isInUse.getAsBoolean()) {
      remainingReleaseCount = UNSET;
      repairs.resetIdleBackoff();
    }
    if (directory.getPublicBlockCount() != publicBlockCount) {
      publicBlockCount = directory.getPublicBlockCount();
      resizeNanos = context.nanoTime();
    }
    if (isProposed
        || directory.isRefreshing()
        || !storage.isWritable()
        || !storage.hasCheckedProviders()) {
      return;
    }
    long replacementNanos = SECONDS.toNanos(context.settings.nodeReplacementSeconds());
    if (isErasureDue() || blocksPartitionErasure()) {
      proposeRefresh("the erasure deadline");
    } else if (isKeyOutdated()) {
      proposeRefresh("a new key generation");
    } else if (remainingReleaseCount != 0 && isBlockedByReturnedSlot()) {
      if (remainingReleaseCount == UNSET) {
        remainingReleaseCount = damage.countBatches() + SPARE_RELEASE_COUNT;
      }
      remainingReleaseCount--;
      proposeRefresh("damaged slots that have returned");
    } else {
      long lackingNanos = isInUse.getAsBoolean() ? BUSY_LACKING_NANOS : IDLE_LACKING_NANOS;
      proposeRepair(repairs.takeDueExtents(replacementNanos, lackingNanos));
      if (!isProposed && isShrinkDue()) {
        proposeRefresh("deleted records");
      }
    }
  }

  /** The other half of the deadline is for the refresh, the deletions and the nodes' erasure. */
  private boolean isErasureDue() {
    return hasExpiredExtent()
        && directory.getCounterAtLastUse() >= refreshedCounter
        && (refreshedCounter < 0
            || directory.getClockMillis() - refreshedMillis >= getDeadlineMillis() / 4);
  }

  /**
   * PostgreSQL erases only a partition without live rows, and all shards share the partitions. So
   * there even an idle shard must replace its extents; see journal/engine-postgresql.md.
   */
  private boolean blocksPartitionErasure() {
    long maxAgeMillis = getDeadlineMillis() / 2;
    return directory.getOldestExtentAgeMillis() >= maxAgeMillis
        && (refreshedCounter < 0 || directory.getClockMillis() - refreshedMillis >= maxAgeMillis)
        && storage.usesPostgresql();
  }

  private boolean hasExpiredExtent() {
    return directory.getOldestPlannedCounter() < directory.getCounterAtLastUse()
        && directory.getOldestExtentAgeMillis() >= getDeadlineMillis() / 2;
  }

  private long getDeadlineMillis() {
    return SECONDS.toMillis(context.settings.erasureDeadlineSeconds());
  }

  /**
   * A returned slot keeps its extent until a later refresh, or for steps that only clients cause.
   * No repair replaces that extent, although blocks may need it.
   */
  private boolean isBlockedByReturnedSlot() {
    return directory.getDamage().countSlots(SlotState.RETURNED) > 0 && !isInUse.getAsBoolean();
  }

  private boolean isShrinkDue() {
    return context.nanoTime() - resizeNanos >= STABLE_SIZE_NANOS && directory.hasOversizedArrays();
  }

  private boolean isKeyOutdated() {
    int generation = context.getKeyring().getCurrentGeneration();
    return directory.getOldestKeyGeneration() < generation && refreshedKeyGeneration < generation;
  }

  private void proposeRefresh(String cause) {
    LOG.info("shard {}: rewriting all extents because of {}", context.shard, cause);
    context.metrics.addCount(Counter.REFRESHES, 1);
    busyUrgentBytes = countArrayBytes(_ -> true) / BUSY_REFRESH_DIVISOR;
    refreshedKeyGeneration = context.getKeyring().getCurrentGeneration();
    proposeStart(
        new Command.StartRefresh(),
        () -> {
          refreshedMillis = directory.getClockMillis();
          refreshedCounter = directory.getNextExtentCounter();
        });
  }

  private void proposeRepair(long[] counters) {
    if (counters.length > 0) {
      LOG.info(
          "shard {}: rewriting {} extents that lack a piece or must move",
          context.shard,
          counters.length);
      context.metrics.addCount(Counter.EXTENTS_REPAIRED, counters.length);
      busyUrgentBytes = countArrayBytes(counter -> Arrays.binarySearch(counters, counter) >= 0);
      proposeStart(new Command.StartRepair(counters), () -> {});
    }
  }

  private void proposeStart(Command command, Runnable onApplied) {
    isProposed = true;
    log.closeAllExtents();
    proposer.enqueueCommand(
        command,
        _ -> {
          isProposed = false;
          onApplied.run();
        });
  }
}
