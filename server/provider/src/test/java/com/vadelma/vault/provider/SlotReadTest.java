package com.vadelma.vault.provider;

import static com.vadelma.vault.provider.TestNode.createLabel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Request.Put.Stream;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.protocol.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Masked gets, and the large items and streams that come with them. */
class SlotReadTest {
  private static final int SLOT_BYTES = 1024;
  private static final int SLOT_COUNT = Request.GetSlots.SLOTS_PER_ITEM;
  private static final int ALL_SLOTS = (1 << SLOT_COUNT) - 1;
  private static final int SEGMENT_BYTES = 1 << 20;

  private final Random random = new Random(11);
  private final Map<Label, byte[]> expectedItems = new HashMap<>();
  private TestNode node = new TestNode(TestNode.createSettings(SEGMENT_BYTES, Long.MAX_VALUE));

  @Test
  void replyHasTheSelectedSlotsInOrderAndZerosForMissingItems() {
    Label absent = new Label(1, 0);
    Label present = new Label(-1, 0);
    node.call(
        new Request.Put(0, createLabel(random), List.of(present), new byte[] {1, 2, 3, 4, 5, 6}));

    var reply = (Response.Slots) node.call(createGet(List.of(absent, present), () -> 0b101, 2));

    assertThat(reply.missingItems().stream()).containsExactly(0);
    assertThat(reply.slots().array()).containsExactly(0, 0, 0, 0, 1, 2, 5, 6);
  }

  @ParameterizedTest
  @CsvSource({"INTERACTIVE, 1024", "BULK, 1024", "INTERACTIVE, 48", "BULK, 48", "BULK, 4096"})
  void randomGetsMatchTheStoredItems(TrafficClass trafficClass, int slotBytes) {
    for (int count = 0; count < 12; count++) {
      // Some items lack their last slots.
      int itemBytes = slotBytes * (random.nextInt(4) == 0 ? random.nextInt(1, 16) : SLOT_COUNT);
      storeItems(Stream.values()[count % Stream.values().length], random.nextInt(1, 20), itemBytes);
    }
    for (int count = 0; count < 100; count++) {
      double fraction = random.nextDouble();
      var labels = new ArrayList<>(List.of(createLabel(random)));
      expectedItems.keySet().stream()
          .filter(_ -> random.nextDouble() < fraction)
          .limit(120)
          .forEach(labels::add);
      IntSupplier masks =
          () ->
              random.nextBoolean()
                  ? 1 << random.nextInt(SLOT_COUNT)
                  : random.nextInt(ALL_SLOTS) + 1;
      checkGet(TestNode.createSlotsGet(labels, masks, slotBytes, trafficClass));
    }
  }

  @Test
  void roundReadsOnlyItsSlotsAndBulkGetOfAnArrayTakesFewReads() {
    Request.Put put = storeItems(Stream.DATA, 60, SLOT_COUNT * SLOT_BYTES);
    long startBytes = node.disk.getReadBytes();

    checkGet(createGet(put.labels(), () -> 1 << random.nextInt(SLOT_COUNT), SLOT_BYTES));
    assertThat(node.disk.getReadBytes() - startBytes).isEqualTo(60 * SLOT_BYTES);

    long startCount = node.disk.getReadCount();
    checkGet(TestNode.createSlotsGet(put.labels(), () -> 0x5555, SLOT_BYTES, TrafficClass.BULK));
    assertThat(node.disk.getReadCount() - startCount).isEqualTo(4);
  }

  @Test
  void itemThatMovesDuringAGetIsReadFromItsNewLocation() throws IOException {
    Request.Put survivor = storeItems(Stream.DATA, 4, SLOT_COUNT * SLOT_BYTES);
    Request.Put filler = storeItems(Stream.DATA, 70, SLOT_COUNT * SLOT_BYTES);
    node.deleteExtent(filler.extent());
    Request.GetSlots get = createGet(survivor.labels(), () -> 1 << 4, SLOT_BYTES);

    node.stallReaders();
    var reply = node.submit(get);
    node.advanceTime(TestNode.ERASURE_TIMEOUT);
    assertThat(node.disk.listFiles()).as("the compacted file is erased").doesNotContain(1L);
    assertThat(reply).isNotDone();
    node.resumeReaders();

    checkReply(get, reply.join());
  }

  @Test
  void itemThatIsErasedDuringAGetIsMissing() {
    Request.Put put = storeItems(Stream.DATA, 4, SLOT_COUNT * SLOT_BYTES);
    node.stallReaders();
    var reply = node.submit(createGet(put.labels(), () -> 1 << 4, SLOT_BYTES));
    node.deleteExtent(put.extent());
    node.advanceTime(TestNode.ERASURE_TIMEOUT);
    node.resumeReaders();

    assertThat(((Response.Slots) reply.join()).missingItems().cardinality()).isEqualTo(4);
  }

  @Test
  void bulkGetsBeyondTheQueueLimitAreRejectedAndRoundsAreNot() {
    Request.Put put = storeItems(Stream.DATA, 64, SLOT_COUNT * SLOT_BYTES);
    Request.GetSlots get =
        TestNode.createSlotsGet(put.labels(), () -> ALL_SLOTS, SLOT_BYTES, TrafficClass.BULK);
    // Its first range starts in a block that the MemoryDisk counts as uncached.
    Request.GetSlots uncachedGet =
        TestNode.createSlotsGet(put.labels(), () -> ALL_SLOTS - 15, SLOT_BYTES, TrafficClass.BULK);
    node.stallReaders();
    int acceptedCount = GetHandler.MAX_PENDING_SLOT_BYTES / uncachedGet.countSelectedBytes();
    for (int count = 0; count < acceptedCount; count++) {
      assertThat(node.submit(uncachedGet)).isNotDone();
    }

    assertThat(((Response.Rejected) node.call(get)).reason()).contains("read queue is full");
    checkGet(createGet(put.labels().subList(0, 8), () -> 1, SLOT_BYTES));
    node.resumeReaders();
    checkGet(get);
  }

  @ParameterizedTest
  @EnumSource
  void badSectorCostsOnlyItsItemAndShowsInTheListing(TrafficClass trafficClass) {
    Request.Put put = storeItems(Stream.DATA, 10, SLOT_COUNT * SLOT_BYTES);
    node.disk.addBadSector(1, 3 * SLOT_COUNT * SLOT_BYTES + 8000);
    expectedItems.remove(put.labels().get(3));

    checkGet(TestNode.createSlotsGet(put.labels(), () -> ALL_SLOTS, SLOT_BYTES, trafficClass));
    assertThat(node.countListedShares()).isEqualTo(9);
  }

  @Test
  void corruptSlotIsServedUntilTheScrubDropsItsItem() throws IOException {
    Request.Put put = storeItems(Stream.PADS, 2, SLOT_COUNT * SLOT_BYTES);
    Request.GetSlots get = createGet(put.labels(), () -> 1, SLOT_BYTES);
    node.corruptByte(1, ChunkFormat.computeHeaderBytes(2));
    expectedItems.get(put.labels().getFirst())[0] ^= -1;
    checkGet(get);

    node.advanceTime(Duration.ofSeconds(10));

    expectedItems.remove(put.labels().getFirst());
    checkGet(get);
  }

  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 1 << 20, 4 << 20})
  void largeItemsSurviveTornCommitsAndAreErasedAtAnySegmentSize(int segmentBytes)
      throws IOException {
    node = new TestNode(TestNode.createSettings(segmentBytes, Long.MAX_VALUE));
    var puts = new ArrayList<Request.Put>();
    for (int count = 0; count < 24; count++) {
      int itemBytes = WireFormat.MAX_SHARE_BYTES >> random.nextInt(4);
      puts.add(storeItems(random.nextInt(4) == 0 ? Stream.DATA : Stream.LOG, 1, itemBytes));
      if (count % 6 == 5) {
        crashDuringCommit(createPut(Stream.LOG, 1, WireFormat.MAX_SHARE_BYTES));
      }
    }
    assertThat(puts).map(node::countServedShares).containsOnly(1);

    Request.Put survivor = puts.remove(5);
    puts.forEach(put -> node.deleteExtent(put.extent()));
    node.advanceTime(TestNode.ERASURE_TIMEOUT);

    for (Request.Put put : puts) {
      assertThat(node.hasBytesOnDisk(put)).isFalse();
    }
    checkGet(createGet(survivor.labels(), () -> ALL_SLOTS, SLOT_BYTES));
  }

  /** The lifetimes have the proportions of a full shard's to the default erasure timeout. */
  @Test
  void arraysOfEachLifetimeAreNeitherCopiedNorZeroed() {
    assertThat(measureWriteAmplification(Stream.PADS)).isLessThan(1.05);
    assertThat(measureWriteAmplification(Stream.DATA)).isGreaterThan(1.15);
  }

  private double measureWriteAmplification(Stream padStream) {
    node = new TestNode(TestNode.createSettings(4 * SEGMENT_BYTES, Long.MAX_VALUE));
    List<Stream> streams = List.of(Stream.LOG_PADS, Stream.DATA, padStream);
    List<Integer> lifetimeSteps = List.of(20, 86, 360);
    var extents = new ArrayList<Label>();
    long receivedBytes = 0;
    long warmUpWrittenBytes = 0;
    for (int step = 0; step < 1000; step++) {
      if (step == 500) {
        receivedBytes = 0;
        warmUpWrittenBytes = node.disk.getWrittenBytes();
      }
      for (int index = 0; index < streams.size(); index++) {
        Request.Put put = createPut(streams.get(index), 8, SLOT_COUNT * SLOT_BYTES);
        node.call(put);
        extents.add(put.extent());
        receivedBytes += put.shares().length;
        if (step >= lifetimeSteps.get(index)) {
          node.deleteExtent(
              extents.get((step - lifetimeSteps.get(index)) * streams.size() + index));
        }
      }
      node.advanceTime(Duration.ofMillis(500));
    }
    return (double) (node.disk.getWrittenBytes() - warmUpWrittenBytes) / receivedBytes;
  }

  /** Checks that the torn item is afterwards missing or whole. */
  private void crashDuringCommit(Request.Put put) {
    node.disk.setSyncFailure(true);
    node.submit(put);
    assertThatThrownBy(() -> node.advanceTime(Duration.ofSeconds(1)))
        .isInstanceOf(UncheckedIOException.class);
    node.disk.setSyncFailure(false);
    node.disk.losePower(random);
    node.restart();
    checkGet(createGet(put.labels(), () -> ALL_SLOTS, SLOT_BYTES));
  }

  private Request.Put createPut(Stream stream, int itemCount, int itemBytes) {
    return TestNode.assignStream(
        TestNode.createPut(random, createLabel(random), itemCount, itemBytes), stream);
  }

  private Request.Put storeItems(Stream stream, int itemCount, int itemBytes) {
    Request.Put put = createPut(stream, itemCount, itemBytes);
    assertThat(node.call(put)).isInstanceOf(Response.Done.class);
    for (int index = 0; index < itemCount; index++) {
      expectedItems.put(put.labels().get(index), TestNode.getShare(put, index));
    }
    return put;
  }

  private void checkGet(Request.GetSlots get) {
    checkReply(get, node.call(get));
  }

  private void checkReply(Request.GetSlots get, Response.Reply reply) {
    assertThat(reply).isEqualTo(Response.Slots.selectSlots(reply.state(), get, expectedItems::get));
  }

  private static Request.GetSlots createGet(List<Label> labels, IntSupplier masks, int slotBytes) {
    return TestNode.createSlotsGet(labels, masks, slotBytes, TrafficClass.INTERACTIVE);
  }
}
