package com.vadelma.vault.storage;

import static com.vadelma.vault.storage.StorageFixture.listAllSlots;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.StorageFixture.Read;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ExtentKeys;
import com.vadelma.vault.storage.arrays.SlotList;
import com.vadelma.vault.storage.memory.VirtualScheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoundReaderTest {
  private final StorageFixture fixture = new StorageFixture(7);
  private final StoredArray array = fixture.addArray(0, 256);

  private Read startRead(SlotList slots) {
    var read = new Read(slots);
    fixture
        .storage
        .getRoundReader()
        .readSlots(0, () -> slots, ArrayStore.Priority.INTERACTIVE, read, read);
    return read;
  }

  private SlotList listFirstSlot() {
    var slots = new SlotList(1);
    slots.addSlot(array, 0);
    return slots;
  }

  @Test
  void getsLeaveFromTheReadThreadAndCallbacksRunOnTheLeaders() {
    var readScheduler = new VirtualScheduler();
    fixture.storage.stop();
    fixture.storage =
        new ShardStorage(
            fixture.createEnvironment(),
            new ReadThread(readScheduler, fixture.providers),
            fixture,
            null);

    Read read = startRead(listAllSlots(array));
    fixture.advanceMillis(1);
    assertThat(fixture.listRequests(Request.GetSlots.class)).isEmpty();

    readScheduler.advanceTime(Duration.ZERO);
    fixture.advanceMillis(1);
    readScheduler.advanceTime(Duration.ZERO);
    assertThat(fixture.listRequests(Request.GetSlots.class)).hasSize(4);
    assertThat(read.deliveredIndexes.isEmpty()).isTrue();

    fixture.advanceMillis(0);
    assertThat(read.badIndexes).isEmpty();
  }

  @Test
  void sinkReceivesNoValueOfABadSlot() {
    StoredArray deleted = fixture.addArray(0, 64);
    fixture.listNodes(0).forEach(node -> node.deleteExtent(findExtent(deleted)));
    SlotList slots = listFirstSlot();
    slots.addSlot(deleted, 3);
    slots.addSlot(array, 200);

    Read read = startRead(slots);
    fixture.runUntil(read::isComplete);

    assertThat(read.badIndexes).containsExactly(1);
  }

  private Label findExtent(StoredArray stored) {
    return new ExtentKeys(fixture.createEnvironment())
        .computeExtentLabel(0, stored.name().epoch(), stored.name().counter());
  }

  @Test
  void leaderProbesANodeWhoseRestartOnlyAGetHasSeen() {
    fixture.runUntil(startRead(listFirstSlot())::isComplete);
    fixture.getNode(array, 0).restart(true);
    fixture.requests.clear();

    startRead(listFirstSlot());
    fixture.advanceMillis(2);

    assertThat(fixture.listRequests(Request.Probe.class))
        .extracting(StorageFixture.SentRequest::nodeId)
        .contains(array.layout().nodeIds().getFirst());
  }

  @Test
  void pieceThatTheLeadersListingLacksIsRebuiltAtOnce() {
    fixture.getNode(array, 0).restart(false);
    fixture.restartLeader();
    fixture.advanceMillis(10);

    Read read = startRead(listFirstSlot());

    assertThat(fixture.runUntil(read::isComplete)).as("one round trip, in ms").isEqualTo(0.5);
    assertThat(read.badIndexes).isEmpty();
    assertThat(fixture.badShareNodes).isEmpty();
  }

  @Test
  void stoppedStorageSendsNoGet() {
    Read read = startRead(listFirstSlot());
    fixture.storage.stop();
    fixture.advanceMillis(100);

    assertThat(fixture.listRequests(Request.GetSlots.class)).isEmpty();
    assertThat(read.isComplete()).isFalse();
  }
}
