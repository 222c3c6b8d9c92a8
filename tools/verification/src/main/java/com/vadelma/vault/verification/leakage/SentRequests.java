package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.GroundTruth.NONE;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.verification.instrumentation.TruthEvent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The puts and gets that the gateways sent. Tests are given the batch and the stripe of each label,
 * which a provider can derive from the logs of its nodes.
 */
final class SentRequests {
  private static final int PUT_HEADER_VALUES = 4;

  /** The puts of one flush, log batch or log extent's pads to the nodes of one provider. */
  static final class PutBatch {
    final int round;
    final Request.Put.Stream stream;
    private final long extent;
    private final IntList nodeIds = new IntArrayList(3);
    private final List<long[]> columns = new ArrayList<>(1);

    private PutBatch(int round, long extent, Request.Put.Stream stream) {
      this.round = round;
      this.extent = extent;
      this.stream = stream;
    }

    boolean isStriped() {
      return columns.size() > 1 + StripeCode.PARITY_COUNT;
    }

    boolean isParityColumn(long[] labels) {
      return isStriped()
          && columns.reversed().stream()
              .limit(StripeCode.PARITY_COUNT)
              .anyMatch(column -> Arrays.equals(column, labels));
    }

    private long[] getRow(int row) {
      return columns.stream()
          .filter(column -> row < column.length)
          .mapToLong(column -> column[row])
          .toArray();
    }
  }

  /**
   * One request to one node.
   *
   * @param readRequest the index of the last read request that had begun
   * @param putBatch null for a get
   * @param previous the last equal request before this one
   */
  record Send(
      long timeMicros,
      int round,
      int readRequest,
      @Nullable PutBatch putBatch,
      @Nullable Send previous) {}

  /**
   * A stripe whose parity was requested.
   *
   * @param firstReadRequest the last read request that had begun when that first happened
   */
  record Reconstruction(long[] labels, int count, int firstReadRequest) {}

  private final Long2ObjectMap<Send> lastSends = new Long2ObjectOpenHashMap<>();
  private final List<PutBatch> putBatches = new ArrayList<>();

  /** For each requested label that belongs to no page, the read request of each of its gets. */
  private final Long2ObjectMap<IntList> pagelessGets = new Long2ObjectOpenHashMap<>();

  private final Long2ObjectMap<Reconstruction> reconstructions = new Long2ObjectOpenHashMap<>();

  /** Adds the {@code values} of a {@code PUT_SENT} event. The puts of a batch are consecutive. */
  void addPut(long[] values, int round) {
    long extent = values[1];
    int nodeId = (int) values[2];
    if (putBatches.isEmpty()
        || putBatches.getLast().extent != extent
        || putBatches.getLast().nodeIds.contains(nodeId)) {
      putBatches.add(new PutBatch(round, extent, Request.Put.Stream.values()[(int) values[3]]));
    }
    PutBatch batch = putBatches.getLast();
    long[] labels = Arrays.copyOfRange(values, PUT_HEADER_VALUES, values.length);
    batch.nodeIds.add(nodeId);
    if (batch.columns.isEmpty() || !Arrays.equals(batch.columns.getFirst(), labels)) {
      batch.columns.add(labels);
    }
    lastSends.compute(
        TruthEvent.computeFingerprint(true, labels),
        (_, last) -> new Send(values[0], round, NONE, batch, last));
  }

  /** Adds the {@code values} of a {@code GET_SENT} event. */
  void addGet(long[] values, int round, int readRequest, LongPredicate isPageLabel) {
    long[] labels = Arrays.copyOfRange(values, 1, values.length);
    lastSends.compute(
        TruthEvent.computeFingerprint(false, labels),
        (_, last) -> new Send(values[0], round, readRequest, null, last));
    for (long label : labels) {
      if (!isPageLabel.test(label)) {
        pagelessGets.computeIfAbsent(label, _ -> new IntArrayList(1)).add(readRequest);
      }
    }
  }

  /** Finds the reconstructed stripes. Call it after the last event. */
  void indexReconstructions() {
    for (PutBatch batch : putBatches) {
      for (int row = 0;
          !pagelessGets.isEmpty() && batch.isStriped() && row < batch.columns.getFirst().length;
          row++) {
        indexStripe(batch.getRow(row));
      }
    }
  }

  private void indexStripe(long[] labels) {
    int count = 0;
    int firstReadRequest = Integer.MAX_VALUE;
    for (long label : labels) {
      IntList readRequests = pagelessGets.get(label);
      if (readRequests != null) {
        count = Math.max(count, readRequests.size());
        firstReadRequest = Math.min(firstReadRequest, readRequests.getInt(0));
      }
    }
    if (count > 0) {
      var reconstruction = new Reconstruction(labels, count, firstReadRequest);
      Arrays.stream(labels).forEach(label -> reconstructions.put(label, reconstruction));
    }
  }

  long countBatches(Request.Put.Stream stream) {
    return putBatches.stream().filter(batch -> batch.stream == stream).count();
  }

  @Nullable Reconstruction findReconstruction(long label) {
    return reconstructions.get(label);
  }

  /** Returns the last request equal to {@code batch} that left before it arrived. */
  @Nullable Send findSend(Batch batch) {
    Send send = lastSends.get(batch.computeFingerprint());
    while (send != null && send.previous != null && send.timeMicros > batch.timeMicros()) {
      send = send.previous;
    }
    return send;
  }

  /** Returns the number of rounds in which a gateway sent a request equal to {@code batch}. */
  long countSendingRounds(Batch batch) {
    var rounds = new IntArraySet();
    for (Send send = lastSends.get(batch.computeFingerprint());
        send != null;
        send = send.previous) {
      rounds.add(send.round);
    }
    return rounds.size();
  }
}
