package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.shard.core.LeaderContext;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a shard without requests stop writing, whatever its providers report.
 *
 * <p>A reported loss makes a leader write pads, log pages or a backup again, and it cannot tell a
 * false report from a true one. So every batch spends from one budget, which covers such a recovery
 * a few times. Only these events restore the budget:
 *
 * <ul>
 *   <li>A <em>trusted event</em>, which no provider can cause: a request, a change of key or
 *       membership, and each eighth of the erasure deadline.
 *   <li>Progress of the sweep, for a limited number of pages after each trusted event.
 *   <li>A node's return, a limited number of times for each node, so that an idle cluster regains
 *       its redundancy during a rolling restart.
 * </ul>
 */
public final class IdleWriteBudget {
  private static final Logger LOG = LoggerFactory.getLogger(IdleWriteBudget.class);

  private static final int RECOVERIES_PER_BUDGET = 3;

  /** Covers the smallest log extents, the backup's pads and the floors of its batches. */
  private static final int FIXED_RECOVERY_SLOTS = 512;

  /** An idle sweep writes twice the stored slots for space, and less for a key rotation. */
  private static final int SWEEP_PAGES_PER_STORED_SLOT = 4;

  private static final int MAX_RETURNS_PER_NODE = 4;
  private static final int RENEWALS_PER_ERASURE_DEADLINE = 8;

  private final LeaderContext context;
  private final Int2IntOpenHashMap returnCountsByNodeId = new Int2IntOpenHashMap();
  private long spentBytes;
  private long remainingSweepPages;
  private long renewalMillis;
  private int keyGeneration;
  private boolean isSpent;

  IdleWriteBudget(LeaderContext context) {
    this.context = context;
    onTrustedEvent();
  }

  public boolean isSpent() {
    return isSpent;
  }

  /** Spends the bytes of one provider's shares of a batch. */
  void recordBatch(long batchBytes) {
    spentBytes += batchBytes;
    if (!isSpent && spentBytes > computeCapacityBytes()) {
      isSpent = true;
      LOG.warn(
          "Shard {}: providers keep losing or failing writes, so it writes nothing until the next"
              + " request; see 'vadelma status'.",
          context.shard);
    }
  }

  private long computeCapacityBytes() {
    long recoverySlots =
        (long) FIXED_RECOVERY_SLOTS
            + context.settings.minPadPoolSize()
            + context.computeMaxPoolDelay();
    long recoveryBytes =
        recoverySlots * context.settings.pageBytes() + context.estimateSnapshotBytes();
    return RECOVERIES_PER_BUDGET * recoveryBytes * Membership.PROVIDER_COUNT;
  }

  void onTrustedEvent() {
    renewalMillis = context.getClockMillis();
    remainingSweepPages =
        SWEEP_PAGES_PER_STORED_SLOT * context.pages.getTotals().getWrittenSlotCount();
    returnCountsByNodeId.clear();
    restoreBytes();
  }

  /** Restores the budget after a request, a change of key or an eighth of the erasure deadline. */
  public void checkTrustedEvents(boolean hasRecentRequest, int currentKeyGeneration) {
    long periodMillis =
        TimeUnit.SECONDS.toMillis(context.settings.erasureDeadlineSeconds())
            / RENEWALS_PER_ERASURE_DEADLINE;
    if (hasRecentRequest
        || currentKeyGeneration != keyGeneration
        || context.getClockMillis() - renewalMillis > periodMillis) {
      keyGeneration = currentKeyGeneration;
      onTrustedEvent();
    }
  }

  public void onPagesSwept(int pageCount) {
    if (pageCount > 0 && remainingSweepPages > 0) {
      remainingSweepPages -= pageCount;
      restoreBytes();
    }
  }

  void onNodeReturned(StorageNode node) {
    if (returnCountsByNodeId.get(node.getId()) < MAX_RETURNS_PER_NODE) {
      returnCountsByNodeId.addTo(node.getId(), 1);
      restoreBytes();
    }
  }

  private void restoreBytes() {
    spentBytes = 0;
    isSpent = false;
  }
}
