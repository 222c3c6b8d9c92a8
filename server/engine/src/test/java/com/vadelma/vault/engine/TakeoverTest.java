package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first requests of a new leader. */
class TakeoverTest {
  private static final int LAST_PROVIDER = 3;

  private final ShardFixture fixture = new ShardFixture(PadFormat.FULL);
  private final SuccessorFixture successor = new SuccessorFixture(fixture);

  @BeforeEach
  void loadShard() {
    fixture.storeRecords(0, 300, 1);
    successor.flushUpdates();
  }

  @Test
  void storeWaitsForTheFirstListingsOfTheLastProvider() {
    fixture.providers.setLatency(
        (node, request) ->
            node.provider() == LAST_PROVIDER && request instanceof Request.ListExtents
                ? Duration.ofMillis(250).toNanos()
                : MemoryProviders.getDefaultLatencyNanos(request));
    successor.swapRoles();
    assertThat(fixture.execute(createFetch(1000))).isInstanceOf(Outcome.NotFound.class);

    assertThat(fixture.execute(createStore(1000, new byte[100])))
        .isInstanceOf(Outcome.Stored.class);
  }

  @Test
  void storeIsRefusedAtOnceAfterTheFirstListingsHaveFailed() {
    fixture.membership.listActiveNodes(LAST_PROVIDER).stream()
        .limit(2)
        .forEach(node -> fixture.providers.getNode(node.id()).setLink(MemoryNode.Link.REFUSING));
    successor.swapRoles();
    fixture.scheduler.advanceTime(Duration.ofMillis(100));
    long startNanos = fixture.scheduler.nanoTime();

    assertThat(fixture.execute(createStore(1000, new byte[100])))
        .isEqualTo(new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE));
    assertThat(fixture.scheduler.nanoTime()).isEqualTo(startNanos);
  }
}
