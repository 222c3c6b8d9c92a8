package com.vadelma.vault.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadModelTest {
  private final Random random = new Random(1);
  private final Bodies bodies = new Bodies(42, null);

  @Test
  void anyChangeToABodyIsDetected() {
    for (int version = 1; version <= 2000; version++) {
      byte[] body = bodies.generateBody(9, version, bodies.drawLength(random));
      assertThat(bodies.verifyBody(9, body)).isEqualTo(version);
      assertThat(new Bodies(43, null).verifyBody(9, body)).isEqualTo(Bodies.EARLIER_LOAD);
      assertThat(bodies.verifyBody(10, body)).isEqualTo(Bodies.CORRUPT);
      assertThat(bodies.verifyBody(9, Arrays.copyOf(body, random.nextInt(body.length))))
          .isEqualTo(Bodies.CORRUPT);
      body[random.nextInt(body.length)] ^= (byte) (1 << random.nextInt(8));
      assertThat(bodies.verifyBody(9, body)).isEqualTo(Bodies.CORRUPT);
    }
  }

  @Test
  void sizesHaveAMeanOf2KibAndRareLargeRecords() {
    int[] lengths = IntStream.range(0, 2_000_000).map(_ -> bodies.drawLength(random)).toArray();
    assertThat(Arrays.stream(lengths).filter(length -> length < 65_536).average().orElseThrow())
        .isCloseTo(2048, within(10.0));
    assertThat(Arrays.stream(lengths).filter(length -> length >= 65_536).count())
        .isBetween(70L, 140L);
  }

  @Test
  void workingSetTakes80PercentAndIsReplacedGradually() {
    var options = new BenchOptions();
    options.recordCount = 100_000;
    options.seed = 1;
    var keys = new KeyChooser(options, random);
    int[] initialCounts = countDraws(keys, Duration.ZERO);
    Set<Integer> workingSet = findWorkingSet(initialCounts);

    assertThat(workingSet.size()).isBetween(1950, 2000);
    assertThat(workingSet.stream().mapToInt(index -> initialCounts[index]).sum() / 1e6)
        .isCloseTo(0.804, within(0.01));
    assertThat(
            findWorkingSet(countDraws(keys, Duration.ofMinutes(5))).stream()
                .filter(workingSet::contains)
                .count())
        .isBetween(900L, 1100L);
    assertThat(
            findWorkingSet(countDraws(keys, Duration.ofMinutes(10))).stream()
                .filter(workingSet::contains)
                .count())
        .isLessThan(100);
  }

  @Test
  void searchEndsJustBelowCapacityAndConfirmsIt() throws InterruptedException {
    for (int startRate : new int[] {1000, 400_000}) {
      assertThat(RateSearch.findHighestRate(startRate, rate -> rate <= 66_000, _ -> true))
          .isBetween(62_500, 66_000);
    }
    assertThat(RateSearch.findHighestRate(1000, rate -> rate <= 66_000, rate -> rate <= 60_000))
        .isBetween(54_000, 60_000);
    assertThat(RateSearch.findHighestRate(1000, _ -> false, _ -> true)).isZero();
  }

  @Test
  void failedOperationsAreInfinitelySlow() {
    var measurement = new Measurement();
    for (int count = 0; count < 1000; count++) {
      measurement.recordSuccess(OperationType.FETCH, System.nanoTime());
    }
    assertThat(measurement.isWithinLimit(60_000)).isTrue();
    measurement.recordError(OperationType.FETCH, new IllegalStateException());
    assertThat(measurement.isWithinLimit(60_000)).isFalse();
    assertThat(measurement.summarizeLatencies().get("fetch").maxMs()).isInfinite();
    Measurement.Latency latency = measurement.summarizeLatencies().get("fetch");
    assertThat(latency.countsByMs().values().stream().reduce(Long::sum)).hasValue(latency.count());
    assertThat(latency.countsByMs().keySet()).anyMatch(millis -> millis >= 3_600_000);
  }

  private static int[] countDraws(KeyChooser keys, Duration time) {
    int[] counts = new int[100_000];
    for (int draw = 0; draw < 1_000_000; draw++) {
      counts[keys.drawIndex(time.toNanos())]++;
    }
    return counts;
  }

  /** A record outside the working set is drawn twice on average, the coldest one in it 50 times. */
  private static Set<Integer> findWorkingSet(int[] counts) {
    return IntStream.range(0, counts.length)
        .filter(index -> counts[index] > 18)
        .boxed()
        .collect(Collectors.toSet());
  }
}
