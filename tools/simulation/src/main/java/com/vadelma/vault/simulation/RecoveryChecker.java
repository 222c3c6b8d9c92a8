package com.vadelma.vault.simulation;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a directory rebuilt from the backup lacks no acknowledged delete, and at most a
 * second of acknowledged stores. It knows a write's position by its idempotency key, so it checks
 * only the writes that have one.
 */
final class RecoveryChecker {
  private static final long LOSS_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<RecordTag, List<Long>> committedVersions = new HashMap<>();
  private final Map<@Nullable IdempotencyKey, Write> writesByKey = new HashMap<>();
  private final List<Acknowledgement> acknowledgements = new ArrayList<>();

  /** {@code index} is the write's position among the record's committed versions. */
  private record Write(RecordTag tag, int index, boolean isDelete) {}

  private record Acknowledgement(Write write, long timeNanos) {}

  void onCommandCommitted(Command command, Result result) {
    if (result.repeated() || result.status() == Result.Status.PRECONDITION_FAILED) {
      return;
    }
    if (command instanceof Command.Store store) {
      writesByKey.put(store.key(), addVersion(store.tag(), result.version()));
    } else if (command instanceof Command.UnwrittenStore store) {
      writesByKey.put(store.key(), addVersion(store.tag(), result.version()));
    } else if (command instanceof Command.Delete delete) {
      writesByKey.put(delete.key(), addVersion(delete.tag(), Precondition.ABSENT));
    }
  }

  private Write addVersion(RecordTag tag, long version) {
    List<Long> versions = committedVersions.computeIfAbsent(tag, _ -> new ArrayList<>());
    versions.add(version);
    return new Write(tag, versions.size() - 1, version == Precondition.ABSENT);
  }

  void onOperationAnswered(Operation operation, Outcome outcome, long nowNanos) {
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

  void checkRestoredDirectory(Directory restored) {
    long firstLostNanos = Long.MAX_VALUE;
    for (Acknowledgement acknowledgement : acknowledgements) {
      Write write = acknowledgement.write();
      List<Long> versions = committedVersions.getOrDefault(write.tag(), List.of());
      RecordLocation location = restored.getRecords().findRecord(write.tag());
      long version = location == null ? Precondition.ABSENT : location.version();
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
