package com.vadelma.vault.migration.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.TableSlice;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class TableSliceTest {
  @Test
  void eachRowIsInOneSliceThatDoesNotDependOnTheTableSize() {
    for (int seed = 0; seed < 40; seed++) {
      var random = new SplittableRandom(seed);
      int sliceCount = 1 + random.nextInt(1 << random.nextInt(13));
      var table = new CompactTable();
      addRows(table, random);
      Map<CompactTable.Row, Integer> sliceIndexes = collectSliceIndexes(table, sliceCount);
      addRows(table, random);

      Map<CompactTable.Row, Integer> laterIndexes = collectSliceIndexes(table, sliceCount);
      sliceIndexes.forEach((row, index) -> assertThat(laterIndexes.get(row)).isEqualTo(index));
    }
  }

  private static void addRows(CompactTable table, RandomGenerator random) {
    for (int count = random.nextInt(1 << random.nextInt(15)); count > 0; count--) {
      table.put(new CompactTable.Row(random.nextLong(), random.nextInt(), 0, 1, 0));
    }
  }

  private static Map<CompactTable.Row, Integer> collectSliceIndexes(
      CompactTable table, int sliceCount) {
    var sliceIndexes = new HashMap<CompactTable.Row, Integer>();
    for (int index = 0; index < sliceCount; index++) {
      var slice = new TableSlice(index, sliceCount);
      table.forEachInSlice(slice, row -> assertThat(sliceIndexes.put(row, slice.index())).isNull());
    }
    assertThat(sliceIndexes).hasSize((int) table.size());
    return sliceIndexes;
  }
}
