package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.WriteCauses;
import com.vadelma.vault.shard.records.WriteCauses.Cause;
import com.vadelma.vault.shard.store.pages.UnreadPages;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;

/**
 * Chooses the decoys of one round. Whoever knows when a record was last stored or missed can
 * recognize its closing share by age. A decoy is an unread page of that age that closes at the same
 * provider.
 *
 * <p>A dead decoy costs nothing, so every miss takes one if it can. A live one is relocated, so
 * only small rounds take those: a large round has enough labels of every age.
 */
final class DecoySelector {
  /** The most slots between a page and its decoy. It is small compared with the pool's delay. */
  private static final int MAX_DISTANCE = 256;

  /** Retires a decoy and adds it to the round. */
  interface DecoyConsumer {
    void addDecoy(long slot, int closingProvider);
  }

  private final LeaderContext context;
  private final UnreadPages unreadPages;
  private final WriteCauses writeCauses;
  private final DecoyConsumer consumer;
  private final LongList misses = new LongArrayList();
  private int decoyCount;

  DecoySelector(
      LeaderContext context,
      UnreadPages unreadPages,
      WriteCauses writeCauses,
      DecoyConsumer consumer) {
    this.context = context;
    this.unreadPages = unreadPages;
    this.writeCauses = writeCauses;
    this.consumer = consumer;
  }

  /** Notes that the round reads the page at {@code slot} for a fetch of {@code tag}. */
  void addMiss(long slot, RecordTag tag) {
    if (writeCauses.getCause(tag) == Cause.REQUEST) {
      misses.add(slot);
    }
  }

  /** Gives each miss a decoy, a live one only while there are fewer than {@code targetCount}. */
  void selectDecoys(int targetCount) {
    Collections.shuffle(misses, context.random);
    var uncoveredMisses = new LongArrayList();
    for (long miss : misses) {
      if (!tryAddDecoy(miss, false)) {
        uncoveredMisses.add(miss);
      }
    }
    for (int index = 0; index < uncoveredMisses.size() && decoyCount < targetCount; index++) {
      tryAddDecoy(uncoveredMisses.getLong(index), true);
    }
  }

  /** Adds the unread page at {@code slot} and a decoy, which look like a miss at their provider. */
  void addCoverPair(long slot) {
    consumer.addDecoy(
        slot, context.pages.getExtentOf(slot).findClosingProvider(Slots.getOffset(slot)));
    tryAddDecoy(slot, true);
  }

  /**
   * Adds a decoy for {@code miss} and returns whether it found one. It takes the nearest of the
   * candidates with fewest live entries.
   */
  private boolean tryAddDecoy(long miss, boolean mayBeLive) {
    Extent extent = context.pages.getExtentOf(miss);
    int offset = Slots.getOffset(miss);
    int provider = extent.findClosingProvider(offset);

    int maxLiveEntries = mayBeLive ? Integer.MAX_VALUE : 0;
    int direction = context.random.nextBoolean() ? 1 : -1;
    long decoy = Slots.NONE;
    // Growing steps in alternate directions visit the offsets in order of distance.
    for (int step = 1; maxLiveEntries >= 0 && step <= 2 * MAX_DISTANCE; step++) {
      offset += direction * step;
      direction = -direction;
      if (offset >= 0
          && extent.isUnreadPage(offset)
          && extent.getLiveEntryCount(offset) <= maxLiveEntries
          && extent.findClosingProvider(offset) == provider
          && unreadPages.isDecoyCandidate(Slots.of(extent.getNumber(), offset))) {
        decoy = Slots.of(extent.getNumber(), offset);
        maxLiveEntries = extent.getLiveEntryCount(offset) - 1;
      }
    }
    if (decoy != Slots.NONE) {
      decoyCount++;
      consumer.addDecoy(decoy, provider);
    }
    return decoy != Slots.NONE;
  }
}
