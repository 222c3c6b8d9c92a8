package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.instrumentation.TruthEvent;

/**
 * One request in a storage node's request log.
 *
 * @param node the index of the node among those of its provider
 * @param peer the sender; empty if the log does not name it
 * @param operation the log's {@code op}
 * @param owner empty if the request had none
 * @param stream that of a put; empty if the log does not name it
 * @param itemBytes the size of each item of a put
 * @param labels the first 64 bits of each label, in arrival order; extents in a delete
 * @param labelSuffixes the last 64 bits of each label
 * @param missingLabels those of {@code labels} in a get that the node did not hold
 */
record Batch(
    int node,
    long timeMicros,
    String peer,
    String operation,
    String requestId,
    String owner,
    long extent,
    String stream,
    int itemBytes,
    long[] labels,
    long[] labelSuffixes,
    long[] missingLabels) {
  /**
   * Requests with equal labels that arrive within this time are copies of one request: replicas of
   * a put, hedges or retries.
   */
  static final long COPY_WINDOW_MICROS = 5_000_000;

  /** The operation of any request from another node of the same provider. */
  static final String REPAIR = "repair-copy";

  boolean isPut() {
    return operation.equals("put");
  }

  boolean isGet() {
    return operation.equals("get");
  }

  boolean isDelete() {
    return operation.equals("delete");
  }

  long computeFingerprint() {
    return TruthEvent.computeFingerprint(isPut(), labels);
  }
}
