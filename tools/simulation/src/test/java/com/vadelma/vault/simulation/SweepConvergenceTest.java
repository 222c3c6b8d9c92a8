package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that a shard without requests stops writing, and that its space returns to its bound. */
class SweepConvergenceTest {
  private static final int PAGE_BYTES = 512;
  private static final int MIN_PAD_POOL_SIZE = 1024;
  private static final int CONCURRENCY = 200;
  private static final long CONVERGENCE_NANOS = SECONDS.toNanos(60);
  private static final long OBSERVATION_NANOS = SECONDS.toNanos(20);

  private final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
  private final RecordLocator locator = shard.createLocator();
  private final SplittableRandom random = new SplittableRandom(2);
  private final CountingMetrics metrics = new CountingMetrics();
  private ShardReplica leader;
  private double spaceFactor;

  @ParameterizedTest
  @CsvSource({"3, 80, true", "3, 80, false", "2, 80, true", "2, 95, false", "3, 100, true"})
  void storeThatShrinksConverges(double factor, int deletedPercent, boolean deletesOldest) {
    startLeader(factor);
    int recordCount = 50_000;
    runOperations(recordCount, index -> createStore(index, random.nextInt(450)));
    // The overwrites bring the store to its space factor.
    runOperations(2 * recordCount, _ -> createStore(random.nextInt(recordCount), 225));
    int deletedCount = recordCount / 100 * deletedPercent;
    int step = deletesOldest ? 1 : 7919;
    runOperations(deletedCount, index -> createDelete(index * step % recordCount));
    assertConvergence();
    assertThat(runOperations(recordCount, this::createFetch))
        .filteredOn(Outcome.Found.class::isInstance)
        .hasSize(recordCount - deletedCount);
  }

  @Test
  void deletedLargeRecordBesideSmallOnesConverges() {
    startLeader(3);
    runOperations(5000, index -> createStore(index, 30));
    runOperations(1, _ -> createStore(-1, 4 << 20));
    runOperations(1, _ -> createDelete(-1));
    assertConvergence();
  }

  @Test
  void storeThatGrowsAndEmptiesRepeatedlyConverges() {
    startLeader(3);
    for (int recordCount : new int[] {30_000, 2000, 12_000}) {
      runOperations(recordCount, index -> createStore(index, random.nextInt(2 * PAGE_BYTES)));
      assertConvergence();
      runOperations(recordCount, this::createDelete);
      assertConvergence();
    }
  }

  /** Two of these records fit in a page and three do not, so packing needs a factor of 1.4. */
  @Test
  void writesStopIfPackingCannotReachTheSpaceFactor() {
    startLeader(1.1);
    runOperations(30_000, index -> createStore(index, 140));
    assertWritesStop();
  }

  private void startLeader(double factor) {
    spaceFactor = factor;
    leader =
        shard.startLeader(
            new ShardSettings(PAGE_BYTES, factor, 6000, 86_400, 60, MIN_PAD_POOL_SIZE, 1000),
            0,
            Set.of(),
            metrics,
            ShardObserver.NONE,
            transport -> transport);
  }

  private void assertWritesStop() {
    shard.runFor(CONVERGENCE_NANOS);
    long writtenPageCount = metrics.getCount(ShardMetrics.Counter.PAGES_WRITTEN);
    shard.runFor(OBSERVATION_NANOS);
    assertThat(metrics.getCount(ShardMetrics.Counter.PAGES_WRITTEN) - writtenPageCount)
        .as("pages written without requests")
        .isZero();
  }

  /** The bound is that of docs/internals/architecture.md. */
  private void assertConvergence() {
    assertWritesStop();
    long livePages = leader.getDirectory().getRecords().estimateLivePages();
    long targetSlots = Math.max((long) (spaceFactor * livePages), 4L * MIN_PAD_POOL_SIZE);
    long padPoolSize =
        Math.max(MIN_PAD_POOL_SIZE, (long) (ShardSettings.DEFAULT_PAD_POOL_FRACTION * targetSlots));
    long storedSlots =
        leader.getDirectory().getPages().getExtents().stream()
            .mapToLong(Extent::getWrittenSlotCount)
            .sum();
    assertThat(storedSlots)
        .as("stored slots for %d live pages", livePages)
        .isLessThanOrEqualTo(
            targetSlots + 8 * padPoolSize / 3 + 2 * MIN_PAD_POOL_SIZE + Slots.MAX_EXTENT_SLOTS);
  }

  private List<Outcome> runOperations(int count, IntFunction<Operation> createOperation) {
    var outcomes = new ArrayList<Outcome>();
    IntStream.range(0, count)
        .forEach(
            index -> {
              leader.submit(createOperation.apply(index), outcomes::add);
              shard.events.runUntil(
                  OBSERVATION_NANOS, () -> outcomes.size() > index + 1 - CONCURRENCY);
            });
    shard.events.runUntil(CONVERGENCE_NANOS, () -> outcomes.size() == count);
    assertThat(outcomes)
        .hasSize(count)
        .doesNotHaveAnyElementsOfTypes(Outcome.Refused.class, Outcome.Unknown.class);
    return outcomes;
  }

  private Operation createStore(int index, int size) {
    byte[] id = formatId(index);
    return new Operation.Store(locator.computeTag(id), Precondition.NONE, null, id, new byte[size]);
  }

  private Operation createDelete(int index) {
    return new Operation.Delete(locator.computeTag(formatId(index)), Precondition.NONE, null);
  }

  private Operation createFetch(int index) {
    return new Operation.Fetch(locator.computeTag(formatId(index)), Precondition.NONE, false);
  }

  private static byte[] formatId(int index) {
    return ("r" + index).getBytes(UTF_8);
  }
}
