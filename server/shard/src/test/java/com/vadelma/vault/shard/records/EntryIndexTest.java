package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordTag;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryIndexTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 9, 40})
  void indexAgreesWithAMap(int fragmentCount) {
    var random = new Random(1);
    var index = new EntryIndex();
    var model = new HashMap<List<Integer>, PooledEntry>();
    for (int step = 0; step < 5000; step++) {
      int version = random.nextInt(6);
      int fragmentIndex = random.nextInt(-1, fragmentCount);
      var tag = new RecordTag(1000L * (version % 3), 0);
      List<Integer> key = List.of(version, fragmentIndex);
      assertThat(index.findEntry(tag, version, fragmentIndex)).isSameAs(model.get(key));

      if (model.containsKey(key) && random.nextInt(4) > 0) {
        index.removeEntry(model.remove(key));
      } else {
        var pooled =
            new PooledEntry(
                tag, new PageEntry(new byte[1], version, fragmentIndex, new byte[1]), 0, 0);
        assertThat(index.tryAddEntry(pooled)).isEqualTo(model.putIfAbsent(key, pooled) == null);
      }

      assertThat(index.size()).isEqualTo(model.size());
      assertThat(index.listEntries(tag))
          .containsExactlyInAnyOrderElementsOf(
              model.values().stream().filter(pooled -> pooled.tag.equals(tag)).toList());
    }
  }
}
