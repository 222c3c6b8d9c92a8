package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EvictionQueueTest {
  @Test
  void evictsTheOldestConnectionOfTheLargestSource() {
    var random = new Random(1);
    var queue = new EvictionQueue<Integer>();
    var sourceByConnection = new LinkedHashMap<Integer, Integer>();
    for (int step = 0; step < 5000; step++) {
      int choice = random.nextInt(10);
      if (choice < 4 || sourceByConnection.isEmpty()) {
        int source = random.nextInt(6);
        // Odd sources use a new address of their IPv6 network each time.
        String address =
            source % 2 == 0 ? "192.0.2." + source : "2001:db8:0:%d::%d".formatted(source, step);
        queue.add(step, InetAddress.ofLiteral(address));
        sourceByConnection.put(step, source);
      } else if (choice < 7) {
        int connection = step - random.nextInt(20);
        queue.remove(connection);
        sourceByConnection.remove(connection);
      } else {
        var sources = new ArrayList<>(sourceByConnection.values());
        int expected =
            Collections.min(
                sourceByConnection.keySet(),
                Comparator.comparingInt(
                        (Integer each) ->
                            -Collections.frequency(sources, sourceByConnection.get(each)))
                    .thenComparingInt(each -> each));
        assertThat(queue.removeFirst()).isEqualTo(expected);
        sourceByConnection.remove(expected);
      }
      assertThat(queue.size()).isEqualTo(sourceByConnection.size());
    }
  }
}
