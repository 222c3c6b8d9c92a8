package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Run;
import java.util.List;
import java.util.function.Function;

/** Executes a run in virtual time, on the classes of this class's loader. */
public final class VirtualExperiments implements Function<Run, List<Finding>> {
  /** With six nodes, arrays have 4+2 stripes. */
  static final int STRIPED_NODE_COUNT = 6;

  @Override
  public List<Finding> apply(Run run) {
    return switch (run.experiment()) {
      case SECRETS -> EqualityExperiments.compareSecrets(run);
      case VOLUMES -> EqualityExperiments.compareWorkloads(run, false);
      case FAULTY_VOLUMES -> EqualityExperiments.compareWorkloads(run, true);
      case REQUEST_LOGS -> RequestLogExperiment.runChecks(run);
      case LINKING -> LinkingExperiment.runClassifiers(run, false);
      case FAULTY_LINKING -> LinkingExperiment.runClassifiers(run, true);
      case CHARTS -> new VolumeExperiment(run, 32, 1).runClassifiers();
      case SHARDED_CHARTS -> new VolumeExperiment(run, 250, 16).runClassifiers();
      case PROCESSES ->
          throw new IllegalArgumentException("PROCESSES does not run in virtual time");
    };
  }
}
