package com.vadelma.vault.bench;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws the record of each request. Confined to one thread. */
public final class KeyChooser {
  private static final double WORKING_SET_FRACTION = 0.02;
  private static final double WORKING_SET_TRAFFIC = 0.8;
  private static final double ZIPF_EXPONENT = 0.99;
  static final int DEFAULT_TURNOVER_SECONDS = 600;

  private final boolean hasWorkingSet;
  private final double hotShare;
  private final long seed;
  private final long turnoverNanos;
  private final RandomGenerator random;
  private final int recordCount;
  private final DiscreteSampler ranks;

  KeyChooser(BenchOptions options, RandomGenerator random) {
    this(
        options.getOwnedRecordCount(),
        options.workload == Workload.HOSPITAL,
        options.hotShare,
        options.seed,
        random,
        options.turnoverSeconds);
  }

  /** Record 0 takes {@code hotShare} of the requests; {@code seed} selects the working set. */
  public KeyChooser(
      int recordCount, boolean hasWorkingSet, double hotShare, long seed, RandomGenerator random) {
    this(recordCount, hasWorkingSet, hotShare, seed, random, DEFAULT_TURNOVER_SECONDS);
  }

  private KeyChooser(
      int recordCount,
      boolean hasWorkingSet,
      double hotShare,
      long seed,
      RandomGenerator random,
      int turnoverSeconds) {
    turnoverNanos = TimeUnit.SECONDS.toNanos(turnoverSeconds);
    this.recordCount = recordCount;
    this.hasWorkingSet = hasWorkingSet;
    this.hotShare = hotShare;
    this.seed = seed;
    this.random = random;
    int workingSetSize = (int) Math.ceil(recordCount * WORKING_SET_FRACTION);
    ranks = RejectionInversionZipfSampler.of(random::nextLong, workingSetSize, ZIPF_EXPONENT);
  }

  /**
   * Returns a record index. Each rank gets a new record once per turnover time, at its own phase.
   */
  public int drawIndex(long nowNanos) {
    return drawIndex(nowNanos, recordCount);
  }

  /** Draws from a dataset that has grown to {@code datasetSize}. The working set does not grow. */
  int drawIndex(long nowNanos, int datasetSize) {
    if (random.nextDouble() < hotShare) {
      return 0;
    }
    if (!hasWorkingSet || random.nextDouble() >= WORKING_SET_TRAFFIC) {
      return random.nextInt(datasetSize);
    }
    long rankHash = Bodies.mixBits(Bodies.mixBits(seed) + ranks.sample());
    long generation =
        Math.floorDiv(nowNanos + Math.floorMod(rankHash, turnoverNanos), turnoverNanos);
    return Math.floorMod(Bodies.mixBits(rankHash + generation), recordCount);
  }
}
