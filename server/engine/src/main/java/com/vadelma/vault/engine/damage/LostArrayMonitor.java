package com.vadelma.vault.engine.damage;

import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.state.DamageView;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.storage.ShardStorage;
import java.util.List;

/**
 * Marks the pad arrays that listings show to be lost, so that no further pad is bound in them. A
 * store needs a quorum of listed nodes, so none that follows a provider's empty restart is lost.
 * Rounds would meet the last of a full shard's arrays only after seconds.
 */
public final class LostArrayMonitor {
  private final LeaderContext context;
  private final ShardStorage storage;
  private final DamageTracker damage;
  private long checkedListingCount;

  public LostArrayMonitor(LeaderContext context, ShardStorage storage, DamageTracker damage) {
    this.context = context;
    this.storage = storage;
    this.damage = damage;
  }

  /** Call it after every event, before batches and plans are proposed. */
  public void markLostArrays() {
    if (checkedListingCount == storage.getIncompleteListingCount()) {
      return;
    }
    checkedListingCount = storage.getIncompleteListingCount();
    DamageView view = context.directory.getDamage();
    // The rank is random, since its retry shows its position.
    List<SlotId> slots =
        view.listBindableArrays().stream()
            .filter(array -> storage.isLost(array) && !view.isKept(array.name().counter()))
            .map(array -> SlotId.forArray(array, context.random.nextInt(array.slotCount())))
            .toList();
    if (!slots.isEmpty()) {
      damage.commitBadSlots(slots, _ -> {});
    }
  }
}
