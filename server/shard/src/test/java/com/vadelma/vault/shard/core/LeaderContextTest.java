package com.vadelma.vault.shard.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.ShardFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderContextTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final LeaderContext context = fixture.createContext();
  private final List<Integer> handledEvents = new ArrayList<>();

  LeaderContextTest() throws Exception {}

  @Test
  void batchedEventsRunInOrderAndInBoundedTasks() {
    var countsAfterTasks = new ArrayList<Integer>();
    context.setAfterEvent(() -> countsAfterTasks.add(handledEvents.size()));
    List<Integer> events = IntStream.range(0, 40).boxed().toList();

    events.forEach(event -> context.executeInBatch(() -> handledEvents.add(event)));
    fixture.runFor(Duration.ofMillis(1));

    assertThat(handledEvents).isEqualTo(events);
    assertThat(countsAfterTasks).containsExactly(16, 32, 40);
  }

  @Test
  void restOfABatchIsDroppedOnceTheLeaderStops() {
    context.executeInBatch(() -> handledEvents.add(1));
    context.executeInBatch(context::deactivate);
    context.executeInBatch(() -> handledEvents.add(2));
    fixture.runFor(Duration.ofMillis(1));

    assertThat(handledEvents).containsExactly(1);
  }
}
