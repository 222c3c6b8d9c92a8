package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.ShardObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Checks, for one gateway, that no fault or lie shortens an entry's delay in the shuffle pool. */
final class DelayChecker implements ShardObserver {
  private final BooleanSupplier hasOutdatedExtents;
  private final Map<Long, List<RecordTag>> requestedTagsBySlot = new HashMap<>();

  /**
   * Creates a checker that allows early flushes only while {@code hasOutdatedExtents} holds, which
   * must depend on time and the operator alone.
   */
  DelayChecker(BooleanSupplier hasOutdatedExtents) {
    this.hasOutdatedExtents = hasOutdatedExtents;
  }

  /** Allows early flushes once an extent of {@code cluster} can be outdated. */
  DelayChecker(SimulatedCluster cluster) {
    this(
        () ->
            cluster.events.getNowNanos()
                    > SECONDS.toNanos(cluster.scenario.settings().erasureDeadlineSeconds()) / 2
                || cluster.hasOldExtents
                || cluster.getKeyring().getGenerations().size() > 1
                || cluster.getMembership().nodes().stream().anyMatch(StorageMember::draining));
  }

  @Override
  public void onLeaderStarted(int shard) {
    requestedTagsBySlot.clear();
  }

  @Override
  public void onPageRead(int shard, long slot, List<RecordTag> requestedTags, boolean swept) {
    if (!requestedTags.isEmpty()) {
      requestedTagsBySlot.put(slot, requestedTags);
    }
  }

  @Override
  public void onDelayStarted(int shard, long sourceSlot, RecordTag tag, double maxDelay) {
    Invariant.DELAYS_ARE_NOT_SHORTENED.check(
        maxDelay == 1 || !requestedTagsBySlot.getOrDefault(sourceSlot, List.of()).contains(tag),
        () -> "a requested entry of slot " + sourceSlot + " waits at most " + maxDelay);
  }

  @Override
  public void onDelayEnded(int shard, double remainingDelay) {
    Invariant.DELAYS_ARE_NOT_SHORTENED.check(
        remainingDelay <= 0 || hasOutdatedExtents.getAsBoolean(),
        () -> "an entry is ready " + remainingDelay + " before its due time");
  }
}
