package com.vadelma.vault.storage;

import static com.vadelma.vault.storage.StorageFixture.listAllSlots;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.SlotList;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.security.SecureRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoundTripTest {
  @ParameterizedTest(name = "{0} nodes, values of {1} bytes")
  @CsvSource({"3, 1008", "3, 32", "5, 1008", "5, 32", "7, 1008", "7, 32"})
  void everySlotSurvivesTheLossOfAnyTwoNodes(int nodeCount, int valueBytes) {
    var fixture = new StorageFixture(nodeCount);
    StoredArray array = fixture.addArray(fixture.planArray(1, 4160, valueBytes));
    assertThat(array.layout().incompleteColumns()).isZero();
    assertThat(fixture.readSlots(listAllSlots(array), Priority.BULK)).isEmpty();

    int columnCount = array.layout().nodeIds().size();
    for (int first = 0; first < columnCount; first++) {
      for (int second = first; second < columnCount; second++) {
        fixture.getNode(array, first).setLink(Link.REFUSING);
        fixture.getNode(array, second).setLink(Link.SILENT);
        assertThat(fixture.readSlots(fixture.drawSlots(1, 200), Priority.INTERACTIVE)).isEmpty();
        assertThat(fixture.readSlots(listAllSlots(array), Priority.BULK)).isEmpty();
        fixture.listNodes(1).forEach(node -> node.setLink(Link.UP));
        fixture.advanceMillis(6000);
      }
    }
    assertThat(fixture.badShareNodes).isEmpty();
  }

  @Test
  void oneReadSpansLayoutsValueLengthsGenerationsAndKeyGroups() {
    var fixture = new StorageFixture(7);
    StoredArray first = fixture.addArray(0, 128);
    fixture.getNode(first, 1).setLink(Link.REFUSING);
    fixture.advanceMillis(2000);
    assertThat(fixture.addArray(0, 128).layout()).isNotEqualTo(first.layout());
    fixture.addArray(fixture.planArray(0, 128, StoredArray.SEED_BYTES));
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    fixture.addArray(0, 128);
    fixture.nextCounter += 1 << 20;
    fixture.addArray(0, 128);

    assertThat(fixture.readSlots(fixture.drawSlots(0, 2000), Priority.INTERACTIVE)).isEmpty();
  }

  @Test
  void emptyReadCompletesInALaterTask() {
    var fixture = new StorageFixture(3);
    var read = fixture.startRead(new SlotList(0), Priority.INTERACTIVE);
    assertThat(read.isComplete()).isFalse();
    fixture.runUntil(read::isComplete);
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {3, 7})
  void logBatchIsOneItemAndSurvivesTheLossOfTwoCopies(int nodeCount) {
    var fixture = new StorageFixture(nodeCount);
    LogExtent extent = fixture.openLog(2);
    int[] cellCounts = {8, 512, 10, 33, 512, 512, 512, 20, 512};
    int firstCell = 0;
    for (int cellCount : cellCounts) {
      assertThat(fixture.storage.isDurable(fixture.writeLogBatch(extent, firstCell, cellCount)))
          .isTrue();
      firstCell += cellCount;
    }
    var nodes = extent.layouts().get(2).nodeIds().stream().map(fixture.providers::getNode).toList();
    assertThat(nodes).hasSize(3);
    assertThat(nodes.getFirst().listItems()).hasSameSizeAs(cellCounts);

    assertThat(fixture.readLogBatches(extent, cellCounts)).isEmpty();
    nodes.get(0).setForgedItems(_ -> true);
    nodes.get(1).setLink(Link.SILENT);
    assertThat(fixture.readLogBatches(extent, cellCounts)).isEmpty();

    nodes.get(1).restart(false);
    var secondBatch = nodes.get(2).listItems().get(1);
    nodes.get(2).setMissingItems(secondBatch::equals);
    assertThat(fixture.readLogBatches(extent, cellCounts)).hasSize(512).startsWith(8).endsWith(519);
  }
}
