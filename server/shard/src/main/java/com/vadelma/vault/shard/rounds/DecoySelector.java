package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.WriteCauses;
import com.vadelma.vault.shard.records.WriteCauses.Cause;
import com.vadelma.vault.shard.store.pages.UnreadPages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Chooses the decoys of one round. Whoever knows when a record was last stored or missed can
 * recognize its closing share by age. A decoy is an unread page of that age that closes at the same
 * provider.
 *
 * <p>A dead decoy costs nothing, so every miss takes one if it can. A live one is relocated, so
 * only small rounds take those: a large round has enough labels of every age.
 */
final class DecoySelector {
  /** The most slots between a stored record's page and its decoy, which should share its round. */
  private static final int STORE_DISTANCE = 8;

  /**
   * The same limit for a dead decoy. A more distant one is too often of another round, so a live
   * decoy is taken instead.
   */
  private static final int DEAD_STORE_DISTANCE = 2;

  /**
   * The limit for a record that was last written after a miss. It is small compared with the delay
   * of the relocation pool, which spans over 1,000 slots.
   */
  private static final int MISS_DISTANCE = 256;

  private static final int MAX_DECOYS_PER_MISS = 3;

  /** Retires a decoy and adds it to the round. */
  interface DecoyConsumer {
    void addDecoy(long slot, int closingProvider);
  }

  private record Miss(long slot, boolean followsStore) {}

  private final LeaderContext context;
  private final UnreadPages unreadPages;
  private final WriteCauses writeCauses;
  private final DecoyConsumer consumer;
  private final List<Miss> misses = new ArrayList<>();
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
    Cause cause = writeCauses.getCause(tag);
    if (cause != Cause.UNRELATED_READ) {
      misses.add(new Miss(slot, cause == Cause.STORE));
    }
  }

  /**
   * Gives each miss a decoy, a live one only while there are fewer than {@code targetCount}.
   *
   * @param freeCount the reads that the round's floor lacks, which further decoys may take
   */
  void selectDecoys(int targetCount, int freeCount) {
    Collections.shuffle(misses, context.random);
    var uncoveredMisses = new ArrayList<Miss>();
    for (Miss miss : misses) {
      if (!tryAddDecoy(miss, false)) {
        uncoveredMisses.add(miss);
      }
    }
    addLiveDecoys(uncoveredMisses, Math.max(targetCount, freeCount));
    for (int pass = 1; pass < MAX_DECOYS_PER_MISS; pass++) {
      addLiveDecoys(misses, freeCount);
    }
  }

  private void addLiveDecoys(List<Miss> selectedMisses, int maxDecoyCount) {
    for (int index = 0; index < selectedMisses.size() && decoyCount < maxDecoyCount; index++) {
      tryAddDecoy(selectedMisses.get(index), true);
    }
  }

  /**
   * Adds a decoy for {@code miss} and returns whether it found one. It takes the nearest candidate
   * if the record was last written by a store, and otherwise the one with fewest live entries.
   */
  private boolean tryAddDecoy(Miss miss, boolean mayBeLive) {
    Extent extent = context.pages.getExtentOf(miss.slot());
    int offset = Slots.getOffset(miss.slot());
    int provider = extent.findClosingProvider(offset);
    int storeDistance = mayBeLive ? STORE_DISTANCE : DEAD_STORE_DISTANCE;
    int maxDistance = miss.followsStore() ? storeDistance : MISS_DISTANCE;
    int maxLiveEntries = mayBeLive ? Integer.MAX_VALUE : 0;
    int direction = context.random.nextBoolean() ? 1 : -1;
    long decoy = Slots.NONE;
    // Growing steps in alternate directions visit the offsets in order of distance.
    for (int step = 1; maxLiveEntries >= 0 && step <= 2 * maxDistance; step++) {
      offset += direction * step;
      direction = -direction;
      if (offset >= 0
          && extent.isUnreadPage(offset)
          && extent.getLiveEntryCount(offset) <= maxLiveEntries
          && extent.findClosingProvider(offset) == provider
          && unreadPages.isDecoyCandidate(Slots.of(extent.getNumber(), offset))) {
        decoy = Slots.of(extent.getNumber(), offset);
        maxLiveEntries = miss.followsStore() ? -1 : extent.getLiveEntryCount(offset) - 1;
      }
    }
    if (decoy != Slots.NONE) {
      decoyCount++;
      consumer.addDecoy(decoy, provider);
    }
    return decoy != Slots.NONE;
  }
}
