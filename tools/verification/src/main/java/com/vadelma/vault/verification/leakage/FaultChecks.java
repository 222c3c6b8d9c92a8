package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.leakage.ProviderView.Item;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that hedges and repair treat all labels alike, whatever their pages hold. */
final class FaultChecks {
  private FaultChecks() {}

  /**
   * Each check also fails if the run caused no such traffic. A read without a hedge asks {@code
   * dataPieces} nodes.
   */
  static List<CheckResult> checkFaultTraffic(ProviderView view, int dataPieces) {
    var hedgesByRequest =
        view.items.stream()
            // A node that lacks a share causes a retry of that share alone.
            .filter(item -> !item.wasMissing)
            .flatMap(item -> item.reads.stream())
            .collect(
                Collectors.groupingBy(
                    read -> List.of(read.round, read.batchRank),
                    Collectors.mapping(
                        (Read read) -> read.copyCount >= dataPieces, Collectors.toSet())));
    var repairsByRequest =
        view.items.stream()
            .collect(
                Collectors.groupingBy(
                    item -> item.putFingerprint,
                    Collectors.mapping((Item item) -> item.repairCount > 0, Collectors.toSet())));
    return List.of(
        checkUniformity("A hedge repeats a whole get request", hedgesByRequest.values()),
        checkUniformity("Repair copies whole put requests", repairsByRequest.values()));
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
