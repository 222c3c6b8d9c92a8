package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.GroundTruth.NONE;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.leakage.ProviderView.Item;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import com.vadelma.vault.verification.leakage.SentRequests.Reconstruction;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that hedges and repair treat all labels alike, whatever their pages hold. */
final class FaultChecks {
  static final String WHOLE_HEDGES = "A hedge repeats or rebuilds a whole get request";
  static final String WHOLE_REPAIRS = "Repair copies whole put requests";

  private static final double MAX_LOG_SHARE = 0.5;

  /** Lower than the cap, because a stalled extent takes some batches before it loses its turn. */
  private static final double MIN_CAPPED_LOG_SHARE = 0.35;

  private FaultChecks() {}

  /** Each check also fails if the run caused no such traffic. */
  static List<CheckResult> checkFaultTraffic(ProviderView view, GroundTruth truth) {
    List<Item> items = view.itemsByBatch.values().stream().flatMap(List::stream).toList();
    var hedgesByRequest =
        items.stream()
            // A node that lacks a share causes a retry of that share alone.
            .filter(item -> !item.wasMissing && !hasSharedReconstruction(item, truth))
            .flatMap(item -> item.reads.stream())
            .filter(read -> read.position != NONE)
            .collect(
                Collectors.groupingBy(
                    read -> read.get,
                    Collectors.mapping(read -> isRepeated(read, truth), Collectors.toSet())));
    var repairsByRequest =
        items.stream()
            .collect(
                Collectors.groupingBy(
                    item -> List.of(item.putBatch, item.node),
                    Collectors.mapping((Item item) -> item.repairCount > 0, Collectors.toSet())));
    return List.of(
        checkUniformity(WHOLE_HEDGES, hedgesByRequest.values()),
        checkUniformity(WHOLE_REPAIRS, repairsByRequest.values()));
  }

  /** Checks that stalls elsewhere gave the provider half of the log, and no more. */
  static CheckResult checkLogCap(ProviderView view, GroundTruth truth) {
    double share =
        (double) view.listBatches(Request.Put.Stream.LOG).size()
            / truth.sentRequests.countBatches(Request.Put.Stream.LOG);
    return new CheckResult(
        "The fastest provider closes up to half of the log",
        share >= MIN_CAPPED_LOG_SHARE && share <= MAX_LOG_SHARE,
        String.format(Locale.ROOT, "%.3f of the batches", share));
  }

  private static boolean isRepeated(Read read, GroundTruth truth) {
    return read.copyCount > 0 || truth.sentRequests.findReconstruction(read.item.label) != null;
  }

  /** Returns whether another read than the item's only one may have first rebuilt its stripe. */
  private static boolean hasSharedReconstruction(Item item, GroundTruth truth) {
    Reconstruction reconstruction = truth.sentRequests.findReconstruction(item.label);
    return reconstruction != null
        && Arrays.stream(reconstruction.labels())
            .mapToObj(truth::findPage)
            .anyMatch(
                page ->
                    page != null
                        && (page.label == item.label
                            ? page.readRequests.length > 1
                            : page.findReadRequest(reconstruction.firstReadRequest()) != NONE));
  }

  private static CheckResult checkUniformity(String name, Collection<Set<Boolean>> requests) {
    long affectedCount = requests.stream().filter(flags -> flags.contains(true)).count();
    long partialCount = requests.stream().filter(flags -> flags.size() > 1).count();
    return new CheckResult(
        name,
        affectedCount > 0 && partialCount == 0,
        partialCount + " of " + affectedCount + " partial");
  }
}
