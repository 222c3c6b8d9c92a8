package com.vadelma.vault.storage;

import static com.vadelma.vault.storage.StorageFixture.listAllSlots;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Nodes that answer every request, but late. */
class SlowNodeTest {
  private static final List<Integer> USUAL_NODE_IDS = List.of(1, 2, 3, 4, 5, 6);

  private final StorageFixture fixture = new StorageFixture(8);

  private void delayNodes(IntPredicate isDelayed, long delayMillis) {
    fixture.providers.setLatency(
        (node, request) ->
            MemoryProviders.getDefaultLatencyNanos(request)
                + (isDelayed.test(node.id()) ? MILLISECONDS.toNanos(delayMillis) : 0));
  }

  /** Writes arrays for {@code millis}, and returns how many of them used node 2. */
  private int writeArrays(long millis) {
    int count = 0;
    long endNanos = fixture.scheduler.nanoTime() + MILLISECONDS.toNanos(millis);
    while (fixture.scheduler.nanoTime() < endNanos) {
      StoredArray array = fixture.planArray(0, 64, StoredArray.SHARE_BYTES);
      fixture.storage.recordWrite(array, fixture.writeArray(array));
      count += array.layout().nodeIds().contains(2) ? 1 : 0;
      fixture.advanceMillis(100);
    }
    return count;
  }

  private List<Integer> selectNodeIds() {
    return fixture.storage.selectStripeLayout(0).nodeIds();
  }

  @Test
  void slowNodesAreReplacedUntilTheyRecover() {
    delayNodes(id -> id == 2 || id == 5, 100);
    writeArrays(2000);
    assertThat(selectNodeIds()).containsExactly(1, 7, 3, 4, 8, 6);
    assertThat(fixture.storage.selectCopyLayout(0).nodeIds()).doesNotContain(2, 5);

    delayNodes(_ -> false, 0);
    writeArrays(32_000);
    assertThat(selectNodeIds()).isEqualTo(USUAL_NODE_IDS);
  }

  @Test
  void nodeThatStaysSlowGetsOneArrayAfterEachBackoff() {
    delayNodes(id -> id == 2, 100);
    writeArrays(2000);

    // The backoffs are 30, 60 and 120 s.
    assertThat(writeArrays(240_000)).isEqualTo(3);
  }

  @Test
  void oneColumnThatWasTooSlowToCompleteSuffices() {
    delayNodes(id -> id == 2, 900);
    writeArrays(1);
    // Its write probe succeeds.
    delayNodes(_ -> false, 0);
    fixture.advanceMillis(3000);

    assertThat(selectNodeIds()).containsExactly(1, 7, 3, 4, 5, 6);
  }

  @Test
  void pausesAndALoadOnAllNodesChangeNoLayout() {
    for (int pause = 0; pause < 10; pause++) {
      fixture.providers.getNode(2).pauseUntil(fixture.scheduler.nanoTime() + 200_000_000);
      writeArrays(1000);
      assertThat(selectNodeIds()).isEqualTo(USUAL_NODE_IDS);
    }
    delayNodes(_ -> true, 300);
    writeArrays(5000);
    assertThat(selectNodeIds()).isEqualTo(USUAL_NODE_IDS);
  }

  @Test
  void slowNodeIsPreferredToOneWithoutSpace() {
    fixture.providers.getNode(7).setLowOnSpace(true);
    fixture.providers.getNode(8).setLowOnSpace(true);
    fixture.advanceMillis(3000);
    delayNodes(id -> id == 2, 100);
    writeArrays(3000);
    assertThat(selectNodeIds()).isEqualTo(USUAL_NODE_IDS);
  }

  private StoredArray createBacklogAtFirstNode() {
    StoredArray array = fixture.addArray(0, 64);
    fixture.measureRound(listAllSlots(array));
    delayNodes(id -> id == 1, 500);
    fixture.requests.clear();
    for (int round = 0; round < 50; round++) {
      assertThat(fixture.measureRound(listAllSlots(array))).isLessThan(5);
      fixture.advanceMillis(5);
    }
    return array;
  }

  private long countGetsOfFirstNode() {
    return fixture.listRequests(Request.GetSlots.class).stream()
        .filter(sent -> sent.nodeId() == 1)
        .count();
  }

  @Test
  void lateNodeHasAtMostFourUnansweredGets() {
    StoredArray array = createBacklogAtFirstNode();
    assertThat(countGetsOfFirstNode()).isEqualTo(4);

    delayNodes(_ -> false, 0);
    fixture.advanceMillis(500);
    fixture.requests.clear();
    fixture.measureRound(listAllSlots(array));
    assertThat(countGetsOfFirstNode()).isOne();
    assertThat(fixture.listRequests(Request.GetSlots.class)).hasSize(4);
  }

  @Test
  void backloggedNodeIsAskedWhenTheOthersCannotReplaceIt() {
    StoredArray array = createBacklogAtFirstNode();
    fixture.getNode(array, 4).setLink(Link.REFUSING);
    fixture.getNode(array, 5).restart(false);

    assertThat(fixture.readSlots(listAllSlots(array), Priority.INTERACTIVE)).isEmpty();
  }
}
