package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.inspection.RandomnessTest;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** The exact checks that need only request logs. They work with any number of shards. */
final class RequestLogChecks {
  static final String SHARED_IDENTIFIERS = "No label or other identifier is at two providers";

  static final String LABEL_ORDER = "Requests are sorted by label";

  private RequestLogChecks() {}

  static List<CheckResult> checkLogs(List<ProviderRequestLog> logs) {
    var checks = new ArrayList<>(List.of(checkItemSize(logs)));
    if (logs.size() > 1) {
      checks.add(checkSharedIdentifiers(logs));
    }
    checks.addAll(List.of(checkLabelRandomness(logs), checkLabelOrder(logs)));
    return checks;
  }

  private static CheckResult checkItemSize(List<ProviderRequestLog> logs) {
    var sizes = new IntAVLTreeSet();
    logs.forEach(log -> sizes.addAll(log.itemSizes()));
    return new CheckResult("All items have one size", sizes.size() == 1, sizes + " bytes");
  }

  private static CheckResult checkSharedIdentifiers(List<ProviderRequestLog> logs) {
    var providers = new Long2IntOpenHashMap();
    var allIds = new HashSet<String>();
    long sharedCount = 0;
    for (int provider = 0; provider < logs.size(); provider++) {
      var ids = new HashSet<String>();
      for (Batch batch : logs.get(provider).batches()) {
        for (long label : batch.labels()) {
          sharedCount += isShared(providers, label, provider) ? 1 : 0;
        }
        ids.add(batch.requestId());
        if (batch.isPut()) {
          sharedCount += isShared(providers, batch.extent(), provider) ? 1 : 0;
          ids.add(batch.owner());
        }
      }
      ids.remove("");
      sharedCount += ids.stream().filter(id -> !allIds.add(id)).count();
    }
    return new CheckResult(
        SHARED_IDENTIFIERS,
        sharedCount == 0 && !providers.isEmpty(),
        sharedCount + " of " + providers.size());
  }

  private static boolean isShared(Long2IntOpenHashMap providers, long label, int provider) {
    providers.putIfAbsent(label, provider);
    return providers.get(label) != provider;
  }

  private static CheckResult checkLabelRandomness(List<ProviderRequestLog> logs) {
    // Requests are sorted, so the order of labels is not random.
    var test = new RandomnessTest(false);
    var seenLabels = new LongOpenHashSet();
    for (ProviderRequestLog log : logs) {
      for (Batch batch : log.batches()) {
        for (int i = 0; batch.isPut() && i < batch.labels().length; i++) {
          if (seenLabels.add(batch.labels()[i])) {
            ByteBuffer label = ByteBuffer.allocate(2 * Long.BYTES);
            test.addSample(
                label.putLong(batch.labels()[i]).putLong(batch.labelSuffixes()[i]).array());
          }
        }
      }
      seenLabels.clear();
    }
    return test.toResult("Labels pass randomness tests");
  }

  private static CheckResult checkLabelOrder(List<ProviderRequestLog> logs) {
    List<Batch> batches =
        logs.stream()
            .flatMap(log -> log.batches().stream())
            .filter(batch -> batch.isPut() || batch.isGet())
            .toList();
    long unsortedCount = batches.stream().filter(batch -> !isSorted(batch.labels())).count();
    return new CheckResult(
        LABEL_ORDER, unsortedCount == 0, unsortedCount + " of " + batches.size() + " unsorted");
  }

  private static boolean isSorted(long[] labels) {
    for (int i = 1; i < labels.length; i++) {
      if (Long.compareUnsigned(labels[i - 1], labels[i]) > 0) {
        return false;
      }
    }
    return true;
  }
}
