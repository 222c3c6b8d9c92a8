package com.vadelma.vault.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ProbeTest {
  private final StorageFixture fixture = new StorageFixture(7);

  private double measureBarrier() {
    long ticket = ++fixture.ticket;
    fixture.storage.probeProviders();
    return fixture.runUntil(() -> Arrays.stream(fixture.repliedTickets).allMatch(t -> t == ticket));
  }

  @Test
  void barrierTakesOneProbePerProvider() {
    assertThat(measureBarrier()).isEqualTo(0.5);
    fixture.advanceMillis(100);
    assertThat(fixture.listRequests(Request.Probe.class)).hasSize(4);
  }

  @Test
  void usualLatencyAboveTheMinimumDelayCausesNoHedge() {
    for (int count = 0; count < 40; count++) {
      fixture.requests.clear();
      long endNanos = fixture.scheduler.nanoTime() + 8_000_000;
      fixture.listNodes(0).forEach(node -> node.pauseUntil(endNanos));
      measureBarrier();
    }
    assertThat(fixture.listRequests(Request.Probe.class)).hasSize(4);
  }

  @Test
  void replyCarriesTheTicketFromWhenItsRequestWasSent() {
    fixture.ticket = 1;
    fixture.storage.probeProviders();
    fixture.ticket = 2;
    fixture.advanceMillis(1);
    assertThat(fixture.repliedTickets).containsOnly(1);
  }

  @Test
  void pausedNodeIsHedgedAndThenAvoided() {
    fixture.providers.getNode(1).pauseUntil(fixture.scheduler.nanoTime() + 200_000_000);
    assertThat(measureBarrier()).isLessThan(6);
    fixture.advanceMillis(30);
    assertThat(measureBarrier()).isEqualTo(0.5);
  }

  @Test
  void lastLiveNodeIsFound() {
    fixture.listNodes(0).subList(0, 6).forEach(node -> node.setLink(Link.SILENT));
    assertThat(measureBarrier()).isLessThan(60);
  }

  @Test
  void contactAfterARestartWaitsForTheIncarnationsOfThePeers() {
    WriteReceipt pads = fixture.writeArray(fixture.planArray(0, 64, StoredArray.SEED_BYTES));
    fixture.listNodes(0).forEach(node -> node.restart(false));
    assertThat(measureBarrier()).isLessThan(2);
    assertThat(fixture.storage.isDurable(pads)).isFalse();
  }

  @Test
  void falseRestartsAndASilentPeerDelayOnlyOneBarrier() {
    MemoryNode node = fixture.providers.getNode(1);
    fixture.providers.getNode(7).setLink(Link.SILENT);
    node.restart(true);
    assertThat(measureBarrier()).isLessThan(101);
    node.restart(true);
    assertThat(measureBarrier()).isEqualTo(0.5);
  }

  @Test
  void outageAndItsEndAreNoticed() {
    fixture.listNodes(2).forEach(node -> node.setLink(Link.SILENT));
    fixture.storage.probeProviders();
    fixture.advanceMillis(1300);
    assertThat(fixture.storage.getUnreachableProviders()).containsExactly(2);
    assertThat(fixture.storage.getUnwritableProviders()).isEmpty();
    assertThat(fixture.storage.isWritable()).isFalse();

    fixture.listNodes(2).forEach(node -> node.restart(true));
    assertThat(fixture.runUntil(fixture.storage::isWritable)).isLessThan(1500);
  }

  @Test
  void nodeThatFailsAJobsPutsTakesNoArrayUntilItStoresAProbe() {
    ArrayStore workerStore = ShardStorage.createArrayStore(fixture.createEnvironment());
    MemoryNode node = fixture.providers.getNode(1);
    node.setRejectedRequests(request -> request instanceof Request.Put);
    StoredArray array = fixture.planArray(0, 64, StoredArray.SHARE_BYTES);
    var write = fixture.startWrite(workerStore, array);
    fixture.runUntil(() -> write.isComplete);
    fixture.storage.recordWrite(array, write.receipt);
    fixture.advanceMillis(10_000);
    assertThat(fixture.storage.selectStripeLayout(0).nodeIds()).doesNotContain(1);
    assertThat(fixture.storage.listNodes().getFirst().rejectsWrites()).isTrue();

    node.setRejectedRequests(_ -> false);
    fixture.advanceMillis(1100);
    assertThat(fixture.storage.selectStripeLayout(0)).isEqualTo(array.layout());
    assertThat(node.listExtents()).as("the probe is deleted").isEmpty();
  }

  @Test
  void providerThatStoresOnlyProbesSpendsABudgetAndWritesResumeWithinAMinute() {
    int arraySlots = 8 << 10;
    int attemptCount = 0;
    for (int tick = 0; tick < 6000; tick++) {
      if (fixture.storage.selectStripeLayout(0) != null) {
        fixture.storage.recordWrite(
            fixture.planArray(0, arraySlots, StoredArray.SHARE_BYTES), null);
        attemptCount++;
      }
      fixture.requests.clear();
      fixture.advanceMillis(100);
    }
    // The budget holds 8 such arrays, and each suspension but the first five lasts 32 s.
    assertThat(attemptCount).isBetween(20, 35);
    assertThat(fixture.storage.selectStripeLayout(1)).isNotNull();

    fixture.runUntil(fixture.storage::isWritable);
    for (int count = 0; count < 20; count++) {
      StoredArray array = fixture.planArray(0, arraySlots, StoredArray.SHARE_BYTES);
      fixture.storage.recordWrite(array, new WriteReceipt(0, array.layout(), new long[6], 0));
      assertThat(fixture.storage.isWritable()).isTrue();
    }
    fixture.storage.recordWrite(fixture.planArray(0, arraySlots, StoredArray.SHARE_BYTES), null);
    assertThat(fixture.storage.isWritable()).as("durable writes have earned a retry").isTrue();
  }

  @Test
  void idleShardWritesNothing() {
    fixture.advanceMillis(60_000);
    assertThat(fixture.requests)
        .allMatch(
            sent ->
                sent.request() instanceof Request.Probe
                    || sent.request() instanceof Request.ListExtents);
  }
}
