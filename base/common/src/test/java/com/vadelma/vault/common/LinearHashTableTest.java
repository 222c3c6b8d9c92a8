package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinearHashTableTest {
  private final LinearHashTable<TestNode> table = new LinearHashTable<>();

  private static final class TestNode extends LinearHashTable.Node<TestNode> {
    TestNode(long key) {
      super(key);
    }
  }

  @Test
  void growingTableAgreesWithAMultimap() {
    var random = new SplittableRandom(1);
    var model = new HashMap<Long, List<TestNode>>();
    for (int step = 0; step < 50_000; step++) {
      long key = random.nextLong(10_000);
      List<TestNode> expected = model.computeIfAbsent(key, _ -> new ArrayList<>());
      int earlierBucketCount = table.getBucketCount();
      if (!expected.isEmpty() && random.nextInt(3) == 0) {
        table.removeNode(expected.remove(random.nextInt(expected.size())));
      } else {
        expected.add(new TestNode(key));
        table.addNode(expected.getLast());
      }

      assertThat(listNodes(key)).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(table.getBucketCount() - earlierBucketCount).isBetween(0, 2);
    }
    assertThat(table.size()).isEqualTo(model.values().stream().mapToInt(List::size).sum());
  }

  @ParameterizedTest(name = "keys {0} apart")
  @ValueSource(longs = {1, 4096, 1L << 32})
  void regularKeysSpreadOverTheBuckets(long stride) {
    for (int index = 0; index < 100_000; index++) {
      table.addNode(new TestNode(index * stride));
    }

    for (int bucket = 0; bucket < table.getBucketCount(); bucket++) {
      var nodes = new ArrayList<TestNode>();
      table.forEachInBucket(bucket, nodes::add);
      assertThat(nodes).hasSizeLessThan(16);
    }
  }

  @Test
  void removingAnAbsentNodeThrows() {
    table.addNode(new TestNode(1));

    assertThatIllegalArgumentException().isThrownBy(() -> table.removeNode(new TestNode(1)));
  }

  private List<TestNode> listNodes(long key) {
    var nodes = new ArrayList<TestNode>();
    for (TestNode node = table.findFirst(key); node != null; node = table.findNext(node)) {
      nodes.add(node);
    }
    return nodes;
  }
}
