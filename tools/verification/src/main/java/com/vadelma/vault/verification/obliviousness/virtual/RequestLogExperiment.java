package com.vadelma.vault.verification.obliviousness.virtual;

import static com.vadelma.vault.verification.obliviousness.virtual.VirtualExperiments.STRIPED_NODE_COUNT;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Run;
import com.vadelma.vault.verification.obliviousness.logs.AgePhases;
import com.vadelma.vault.verification.obliviousness.logs.LoggedRequest;
import com.vadelma.vault.verification.obliviousness.logs.RequestLogChecks;
import com.vadelma.vault.verification.obliviousness.virtual.VirtualCluster.JobMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Gives the checks of real processes' request logs a log from virtual time, where they can have
 * controls. Then it replaces the leader, and checks what the refills read.
 */
final class RequestLogExperiment implements VirtualCluster.Observer {
  private static final int LEADER_CHANGE_COUNT = 2;
  private static final int FETCHES_PER_LEADER = 100;
  private static final Duration FETCH_INTERVAL = Duration.ofMillis(10);

  private final VirtualCluster cluster;
  private final List<LoggedRequest> requests = new ArrayList<>();
  private final Map<Long, List<ProviderSlot>> roundsByNanos = new LinkedHashMap<>();
  private final Set<ProviderSlot> refilledSlots = new HashSet<>();

  private record ProviderSlot(int provider, SlotLabels.Slot slot) {}

  private RequestLogExperiment(Run run) {
    cluster = new VirtualCluster(run, STRIPED_NODE_COUNT, JobMode.PACED, run.seed());
  }

  static List<Finding> runChecks(Run run) {
    var experiment = new RequestLogExperiment(run);
    VirtualCluster cluster = experiment.cluster;
    cluster.observers.add(experiment);
    cluster.loadRecords(run.recordCount(), _ -> AgePhases.RECORD_BYTES);
    var phases = new AgePhases(run.length(), run.seed(), experiment::runPhase);
    var random = new SplittableRandom(run.seed());
    for (int change = 0; change < LEADER_CHANGE_COUNT; change++) {
      cluster.replaceLeader();
      for (int count = 0; count < FETCHES_PER_LEADER; count++) {
        cluster.fetchRecord(random.nextInt(run.recordCount()));
        cluster.scheduler.advanceTime(FETCH_INTERVAL);
      }
    }
    var findings = new ArrayList<>(List.of(cluster.checkService(), experiment.checkRefills()));
    findings.addAll(
        RequestLogChecks.checkRequests(experiment.requests, run.settings(), phases, true));
    return findings;
  }

  private long runPhase(int[] records) {
    long startMicros = getTimeMicros();
    Arrays.stream(records).forEach(cluster::fetchRecord);
    cluster.scheduler.advanceTime(AgePhases.PHASE_DURATION);
    return startMicros;
  }

  private long getTimeMicros() {
    return TimeUnit.NANOSECONDS.toMicros(cluster.scheduler.nanoTime());
  }

  @Override
  public void onRequest(StorageMember node, Request request, boolean isFromJob) {
    LoggedRequest logged = LoggedRequest.fromRequest(node, getTimeMicros(), request);
    if (logged != null) {
      requests.add(logged);
    }
    if (!isFromJob && request instanceof Request.GetSlots get) {
      Collection<ProviderSlot> slots =
          get.trafficClass() == TrafficClass.BULK
              ? refilledSlots
              : roundsByNanos.computeIfAbsent(cluster.scheduler.nanoTime(), _ -> new ArrayList<>());
      for (SlotLabels.Slot slot : cluster.labels.listSlots(node.provider(), get)) {
        slots.add(new ProviderSlot(node.provider(), slot));
      }
    }
  }

  private Finding checkRefills() {
    var violations = new ArrayList<String>();
    long refilledCount = 0;
    for (List<ProviderSlot> round : roundsByNanos.values()) {
      long count = round.stream().filter(refilledSlots::contains).count();
      refilledCount += count;
      if (count > 0 && count < round.size()) {
        violations.add(count + " of a round's " + round.size() + " slots were read again");
      }
    }
    return Finding.ofExactCheck(Check.WHOLE_REFILL, "", refilledCount, "slots", violations);
  }
}
