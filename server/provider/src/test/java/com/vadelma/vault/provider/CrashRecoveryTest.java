package com.vadelma.vault.provider;

import static com.vadelma.vault.provider.TestNode.createLabel;
import static com.vadelma.vault.provider.TestNode.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random puts and deletes, with power losses in the middle of commits, compaction and erasure. */
class CrashRecoveryTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acknowledgedSharesSurviveAndOthersAreErased(int seed) throws IOException {
    checkRandomHistory(
        seed, TestNode.SETTINGS, TestNode.SHARE_BYTES, () -> Request.Put.Stream.DATA);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acknowledgedSharesOfAllStreamsSurviveAndOthersAreErased(int seed) throws IOException {
    var random = new Random(~seed);
    Request.Put.Stream[] streams = Request.Put.Stream.values();
    checkRandomHistory(
        seed,
        TestNode.createSettings(512 << 10, Long.MAX_VALUE),
        3072,
        () -> streams[random.nextInt(streams.length)]);
  }

  private static void checkRandomHistory(
      int seed, StorageSettings settings, int shareBytes, Supplier<Request.Put.Stream> streams)
      throws IOException {
    var random = new Random(seed);
    var node = new TestNode(settings);
    var acknowledged = new ArrayList<Request.Put>();
    var discarded = new ArrayList<Request.Put>();
    for (int step = 0; step < 150; step++) {
      Request.Put put =
          TestNode.assignStream(
              createPut(random, createLabel(random), 1 + random.nextInt(40), shareBytes),
              streams.get());
      if (!acknowledged.isEmpty() && random.nextInt(100) < 45) {
        discarded.add(acknowledged.remove(random.nextInt(acknowledged.size())));
        node.deleteExtent(discarded.getLast().extent());
      }
      node.disk.setSyncFailure(random.nextInt(8) == 0);
      var reply = random.nextBoolean() ? node.submit(put) : null;
      boolean hasCrashed = runUntilCrash(node, Duration.ofMillis(random.nextInt(4000)));
      node.disk.setSyncFailure(false);
      if (reply != null) {
        (reply.getNow(null) instanceof Response.Done ? acknowledged : discarded).add(put);
      }
      if (hasCrashed) {
        if (random.nextBoolean()) {
          node.disk.losePower(random);
        }
        node.restart();
        node.disk.losePower(random);
        node.restart();
        checkAllServed(node, acknowledged);
        deleteOrphans(node, acknowledged);
      }
    }
    node.advanceTime(TestNode.ERASURE_TIMEOUT);
    checkAllServed(node, acknowledged);
    for (Request.Put put : discarded.subList(discarded.size() - 5, discarded.size())) {
      assertThat(node.hasBytesOnDisk(put)).isFalse();
    }
  }

  private static boolean runUntilCrash(TestNode node, Duration duration) {
    try {
      node.advanceTime(duration);
      return false;
    } catch (UncheckedIOException e) {
      return true;
    }
  }

  private static void checkAllServed(TestNode node, List<Request.Put> puts) {
    puts.forEach(put -> assertThat(node.countServedShares(put)).isEqualTo(put.labels().size()));
  }

  /** Does what a shard leader does with the listing of a restarted node. */
  private static void deleteOrphans(TestNode node, List<Request.Put> acknowledged) {
    Set<Label> known = acknowledged.stream().map(Request.Put::extent).collect(Collectors.toSet());
    node.listExtents().stream()
        .map(Response.ExtentSummary::extent)
        .filter(extent -> !known.contains(extent))
        .forEach(node::deleteExtent);
  }
}
