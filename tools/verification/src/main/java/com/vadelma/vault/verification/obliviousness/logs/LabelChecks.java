package com.vadelma.vault.verification.obliviousness.logs;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.inspection.RandomnessTest;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The exact checks of labels, which hold for any number of shards and under any fault. */
final class LabelChecks {
  private LabelChecks() {}

  /** {@code isDocumentPut} selects the puts whose labels depend only on their contents. */
  static List<Finding> checkLabels(
      List<LoggedRequest> requests, Predicate<LoggedRequest> isDocumentPut) {
    var randomness = new RandomnessTest(false);
    var repetitions = new ArrayList<String>();
    Map<Label, List<LoggedRequest>> putsByLabel = new HashMap<>();
    for (LoggedRequest put : requests) {
      if (put.type() != LoggedRequest.Type.PUT) {
        continue;
      }
      for (Label label : put.labels()) {
        List<LoggedRequest> earlierPuts =
            putsByLabel.computeIfAbsent(label, _ -> new ArrayList<>());
        if (earlierPuts.isEmpty()) {
          randomness.addSample(label.toBytes());
        } else if (!earlierPuts.stream()
            .allMatch(earlier -> isCopy(earlier, put, isDocumentPut.test(put)))) {
          repetitions.add(put.describeEvent(label + " was put before"));
        }
        earlierPuts.add(put);
      }
    }
    return List.of(
        Finding.ofExactCheck(Check.SINGLE_WRITE, "", putsByLabel.size(), "labels", repetitions),
        checkRandomness(randomness, putsByLabel.size()),
        checkOrder(requests));
  }

  /** Gateways that back up one version of a document send equal puts to one node. */
  private static boolean isCopy(LoggedRequest earlier, LoggedRequest put, boolean isDocument) {
    return (isDocument || earlier.node() != put.node()) && earlier.labels().equals(put.labels());
  }

  private static Finding checkRandomness(RandomnessTest randomness, int labelCount) {
    CheckResult result = randomness.toResult("");
    Finding.Verdict failure =
        labelCount < RandomnessTest.MIN_SAMPLE_COUNT
            ? Finding.Verdict.TOO_FEW_SAMPLES
            : Finding.Verdict.LEAK;
    return new Finding(
        Check.RANDOM_LABELS,
        "",
        result.passed() ? Finding.Verdict.NO_LEAK : failure,
        result.detail());
  }

  /** The order of a round's steps would show which of them are for missed blocks. */
  private static Finding checkOrder(List<LoggedRequest> requests) {
    List<LoggedRequest> gets = requests.stream().filter(get -> get.masks().length > 0).toList();
    List<String> violations =
        gets.stream()
            .filter(get -> !get.labels().equals(get.labels().stream().sorted().toList()))
            .map(get -> get.describeEvent("a get is unsorted"))
            .toList();
    return Finding.ofExactCheck(Check.SORTED_GETS, "", gets.size(), "gets", violations);
  }
}
