package com.vadelma.vault.consensus.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.comparison.SimulatedCluster.Move;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An hour of 16 shards on 19 gateways whose hosts lose CPU time to neighbours. The model is in
 * journal/slow-gateways.md.
 */
class HostNoiseTest {
  private static final int GATEWAY_COUNT = 19;
  private static final int SHARD_COUNT = 16;
  private static final double INTERVAL_SECONDS = GatewayComparison.INTERVAL.toMillis() / 1000.0;
  private static final int INTERVAL_COUNT = (int) (3600 / INTERVAL_SECONDS);
  private static final int REQUESTS_PER_INTERVAL = 4;
  private static final double SLOW_FACTOR = 4;
  private static final double TRANSFER_MILLIS = 100;

  private record Result(double p99Millis, List<Move> moves) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void comparisonImprovesTheP99AndDoesNotFlap(long seed) {
    var random = new SplittableRandom(seed);
    boolean[][] isSlow = new boolean[GATEWAY_COUNT][];
    Arrays.setAll(isSlow, _ -> drawSlowIntervals(random));

    Result fixed = runHour(isSlow, false, seed);
    Result moving = runHour(isSlow, true, seed);

    System.out.printf(
        "seed %d: p99 %.0f ms without and %.0f ms with %d moves%n",
        seed, fixed.p99Millis(), moving.p99Millis(), moving.moves().size());
    assertThat(moving.p99Millis()).isLessThan(0.8 * fixed.p99Millis());
    assertThat(moving.moves()).as("moves").hasSizeLessThan(20 * SHARD_COUNT);
    for (Move move : moving.moves()) {
      assertThat(moving.moves())
          .as("the moves within a minute of %s", move)
          .filteredOn(other -> other.shard() == move.shard())
          .filteredOn(other -> isWithinMinute(other.time().minus(move.time())))
          .hasSizeLessThanOrEqualTo(4);
    }
  }

  private static boolean isWithinMinute(Duration offset) {
    return !offset.isNegative() && offset.toSeconds() < 60;
  }

  /** Episodes have a median of 20 s and come in clusters. Half of their time is in long ones. */
  private static boolean[] drawSlowIntervals(SplittableRandom random) {
    boolean[] isSlow = new boolean[INTERVAL_COUNT];
    for (double seconds = -3600; seconds < 3600; ) {
      seconds += random.nextExponential() * (random.nextDouble() < 0.6 ? 15 : 900);
      int firstIndex = toIndex(seconds);
      seconds += drawLogNormal(random, 20, 1.3);
      Arrays.fill(isSlow, firstIndex, toIndex(seconds), true);
    }
    return isSlow;
  }

  private static int toIndex(double seconds) {
    return Math.clamp((long) (seconds / INTERVAL_SECONDS), 0, INTERVAL_COUNT);
  }

  private static double drawLogNormal(SplittableRandom random, double median, double sigma) {
    return median * Math.exp(sigma * random.nextGaussian());
  }

  private static Result runHour(boolean[][] isSlow, boolean movesShards, long seed) {
    var random = new SplittableRandom(seed);
    var cluster = new SimulatedCluster(GATEWAY_COUNT, SHARD_COUNT);
    double[] latencies = new double[INTERVAL_COUNT * SHARD_COUNT * REQUESTS_PER_INTERVAL];
    double[] factors = new double[GATEWAY_COUNT];
    cluster.delayMillis = gateway -> (int) (factors[gateway] * drawLogNormal(random, 26, 0.5));
    int latencyCount = 0;
    for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
      for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
        double loadFactor = 1 + 0.5 * cluster.countLedShards(gateway);
        factors[gateway] = loadFactor * (isSlow[gateway][interval] ? SLOW_FACTOR : 1);
      }
      int[] leaders = cluster.leaders.clone();
      if (movesShards) {
        cluster.runInterval();
      }
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        double transferMillis = leaders[shard] == cluster.leaders[shard] ? 0 : TRANSFER_MILLIS;
        for (int request = 0; request < REQUESTS_PER_INTERVAL; request++) {
          latencies[latencyCount++] =
              transferMillis + factors[leaders[shard]] * drawLogNormal(random, 8.3, 0.5);
        }
      }
    }
    Arrays.sort(latencies);
    return new Result(latencies[(int) (0.99 * latencyCount)], cluster.moves);
  }
}
