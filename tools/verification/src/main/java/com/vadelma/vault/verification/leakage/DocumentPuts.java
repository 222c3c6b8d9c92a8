package com.vadelma.vault.verification.leakage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Recognizes the backup of a document, such as the credentials, in request logs. Its labels depend
 * only on its contents, so gateways that back up one version send equal puts.
 *
 * <p>A log does not say which owner is a document. A document is put only in the data stream, in
 * requests of 64 blocks and one shorter request. A shard puts batches of any size into one extent,
 * and even an idle one puts log pads and its backup in other streams when a leader starts.
 */
final class DocumentPuts {
  private static final int BLOCKS_PER_REQUEST = 64;
  private static final String DOCUMENT_STREAM = "data";

  private final Set<String> shardOwners = new HashSet<>();

  DocumentPuts(List<ProviderRequestLog> logs) {
    Map<Long, Batch> shortPutsByExtent = new HashMap<>();
    for (ProviderRequestLog log : logs) {
      for (Batch put : log.batches()) {
        if (!put.stream().isEmpty() && !put.stream().equals(DOCUMENT_STREAM)) {
          shardOwners.add(put.owner());
        }
        if (put.isPut() && put.labels().length != BLOCKS_PER_REQUEST) {
          Batch earlier = shortPutsByExtent.putIfAbsent(put.extent(), put);
          if (put.labels().length > BLOCKS_PER_REQUEST
              || (earlier != null
                  && earlier.node() == put.node()
                  && !hasEqualLabels(earlier, put))) {
            shardOwners.add(put.owner());
          }
        }
      }
    }
  }

  /**
   * Returns whether {@code puts} are equal, of a document, and from distinct gateways at each node.
   */
  boolean areCopiesOfOneDocument(List<Batch> puts) {
    return puts.stream()
            .allMatch(
                put ->
                    !put.owner().isEmpty()
                        && !shardOwners.contains(put.owner())
                        && hasEqualLabels(put, puts.getFirst()))
        && puts.stream().map(put -> Map.entry(put.node(), put.peer())).distinct().count()
            == puts.size();
  }

  private static boolean hasEqualLabels(Batch first, Batch second) {
    return Arrays.equals(first.labels(), second.labels());
  }
}
