package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.leakage.GroundTruth.Page;
import com.vadelma.vault.verification.leakage.SentRequests.Reconstruction;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The exact checks that a label is written in one round and read in at most one. */
final class RoundChecks {
  static final String WRITE_ONCE = "No label is written in two rounds";
  static final String READ_ONCE = "No label is read in two rounds";

  private static final String SAME_NODE = "repeated at one node";
  private static final String OTHER_REQUEST = "in different requests";
  private static final String LATE_COPY =
      "at two nodes over " + Batch.COPY_WINDOW_MICROS / 1_000_000 + " s apart";
  private static final String SECOND_ROUND = "sent in a second round";

  private interface LabelRule {
    /** Returns how the {@code requests} that name {@code label} violate the rule, or null. */
    @Nullable String findViolation(long label, List<Batch> requests);
  }

  private RoundChecks() {}

  /**
   * Checks the logs of any number of shards. Logs do not show which gets failed, so with {@code
   * hadFaults} reads are not checked, and the replicas of a put may arrive any time apart.
   */
  static List<CheckResult> checkLogs(List<ProviderRequestLog> logs, boolean hadFaults) {
    var documents = new DocumentPuts(logs);
    CheckResult writes =
        checkLabels(
            WRITE_ONCE,
            logs,
            Batch::isPut,
            (_, puts) ->
                documents.areCopiesOfOneDocument(puts) ? null : findPutViolation(puts, hadFaults));
    return hadFaults
        ? List.of(writes)
        : List.of(
            writes,
            checkLabels(
                READ_ONCE, logs, Batch::isGet, (_, gets) -> findGetViolation(gets, 1, false)));
  }

  /**
   * Checks the logs of a run with or without faults. A label may be read once more for each change
   * of leader, and for each read of its own page in which a get failed. A read of another share may
   * rebuild its stripe once.
   */
  static List<CheckResult> checkWithTruth(List<ProviderRequestLog> logs, GroundTruth truth) {
    return List.of(
        checkLabels(
            WRITE_ONCE,
            logs,
            Batch::isPut,
            (_, puts) ->
                truth.sentRequests.countSendingRounds(puts.getFirst()) > 1
                    ? SECOND_ROUND
                    : findPutViolation(puts, true)),
        checkLabels(
            READ_ONCE, logs, Batch::isGet, (label, gets) -> findReadViolation(label, gets, truth)));
  }

  /** The replicas of a put receive equal requests. */
  private static @Nullable String findPutViolation(List<Batch> puts, boolean allowsLateCopies) {
    if (countMaxRequestsPerNode(puts) > 1) {
      return SAME_NODE;
    } else if (!puts.stream()
        .allMatch(put -> Arrays.equals(put.labels(), puts.getFirst().labels()))) {
      return OTHER_REQUEST;
    }
    return !allowsLateCopies && hasLateCopy(puts) ? LATE_COPY : null;
  }

  private static @Nullable String findReadViolation(
      long label, List<Batch> gets, GroundTruth truth) {
    Page page = truth.findPage(label);
    if (page != null && page.wasRereadWithoutFault) {
      return SECOND_ROUND;
    }
    Reconstruction reconstruction = truth.sentRequests.findReconstruction(label);
    if (reconstruction != null) {
      int stripeReadCount =
          Arrays.stream(reconstruction.labels()).mapToInt(truth::countAllowedReads).sum();
      return findGetViolation(
          gets,
          Math.min(stripeReadCount, truth.countAllowedReads(label) + reconstruction.count()),
          true);
    }
    return page == null
        ? findGetViolation(gets, 1, false)
        : findGetViolation(
            gets,
            truth.countAllowedReads(label),
            truth.countAllowedReads(label) > 1 || page.hasFailedGet);
  }

  /** One read, with its hedges, asks each node at most once. */
  private static @Nullable String findGetViolation(
      List<Batch> gets, int readCount, boolean allowsLateCopies) {
    if (countMaxRequestsPerNode(gets) > readCount) {
      return SAME_NODE;
    }
    return !allowsLateCopies && hasLateCopy(gets) ? LATE_COPY : null;
  }

  private static int countMaxRequestsPerNode(List<Batch> requests) {
    int maxCount = 0;
    for (Batch request : requests) {
      int count = 0;
      for (Batch other : requests) {
        count += other.node() == request.node() ? 1 : 0;
      }
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }

  private static boolean hasLateCopy(List<Batch> requests) {
    return requests.getLast().timeMicros() - requests.getFirst().timeMicros()
        >= Batch.COPY_WINDOW_MICROS;
  }

  private static CheckResult checkLabels(
      String name, List<ProviderRequestLog> logs, Predicate<Batch> filter, LabelRule rule) {
    long labelCount = 0;
    var violationCounts = new TreeMap<String, Long>();
    for (ProviderRequestLog log : logs) {
      var requestsByLabel = new Long2ObjectOpenHashMap<List<Batch>>();
      for (Batch batch : log.batches().stream().filter(filter).toList()) {
        for (long label : batch.labels()) {
          requestsByLabel.computeIfAbsent(label, _ -> new ArrayList<>(3)).add(batch);
        }
      }
      for (Long2ObjectMap.Entry<List<Batch>> entry : requestsByLabel.long2ObjectEntrySet()) {
        String violation = rule.findViolation(entry.getLongKey(), entry.getValue());
        if (violation != null) {
          violationCounts.merge(violation, 1L, Long::sum);
        }
      }
      labelCount += requestsByLabel.size();
    }
    long violationCount = violationCounts.values().stream().mapToLong(Long::longValue).sum();
    return new CheckResult(
        name,
        violationCount == 0 && labelCount > 0,
        violationCount
            + " of "
            + labelCount
            + " labels"
            + (violationCount == 0 ? "" : " " + violationCounts));
  }
}
