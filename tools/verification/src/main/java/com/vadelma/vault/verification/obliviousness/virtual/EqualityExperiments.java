package com.vadelma.vault.verification.obliviousness.virtual;

import static com.vadelma.vault.verification.obliviousness.virtual.VirtualExperiments.STRIPED_NODE_COUNT;
import static com.vadelma.vault.verification.obliviousness.virtual.ZipfianWorkload.RECORDS_PER_CHART;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Run;
import com.vadelma.vault.verification.obliviousness.virtual.FaultyProviders.Fault;
import com.vadelma.vault.verification.obliviousness.virtual.VirtualCluster.JobMode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The exact tests, each of which compares runs that differ only in what must stay secret. */
final class EqualityExperiments {
  private static final int BODY_BYTES = 1500;
  private static final int OPERATION_COUNT = 600;
  private static final int OPERATIONS_PER_STORE = 8;
  private static final int OPERATIONS_PER_FAULT = 7 * OPERATIONS_PER_STORE;
  private static final int COPY_COUNT = 3;

  /** The write-only steps of the load end within this time. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

  /** Includes the end of the rounds after the last request. */
  private static final Duration IDLE_TIME = Duration.ofSeconds(12);

  /** Workloads with equal arrivals, and stores of equal size. */
  private enum AccessPattern {
    /** The records of one chart are fetched and overwritten. */
    HITS,
    /** No record is accessed twice. */
    MISSES,
    /** Fetches name records that do not exist. */
    ABSENT_RECORDS
  }

  private EqualityExperiments() {}

  /** Buckets must not influence the times, sizes or blocks of rounds. */
  static List<Finding> compareSecrets(Run run) {
    return List.of(
        compareEvents(
            Check.EQUAL_ROUNDS, "", recordRounds(run, run.seed()), recordRounds(run, ~run.seed())));
  }

  private static List<String> recordRounds(Run run, long secretSeed) {
    var cluster = new VirtualCluster(run, STRIPED_NODE_COUNT, JobMode.WITHOUT_PAYLOADS, secretSeed);
    var rounds = new ArrayList<String>();
    cluster.observers.add(
        new VirtualCluster.Observer() {
          @Override
          public void beforeEntry(LogEntry entry) {
            Command.Round round = VirtualCluster.findRound(entry);
            if (round != null) {
              rounds.add(
                  "%d ns: %d of %d steps read %s"
                      .formatted(
                          cluster.scheduler.nanoTime(),
                          round.readingStepCount(),
                          round.stepCount(),
                          Arrays.toString(round.blocks())));
            }
          }
        });
    var workload = new ZipfianWorkload(cluster, run.recordCount(), 0, run.seed());
    workload.loadRecords();
    workload.runRounds(run.rates().getFirst(), run.length());
    return rounds;
  }

  /** Which records are accessed must not influence the time or size of any request. */
  static List<Finding> compareWorkloads(Run run, boolean hasFaults) {
    List<String> ofHits = recordRequests(run, AccessPattern.HITS, hasFaults);
    var findings = new ArrayList<Finding>();
    findings.add(
        compareEvents(
            Check.EQUAL_REQUESTS,
            "hits and misses",
            ofHits,
            recordRequests(run, AccessPattern.MISSES, hasFaults)));
    if (!hasFaults && run.defect() == null) {
      findings.add(
          compareEvents(
              Check.EQUAL_REQUESTS,
              "hits and absent records",
              ofHits,
              recordRequests(run, AccessPattern.ABSENT_RECORDS, false)));
    }
    return findings;
  }

  private static List<String> recordRequests(Run run, AccessPattern pattern, boolean hasFaults) {
    // With stripes, the nodes that a fault makes late would depend on positions, which are public.
    int nodeCount = hasFaults ? COPY_COUNT : STRIPED_NODE_COUNT;
    var cluster = new VirtualCluster(run, nodeCount, JobMode.FIXED_DURATION, run.seed());
    var shapes = new RequestShapes(cluster);
    cluster.observers.add(shapes);
    cluster.loadRecords(run.recordCount(), _ -> BODY_BYTES);
    cluster.scheduler.advanceTime(SETTLING_TIME);
    var injector = new FaultInjector(cluster);
    if (hasFaults) {
      shapes.faultyProvider = cluster.getClosingProvider();
      cluster.observers.add(injector);
    }
    long missedCount = cluster.missedBlockCount;
    sendOperations(cluster, run, pattern, injector);
    missedCount = cluster.missedBlockCount - missedCount;
    if ((missedCount > OPERATION_COUNT / 2) != (pattern == AccessPattern.MISSES)
        && run.defect() == null) {
      throw new IllegalStateException(
          "the workload " + pattern + " missed " + missedCount + " blocks");
    }
    return shapes.listEvents();
  }

  /**
   * Charts precede and follow an idle time, since neither the end nor the start of rounds may show
   * them.
   */
  private static void sendOperations(
      VirtualCluster cluster, Run run, AccessPattern pattern, FaultInjector injector) {
    IntUnaryOperator selectRecord =
        index ->
            switch (pattern) {
              // The records that were stored last are still cached.
              case HITS -> run.recordCount() - 1 - index % RECORDS_PER_CHART;
              case MISSES -> index;
              case ABSENT_RECORDS ->
                  index % OPERATIONS_PER_STORE == 0 && index < OPERATION_COUNT ? index : ~index;
            };
    Duration interval = Duration.ofSeconds(1).dividedBy(run.rates().getFirst());
    for (int index = 0; index < OPERATION_COUNT; index++) {
      if (index % OPERATIONS_PER_STORE == 0) {
        cluster.storeRecord(selectRecord.applyAsInt(index), BODY_BYTES);
      } else {
        cluster.fetchRecord(selectRecord.applyAsInt(index));
      }
      injector.isArmed |= index % OPERATIONS_PER_FAULT == 1;
      cluster.scheduler.advanceTime(interval);
    }
    int firstIndex = OPERATION_COUNT;
    for (Duration pause : List.of(IDLE_TIME, SETTLING_TIME)) {
      IntStream.range(firstIndex, firstIndex + RECORDS_PER_CHART)
          .map(selectRecord)
          .forEach(cluster::fetchRecord);
      cluster.scheduler.advanceTime(pause);
      firstIndex += RECORDS_PER_CHART;
    }
  }

  /**
   * Gives a closing slot of the next round a fault: a real one, if it has any. A damaged pad would
   * cause a job whose size follows from its partition, which is public but differs between the
   * runs.
   */
  private static final class FaultInjector implements VirtualCluster.Observer {
    /** The earlier faults that may still last. */
    private static final int OVERLAPPING_FAULT_COUNT = 5;

    boolean isArmed;
    private final VirtualCluster cluster;
    private final FaultyProviders providers;
    private final LongList faultedCounters = new LongArrayList();

    FaultInjector(VirtualCluster cluster) {
      this.cluster = cluster;
      providers = new FaultyProviders(cluster);
    }

    @Override
    public void afterEntry(LogEntry entry) {
      if (!isArmed || VirtualCluster.findRound(entry) == null) {
        return;
      }
      isArmed = false;
      TakenRound round = DirectoryInspector.getNewestRound(cluster.getDirectory());
      var slots = new ArrayList<SlotLabels.Slot>();
      for (int step = 0; step < round.getReadingStepCount(); step++) {
        for (int tier = 0; tier <= Addresses.TOP_LEVEL; tier++) {
          int address = round.getAddress(step, tier);
          if (address != Addresses.NONE) {
            boolean isReal = (round.getRealTiers(step) & 1 << tier) != 0;
            slots.add(isReal ? 0 : slots.size(), providers.locateSlot(address));
          }
        }
      }
      int faultCount = faultedCounters.size();
      LongList busyCounters =
          faultedCounters.subList(Math.max(0, faultCount - OVERLAPPING_FAULT_COUNT), faultCount);
      // Slots of one item or array are retried together, and their provider knows which those are.
      SlotLabels.Slot selected =
          slots.stream()
              .filter(slot -> slots.stream().filter(slot::sharesStripeWith).count() == 1)
              .filter(slot -> !busyCounters.contains(slot.counter()))
              .findFirst()
              .orElseThrow();
      faultedCounters.add(selected.counter());
      providers.startFault(selected, Fault.values()[faultCount % Fault.values().length]);
    }
  }

  private static Finding compareEvents(
      Check check, String subject, List<String> first, List<String> second) {
    int index = Arrays.mismatch(first.toArray(), second.toArray());
    List<String> violations =
        index < 0
            ? List.of()
            : List.of(
                "event %d is '%s' in one run, and '%s' in the other"
                    .formatted(index, getEvent(first, index), getEvent(second, index)));
    return Finding.ofExactCheck(check, subject, first.size(), "events", violations);
  }

  private static String getEvent(List<String> events, int index) {
    return index < events.size() ? events.get(index) : "absent";
  }
}
