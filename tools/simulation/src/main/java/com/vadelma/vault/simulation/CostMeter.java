package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.shard.api.ShardMetrics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Counts what a shard proposes, what it sends to the nodes, and its cache hits. */
final class CostMeter implements ShardMetrics {
  private static final double BYTES_PER_KB = 1000;

  private final Map<Enum<?>, Long> totals = new HashMap<>();

  /** What is counted beside the engine's own counters and the bytes of each stream of puts. */
  enum Quantity {
    OPERATIONS,
    FAILED_OPERATIONS,
    NANOS,
    ROUNDS,
    STEPS,
    READING_STEPS,
    MISSED_BLOCKS,
    RANDOM_READS,
    BULK_READ_BYTES,
    SAMPLED_STORED_BYTES,
    SAMPLED_LIVE_BYTES
  }

  void addQuantity(Enum<?> key, long amount) {
    totals.merge(key, amount, Long::sum);
  }

  void resetTotals() {
    totals.clear();
  }

  @Override
  public void addCount(Counter counter, long amount) {
    addQuantity(counter, amount);
  }

  void countCommand(Command command) {
    if (command instanceof Command.Round round) {
      addQuantity(Quantity.ROUNDS, 1);
      addQuantity(Quantity.STEPS, round.stepCount());
      addQuantity(Quantity.READING_STEPS, round.readingStepCount());
      addQuantity(Quantity.MISSED_BLOCKS, round.blocks().length);
    }
  }

  void countRequest(Request request) {
    if (request instanceof Request.Put put) {
      addQuantity(put.stream(), put.shares().length);
    } else if (request instanceof Request.GetSlots get && get.trafficClass() == TrafficClass.BULK) {
      addQuantity(Quantity.BULK_READ_BYTES, get.countSelectedBytes());
    } else if (request instanceof Request.GetSlots get) {
      addQuantity(Quantity.RANDOM_READS, get.countSelectedBytes() / get.slotBytes());
    }
  }

  /** Returns the report's rows. Steps, reads and writes are per answered operation. */
  Map<String, Double> computeRows() {
    ToDoubleFunction<Enum<?>> total = key -> totals.getOrDefault(key, 0L);
    double operationCount = total.applyAsDouble(Quantity.OPERATIONS);
    ToDoubleFunction<Enum<?>> mean = key -> total.applyAsDouble(key) / operationCount;
    double hitCount = total.applyAsDouble(Counter.CACHE_HITS);
    var rows = new LinkedHashMap<String, Double>();
    rows.put("operations_per_second", SECONDS.toNanos(1) / mean.applyAsDouble(Quantity.NANOS));
    rows.put("failed_operations", mean.applyAsDouble(Quantity.FAILED_OPERATIONS));
    rows.put(
        "hit_rate", hitCount / Math.max(1, hitCount + total.applyAsDouble(Counter.CACHE_MISSES)));
    rows.put("steps", mean.applyAsDouble(Quantity.STEPS));
    rows.put("steps.reading", mean.applyAsDouble(Quantity.READING_STEPS));
    rows.put("steps.missed_blocks", mean.applyAsDouble(Quantity.MISSED_BLOCKS));
    rows.put(
        "steps_per_round",
        total.applyAsDouble(Quantity.STEPS) / total.applyAsDouble(Quantity.ROUNDS));
    rows.put("log_cells", mean.applyAsDouble(Counter.LOG_PAGES));
    rows.put("random_reads", mean.applyAsDouble(Quantity.RANDOM_READS));
    rows.put("bulk_read_kb", mean.applyAsDouble(Quantity.BULK_READ_BYTES) / BYTES_PER_KB);
    rows.put("disk_write_kb", 0.0);
    for (Request.Put.Stream stream : Request.Put.Stream.values()) {
      double kilobytes = mean.applyAsDouble(stream) / BYTES_PER_KB;
      rows.merge("disk_write_kb", kilobytes, Double::sum);
      rows.put("disk_write_kb." + stream.name().toLowerCase(Locale.ROOT), kilobytes);
    }
    rows.put(
        "stored_per_live_byte",
        total.applyAsDouble(Quantity.SAMPLED_STORED_BYTES)
            / total.applyAsDouble(Quantity.SAMPLED_LIVE_BYTES));
    return rows;
  }
}
