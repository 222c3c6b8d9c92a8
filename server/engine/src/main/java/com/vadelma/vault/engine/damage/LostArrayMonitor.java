package com.vadelma.vault.engine.damage;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.DamageView;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.storage.ShardStorage;
import java.util.Arrays;
import java.util.List;

/**
 * Marks the pad arrays that listings show to be lost, so that no further pad is bound in them. A
 * store needs a quorum of listed nodes, so none that follows a provider's empty restart is lost.
 * Rounds would meet the last of a full shard's arrays only after seconds.
 */
public final class LostArrayMonitor {
  /**
   * How often an idle shard replaces all pad arrays of one provider, which could list each
   * replacement as lost too. Further ones wait for the next request.
   */
  private static final int MAX_IDLE_LOSS_COUNT = 2;

  private final LeaderContext context;
  private final ShardStorage storage;
  private final DamageTracker damage;
  private final int[] idleMarkCounts = new int[Membership.PROVIDER_COUNT];
  private long checkedListingCount;
  private boolean hasUnmarkedArrays;

  public LostArrayMonitor(LeaderContext context, ShardStorage storage, DamageTracker damage) {
    this.context = context;
    this.storage = storage;
    this.damage = damage;
  }

  /**
   * Call it after every event, before batches and plans are proposed.
   *
   * @param isInUse whether clients have sent requests lately
   */
  public void markLostArrays(boolean isInUse) {
    if (isInUse) {
      Arrays.fill(idleMarkCounts, 0);
    }
    if (checkedListingCount == storage.getIncompleteListingCount()
        && !(isInUse && hasUnmarkedArrays)) {
      return;
    }
    checkedListingCount = storage.getIncompleteListingCount();
    hasUnmarkedArrays = false;
    DamageView view = context.directory.getDamage();
    List<StoredArray> arrays = view.listBindableArrays();
    // The rank is random, since its retry shows its position.
    List<SlotId> slots =
        arrays.stream()
            .filter(array -> storage.isLost(array) && !view.isKept(array.name().counter()))
            .filter(array -> isInUse || tryCountIdleMark(array.provider(), arrays))
            .map(array -> SlotId.forArray(array, context.random.nextInt(array.slotCount())))
            .toList();
    if (!slots.isEmpty()) {
      damage.commitBadSlots(slots, _ -> {});
    }
  }

  private boolean tryCountIdleMark(int provider, List<StoredArray> bindableArrays) {
    long arrayCount = bindableArrays.stream().filter(array -> array.provider() == provider).count();
    if (idleMarkCounts[provider] >= MAX_IDLE_LOSS_COUNT * arrayCount) {
      hasUnmarkedArrays = true;
      return false;
    }
    idleMarkCounts[provider]++;
    return true;
  }
}
