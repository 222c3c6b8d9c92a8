package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.vadelma.vault.bench.Bodies;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.simulation.PageCostMeter.Quantity;
import com.vadelma.vault.simulation.controls.Mechanism;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options and the report of {@code tools/simulation/run page-cost}. */
@Command(
    name = "tools/simulation/run page-cost",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Count the pages that the hospital workload writes per operation in steady state.")
public final class PageCostCommand implements Callable<Integer> {
  private static final int WHOLE_COPIES = 3;
  private static final int SIZE_SAMPLE_COUNT = 1_000_000;

  @Option(names = "--uniform", description = "Use the uniform workload.")
  boolean uniform;

  @Option(names = "--hot-share", description = "The fraction of requests that one record takes.")
  double hotShare;

  @Option(names = "--records", description = "Records in all shards.")
  int recordCount = 300_000;

  @Option(names = "--shards", description = "Shards, each with its own cache.")
  int shardCount = 3;

  @Option(names = "--rate", description = "Operations per second of virtual time, over all shards.")
  int rate = 51_000;

  @Option(
      names = "--record-bytes",
      split = ",",
      description = "Draw record sizes from this list instead of the benchmark's distribution.")
  List<Integer> recordSizes = new ArrayList<>();

  @Option(
      names = "--sizes-from",
      arity = "1..*",
      description = "Draw record sizes from the line lengths of these gzip files.")
  List<Path> sizeFiles = new ArrayList<>();

  @Option(
      names = "--max-record-bytes",
      description =
          "Cut larger records to this size. Rare large ones vary the result by about 2%%.")
  int maxRecordBytes = Operation.MAX_BODY_BYTES;

  @Option(names = "--idempotency-keys", description = "Give each store and delete a key.")
  boolean usesIdempotencyKeys;

  @Option(names = "--memory-fraction", description = "Caches and shuffle pools per live byte.")
  double memoryFraction = 0.05;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A key of the topology's [settings] table, such as page_bytes=3072.")
  Map<String, BigDecimal> settingValues = new TreeMap<>();

  @Option(names = "--without", split = ",", description = "Switch off: ${COMPLETION-CANDIDATES}.")
  EnumSet<Mechanism> disabledMechanisms = EnumSet.noneOf(Mechanism.class);

  @Option(names = "--seed", description = "The seed of keys and traffic.")
  long seed = 1;

  @Option(names = "--oblivious", description = "Use the oblivious store with these settings.")
  @Nullable String obliviousSettings;

  @Option(
      names = "--traffic-seconds",
      description =
          "Instead count shard 0's traffic on 4+2 stripes for this long, after an equal warm-up.")
  int trafficSeconds;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PageCostCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    for (Path file : sizeFiles) {
      try (var input = new GZIPInputStream(Files.newInputStream(file))) {
        new String(input.readAllBytes(), ISO_8859_1)
            .lines()
            .forEach(line -> recordSizes.add(line.length()));
      }
    }
    (trafficSeconds > 0 ? new PageCostRun(this, 0).measureTraffic() : measureCosts())
        .forEach((name, value) -> System.out.printf(Locale.ROOT, "%-28s %8.4f%n", name, value));
    return 0;
  }

  /** Returns the report's rows. All but the last two are per answered operation. */
  Map<String, Double> measureCosts() {
    int pageBytes = createSettings().pageBytes();
    Map<Enum<?>, Long> totals =
        IntStream.range(0, shardCount)
            .parallel()
            .mapToObj(shard -> new PageCostRun(this, shard).measureSteadyState())
            .flatMap(shardTotals -> shardTotals.entrySet().stream())
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
    double operationCount = totals.getOrDefault(Quantity.OPERATIONS, 0L);
    ToDoubleFunction<Enum<?>> mean = key -> totals.getOrDefault(key, 0L) / operationCount;
    ToDoubleFunction<Enum<?>> meanPages =
        key -> mean.applyAsDouble(key) / PageCodec.getCapacity(pageBytes);
    double dataPages = mean.applyAsDouble(Counter.PAGES_WRITTEN);
    double backupPages = mean.applyAsDouble(Counter.BACKUP_PAGES);
    double entryPages = meanPages.applyAsDouble(Counter.ENTRY_BYTES_WRITTEN);
    double hits = mean.applyAsDouble(Counter.CACHE_HITS) + mean.applyAsDouble(Counter.POOL_HITS);

    var rows = new LinkedHashMap<String, Double>();
    rows.put("pages.missed_records", meanPages.applyAsDouble(Quantity.REQUESTED_BYTES));
    rows.put("pages.colocated_entries", meanPages.applyAsDouble(Quantity.COLOCATED_BYTES));
    rows.put("pages.sweep", meanPages.applyAsDouble(Quantity.SWEPT_BYTES));
    rows.put("pages.cover_and_groups", meanPages.applyAsDouble(Quantity.COVER_BYTES));
    rows.putFirst("pages.stores", entryPages - rows.values().stream().reduce(0.0, Double::sum));
    rows.put("pages.unused_space", dataPages - entryPages);
    rows.put("pages.backup", backupPages);
    double logPages = mean.applyAsDouble(Counter.LOG_PAGES);
    rows.put("pages.log", logPages);
    rows.put("pages", dataPages + backupPages + logPages);
    // Backup pages and the log's closing shares are stored whole in every layout.
    double wholeShares = WHOLE_COPIES * (Slots.SHARE_COUNT * backupPages + logPages);
    double stripedShares = Slots.SHARE_COUNT * dataPages + (Slots.SHARE_COUNT - 1) * logPages;
    DoubleUnaryOperator toKilobytes =
        overhead -> (wholeShares + overhead * stripedShares) * pageBytes / 1000;
    rows.put("disk_kb.three_copies", toKilobytes.applyAsDouble(WHOLE_COPIES));
    rows.put("disk_kb.4+2", toKilobytes.applyAsDouble(1.5));
    rows.put("disk_kb.8+2", toKilobytes.applyAsDouble(1.25));
    rows.put("reads", mean.applyAsDouble(Counter.PAGES_READ));
    rows.put("reads.sweep", mean.applyAsDouble(Counter.SWEEP_READS));
    rows.put("reads.cover_and_groups", mean.applyAsDouble(Counter.COVER_READS));
    rows.put("submitted_pages", meanPages.applyAsDouble(Quantity.SUBMITTED_BYTES));
    rows.put("failed_preconditions", mean.applyAsDouble(Quantity.FAILED_PRECONDITIONS));
    rows.put("failed_operations", mean.applyAsDouble(Quantity.FAILED_OPERATIONS));
    rows.put("hit_rate", hits / (hits + mean.applyAsDouble(Counter.CACHE_MISSES)));
    rows.put(
        "stored_per_live_byte",
        mean.applyAsDouble(Quantity.STORED_SLOTS)
            * pageBytes
            / mean.applyAsDouble(Quantity.LIVE_BYTES));
    return rows;
  }

  ShardSettings createSettings() {
    return new SettingsOverrides(settingValues).toSettings();
  }

  int drawRecordSize(RandomGenerator random) {
    return Math.min(
        maxRecordBytes,
        recordSizes.isEmpty()
            ? Bodies.drawDefaultLength(random)
            : recordSizes.get(random.nextInt(recordSizes.size())));
  }

  /** Returns one shard's memory budget. */
  long computeCacheBytes() {
    var random = new SplittableRandom(seed);
    double meanBytes =
        IntStream.generate(() -> drawRecordSize(random))
            .limit(SIZE_SAMPLE_COUNT)
            .average()
            .orElseThrow();
    return (long) (memoryFraction * meanBytes * recordCount / shardCount);
  }
}
