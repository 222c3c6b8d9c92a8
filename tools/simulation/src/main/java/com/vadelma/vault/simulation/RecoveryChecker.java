package com.vadelma.vault.simulation;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a directory rebuilt from the backup lacks no acknowledged delete, and at most a
 * second of acknowledged stores. It knows a write's position by its idempotency key, so it checks
 * only the writes that have one.
 */
public final class RecoveryChecker {
  private static final long LOSS_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<RecordTag, List<Long>> committedVersions = new HashMap<>();
  private final Map<@Nullable IdempotencyKey, Write> writesByKey = new HashMap<>();
  private final List<Acknowledgement> acknowledgements = new ArrayList<>();

  /** {@code index} is the write's position among the record's committed versions. */
  private record Write(RecordTag tag, int index, boolean isDelete) {}

  private record Acknowledgement(Write write, long timeNanos) {}

  /** {@code result} is that of a store or a delete of {@code tag}. */
  public void onWriteCommitted(RecordTag tag, @Nullable IdempotencyKey key, Result result) {
    if (result.changesRecord()) {
      boolean isDelete = result.status() == Result.Status.DELETED;
      writesByKey.put(key, addVersion(tag, isDelete ? Precondition.ABSENT : result.version()));
    }
  }

  private Write addVersion(RecordTag tag, long version) {
    List<Long> versions = committedVersions.computeIfAbsent(tag, _ -> new ArrayList<>());
    versions.add(version);
    return new Write(tag, versions.size() - 1, version == Precondition.ABSENT);
  }

  public void onOperationAnswered(Operation operation, Outcome outcome, long nowNanos) {
    IdempotencyKey key =
        switch (operation) {
          case Operation.Store store when outcome instanceof Outcome.Stored ->
              store.idempotencyKey();
          case Operation.Delete delete when outcome instanceof Outcome.Deleted ->
              delete.idempotencyKey();
          default -> null;
        };
    Write write = key == null ? null : writesByKey.get(key);
    if (write != null) {
      acknowledgements.add(new Acknowledgement(write, nowNanos));
    }
  }

  /** {@code findVersion} returns a record's restored version, or {@link Precondition#ABSENT}. */
  public void checkRestoredVersions(ToLongFunction<RecordTag> findVersion) {
    long firstLostNanos = Long.MAX_VALUE;
    for (Acknowledgement acknowledgement : acknowledgements) {
      Write write = acknowledgement.write();
      List<Long> versions = committedVersions.getOrDefault(write.tag(), List.of());
      long version = findVersion.applyAsLong(write.tag());
      if (versions.lastIndexOf(version) < write.index()) {
        Invariant.RECOVERY_KEEPS_DELETES.check(!write.isDelete(), write::toString);
        firstLostNanos = Math.min(firstLostNanos, acknowledgement.timeNanos());
        long windowNanos = acknowledgement.timeNanos() - firstLostNanos;
        Invariant.RECOVERY_LOSES_UNDER_A_SECOND.check(
            windowNanos < LOSS_WINDOW_NANOS, () -> "lost stores span " + windowNanos + " ns");
      }
    }
  }
}
