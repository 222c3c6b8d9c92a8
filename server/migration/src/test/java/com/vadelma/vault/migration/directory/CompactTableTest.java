package com.vadelma.vault.migration.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.migration.directory.CompactTable.Row;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactTableTest {
  @ParameterizedTest
  @ValueSource(ints = {10, 1000, 50_000})
  void matchesHashMapAndSnapshotIgnoresLaterChanges(int keyCount) throws IOException {
    var random = new Random(keyCount);
    var table = new CompactTable();
    var expected = new HashMap<Integer, Row>();
    applyRandomChanges(table, expected, random, keyCount);
    Snapshot snapshot = table.createSnapshot();
    var expectedInSnapshot = new HashSet<>(expected.values());
    applyRandomChanges(table, expected, random, keyCount);

    var bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));
    CompactTable restored =
        CompactTable.readFrom(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    assertThat(collectRows(table)).isEqualTo(new HashSet<>(expected.values()));
    assertThat(collectRows(restored)).isEqualTo(expectedInSnapshot);
    assertThat(expectedInSnapshot)
        .allMatch(row -> row.equals(restored.get(row.keyHigh(), row.keyLow())));
  }

  @Test
  void writeAfterASnapshotCopiesABlockAndNotAPartition() {
    var random = new Random(1);
    var table = new CompactTable();
    for (int count = 0; count < 500_000; count++) {
      table.put(new Row(random.nextLong(), 0, 0, 1, 0));
    }
    List<Row> rows = new Random(1).longs(100).mapToObj(key -> new Row(key, 0, 0, 2, 0)).toList();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var _ = table.createSnapshot();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    rows.forEach(table::put);

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / rows.size())
        .isLessThan(8192);
  }

  private static void applyRandomChanges(
      CompactTable table, Map<Integer, Row> expected, Random random, int keyCount) {
    for (int step = 0; step < 100_000; step++) {
      int key = random.nextInt(keyCount);
      // Few partitions and shared high halves force long probe sequences.
      long keyHigh = new Random(key / 3).nextLong() >> 6;
      assertThat(table.get(keyHigh, -key)).isEqualTo(expected.get(key));
      if (random.nextInt(3) == 0) {
        assertThat(table.remove(keyHigh, -key)).isEqualTo(expected.remove(key));
      } else {
        var row =
            new Row(keyHigh, -key, random.nextInt(), random.nextLong() | 1, random.nextLong());
        table.put(row);
        expected.put(key, row);
      }
    }
    assertThat(table.size()).isEqualTo(expected.size());
  }

  private static Set<Row> collectRows(CompactTable table) {
    var rows = new HashSet<Row>();
    table.forEach(rows::add);
    return rows;
  }
}
