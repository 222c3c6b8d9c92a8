package com.vadelma.vault.directory.records;

import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.RecordTag;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures the index of one shard. The argument is the count of records, which have two keys each.
 */
final class IndexCostRun {
  private static final int RECORDS_PER_CHART = 16;
  private static final int LISTING_COUNT = 200_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private IndexCostRun() {}

  static void main(String[] arguments) throws IOException {
    int recordCount = Integer.parseInt(arguments[0]);
    int chartCount = recordCount / RECORDS_PER_CHART;
    long emptyHeapBytes = measureHeapBytes();
    var table = new IndexTable();
    measureCpu(
        "add",
        recordCount,
        index ->
            table.replaceEntry(
                createTag(index), IndexEntry.NONE, createEntry(index, chartCount, 0)));
    System.out.printf(
        "heap: %d bytes per record%n", (measureHeapBytes() - emptyHeapBytes) / recordCount);
    for (int serial : new int[] {0, 1}) {
      measureCpu(
          serial == 0 ? "overwrite with the same keys" : "overwrite with another key",
          recordCount,
          index ->
              table.replaceEntry(
                  createTag(index),
                  table.findEntry(createTag(index)),
                  createEntry(index, chartCount, serial)));
    }
    measureCpu(
        "list a chart",
        LISTING_COUNT,
        index ->
            table.listPostings(
                new PostingRequest(
                    mixBits(-1L - index % chartCount),
                    List.of(PostingRequest.ScopeRange.ALL),
                    Posting.START,
                    256)));
    measureCpu("createSnapshot", 100, _ -> table.createSnapshot());
    var bytes = new ByteArrayOutputStream();
    table.createSnapshot().writeTo(new DataOutputStream(bytes));
    long startNanos = THREADS.getCurrentThreadCpuTime();
    new IndexTable()
        .readSnapshot(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    System.out.printf(
        "checkpoint: %d bytes per record, loaded in %d ms%n",
        bytes.size() / recordCount, (THREADS.getCurrentThreadCpuTime() - startNanos) / 1_000_000);
  }

  private static void measureCpu(String name, int count, IntConsumer action) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    IntStream.range(0, count).forEach(action);
    System.out.printf(
        "%s: %d ns%n", name, (THREADS.getCurrentThreadCpuTime() - startNanos) / count);
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static RecordTag createTag(int index) {
    return new RecordTag(mixBits(index), index);
  }

  /** The first key is shared by a chart, and the second is the record's own. */
  private static IndexEntry createEntry(int index, int chartCount, int serial) {
    return new IndexEntry(
        0,
        new long[] {
          mixBits(-1L - index % chartCount), mixBits((serial + 1L) << Integer.SIZE | index)
        });
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
