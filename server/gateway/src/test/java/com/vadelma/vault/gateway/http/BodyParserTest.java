package com.vadelma.vault.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.routing.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class BodyParserTest {
  @Test
  void onlySmallBodiesAreParsedOnTheEventLoop() {
    var loopTasks = new ArrayDeque<Runnable>();
    var workerTasks = new ArrayDeque<Runnable>();
    var parser = new BodyParser(loopTasks::add, workerTasks::add);
    var events = new ArrayList<Object>();
    parser.parseBody(
        MemoryBudget.MAX_SMALL_BYTES + 1,
        () -> events.add("large"),
        _ -> events.add("answered"),
        events::add);
    parser.parseBody(MemoryBudget.MAX_SMALL_BYTES, () -> "small", events::add, events::add);
    workerTasks.remove().run();
    assertThat(events).containsExactly("small", "large");
    loopTasks.remove().run();
    assertThat(events).containsExactly("small", "large", "answered");
  }
}
