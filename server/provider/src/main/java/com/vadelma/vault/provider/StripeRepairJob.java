package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.protocol.StripedBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one {@link Request.RepairStripes}, batch by batch. It reads as many columns as a
 * stripe has shares, and the other columns only if those do not give the batch's digest. A piece is
 * stored only if that digest matched. Belongs to the writer thread.
 */
final class StripeRepairJob extends RepairJob {
  private final Request.RepairStripes request;
  private final Deque<Request.DigestedBatch> pendingBatches;

  /** Why a batch was skipped. The other batches are still repaired. */
  private @Nullable String batchFailure;

  StripeRepairJob(
      StorageEnvironment environment,
      Catalog catalog,
      StreamWriter log,
      Request.RepairStripes request,
      Consumer<RepairJob> onFinished) {
    super(environment, catalog, log, request.extent(), onFinished);
    this.request = request;
    pendingBatches = new ArrayDeque<>(request.batches());
  }

  @Override
  void start() {
    pendingBatches.removeIf(
        batch -> batch.labels().listLabels(request.column()).stream().noneMatch(this::isMissing));
    repairNextBatch();
  }

  private void repairNextBatch() {
    if (pendingBatches.isEmpty() || failure != null) {
      failure = failure == null ? batchFailure : failure;
      reportResult();
    } else {
      Request.DigestedBatch batch = pendingBatches.remove();
      new BatchRepair(batch).readColumns(batch.labels().width());
    }
  }

  private final class BatchRepair {
    private final StripedBatch labels;
    private final BatchDecoder decoder;
    private int askedSourceCount;
    private int pendingSourceCount;
    private int answeredSourceCount;

    BatchRepair(Request.DigestedBatch batch) {
      labels = batch.labels();
      decoder = new BatchDecoder(labels, batch.digest());
    }

    /** Reads the columns of up to {@code sourceCount} further sources, and then decodes. */
    void readColumns(int sourceCount) {
      List<Request.ColumnSource> sources =
          request.sources().stream().skip(askedSourceCount).limit(sourceCount).toList();
      askedSourceCount += sources.size();
      pendingSourceCount = sources.size();
      if (sources.isEmpty()) {
        skipBatch();
      }
      sources.forEach(source -> readPieces(source, labels.listLabels(source.column())));
    }

    private void readPieces(Request.ColumnSource source, List<Label> remaining) {
      if (remaining.isEmpty()) {
        answeredSourceCount++;
        finishSource();
        return;
      }
      int count = Math.min(SHARES_PER_GET, remaining.size());
      sendToSource(
          source.source(),
          new Request.Get(remaining.subList(0, count), Request.Get.Mode.REPAIR_SHARES),
          response -> {
            if (response instanceof Response.Shares reply) {
              decoder.appendPieces(source.column(), reply.shares());
              readPieces(source, remaining.subList(count, remaining.size()));
            } else {
              finishSource();
            }
          });
    }

    private void finishSource() {
      if (--pendingSourceCount == 0) {
        environment.maintenance().execute(this::decodeColumn);
      }
    }

    /** Runs on the maintenance thread, so that no put waits for the hashing. */
    private void decodeColumn() {
      List<byte[]> shares = decoder.findAuthenticShares();
      byte[] pieces = shares == null ? null : labels.encodeColumn(shares, request.column());
      environment.writer().execute(() -> storeColumn(pieces));
    }

    private void storeColumn(byte @Nullable [] pieces) {
      if (failure != null) {
        repairNextBatch();
      } else if (pieces == null) {
        readColumns(StripeCode.PARITY_COUNT);
      } else {
        storeShares(
            new Request.Put(
                request.owner(), request.extent(), labels.listLabels(request.column()), pieces),
            StripeRepairJob.this::repairNextBatch);
      }
    }

    private void skipBatch() {
      // The leader detects lost whole copies from the nodes' share counts.
      boolean isStripeLost = labels.width() > 1 && answeredSourceCount == labels.getColumnCount();
      if (isStripeLost || decoder.hasFoundForgery()) {
        batchFailure = Request.Repair.SOURCES_DISAGREE;
      } else if (batchFailure == null) {
        batchFailure = Request.Repair.PIECES_MISSING;
      }
      environment.writer().execute(StripeRepairJob.this::repairNextBatch);
    }
  }
}
