package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Performs a task for each of a set of records, until it succeeds. Shared by all generator threads.
 *
 * <p>Each client takes a record of the shard with the fewest tasks in flight. Otherwise all clients
 * would end up waiting for the slowest shard. Failures lower that shard's limit of tasks in flight,
 * or its network would carry little but refused requests.
 */
final class BulkTraffic implements Traffic {
  private static final int MIN_IN_FLIGHT = 16;
  private static final double LIMIT_INCREASE_PER_SUCCESS = 0.02;

  private final BiFunction<Arrival, Integer, CompletableFuture<Boolean>> task;
  private final List<ShardQueue> queues;
  private final AtomicInteger remainingCount = new AtomicInteger();

  /** The records of one shard. Guarded by the {@link BulkTraffic}. */
  private static final class ShardQueue {
    final int[] recordIndexes;
    final Queue<Integer> failedIndexes = new ArrayDeque<>();
    int startedCount;
    int inFlightCount;
    double inFlightLimit = Double.MAX_VALUE;

    ShardQueue(IntStream.Builder recordIndexes) {
      this.recordIndexes = recordIndexes.build().toArray();
    }

    boolean canStartTask() {
      return inFlightCount < inFlightLimit
          && (startedCount < recordIndexes.length || !failedIndexes.isEmpty());
    }

    int takeRecordIndex() {
      inFlightCount++;
      return failedIndexes.isEmpty() ? recordIndexes[startedCount++] : failedIndexes.remove();
    }
  }

  /** {@code task} receives a record's index and reports whether it succeeded. */
  BulkTraffic(
      IntStream recordIndexes,
      IntUnaryOperator shardOfRecord,
      BiFunction<Arrival, Integer, CompletableFuture<Boolean>> task) {
    this.task = task;
    var indexesByShard = new TreeMap<Integer, IntStream.Builder>();
    recordIndexes.forEach(
        index ->
            indexesByShard
                .computeIfAbsent(shardOfRecord.applyAsInt(index), _ -> IntStream.builder())
                .add(index));
    queues = indexesByShard.values().stream().map(ShardQueue::new).toList();
    queues.forEach(queue -> remainingCount.addAndGet(queue.recordIndexes.length));
  }

  @Override
  public @Nullable CompletableFuture<?> sendOperation(Arrival arrival) {
    ShardQueue queue;
    int recordIndex;
    synchronized (this) {
      queue = selectQueue();
      if (queue == null) {
        return null;
      }
      recordIndex = queue.takeRecordIndex();
    }
    return task.apply(arrival, recordIndex)
        .thenAccept(succeeded -> finishTask(queue, recordIndex, succeeded));
  }

  private @Nullable ShardQueue selectQueue() {
    ShardQueue selected = null;
    for (ShardQueue queue : queues) {
      if (queue.canStartTask()
          && (selected == null || queue.inFlightCount < selected.inFlightCount)) {
        selected = queue;
      }
    }
    return selected;
  }

  private synchronized void finishTask(ShardQueue queue, int recordIndex, boolean succeeded) {
    queue.inFlightCount--;
    if (succeeded) {
      queue.inFlightLimit += LIMIT_INCREASE_PER_SUCCESS;
      remainingCount.decrementAndGet();
    } else {
      queue.inFlightLimit = Math.max(MIN_IN_FLIGHT, queue.inFlightCount);
      queue.failedIndexes.add(recordIndex);
    }
  }

  int getRemainingCount() {
    return remainingCount.get();
  }
}
