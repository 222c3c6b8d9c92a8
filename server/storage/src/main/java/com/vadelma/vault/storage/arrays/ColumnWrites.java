package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.StorageNode;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Sends the puts of one write, and counts their acknowledgements by column. A column is
 * <em>live</em> until a put fails, its node restarts, or the write abandons it. Sets of columns are
 * bit masks.
 */
final class ColumnWrites {
  // A column is slow if its mean latency exceeds this multiple of the median, plus the margin.
  private static final int SLOW_LATENCY_MULTIPLE = 3;
  private static final long SLOW_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  final int quorum;

  private final NodeTable table;
  private final int provider;
  private final Layout layout;
  private final Runnable onResponse;
  private final int[] outstandingCounts;
  private final long[] incarnations;
  private final int[] sentCounts;

  /** By column, the times of all responses minus those of all puts. The terms may overflow. */
  private final long[] latencySums;

  private int liveColumns;
  private int columnsWithIncarnation;
  private String lastFailure = "a node has left the cluster";

  ColumnWrites(NodeTable table, int provider, Layout layout, Runnable onResponse) {
    this.table = table;
    this.provider = provider;
    this.layout = layout;
    this.onResponse = onResponse;
    quorum = table.getWriteQuorum(layout);
    int columnCount = layout.nodeIds().size();
    outstandingCounts = new int[columnCount];
    incarnations = new long[columnCount];
    sentCounts = new int[columnCount];
    latencySums = new long[columnCount];
    liveColumns = (1 << columnCount) - 1;
  }

  int getLiveColumns() {
    return liveColumns;
  }

  boolean hasLostQuorum() {
    return Integer.bitCount(liveColumns) < quorum;
  }

  /** Returns the live columns with more than {@code putCount} unanswered puts. */
  int findColumnsAbove(int putCount) {
    int columns = 0;
    for (int column = 0; column < outstandingCounts.length; column++) {
      columns |= outstandingCounts[column] > putCount ? 1 << column : 0;
    }
    return columns & liveColumns;
  }

  String describeLastFailure() {
    return lastFailure;
  }

  /** Returns the median of the other live columns' peak latencies, of which there must be one. */
  long getMedianLatencyNanos(int excludedColumn) {
    long[] latencies =
        IntStream.range(0, outstandingCounts.length)
            .filter(column -> column != excludedColumn && (liveColumns & 1 << column) != 0)
            .mapToObj(column -> table.findNode(layout, column))
            .mapToLong(node -> node == null ? 0 : node.getBulkLatencyNanos(table.nanoTime()))
            .sorted()
            .toArray();
    return latencies[(latencies.length - 1) / 2];
  }

  void abandonColumn(int column) {
    liveColumns &= ~(1 << column);
  }

  void sendPut(int column, BufferPut put) {
    StorageNode node = table.findNode(layout, column);
    if (node == null) {
      abandonColumn(column);
      return;
    }
    outstandingCounts[column]++;
    sentCounts[column]++;
    latencySums[column] -= table.nanoTime();
    table.sendPut(node, put, response -> handleResponse(column, node, response));
  }

  private void handleResponse(int column, StorageNode node, Response response) {
    outstandingCounts[column]--;
    latencySums[column] += table.nanoTime();
    // A node that restarted between two puts may have lost the first one.
    if (response instanceof Response.Done done
        && ((columnsWithIncarnation & 1 << column) == 0
            || incarnations[column] == done.state().incarnation())) {
      columnsWithIncarnation |= 1 << column;
      incarnations[column] = done.state().incarnation();
    } else {
      abandonColumn(column);
      // A rejection's text is the provider's own, so it is not repeated.
      String cause =
          switch (response) {
            case Response.Unreachable unreachable -> unreachable.reason();
            case Response.Done _ -> "restarted";
            default -> "rejected";
          };
      lastFailure = node.getMember().name() + ", " + cause;
    }
    onResponse.run();
  }

  /** Returns the live columns without an unanswered put. */
  int getCompleteColumns() {
    return liveColumns & ~findColumnsAbove(0);
  }

  /** Call it only after the last put has been sent. */
  WriteReceipt createReceipt() {
    int incompleteColumns = ((1 << incarnations.length) - 1) & ~getCompleteColumns();
    return new WriteReceipt(
        provider,
        new Layout(layout.width(), layout.nodeIds(), incompleteColumns),
        incarnations.clone(),
        findSlowColumns());
  }

  /** An unanswered put counts with its present age. */
  private int findSlowColumns() {
    long nowNanos = table.nanoTime();
    long[] meanNanos = new long[sentCounts.length];
    Arrays.setAll(
        meanNanos,
        column ->
            (latencySums[column] + outstandingCounts[column] * nowNanos)
                / Math.max(1, sentCounts[column]));
    long[] sortedNanos = meanNanos.clone();
    Arrays.sort(sortedNanos);
    long maxNanos = SLOW_LATENCY_MULTIPLE * sortedNanos[sortedNanos.length / 2] + SLOW_MARGIN_NANOS;
    int columns = 0;
    for (int column = 0; column < meanNanos.length; column++) {
      columns |= meanNanos[column] > maxNanos ? 1 << column : 0;
    }
    return columns;
  }
}
