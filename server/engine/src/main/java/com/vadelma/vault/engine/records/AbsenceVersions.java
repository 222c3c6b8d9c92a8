package com.vadelma.vault.engine.records;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.random.RandomGenerator;

/**
 * Gives absent records a version, so that a store can require that no delete came before it. The
 * directory keeps nothing of a delete of an absent record.
 *
 * <p>Only this leader knows the versions, and it proposes all writes of its epoch in order. A store
 * with a version that it does not know, as after a change of leader, a split or an eviction, keeps
 * its {@code If-Match}, which fails for an absent record.
 */
final class AbsenceVersions {
  /** Limits the map to about 12 MB. The oldest version is evicted first. */
  static final int MAX_VERSIONS = 150_000;

  private static final Precondition IF_ABSENT =
      new Precondition(null, new long[] {Precondition.ANY_VERSION});

  private final Object2LongLinkedOpenHashMap<RecordTag> versions =
      new Object2LongLinkedOpenHashMap<>();
  private final RandomGenerator random;

  AbsenceVersions(RandomGenerator random) {
    this.random = random;
  }

  /** Returns a non-zero version that is valid until {@link #removeVersion}. */
  long assignVersion(RecordTag tag) {
    long version = versions.computeIfAbsent(tag, (RecordTag _) -> random.nextLong() | 1);
    if (versions.size() > MAX_VERSIONS) {
      versions.removeFirstLong();
    }
    return version;
  }

  void removeVersion(RecordTag tag) {
    versions.removeLong(tag);
  }

  /** Returns the precondition that the directory must check if {@code write} is proposed now. */
  Precondition resolvePrecondition(Operation.Write write) {
    Precondition precondition = write.precondition();
    long[] ifMatch = precondition.ifMatch();
    boolean namesAbsence =
        write instanceof Operation.Store
            && ifMatch != null
            && precondition.ifNoneMatch() == null
            && ifMatch.length == 1
            && ifMatch[0] != Precondition.ANY_VERSION
            && ifMatch[0] == versions.getLong(write.tag());
    return namesAbsence ? IF_ABSENT : precondition;
  }
}
