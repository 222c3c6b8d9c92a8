package com.vadelma.vault.verification.obliviousness;

import static com.vadelma.vault.verification.obliviousness.Defect.BIND_NEWEST_PADS;
import static com.vadelma.vault.verification.obliviousness.Defect.BULK_READ_LIVE_SLOTS;
import static com.vadelma.vault.verification.obliviousness.Defect.EVICT_TO_NEXT_PARTITION;
import static com.vadelma.vault.verification.obliviousness.Defect.KEEP_CLOSING_PARTITION;
import static com.vadelma.vault.verification.obliviousness.Defect.KEEP_PAD_PARTITIONS;
import static com.vadelma.vault.verification.obliviousness.Defect.NO_COVER_READS;
import static com.vadelma.vault.verification.obliviousness.Defect.NO_DUMMY_READS;
import static com.vadelma.vault.verification.obliviousness.Defect.NO_PERMUTATION;
import static com.vadelma.vault.verification.obliviousness.Defect.REFILL_REAL_STEPS;
import static com.vadelma.vault.verification.obliviousness.Defect.RETRY_REAL_SLOTS;
import static com.vadelma.vault.verification.obliviousness.Defect.SHARED_BUCKET;
import static com.vadelma.vault.verification.obliviousness.Defect.SIZE_BY_OCCUPANCY;
import static com.vadelma.vault.verification.obliviousness.Defect.UNPIN_AT_EVICTION;
import static com.vadelma.vault.verification.obliviousness.Experiment.CHARTS;
import static com.vadelma.vault.verification.obliviousness.Experiment.FAULTY_LINKING;
import static com.vadelma.vault.verification.obliviousness.Experiment.FAULTY_VOLUMES;
import static com.vadelma.vault.verification.obliviousness.Experiment.LINKING;
import static com.vadelma.vault.verification.obliviousness.Experiment.PROCESSES;
import static com.vadelma.vault.verification.obliviousness.Experiment.REQUEST_LOGS;
import static com.vadelma.vault.verification.obliviousness.Experiment.SECRETS;
import static com.vadelma.vault.verification.obliviousness.Experiment.SHARDED_CHARTS;
import static com.vadelma.vault.verification.obliviousness.Experiment.VOLUMES;

import com.vadelma.vault.common.ShardSettings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs of each size of the suite. */
final class RunPlan {
  private static final int DEPLOYED_RECORD_COUNT = 3_750_000;

  /** About 1, 5, 30 and 100 operations per round of 5 ms. */
  private static final List<Integer> LINKING_RATES = List.of(200, 1000, 6000, 20_000);

  private final ShardSettings settings;
  private final long seed;
  private final List<Run> runs = new ArrayList<>();

  private RunPlan(ShardSettings settings, long seed) {
    this.settings = settings;
    this.seed = seed;
  }

  static List<Run> listRuns(ObliviousnessSuite.Size size, ShardSettings settings, long seed) {
    var plan = new RunPlan(settings, seed);
    switch (size) {
      case SMALL -> {
        plan.addRun(LINKING, 20_000, List.of(1000, 6000), 14_000, null);
        plan.addRun(FAULTY_LINKING, 20_000, List.of(1000), 28_800, null);
        plan.addRun(CHARTS, 20_000, List.of(100), 600, null);
        plan.addRun(SHARDED_CHARTS, 20_000, List.of(100), 120, null);
        plan.addFixedRuns();
      }
      case FULL -> {
        plan.addRun(LINKING, 200_000, LINKING_RATES, 150_000, null);
        plan.addRun(LINKING, 20_000, LINKING_RATES, 150_000, null);
        plan.addRun(FAULTY_LINKING, 20_000, List.of(200, 1000, 6000), 60_000, null);
        plan.addRun(CHARTS, 200_000, List.of(100, 1000, 6560, 13_125), 2000, null);
        plan.addRun(SHARDED_CHARTS, 200_000, List.of(100, 1000, 6560), 400, null);
        plan.addFixedRuns();
      }
      case DEPLOYED -> {
        plan.addRun(LINKING, DEPLOYED_RECORD_COUNT, LINKING_RATES, 80_000, null);
        plan.addRun(LINKING, DEPLOYED_RECORD_COUNT, List.of(6000), 30_000, KEEP_PAD_PARTITIONS);
      }
    }
    return plan.runs;
  }

  /** Adds the exact tests, the run on real processes and the controls. */
  private void addFixedRuns() {
    addRun(SECRETS, 10_000, List.of(2000), 2000, null);
    addRun(VOLUMES, 5000, List.of(100), 0, null);
    addRun(FAULTY_VOLUMES, 5000, List.of(100), 0, null);
    addRun(REQUEST_LOGS, 12_000, List.of(), 80, null);
    addRun(PROCESSES, 12_000, List.of(), 80, null);

    addRun(SECRETS, 10_000, List.of(2000), 2000, UNPIN_AT_EVICTION);
    addRun(VOLUMES, 5000, List.of(100), 0, SIZE_BY_OCCUPANCY);
    addRun(FAULTY_VOLUMES, 5000, List.of(100), 0, RETRY_REAL_SLOTS);
    for (Defect defect : List.of(BIND_NEWEST_PADS, NO_DUMMY_READS)) {
      addRun(REQUEST_LOGS, 12_000, List.of(), 80, defect);
    }
    for (Defect defect :
        List.of(NO_COVER_READS, NO_PERMUTATION, BULK_READ_LIVE_SLOTS, REFILL_REAL_STEPS)) {
      addRun(REQUEST_LOGS, 6000, List.of(), 4, defect);
    }
    addRun(LINKING, 20_000, List.of(1000), 9000, KEEP_CLOSING_PARTITION);
    addRun(LINKING, 20_000, List.of(1000), 8000, KEEP_PAD_PARTITIONS);
    addRun(LINKING, 20_000, List.of(1000), 14_000, EVICT_TO_NEXT_PARTITION);
    addRun(LINKING, 10_000, List.of(1000), 3000, SHARED_BUCKET);
    addRun(FAULTY_LINKING, 10_000, List.of(1000), 12_000, RETRY_REAL_SLOTS);
    addRun(CHARTS, 20_000, List.of(100), 600, NO_COVER_READS);
    addRun(SHARDED_CHARTS, 20_000, List.of(100), 120, NO_COVER_READS);
  }

  private void addRun(
      Experiment experiment,
      int recordCount,
      List<Integer> rates,
      int length,
      @Nullable Defect defect) {
    runs.add(new Run(experiment, recordCount, rates, length, defect, settings, seed));
  }
}
