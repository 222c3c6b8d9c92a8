package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.LongPredicate;

/** Tracks the pages that no round has read, and retires each as a round takes it. */
public class UnreadPages {
  /** In steady state about a third of the slots are unread pages. */
  private static final int RANDOM_ATTEMPTS = 512;

  private final LeaderContext context;
  private final Proposer proposer;

  /** Pages whose retirement is proposed and not yet applied. */
  private final LongSet retiring = new LongOpenHashSet();

  public UnreadPages(LeaderContext context, Proposer proposer) {
    this.context = context;
    this.proposer = proposer;
  }

  public final boolean isUnread(long slot) {
    return context.pages.isUnreadPage(slot) && !retiring.contains(slot);
  }

  /** Returns whether the sweep reads the page at {@code slot}. It reads dead pages too. */
  public boolean needsSweepRead(long slot) {
    return isUnread(slot);
  }

  /** Returns whether the page at {@code slot} can be a decoy. A dead page can. */
  public boolean isDecoyCandidate(long slot) {
    return isUnread(slot);
  }

  /** Retires a page that a round reads for a fetch or as cover, so that no other round reads it. */
  public void retireReadPage(long slot) {
    retirePage(slot);
  }

  /** Retires a page that the sweep passes. */
  public final void retirePage(long slot) {
    if (!isUnread(slot)) {
      throw new IllegalStateException(
          "page " + slot + " is retired or absent, but a page to retire must be unread");
    }
    retiring.add(slot);
    proposer.enqueueForNextLogEntry(new Command.RetirePage(slot), _ -> retiring.remove(slot));
  }

  /** Returns a random unread page that is not in {@code excluded}, or {@link Slots#NONE}. */
  public final long drawPage(LongSet excluded) {
    LongPredicate isCandidate = slot -> isUnread(slot) && !excluded.contains(slot);
    long slot = drawFromAllSlots(isCandidate);
    return slot != Slots.NONE ? slot : drawFromSparsePages(isCandidate);
  }

  /** Draws random slots until one is a candidate, or returns {@link Slots#NONE}. */
  private long drawFromAllSlots(LongPredicate isCandidate) {
    List<Extent> extents = context.pages.getDataExtents();
    for (int attempt = 0; attempt < RANDOM_ATTEMPTS && !extents.isEmpty(); attempt++) {
      Extent extent = extents.get(context.random.nextInt(extents.size()));
      long slot = Slots.of(extent.getNumber(), context.random.nextInt(extent.getCapacity()));
      if (isCandidate.test(slot)) {
        return slot;
      }
    }
    return Slots.NONE;
  }

  /** Draws from the unread pages when they are too few to hit by chance. */
  private long drawFromSparsePages(LongPredicate isCandidate) {
    int totalCount = 0;
    Extent chosen = null;
    for (Extent extent : context.pages.getExtents()) {
      totalCount += extent.getUnreadPageCount();
      if (extent.getUnreadPageCount() > 0
          && context.random.nextInt(totalCount) < extent.getUnreadPageCount()) {
        chosen = extent;
      }
    }
    long slot = chosen == null ? Slots.NONE : drawFromExtent(chosen, isCandidate);
    // Falls back to the other extents, since all unread pages of the chosen one may be retiring.
    for (Extent extent : context.pages.getExtents()) {
      if (slot == Slots.NONE && extent.getUnreadPageCount() > 0) {
        slot = drawFromExtent(extent, isCandidate);
      }
    }
    return slot;
  }

  private long drawFromExtent(Extent extent, LongPredicate isCandidate) {
    long chosen = Slots.NONE;
    int count = 0;
    for (int offset = 0; offset < extent.getCapacity(); offset++) {
      long slot = Slots.of(extent.getNumber(), offset);
      if (extent.isUnreadPage(offset)
          && isCandidate.test(slot)
          && context.random.nextInt(++count) == 0) {
        chosen = slot;
      }
    }
    return chosen;
  }
}
