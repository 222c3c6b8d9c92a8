package com.vadelma.vault.simulation.controls;

import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.pages.UnreadPages;
import java.util.Set;

/** Reads pages repeatedly, takes no decoys, or avoids dead pages, as far as those are disabled. */
final class ControlUnreadPages extends UnreadPages {
  private final PageTable pages;
  private final Set<Mechanism> disabled;

  ControlUnreadPages(LeaderContext context, Proposer proposer, Set<Mechanism> disabled) {
    super(context, proposer);
    pages = context.pages;
    this.disabled = disabled;
  }

  @Override
  public boolean needsSweepRead(long slot) {
    if (isUnread(slot) && isAvoided(slot)) {
      retirePage(slot);
    }
    return isUnread(slot);
  }

  @Override
  public boolean isDecoyCandidate(long slot) {
    return !disabled.contains(Mechanism.DECOY_READS) && isUnread(slot) && !isAvoided(slot);
  }

  @Override
  public void retireReadPage(long slot) {
    if (!disabled.contains(Mechanism.READ_ONCE)) {
      retirePage(slot);
    }
  }

  private boolean isAvoided(long slot) {
    return disabled.contains(Mechanism.DEAD_PAGE_READS) && !pages.hasLiveEntry(slot);
  }
}
