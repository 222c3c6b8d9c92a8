package com.vadelma.vault.provider;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Request.Put.Stream;
import com.vadelma.vault.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitScheduleTest {
  private static final Duration INTERVAL = Duration.ofMillis(32);
  private static final Duration STEP = Duration.ofMillis(1);
  private static final int PORT = 7000;

  private final Random random = new Random(1);
  private final TestNode node =
      new TestNode(
          new StorageSettings(
              4 << 20,
              0,
              Long.MAX_VALUE,
              0,
              TestNode.ERASURE_TIMEOUT,
              1 << 20,
              new CommitSchedule(INTERVAL, PORT)));

  @Test
  void nodesWithConsecutivePortsCommitAtDistinctTimes() {
    long[] delayNanos =
        IntStream.range(PORT, PORT + 24)
            .mapToObj(port -> new CommitSchedule(INTERVAL, port))
            .flatMap(
                schedule ->
                    List.of(Stream.DATA, Stream.LOG_PADS).stream()
                        .map(stream -> schedule.computeDelayNanos(stream, -5)))
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();

    assertThat(delayNanos[0]).isNotNegative();
    assertThat(delayNanos[47]).isLessThan(INTERVAL.toNanos());
    for (int index = 1; index < delayNanos.length; index++) {
      assertThat(delayNanos[index] - delayNanos[index - 1])
          .isGreaterThan(INTERVAL.toNanos() / delayNanos.length / 3);
    }
  }

  @Test
  void putsOfOneIntervalAreCommittedTogetherAtItsEnd() {
    advanceToStartOfInterval();
    var first = node.submit(createPut(Stream.DATA, 4));
    node.advanceTime(INTERVAL.dividedBy(2));
    var second = node.submit(createPut(Stream.DATA, 4));
    node.advanceTime(STEP);
    assertThat(first).isNotDone();

    node.advanceTime(INTERVAL.dividedBy(2));

    assertThat(first.getNow(null)).isInstanceOf(Response.Done.class);
    assertThat(second.getNow(null)).isInstanceOf(Response.Done.class);
  }

  @Test
  void putsThatClientsWaitForAreNotDeferred() {
    for (Stream stream : List.of(Stream.LOG, Stream.BACKUP)) {
      for (int step = 0; step < INTERVAL.toMillis(); step++) {
        var reply = node.submit(createPut(stream, 4));
        node.advanceTime(STEP);
        assertThat(reply.getNow(null)).isInstanceOf(Response.Done.class);
      }
    }
  }

  @Test
  void largeGroupIsNotDeferredAndTheNextOneIs() {
    advanceToStartOfInterval();
    var small = node.submit(createPut(Stream.DATA, 4));
    var large =
        node.submit(createPut(Stream.DATA, AppendQueue.MAX_DEFERRED_BYTES / TestNode.SHARE_BYTES));
    node.advanceTime(STEP);
    var next = node.submit(createPut(Stream.DATA, 4));
    node.advanceTime(STEP);

    assertThat(List.of(small, large)).allMatch(CompletableFuture::isDone);
    assertThat(next).isNotDone();
    node.advanceTime(INTERVAL);
    assertThat(next.getNow(null)).isInstanceOf(Response.Done.class);
  }

  @Test
  void listingIncludesDeferredPut() {
    advanceToStartOfInterval();
    var _ = node.submit(createPut(Stream.DATA, 4));

    assertThat(node.countListedShares()).isEqualTo(4);
  }

  private void advanceToStartOfInterval() {
    Request.Put put = createPut(Stream.DATA, 1);
    node.call(put);
    node.deleteExtent(put.extent());
    node.advanceTime(STEP);
  }

  private Request.Put createPut(Stream stream, int shareCount) {
    return TestNode.assignStream(
        TestNode.createPut(random, TestNode.createLabel(random), shareCount), stream);
  }
}
