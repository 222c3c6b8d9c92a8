package com.vadelma.vault.simulation.controls;

import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.PadPool;

/** The control of {@link Mechanism#PAD_POOL}: each page takes the pads of its own slot. */
final class FreshPads extends PadPool {
  FreshPads(LeaderContext context, Inventory inventory) {
    super(context, inventory);
  }

  /** Leaves the target at 0, so that the pool takes in no pad. */
  @Override
  public void updateTargetSize(long allowedPages) {}

  @Override
  public int getMinSize() {
    return 0;
  }

  @Override
  public int getAvailablePages() {
    return Integer.MAX_VALUE;
  }

  @Override
  public long takePad(int provider, long pageSlot) {
    return pageSlot;
  }
}
