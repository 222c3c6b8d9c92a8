package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.extents.StoredArray;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the configuration and the record sizes of a seed. */
final class ScenarioGenerator {
  /** Three copies with and without a spare, 2+2, and 4+2 with and without a spare. */
  private static final List<Integer> NODE_COUNTS = List.of(3, 4, 5, 5, 6, 6, 7);

  private static final int MAX_UNSTAGED_BYTES = LoggedWrite.MAX_BLOCKS * StoredArray.SHARE_BYTES;

  /** Exceeds what the id and the authentication tag add to a body. */
  private static final int BOUNDARY_BYTES = 64;

  private ScenarioGenerator() {}

  static Scenario drawScenario(RandomGenerator random) {
    Scenario.Kind kind =
        switch (random.nextInt(10)) {
          case 0 -> Scenario.Kind.NO_FAULTS;
          case 1 -> Scenario.Kind.PROVIDER_DATA_LOSS;
          case 2, 3 -> Scenario.Kind.GATEWAY_DATA_LOSS;
          default -> Scenario.Kind.SURVIVABLE_FAULTS;
        };
    return drawScenario(kind, random);
  }

  static Scenario drawScenario(Scenario.Kind kind, RandomGenerator random) {
    int latencyMicros = random.nextInt(300, 10_000);
    // A run with full pads takes about twice the CPU time.
    PadFormat padFormat = random.nextInt(3) == 0 ? PadFormat.FULL : PadFormat.SEED;
    return new Scenario(
        kind,
        createSettings(
            padFormat,
            random.nextInt(10_000, 40_000),
            random.nextInt(5) == 0 ? 20 : 86_400,
            random.nextInt(3) > 0 ? 1 : 60),
        random.nextInt(5) == 0 ? 5 : 3,
        NODE_COUNTS.get(random.nextInt(NODE_COUNTS.size())),
        // From about 450 records on, the records exceed the least cache.
        random.nextBoolean() ? random.nextInt(8, 200) : random.nextInt(450, 900),
        random.nextInt(1, 17),
        0,
        MICROSECONDS.toNanos(latencyMicros),
        MILLISECONDS.toNanos(random.nextInt(5, 80)));
  }

  static ShardSettings createSettings(
      PadFormat padFormat,
      int roundDelayMicros,
      long erasureDeadlineSeconds,
      long nodeReplacementSeconds) {
    return new ShardSettings(roundDelayMicros, erasureDeadlineSeconds, nodeReplacementSeconds)
        .withPads(padFormat);
  }

  /** Returns a body's length. It is often next to a block's end, or to the limit for uploads. */
  static int drawBodyBytes(RandomGenerator random) {
    int permille = random.nextInt(1000);
    if (permille < 500) {
      return random.nextInt(StoredArray.SHARE_BYTES);
    } else if (permille < 800) {
      return random.nextInt(1, 5) * StoredArray.SHARE_BYTES - random.nextInt(BOUNDARY_BYTES);
    } else if (permille < 975) {
      return random.nextInt(20_000);
    } else if (permille < 990) {
      return random.nextInt(120_000);
    } else if (permille < 995) {
      return random.nextInt(1, 3) * MAX_UNSTAGED_BYTES - random.nextInt(BOUNDARY_BYTES);
    }
    return random.nextInt(MAX_UNSTAGED_BYTES, 6 * MAX_UNSTAGED_BYTES);
  }
}
