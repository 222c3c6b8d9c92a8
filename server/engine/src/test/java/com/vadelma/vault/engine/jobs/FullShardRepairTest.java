package com.vadelma.vault.engine.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.extents.StoredArray;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The schedule of a repair of a full shard, with modelled jobs in virtual time. */
class FullShardRepairTest {
  private static final int BLOCK_COUNT = 9_700_000;
  private static final Duration ROUND_DELAY = Duration.ofMillis(40);

  /** The steps of a round at the peak of 13,125 operations/s. */
  private static final int PEAK_STEPS = 320;

  private final JobFixture fixture =
      new JobFixture(
          PadFormat.FULL, BLOCK_COUNT, ShardSettings.DEFAULT_DUMMY_RATIO, ModelledJobRunner::new);
  private final ModelledJobRunner runner = (ModelledJobRunner) fixture.runner;
  private int repairedCounterStride = 1;
  private int delayedRoundCount;

  @Test
  void repairAtHalfOfThePeakLoadEndsWithinTenMinutesAndDelaysNoRound() {
    assertThat(runRepair(PEAK_STEPS / 2, 150e6, 800e6)).isLessThan(Duration.ofMinutes(10));
    assertThat(delayedRoundCount).isZero();
  }

  @Test
  void repairOfAnIdleShardEndsWithinTenMinutes() {
    assertThat(runRepair(0, 150e6, 800e6)).isLessThan(Duration.ofMinutes(10));
  }

  @Test
  void repairOnSlowMachinesTakesLongerAndDelaysNoRound() {
    assertThat(runRepair(PEAK_STEPS / 2, 80e6, 150e6)).isGreaterThan(Duration.ofMinutes(10));
    assertThat(delayedRoundCount).isZero();
  }

  @Test
  void repairAtThePeakLoadDelaysNoRound() {
    runRepair(PEAK_STEPS, 150e6, 400e6);
    assertThat(delayedRoundCount).isZero();
  }

  /** Its level 0 passes are hundreds of small jobs, and the next repair waits for them. */
  @Test
  void repairOfAFewArraysEndsWithinFiveMinutesAndDelaysNoRound() {
    repairedCounterStride = 400;
    assertThat(runRepair(PEAK_STEPS / 2, 60e6, 800e6)).isLessThan(Duration.ofMinutes(5));
    assertThat(delayedRoundCount).isZero();
  }

  private Duration runRepair(int stepCount, double jobBytesPerSecond, double totalBytesPerSecond) {
    runner.maxJobBytesPerSecond = jobBytesPerSecond;
    runner.maxTotalBytesPerSecond = totalBytesPerSecond;
    fixture.isUrgent = false;
    for (int round = 0; round < 1000; round++) {
      takeRound(stepCount);
    }
    List<StoredArray> arrays = new ArrayList<>();
    fixture.directory.forEachArray(arrays::add);
    arrays.removeIf(array -> array.name().counter() % repairedCounterStride != 0);
    fixture.urgentRefreshBytes = arrays.stream().mapToLong(ModelledJobRunner::countBytes).sum();
    long startNanos = fixture.scheduler.nanoTime();
    fixture.commitCommand(
        new Command.StartRepair(
            arrays.stream().mapToLong(array -> array.name().counter()).toArray()));
    while (fixture.directory.isRefreshing()) {
      takeRound(stepCount);
    }
    assertThat(arrays)
        .allMatch(array -> fixture.directory.findArray(array.name().counter()) == null);
    return Duration.ofNanos(fixture.scheduler.nanoTime() - startNanos);
  }

  private void takeRound(int stepCount) {
    long endNanos = fixture.scheduler.nanoTime() + ROUND_DELAY.toNanos();
    if (fixture.directory.getStepHeadroom() < stepCount) {
      delayedRoundCount++;
    } else if (stepCount > 0) {
      byte[] seed = fixture.context.drawSeed(Command.SEED_BYTES);
      fixture.commitCommand(new Command.Round(seed, 0, stepCount, new int[0]));
    }
    fixture.advanceTime(Duration.ofNanos(endNanos - fixture.scheduler.nanoTime()));
    fixture.startedJobs.clear();
    fixture.logEntries.clear();
  }
}
