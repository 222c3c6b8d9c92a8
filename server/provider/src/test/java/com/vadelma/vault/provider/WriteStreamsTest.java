package com.vadelma.vault.provider;

import static com.vadelma.vault.provider.TestNode.createLabel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Request.Put.Stream;
import com.vadelma.vault.protocol.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteStreamsTest {
  /** Large enough that the other streams' files are smaller than those of {@link Stream#DATA}. */
  private static final int SEGMENT_BYTES = 1 << 20;

  private static final int SHARE_BYTES = 3072;

  private final Random random = new Random(5);
  private TestNode node = createNode(Long.MAX_VALUE);

  @ParameterizedTest
  @EnumSource
  void stalledStreamDelaysListingsButNoOtherStream(Stream stalledStream) {
    node.stallWriter(stalledStream);
    var stalledReply = node.submit(createPut(stalledStream, 3));
    var listing = node.submit(new Request.ListExtents(TestNode.OWNER));
    for (Stream stream : Stream.values()) {
      var reply = node.submit(createPut(stream, 3));
      node.advanceTime(Duration.ofSeconds(1));
      assertThat(reply.isDone()).isEqualTo(stream != stalledStream);
    }
    assertThat(listing).isNotDone();

    node.resumeWriter();
    node.advanceTime(Duration.ofSeconds(1));

    assertThat(stalledReply.getNow(null)).isInstanceOf(Response.Done.class);
    assertThat(((Response.Extents) listing.getNow(null)).extents())
        .hasSize(Stream.values().length + 1);
  }

  @ParameterizedTest
  @EnumSource
  void deleteTakesEffectAfterAnEarlierPut(Stream stream) {
    Request.Put put = createPut(stream, 3);
    node.stallWriter(stream);
    node.submit(put);
    node.submit(new Request.Delete(List.of(put.extent())));
    node.advanceTime(Duration.ofSeconds(1));
    node.resumeWriter();

    assertThat(node.listExtents()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void tornCommitIsDroppedAlthoughOtherStreamsHaveNewerFiles(Stream tornStream) {
    node.call(createPut(tornStream, 1));
    for (Stream stream : Stream.values()) {
      node.call(createPut(stream, 1));
    }
    node.disk.setSyncFailure(true);
    var tornPuts = new ArrayList<Request.Put>();
    while (tornPuts.size() < 20) {
      tornPuts.add(createPut(tornStream, 2));
      node.submit(tornPuts.getLast());
    }
    assertThatThrownBy(() -> node.advanceTime(Duration.ofSeconds(1)))
        .isInstanceOf(UncheckedIOException.class);
    node.disk.setSyncFailure(false);
    node.disk.losePower(random);
    node.restart();

    int listedCount = node.countListedShares();
    assertThat(listedCount)
        .isEqualTo(
            Stream.values().length + 1 + tornPuts.stream().mapToInt(node::countServedShares).sum());
  }

  /** At 16 MiB the node gets near its reserve, where the cleaner compacts what it can. */
  @ParameterizedTest
  @ValueSource(longs = {16 << 20, Long.MAX_VALUE})
  void steadyLogIsNeitherCopiedNorZeroedAndIsErasedInTime(long capacityBytes) throws IOException {
    node = createNode(capacityBytes);
    var logExtents = new ArrayList<Label>();

    var earlyPuts = new ArrayList<Request.Put>();
    long receivedBytes = 0;
    long warmUpWrittenBytes = 0;
    // Runs for four erasure timeouts, and measures the last three.
    for (int step = 0; step < 2400; step++) {
      if (step == 600) {
        receivedBytes = 0;
        warmUpWrittenBytes = node.disk.getWrittenBytes();
      }
      for (Stream stream : List.of(Stream.LOG, Stream.LOG_PADS)) {
        Request.Put put = createPut(stream, 21);
        assertThat(node.call(put)).isInstanceOf(Response.Done.class);
        receivedBytes += put.shares().length;
        logExtents.add(put.extent());
        if (step < 1600 && step % 400 == 399) {
          earlyPuts.add(put);
        }
      }
      while (logExtents.size() > 40) {
        node.deleteExtent(logExtents.remove(random.nextInt(4)));
      }
      if (step % 20 == 0) {
        Request.Put data = createPut(Stream.DATA, 21);
        node.call(data);
        receivedBytes += data.shares().length;
      }
      node.advanceTime(Duration.ofMillis(100));
    }

    // A put of 21 shares takes 16 blocks, or 1.016 times its bytes.
    assertThat(node.disk.getWrittenBytes() - warmUpWrittenBytes)
        .isLessThan((long) (1.03 * receivedBytes));
    for (Request.Put put : earlyPuts) {
      assertThat(node.hasBytesOnDisk(put)).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource
  void idleNodeErasesDeletedSharesBesideALiveOne(Stream stream) throws IOException {
    var puts = new ArrayList<Request.Put>();
    while (puts.size() < 30) {
      puts.add(createPut(stream, 5));
      node.call(puts.getLast());
    }
    List<Request.Put> livePuts = List.of(puts.removeFirst(), puts.removeLast());
    puts.forEach(put -> node.deleteExtent(put.extent()));

    node.advanceTime(TestNode.ERASURE_TIMEOUT);
    node.disk.losePower(random);
    node.restart();

    for (Request.Put put : puts) {
      assertThat(node.hasBytesOnDisk(put)).isFalse();
    }
    assertThat(livePuts).map(node::countServedShares).containsOnly(5);
  }

  @Test
  void spaceThatOneStreamFreesServesEveryOther() {
    long capacityBytes = 12L * SEGMENT_BYTES;
    node = createNode(capacityBytes);
    for (Stream stream : List.of(Stream.DATA, Stream.LOG, Stream.DATA, Stream.BACKUP)) {
      long storedBytes = 0;
      while (node.call(createPut(stream, 21)) instanceof Response.Done) {
        storedBytes += 21 * SHARE_BYTES;
      }
      assertThat(storedBytes).isGreaterThan(capacityBytes * 2 / 3);
      assertThat(node.disk.getUsedBytes()).isLessThanOrEqualTo(capacityBytes - SEGMENT_BYTES);
      node.listExtents().forEach(summary -> node.deleteExtent(summary.extent()));
    }
  }

  @Test
  void logExtentsThatAreNeverDeletedDoNotPinTheirFiles() {
    var survivors = new ArrayList<Request.Put>();
    while (survivors.size() < 60) {
      survivors.add(createPut(Stream.LOG, 1));
      node.call(survivors.getLast());
      Request.Put filler = createPut(Stream.LOG, 80);
      node.call(filler);
      node.deleteExtent(filler.extent());
    }
    long peakBytes = node.disk.getUsedBytes();

    node.advanceTime(Duration.ofMinutes(3));

    assertThat(node.disk.getUsedBytes()).isLessThan(peakBytes / 2);
    assertThat(survivors).map(node::countServedShares).containsOnly(1);
  }

  private static TestNode createNode(long capacityBytes) {
    return new TestNode(TestNode.createSettings(SEGMENT_BYTES, capacityBytes));
  }

  private Request.Put createPut(Stream stream, int shareCount) {
    return TestNode.assignStream(
        TestNode.createPut(random, createLabel(random), shareCount, SHARE_BYTES), stream);
  }
}
