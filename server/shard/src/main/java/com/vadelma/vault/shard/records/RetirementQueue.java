package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Follows the pages that this leader retires until they are <em>settled</em>: opened or
 * quarantined. The limit on a read's retries bounds the queue.
 */
final class RetirementQueue {
  private final LongSet unsettledPages = new LongOpenHashSet();

  /** In the order of the window, from the oldest unsettled page on. */
  private final LongLinkedOpenHashSet retiredPages = new LongLinkedOpenHashSet();

  private long lastSettledSlot = Slots.NONE;

  /** Sets the page of the window that precedes this leader's own. */
  void startAfter(long slot) {
    lastSettledSlot = slot;
  }

  boolean hasUnsettledPages() {
    return !unsettledPages.isEmpty();
  }

  boolean isUnsettled(long slot) {
    return unsettledPages.contains(slot);
  }

  void onReadsStarted(LongCollection slots) {
    unsettledPages.addAll(slots);
  }

  void onPageSettled(long slot) {
    unsettledPages.remove(slot);
  }

  /**
   * Returns the page of the window up to which all of this leader's pages are settled, or {@link
   * Slots#NONE}. The entries of the new log pages must be in the pool.
   */
  long applyCommands(List<Command> commands, List<Result> results) {
    long lastLogSlot = Slots.NONE;
    for (int index = 0; index < commands.size(); index++) {
      if (results.get(index).status() != Result.Status.APPLIED) {
        continue;
      }
      switch (commands.get(index)) {
        case Command.RetirePage(long slot) -> retiredPages.add(slot);
        case Command.QuarantinePage(long slot) -> removePage(slot);
        case Command.AddLogPages(long firstSlot, int count) -> lastLogSlot = firstSlot + count - 1;
        default -> {}
      }
    }
    // The directory retires log pages at the end of their log entry.
    if (lastLogSlot != Slots.NONE) {
      retiredPages.add(lastLogSlot);
    }
    while (!retiredPages.isEmpty() && !isUnsettled(retiredPages.firstLong())) {
      lastSettledSlot = retiredPages.removeFirstLong();
    }
    return lastSettledSlot;
  }

  private void removePage(long slot) {
    retiredPages.remove(slot);
    if (slot == lastSettledSlot) {
      lastSettledSlot = Slots.NONE;
    }
  }
}
