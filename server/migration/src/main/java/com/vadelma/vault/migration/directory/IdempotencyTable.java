package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Result.Status;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.migration.directory.CompactTable.Row;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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
final class IdempotencyTable {
  private static final long GENERATION_MILLIS = IdempotencyKey.RETENTION_MILLIS / 3;

  /** Exceeds the time from a write's start to its deadline. */
  private static final long GRACE_MILLIS = 270_000;

  private static final Status[] STATUSES = Status.values();

  private final ArrayDeque<Generation> generations = new ArrayDeque<>();

  private record Generation(long endMillis, CompactTable rows) {
    boolean hasExpired(long clockMillis) {
      return endMillis + IdempotencyKey.RETENTION_MILLIS <= clockMillis;
    }
  }

  /** Returns the answer to a repeated key, or null if the key is new. */
  @Nullable Result findResult(IdempotencyKey key, long clockMillis) {
    for (Generation generation : generations.reversed()) {
      Row row =
          generation.hasExpired(clockMillis) ? null : generation.rows().get(key.high(), key.low());
      if (row != null) {
        return row.first() == (key.fingerprint() | 1)
            ? new Result(STATUSES[row.small()], row.second(), true)
            : new Result(Status.IDEMPOTENCY_CONFLICT, 0, true);
      }
    }
    return null;
  }

  void putResult(IdempotencyKey key, Result result, long clockMillis) {
    if (generations.isEmpty() || generations.getLast().endMillis() <= clockMillis) {
      generations.add(new Generation(clockMillis + GENERATION_MILLIS, new CompactTable()));
    }
    var row =
        new Row(
            key.high(),
            key.low(),
            result.status().ordinal(),
            key.fingerprint() | 1,
            result.version());
    generations.getLast().rows().put(row);
  }

  /** Replaces any earlier result of the key, which may have expired in the parent. */
  void importResult(Command.ImportResult imported, long clockMillis) {
    IdempotencyKey key = imported.key();
    generations.forEach(generation -> generation.rows().remove(key.high(), key.low()));
    putResult(key, new Result(imported.status(), imported.version(), false), clockMillis);
  }

  List<Command.ImportResult> listResults(TableSlice slice) {
    var results = new ArrayList<Command.ImportResult>();
    for (Generation generation : generations) {
      generation.rows().forEachInSlice(slice, row -> results.add(toImport(row)));
    }
    return results;
  }

  private static Command.ImportResult toImport(Row row) {
    var key = new IdempotencyKey(row.keyHigh(), row.keyLow(), row.first());
    return new Command.ImportResult(key, STATUSES[row.small()], row.second());
  }

  void expireResults(long clockMillis) {
    while (!generations.isEmpty()
        && generations.getFirst().hasExpired(clockMillis - GRACE_MILLIS)) {
      generations.removeFirst();
    }
  }

  Snapshot createSnapshot() {
    long[] ends = generations.stream().mapToLong(Generation::endMillis).toArray();
    List<Snapshot> tables =
        generations.stream().map(generation -> generation.rows().createSnapshot()).toList();
    return output -> {
      output.writeInt(ends.length);
      for (int index = 0; index < ends.length; index++) {
        output.writeLong(ends[index]);
        tables.get(index).writeTo(output);
      }
    };
  }

  static IdempotencyTable readFrom(DataInputStream input) throws IOException {
    var table = new IdempotencyTable();
    for (int count = input.readInt(); count > 0; count--) {
      table.generations.add(new Generation(input.readLong(), CompactTable.readFrom(input)));
    }
    return table;
  }
}
