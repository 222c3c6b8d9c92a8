package com.vadelma.vault.directory.records;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.tables.CompactTable;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The first results of recent stores and deletes that carried an idempotency key. Keys expire a
 * whole generation at a time. An expired generation decides no command, but is kept for a grace
 * period, in which the leader answers a repetition that was sent in time and then delayed.
 *
 * <pre>
 * row: key | status | fingerprint, with its lowest bit set | version
 * </pre>
 */
public final class IdempotencyTable {
  private static final long GENERATION_MILLIS = IdempotencyKey.RETENTION_MILLIS / 3;

  /** Exceeds the time from a write's start to its deadline. */
  private static final long GRACE_MILLIS = 270_000;

  /** Exceeds the advance of the directory's clock between a proposal and its application. */
  private static final long PROPOSAL_MARGIN_MILLIS = 60_000;

  private static final int FINGERPRINT = 2;
  private static final int VERSION = 3;
  private static final int ROW_LONGS = 4;
  private static final Result.Status[] STATUSES = Result.Status.values();

  private final ArrayDeque<Generation> generations = new ArrayDeque<>();

  private record Generation(long endMillis, CompactTable rows) {
    boolean hasExpired(long clockMillis) {
      return endMillis + IdempotencyKey.RETENTION_MILLIS <= clockMillis;
    }
  }

  /** Returns the answer to a repeated key, or null if the key is new. */
  public @Nullable Result findResult(IdempotencyKey key, long clockMillis) {
    return findResult(key, generation -> !generation.hasExpired(clockMillis));
  }

  /** Returns the answer to a key that may have expired when a command proposed now is applied. */
  public @Nullable Result findExpiringResult(IdempotencyKey key, long clockMillis) {
    long applicationMillis = clockMillis + PROPOSAL_MARGIN_MILLIS;
    Result result = findResult(key, generation -> generation.hasExpired(applicationMillis));
    return result != null && findResult(key, applicationMillis) == null ? result : null;
  }

  private @Nullable Result findResult(IdempotencyKey key, Predicate<Generation> filter) {
    for (Generation generation : generations.reversed()) {
      long[] row =
          filter.test(generation) ? generation.rows().findRow(key.high(), key.low()) : null;
      if (row != null) {
        return row[FINGERPRINT] == (key.fingerprint() | 1)
            ? new Result(STATUSES[CompactTable.getSmallValue(row)], row[VERSION], true)
            : new Result(Result.Status.IDEMPOTENCY_CONFLICT, 0, true);
      }
    }
    return null;
  }

  public void putResult(SavedResult result, long clockMillis) {
    if (generations.isEmpty() || generations.getLast().endMillis() <= clockMillis) {
      generations.add(new Generation(clockMillis + GENERATION_MILLIS, new CompactTable(ROW_LONGS)));
    }
    IdempotencyKey key = result.key();
    long keyLow = CompactTable.packKeyLow(key.low(), result.status().ordinal());
    generations
        .getLast()
        .rows()
        .putRow(key.high(), keyLow, key.fingerprint() | 1, result.version());
  }

  /** Replaces any earlier result of the key, which may have expired in the parent. */
  public void importResult(SavedResult result, long clockMillis) {
    IdempotencyKey key = result.key();
    generations.forEach(generation -> generation.rows().removeRow(key.high(), key.low()));
    putResult(result, clockMillis);
  }

  public List<SavedResult> listResults(TableSlice slice) {
    var results = new ArrayList<SavedResult>();
    for (Generation generation : generations) {
      generation.rows().forEachInSlice(slice, row -> results.add(toSavedResult(row)));
    }
    return results;
  }

  private static SavedResult toSavedResult(long[] row) {
    var key =
        new IdempotencyKey(
            CompactTable.getKeyHigh(row), CompactTable.getKeyLow(row), row[FINGERPRINT]);
    return new SavedResult(key, STATUSES[CompactTable.getSmallValue(row)], row[VERSION]);
  }

  public long getResultCount() {
    return generations.stream().mapToLong(generation -> generation.rows().getRowCount()).sum();
  }

  public void expireResults(long clockMillis) {
    while (!generations.isEmpty()
        && generations.getFirst().hasExpired(clockMillis - GRACE_MILLIS)) {
      generations.removeFirst();
    }
  }

  public Snapshot createSnapshot() {
    return Streams.createListSnapshot(
        generations.stream().map(IdempotencyTable::createGenerationSnapshot).toList());
  }

  private static Snapshot createGenerationSnapshot(Generation generation) {
    return Streams.concatenate(
        List.of(
            output -> output.writeLong(generation.endMillis()),
            generation.rows().createSnapshot()));
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      generations.add(new Generation(input.readLong(), new CompactTable(ROW_LONGS)));
      generations.getLast().rows().readSnapshot(input);
    }
  }
}
