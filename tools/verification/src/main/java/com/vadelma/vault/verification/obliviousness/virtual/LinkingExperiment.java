package com.vadelma.vault.verification.obliviousness.virtual;

import static com.vadelma.vault.verification.obliviousness.virtual.VirtualExperiments.STRIPED_NODE_COUNT;
import static com.vadelma.vault.verification.obliviousness.virtual.ZipfianWorkload.RECORDS_PER_CHART;

import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Run;
import com.vadelma.vault.verification.obliviousness.virtual.VirtualCluster.JobMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs the {@link LinkingClassifiers} on records of Zipfian popularity, and on charts whose 32
 * records are always stored and fetched together.
 */
final class LinkingExperiment {
  private static final double CHART_RECORD_FRACTION = 0.1;

  /** On a large shard only these charts are accessed, so that each is several times in a run. */
  private static final int MAX_CHART_COUNT = 1000;

  private static final int ROUNDS_PER_CHART_ACCESS = 50;
  private static final double CHART_STORE_FRACTION = 0.25;

  private LinkingExperiment() {}

  static List<Finding> runClassifiers(Run run, boolean hasFaults) {
    // Rebuilding a slot needs its parity.
    JobMode jobMode = hasFaults ? JobMode.PACED : JobMode.WITHOUT_PAYLOADS;
    var cluster = new VirtualCluster(run, STRIPED_NODE_COUNT, jobMode, run.seed());
    var trace = new RoundTrace(cluster);
    cluster.observers.add(trace);
    FaultedSlots faultedSlots = hasFaults ? new FaultedSlots(cluster, trace) : null;
    if (faultedSlots != null) {
      cluster.observers.add(faultedSlots);
    }
    int chartRecordCount = (int) (CHART_RECORD_FRACTION * run.recordCount());
    int chartCount = Math.min(MAX_CHART_COUNT, chartRecordCount / RECORDS_PER_CHART);
    var workload = new ZipfianWorkload(cluster, run.recordCount(), chartRecordCount, run.seed());
    workload.fetchSender = record -> trace.fetchRecords(record, 1);
    workload.loadRecords();

    var findings = new ArrayList<Finding>();
    for (int rate : run.rates()) {
      for (int count = 0; count < run.length() / ROUNDS_PER_CHART_ACCESS; count++) {
        int firstRecord =
            run.recordCount() - RECORDS_PER_CHART * (1 + workload.random.nextInt(chartCount));
        if (workload.random.nextDouble() < CHART_STORE_FRACTION) {
          IntStream.range(firstRecord, firstRecord + RECORDS_PER_CHART)
              .forEach(workload::storeRecord);
        } else {
          trace.fetchRecords(firstRecord, RECORDS_PER_CHART);
        }
        workload.runRounds(rate, ROUNDS_PER_CHART_ACCESS);
      }
      String subject = rate + "/s";
      findings.addAll(new LinkingClassifiers(trace, run.seed()).runClassifiers(subject));
      if (faultedSlots != null) {
        findings.add(faultedSlots.classifyPairs(subject));
      }
      trace.clearFetches();
    }
    findings.add(cluster.checkService());
    return findings;
  }
}
