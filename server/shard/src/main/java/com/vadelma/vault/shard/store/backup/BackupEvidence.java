package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Tracks the position up to which a recovery would notice that one provider has lost batches.
 *
 * <p>A last batch that one provider has lost looks like a crash during its write. So a batch is
 * <em>proven</em> only once two providers hold something that was sent after it became durable: the
 * next batch of a log segment, two fallback batches, or a marker. A marker is named like a fallback
 * batch that starts after the proven position, and has a random share and a trailer at each
 * provider.
 */
final class BackupEvidence {
  static final int MIN_PROVIDER_COUNT = 2;

  private record Waiter(long position, Runnable action) {}

  private final BackupContext backup;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long provenPosition;

  /** By provider, the position after which its latest durable fallback batch starts. */
  private final long[] fallbackPositions = new long[Membership.PROVIDER_COUNT];

  /** The position that the latest marker proves once it is durable. */
  private long markedPosition;

  private boolean hasMarkerEnded;

  BackupEvidence(BackupContext backup) {
    this.backup = backup;
  }

  boolean isProven(long position) {
    return position <= provenPosition;
  }

  long getMarkedPosition() {
    return markedPosition;
  }

  /** Runs {@code action} once {@code position} is proven and earlier waiters have run. */
  void awaitProof(long position, Runnable action) {
    waiters.add(new Waiter(position, action));
    recordProof(provenPosition);
  }

  void recordProof(long position) {
    provenPosition = Math.max(provenPosition, position);
    while (!waiters.isEmpty() && isProven(waiters.element().position())) {
      waiters.remove().action().run();
    }
  }

  void recordFallbackBatch(int provider, long afterPosition) {
    fallbackPositions[provider] = Math.max(fallbackPositions[provider], afterPosition);
    long[] sorted = Arrays.stream(fallbackPositions).sorted().toArray();
    recordProof(sorted[sorted.length - MIN_PROVIDER_COUNT]);
  }

  /**
   * Writes a marker for the recoverable {@code position} if it needs one. A failed marker is
   * repeated only while the providers accept writes.
   */
  void writeMarker(long position) {
    if (isProven(position)
        || backup.nodes().getIdleBudget().isSpent()
        || (position == markedPosition && !(hasMarkerEnded && backup.nodes().allowsWrites()))) {
      return;
    }
    markedPosition = position;
    hasMarkerEnded = false;
    new BackupExtent(backup, position + 1, Kind.FALLBACK_BATCH)
        .writeMarker(
            providerCount -> {
              if (providerCount >= MIN_PROVIDER_COUNT) {
                recordProof(position);
              }
            },
            () -> hasMarkerEnded |= position == markedPosition);
  }
}
