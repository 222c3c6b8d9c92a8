package com.vadelma.vault.directory.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.TableSlice;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CompactTableTest {
  private static Map<Long, Long> listRows(CompactTable table, int sliceCount) {
    var values = new HashMap<Long, Long>();
    for (int index = 0; index < sliceCount; index++) {
      table.forEachInSlice(
          new TableSlice(index, sliceCount),
          row -> assertThat(values.put(row[0], row[2])).isNull());
    }
    return values;
  }

  @Test
  void tableAndItsSnapshotsMatchHashMaps() throws IOException {
    var random = new SplittableRandom(1);
    long[] keys = random.longs(60_000).toArray();
    var table = new CompactTable(3);
    var expected = new HashMap<Long, Long>();
    var expectedBySnapshot = new LinkedHashMap<Snapshot, Map<Long, Long>>();
    for (long value = 1; value <= 300_000; value++) {
      long key = keys[random.nextInt(keys.length)];
      long[] row = table.findRow(key, (int) ~key);
      assertThat(row == null ? null : (Long) row[2]).isEqualTo(expected.get(key));
      if (random.nextInt(3) == 0) {
        table.removeRow(key, (int) ~key);
        expected.remove(key);
      } else {
        table.putRow(key, CompactTable.packKeyLow((int) ~key, -1), value);
        expected.put(key, value);
      }
      if (value % 70_000 == 1) {
        expectedBySnapshot.put(table.createSnapshot(), Map.copyOf(expected));
      }
    }
    assertThat(table.getRowCount()).isEqualTo(expected.size());
    assertThat(listRows(table, 777).equals(expected)).isTrue();

    for (var entry : expectedBySnapshot.entrySet()) {
      var bytes = new ByteArrayOutputStream();
      entry.getKey().writeTo(new DataOutputStream(bytes));
      var loaded = new CompactTable(3);
      loaded.readSnapshot(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
      assertThat(listRows(loaded, 3).equals(entry.getValue())).isTrue();
    }
  }
}
