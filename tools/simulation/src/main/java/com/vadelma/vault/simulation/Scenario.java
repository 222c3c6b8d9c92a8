package com.vadelma.vault.simulation;

import com.vadelma.vault.common.ShardSettings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The configuration that a seed draws.
 *
 * @param cacheRecordCount the capacity of each gateway's cache
 * @param thinkNanos the mean pause of a client between requests
 */
public record Scenario(
    Kind kind,
    ShardSettings settings,
    int gatewayCount,
    int nodesPerProvider,
    int recordCount,
    int clientCount,
    int cacheRecordCount,
    long meanLatencyNanos,
    long thinkNanos) {

  /** Copies and 4+2 with and without a spare, 2+2 and 8+2. */
  private static final List<Integer> NODE_COUNTS = List.of(3, 3, 4, 5, 6, 6, 7, 11);

  /** Which faults occur. */
  public enum Kind {
    /** None, so nothing may be refused and no label is read twice. */
    NO_FAULTS,
    /** Any, but only one node of each provider loses data between two repairs. */
    SURVIVABLE_FAULTS,
    /** Also data at all nodes of a provider. Records may become unreadable, but never wrong. */
    PROVIDER_DATA_LOSS,
    /** Also the disks of all gateways, once, followed by a recovery from the backup. */
    GATEWAY_DATA_LOSS
  }

  static Scenario drawScenario(RandomGenerator random) {
    Kind kind =
        switch (random.nextInt(10)) {
          case 0 -> Kind.NO_FAULTS;
          case 1 -> Kind.PROVIDER_DATA_LOSS;
          case 2, 3 -> Kind.GATEWAY_DATA_LOSS;
          default -> Kind.SURVIVABLE_FAULTS;
        };
    return drawScenario(kind, random);
  }

  static Scenario drawScenario(Kind kind, RandomGenerator random) {
    int latencyMicros = random.nextInt(4000, 20_000);
    // The setting data_pieces must have no effect on new extents.
    int dataPieces = random.nextInt(3) > 0 ? 1 : 2 * random.nextInt(1, 3);
    var settings =
        new ShardSettings(
            512,
            random.nextBoolean() ? 2 : 3,
            random.nextInt(latencyMicros, 4 * latencyMicros),
            random.nextInt(4) == 0 ? 12 : 86_400,
            random.nextBoolean() ? 1 : 60,
            64,
            random.nextInt(1, 24),
            0,
            dataPieces,
            ShardSettings.DEFAULT_PAD_POOL_FRACTION);
    return new Scenario(
        kind,
        settings,
        random.nextInt(5) == 0 ? 5 : 3,
        NODE_COUNTS.get(random.nextInt(NODE_COUNTS.size())),
        random.nextInt(8, 120),
        random.nextInt(1, 13),
        random.nextInt(0, 8),
        TimeUnit.MICROSECONDS.toNanos(latencyMicros),
        TimeUnit.MILLISECONDS.toNanos(random.nextInt(1, 80)));
  }

  public boolean hasFaults() {
    return kind != Kind.NO_FAULTS;
  }
}
