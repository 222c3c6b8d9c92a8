package com.vadelma.vault.storage;

import com.sun.management.ThreadMXBean;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.SlotList;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Prints the CPU time and the allocation of the store per slot, at 4+2. The transport costs
 * nothing: it acknowledges puts unread, and replays the recorded replies of gets.
 */
final class ArrayStoreBenchmark implements StorageTransport {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Response DONE = new Response.Done(new Response.NodeState(1, false));
  private static final int ARRAY_SLOTS = 16_384;
  private static final int SLOTS_PER_SAMPLE = 200_000;
  private static final int SAMPLE_COUNT = 21;

  private final StorageFixture fixture = new StorageFixture(7);
  private final List<Response[]> recordedResponses = new ArrayList<>();
  private final ArrayStore store;
  private int requestIndex;
  private boolean isComplete;

  private ArrayStoreBenchmark() {
    fixture.providers.setRequestListener((_, _) -> {});
    StorageEnvironment base = fixture.createEnvironment();
    store =
        ShardStorage.createArrayStore(
            new StorageEnvironment(
                0,
                base.shardCount(),
                base.scheduler(),
                base.random(),
                base.keyring(),
                base.membership(),
                this,
                StorageMetrics.NONE));
  }

  public static void main(String[] arguments) {
    new ArrayStoreBenchmark().runCases();
  }

  private void runCases() {
    StoredArray large = fixture.addArray(1, ARRAY_SLOTS);
    StoredArray seeds = fixture.planArray(1, ARRAY_SLOTS, StoredArray.SEED_BYTES);
    for (int index = 0; index < 550; index++) {
      fixture.addArray(0, 64);
    }
    LogExtent log = fixture.openLog(0);
    fixture.storage.stop();

    measureCase("write an array", ARRAY_SLOTS, () -> writeArray(large));
    measureCase("write an array of seeds", ARRAY_SLOTS, () -> writeArray(seeds));
    byte[] shares = new byte[24 * StoredArray.SHARE_BYTES];
    measureCase(
        "write a log batch of 24",
        24,
        () -> {
          store.writeLogBatch(log, 0, 24, shares, _ -> isComplete = true);
          awaitCompletion();
        });
    var unreadSlots = new SlotList(ARRAY_SLOTS);
    for (int position = 0; position < ARRAY_SLOTS; position++) {
      if (fixture.random.nextInt(5) < 2) {
        unreadSlots.addSlot(large, position);
      }
    }
    measureReads("read 40% of an array", List.of(unreadSlots), Priority.BULK);
    for (int slotCount : new int[] {8, 40, 100}) {
      measureReads("read a round of " + slotCount, drawRounds(slotCount), Priority.INTERACTIVE);
    }
    StoredArray small = fixture.arrays.getLast();
    fixture.getNode(small, 0).setLink(Link.REFUSING);
    measureReads("the same, one node down", drawRounds(100), Priority.INTERACTIVE);
    fixture.getNode(small, 1).setLink(Link.REFUSING);
    measureReads("the same, two nodes down", drawRounds(100), Priority.INTERACTIVE);
  }

  private List<SlotList> drawRounds(int slotCount) {
    return Stream.generate(() -> fixture.drawSlots(0, slotCount)).limit(20).toList();
  }

  private void writeArray(StoredArray array) {
    store.writeArray(array, ArrayStore.Lifetime.LONG, (_, _, _) -> {}, _ -> isComplete = true);
    awaitCompletion();
  }

  private void measureReads(String name, List<SlotList> reads, Priority priority) {
    Runnable operation =
        () -> {
          requestIndex = 0;
          for (SlotList slots : reads) {
            int provider = slots.getArray(0).provider();
            store.readSlots(
                provider, slots, priority, (_, _, _) -> {}, bad -> isComplete = bad.length == 0);
            awaitCompletion();
          }
        };
    // The first run teaches the store which nodes are down, and the second one is recorded.
    for (int run = 0; run < 2; run++) {
      recordedResponses.clear();
      operation.run();
      fixture.advanceMillis(10);
    }
    measureCase(name, reads.stream().mapToInt(SlotList::size).sum(), operation);
  }

  private void awaitCompletion() {
    fixture.advanceMillis(50);
    if (!isComplete) {
      throw new IllegalStateException("a transfer did not complete within 50 ms");
    }
    isComplete = false;
  }

  private static void measureCase(String name, int slotCount, Runnable operation) {
    int runCount = SLOTS_PER_SAMPLE / slotCount;
    long[] nanos = new long[SAMPLE_COUNT];
    long allocatedBytes = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (int run = 0; run < runCount; run++) {
        operation.run();
      }
      nanos[sample] = (THREADS.getCurrentThreadCpuTime() - startNanos) / runCount / slotCount;
      allocatedBytes =
          (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / runCount / slotCount;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%-26s least %5d ns, median %5d ns, %4d bytes%n",
        name, nanos[0], nanos[SAMPLE_COUNT / 2], allocatedBytes);
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    if (requestIndex++ < recordedResponses.size()) {
      callback.accept(recordedResponses.get(requestIndex - 1)[0]);
      return;
    }
    var recorded = new Response[1];
    recordedResponses.add(recorded);
    fixture.providers.send(
        node,
        request,
        timeoutNanos,
        response -> {
          recorded[0] = response;
          callback.accept(response);
        });
  }

  @Override
  public void sendPut(
      StorageMember node, BufferPut put, long timeoutNanos, Consumer<Response> callback) {
    callback.accept(DONE);
  }
}
