package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs a shard twice from the same generator state, as after the restore of a memory image, with a
 * different store in each run. It compares what providers receive under equal labels.
 */
class MemoryImageTest {
  private static final int SLOT_BYTES = 1024;

  /** Independent keystreams agree in 1 of 256 bytes. The shortest unit is a header of 93. */
  private static final double MAX_EQUAL_BYTE_FRACTION = 1.0 / 12;

  private record Item(Request.Put.Stream stream, byte[] bytes) {}

  @Test
  void equalGeneratorStateRepeatsNoKeystream() {
    Map<Label, Item> firstItems = runStore(1, new byte[40]);
    Map<Label, Item> secondItems = runStore(2, new byte[2]);

    for (Request.Put.Stream stream :
        List.of(Request.Put.Stream.LOG, Request.Put.Stream.LOW_LEVELS, Request.Put.Stream.BACKUP)) {
      var fractions = new ArrayList<Double>();
      firstItems.forEach(
          (label, item) -> {
            if (item.stream() == stream) {
              byte[] other = secondItems.getOrDefault(label, item).bytes();

              addEqualByteFractions(item.bytes(), other, fractions);
            }
          });
      assertThat(fractions)
          .as("the equal bytes of differing slots of stream %s", stream)
          .isNotEmpty()
          .allMatch(fraction -> fraction < MAX_EQUAL_BYTE_FRACTION);
    }
  }

  /** Counts slots from the end, since an item of the backup starts with a header. */
  private static void addEqualByteFractions(byte[] first, byte[] second, List<Double> fractions) {
    int length = Math.min(first.length, second.length);
    for (int end = length; end > 0; end -= SLOT_BYTES) {
      int start = Math.max(0, end - SLOT_BYTES);
      long equalCount =
          IntStream.range(start, end).filter(index -> first[index] == second[index]).count();
      if (equalCount < end - start) {
        fractions.add((double) equalCount / (end - start));
      }
    }
  }

  private static Map<Label, Item> runStore(int id, byte[] body) {
    var fixture = new ShardFixture(PadFormat.SEED);
    var items = new HashMap<Label, Item>();
    fixture.providers.setRequestListener(
        (node, request) -> {
          if (request instanceof Request.Put put) {
            int itemBytes = put.shares().length / put.labels().size();
            for (int index = 0; index < put.labels().size(); index++) {
              byte[] bytes =
                  Arrays.copyOfRange(put.shares(), index * itemBytes, (index + 1) * itemBytes);
              items.put(put.labels().get(index), new Item(put.stream(), bytes));
            }
          }
        });
    fixture.execute(createStore(id, body));
    fixture.runUntil(() -> fixture.shard.getDirectory().getWindowStart() > 100);
    return items;
  }
}
