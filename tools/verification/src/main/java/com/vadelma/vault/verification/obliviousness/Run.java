package com.vadelma.vault.verification.obliviousness;

import com.vadelma.vault.common.ShardSettings;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One execution of an experiment.
 *
 * @param rates the operations per second of consecutive parts, which share one loaded shard
 * @param length the size of each part: rounds for the linking experiments, trials for those with
 *     charts, and pairs of phases for those with request logs
 * @param defect null for the unmodified engine
 */
public record Run(
    Experiment experiment,
    int recordCount,
    List<Integer> rates,
    int length,
    @Nullable Defect defect,
    ShardSettings settings,
    long seed) {

  String getName() {
    String name = experiment + "-" + recordCount + (defect == null ? "" : "-" + defect);
    return name.toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
