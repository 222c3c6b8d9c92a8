package com.vadelma.vault.provider;

import static com.vadelma.vault.provider.TestNode.ERASURE_TIMEOUT;
import static com.vadelma.vault.provider.TestNode.SEGMENT_BYTES;
import static com.vadelma.vault.provider.TestNode.createLabel;
import static com.vadelma.vault.provider.TestNode.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpaceReclamationTest {
  private final Random random = new Random(2);

  /** Low percentages exercise zeroing in place, high ones compaction and unlinking. */
  @ParameterizedTest
  @ValueSource(ints = {10, 50, 90, 100})
  void idleNodeErasesDeletedSharesInTime(int deletedPercent) throws IOException {
    var node = new TestNode(TestNode.SETTINGS);
    var kept = new ArrayList<Request.Put>();
    var deleted = new ArrayList<Request.Put>();
    for (int count = 0; count < 60; count++) {
      Request.Put put = createPut(random, createLabel(random), 10);
      node.call(put);
      (random.nextInt(100) < deletedPercent ? deleted : kept).add(put);
    }
    deleted.forEach(put -> node.deleteExtent(put.extent()));
    assertThat(node.hasBytesOnDisk(deleted.getFirst())).isTrue();
    // Recycles a free file, if there is one, and overwrites only its first block.
    kept.add(createPut(random, createLabel(random), 70));
    node.call(kept.getLast());
    node.advanceTime(ERASURE_TIMEOUT);
    node.disk.losePower(random);
    for (Request.Put put : deleted) {
      assertThat(node.hasBytesOnDisk(put)).isFalse();
    }
    node.restart();
    assertThat(node.listExtents()).hasSize(kept.size());
    kept.forEach(put -> assertThat(node.countServedShares(put)).isEqualTo(put.labels().size()));
  }

  @Test
  void steadyLoadWithStragglersHasBoundedSizeAndLittleWriteAmplification() {
    int segmentBytes = 1 << 20;
    long receivedBytes = 0;
    var node = new TestNode(TestNode.createSettings(segmentBytes, Long.MAX_VALUE));
    var puts = new ArrayList<Label>();
    var stragglers = new ArrayList<Request.Put>();
    int putCount = 3000;
    for (int index = 0; index < putCount; index++) {
      Request.Put put = createPut(random, createLabel(random), 9 + random.nextInt(25), 4608);
      receivedBytes += put.shares().length;
      node.call(put);
      if (index % 200 == 0) {
        stragglers.add(put);
      } else {
        puts.add(put.extent());
      }
      if (puts.size() > 100) {
        node.deleteExtent(puts.remove(random.nextInt(5)));
      }
      node.advanceTime(Duration.ofMillis(50));
    }
    long liveBytes = 4608L * node.countListedShares();
    assertThat(node.disk.getWrittenBytes()).isLessThan((long) (1.05 * receivedBytes));
    assertThat(node.disk.getUsedBytes()).isLessThan(2 * liveBytes + 6 * segmentBytes);
    stragglers.forEach(
        put -> assertThat(node.countServedShares(put)).isEqualTo(put.labels().size()));
  }

  @Test
  void filesOfAPeakAreUnlinkedUnderContinuedLoad() {
    var node = new TestNode(TestNode.SETTINGS);
    var extents = new ArrayList<Label>();
    long peakBytes = 0;
    for (int index = 0; index < 2000; index++) {
      Request.Put put = createPut(random, createLabel(random), 10);
      node.call(put);
      extents.add(put.extent());
      while (extents.size() > (index < 200 ? 200 : 20)) {
        node.deleteExtent(extents.removeFirst());
      }
      node.advanceTime(Duration.ofMillis(25));
      peakBytes = Math.max(peakBytes, node.disk.getUsedBytes());
    }
    assertThat(node.disk.getUsedBytes()).isLessThan(peakBytes / 4);
  }

  @Test
  void storeThatShrinksByFivePercentKeepsItsFiles() throws IOException {
    var node = new TestNode(TestNode.SETTINGS);
    var extents = new ArrayList<Label>();
    var createdFiles = new HashSet<Long>();
    for (int index = 0; index < 3000; index++) {
      Request.Put put = createPut(random, createLabel(random), 10);
      node.call(put);
      extents.add(put.extent());
      while (extents.size() > (index < 1200 ? 1000 : 950)) {
        node.deleteExtent(extents.removeFirst());
      }
      node.advanceTime(Duration.ofMillis(25));
      createdFiles.addAll(node.disk.listFiles());
    }

    assertThat(node.disk.listFiles()).hasSameElementsAs(createdFiles);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fullNodeWarnsThenRejectsThenRecovers(boolean isConfiguredCapacity) {
    long limitBytes = 20L * SEGMENT_BYTES;
    var node =
        new TestNode(
            TestNode.createSettings(
                SEGMENT_BYTES, isConfiguredCapacity ? limitBytes : Long.MAX_VALUE));
    node.disk.setCapacityBytes(isConfiguredCapacity ? Long.MAX_VALUE : limitBytes);
    List<Request.Put> stored = new ArrayList<>();
    int lowSpaceCount = 0;
    while (true) {
      Request.Put put = createPut(random, createLabel(random), 11);
      if (!(node.call(put) instanceof Response.Done done)) {
        break;
      }
      stored.add(put);
      lowSpaceCount += done.state().lowSpace() ? 1 : 0;
    }
    assertThat(lowSpaceCount * 11 * TestNode.SHARE_BYTES).isGreaterThan(4 * SEGMENT_BYTES);
    // Every segment stays half live, so only compaction can free one.
    for (int index = stored.size() - 1; index >= 0; index -= 2) {
      node.deleteExtent(stored.remove(index).extent());
    }
    node.advanceTime(Duration.ofSeconds(5));
    Response.Reply reply = node.call(createPut(random, createLabel(random), 11));
    assertThat(reply).isInstanceOf(Response.Done.class);
    assertThat(node.disk.getUsedBytes()).isLessThanOrEqualTo(limitBytes);
    stored.forEach(put -> assertThat(node.countServedShares(put)).isEqualTo(11));
  }

  @Test
  void largeNodeReportsItsSpareBytesAndIsLowOnlyAboveNinetyPercent() {
    long capacityBytes = 400L * SEGMENT_BYTES;
    var node = new TestNode(TestNode.createSettings(SEGMENT_BYTES, capacityBytes));
    Response.NodeState state = node.call(new Request.Probe()).state();
    while (!state.lowSpace()) {
      assertThat(state.usedBytes() + state.spareBytes())
          .isBetween(capacityBytes * 3 / 4, capacityBytes);
      state = node.call(createPut(random, createLabel(random), 11)).state();
    }
    assertThat(state.spareBytes()).isZero();
    assertThat((double) node.disk.getUsedBytes() / capacityBytes).isBetween(0.92, 0.95);
  }

  /** Dead bytes stay below live bytes, so the idle node compacts nothing. */
  @Test
  void bytesThatCompactionCanFreeAreSpareAndCanBeFilled() {
    long capacityBytes = 400L * SEGMENT_BYTES;
    var node = new TestNode(TestNode.createSettings(SEGMENT_BYTES, capacityBytes));
    var extents = new ArrayList<Label>();
    while (node.disk.getUsedBytes() < 0.7 * capacityBytes) {
      extents.add(createLabel(random));
      node.call(createPut(random, extents.getLast(), 11));
    }
    IntStream.range(0, extents.size())
        .filter(index -> index % 5 < 2)
        .forEach(index -> node.deleteExtent(extents.get(index)));
    node.advanceTime(Duration.ofSeconds(1));

    Response.NodeState state = node.call(new Request.Probe()).state();
    long promisedBytes = state.usedBytes() + state.spareBytes();
    assertThat(promisedBytes).isBetween(capacityBytes * 8 / 10, capacityBytes);
    while (state.usedBytes() < 0.9 * promisedBytes) {
      Response.Reply reply = node.call(createPut(random, createLabel(random), 11));
      assertThat(reply).isInstanceOf(Response.Done.class);
      state = reply.state();
      node.advanceTime(Duration.ofMillis(100));
    }
  }

  @Test
  void writeThatFindsFileSystemFullIsRejectedAndLaterOnesSucceed() {
    var node = new TestNode(TestNode.SETTINGS);
    Request.Put first = createPut(random, createLabel(random), 8);
    Request.Put second = createPut(random, createLabel(random), 8);
    node.call(first);
    node.disk.setCapacityBytes(node.disk.getUsedBytes());
    assertThat(node.call(second)).isInstanceOf(Response.Rejected.class);
    node.advanceTime(Duration.ofSeconds(2));
    assertThat(node.call(new Request.Probe()).state().lowSpace()).isTrue();
    node.disk.setCapacityBytes(Long.MAX_VALUE);
    node.advanceTime(Duration.ofSeconds(2));
    assertThat(node.call(second))
        .isInstanceOf(Response.Done.class)
        .matches(reply -> !reply.state().lowSpace());
    assertThat(node.countServedShares(first) + node.countServedShares(second)).isEqualTo(16);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 50, 90, 100})
  void erasureTokensStayListedUntilTheBytesAreErased(int deletedPercent) throws IOException {
    var node = new TestNode(TestNode.SETTINGS);
    List<Request.Put> deleted =
        storeExtents(node).stream().filter(_ -> random.nextInt(100) < deletedPercent).toList();
    deleted.forEach(put -> node.deleteExtent(put.extent()));
    List<Label> tokens = listErasureTokens(node);
    // Recycles a free file, if there is one, whose remainder keeps deleted shares.
    node.call(createPut(random, createLabel(random), 70));

    int elapsedSeconds = 0;
    while (!Collections.disjoint(tokens, listErasureTokens(node))) {
      assertThat(elapsedSeconds++).isLessThan((int) ERASURE_TIMEOUT.toSeconds());
      node.advanceTime(Duration.ofSeconds(1));
    }
    node.disk.losePower(random);
    for (Request.Put put : deleted) {
      assertThat(node.hasBytesOnDisk(put)).isFalse();
    }
  }

  @Test
  void unwritableSegmentKeepsItsTokenAndBlocksNoOtherErasure() throws IOException {
    var node = new TestNode(TestNode.SETTINGS);
    List<Request.Put> puts = storeExtents(node);
    long fileNumber = node.disk.listFiles().getFirst();
    node.disk.setWriteFailure(fileNumber, true);
    puts.forEach(put -> node.deleteExtent(put.extent()));
    Label token = listErasureTokens(node).getFirst();

    for (int step = 0; step < 600; step++) {
      node.advanceTime(ERASURE_TIMEOUT.dividedBy(600));
      assertThat(listErasureTokens(node)).contains(token);
    }
    assertThat(node.disk.listFiles()).containsExactly(fileNumber);

    node.disk.setWriteFailure(fileNumber, false);
    node.advanceTime(Duration.ofSeconds(5));
    assertThat(listErasureTokens(node)).isEmpty();
    assertThat(node.hasBytesOnDisk(puts.getFirst())).isFalse();
  }

  private List<Request.Put> storeExtents(TestNode node) {
    var puts = new ArrayList<Request.Put>();
    while (puts.size() < 60) {
      puts.add(createPut(random, createLabel(random), 10));
      node.call(puts.getLast());
    }
    return puts;
  }

  private static List<Label> listErasureTokens(TestNode node) {
    return ((Response.Labels) node.call(new Request.ListErasureTokens())).labels();
  }
}
