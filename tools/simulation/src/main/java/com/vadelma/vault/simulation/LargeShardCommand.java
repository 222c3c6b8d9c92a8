package com.vadelma.vault.simulation;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.shard.api.Outcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options and the report of {@code tools/simulation/run large-shard}. */
@Command(
    name = "tools/simulation/run large-shard",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = {
      "Run one shard of full size in virtual time, and report the shard thread's long tasks.",
      "The exit code is 1 if a task exceeds --limit-ms."
    })
public final class LargeShardCommand implements Callable<Integer> {
  private static final int BUFFER_BYTES = 1 << 20;

  @Option(names = "--records", description = "Records in the shard.")
  int recordCount = 3_750_000;

  @Option(names = "--nodes", description = "Nodes per provider; a repair needs two spare ones.")
  int nodesPerProvider = 32;

  @Option(
      names = "--image",
      description = {
        "Save the loaded shard in this file, of 1.5 KB per record. If the file exists, start from"
            + " it, and ignore --records and --nodes. Use only files that you wrote."
      })
  @Nullable Path imageFile;

  @Option(names = "--phases", split = ",", description = "The phases to run, in order.")
  List<ShardPhase> phases = List.of(ShardPhase.values());

  @Option(names = "--rate", description = "Operations per second of virtual time.")
  int rate = 6560;

  @Option(names = "--seconds", description = "The virtual time of each phase except the repair.")
  int seconds = 12;

  @Option(names = "--warm-up-seconds", description = "The virtual time before the first phase.")
  int warmUpSeconds = 30;

  @Option(names = "--limit-ms", description = "Report the tasks that take more CPU time.")
  double limitMillis = 5;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new LargeShardCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, ClassNotFoundException {
    ScaledShard shard = openShard();
    shard.runHospitalLoad(rate, warmUpSeconds);
    PageTable pages = shard.getPages();
    System.out.printf(
        Locale.ROOT,
        "%,d records, %,d extents, %,d slots, %,d pads per provider, a window of %,d pages%n",
        shard.getRecordCount(),
        pages.getExtents().size(),
        pages.getExtents().stream().mapToLong(Extent::getWrittenSlotCount).sum(),
        shard.getLeaderStatus().padPoolSize(),
        pages.getRecentlyRetiredCount());
    boolean isWithinLimit = true;
    for (ShardPhase phase : phases) {
      isWithinLimit &= profilePhase(shard, phase);
    }
    return isWithinLimit ? 0 : 1;
  }

  private ScaledShard openShard() throws IOException, ClassNotFoundException {
    if (imageFile != null && Files.exists(imageFile)) {
      try (var input = new BufferedInputStream(Files.newInputStream(imageFile), BUFFER_BYTES)) {
        return ScaledShard.readImage(new ObjectInputStream(input));
      }
    }
    System.err.printf(Locale.ROOT, "Loading %,d records%n", recordCount);
    ScaledShard shard = ScaledShard.createInSteadyState(recordCount, nodesPerProvider);
    if (imageFile != null) {
      Path partialFile = Path.of(imageFile + ".partial");
      try (var output =
          new ObjectOutputStream(
              new BufferedOutputStream(Files.newOutputStream(partialFile), BUFFER_BYTES))) {
        shard.writeImage(output);
      }
      Files.move(partialFile, imageFile);
    }
    return shard;
  }

  /** Runs {@code phase}, prints its report, and returns whether all tasks were within the limit. */
  private boolean profilePhase(ScaledShard shard, ShardPhase phase) {
    var latencies = new LongArrayList();
    Map<String, Integer> failureCounts = new TreeMap<>();
    shard.outcomeListener =
        (outcome, latencyNanos) -> {
          latencies.add(latencyNanos);
          if (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown) {
            failureCounts.merge(outcome.toString(), 1, Integer::sum);
          }
        };
    long startNanos = shard.events.getNowNanos();
    try (var profiler = new TaskProfiler((long) (limitMillis * 1e6))) {
      shard.taskRunner = profiler;
      phase.run(shard, rate, seconds);
      double elapsedNanos = (double) (shard.events.getNowNanos() - startNanos);
      latencies.unstableSort(null);
      System.out.printf(
          Locale.ROOT,
          "%n%s: %.0f s, %,d outcomes, failures %s; in virtual time p99 %.0f ms, maximum %.0f ms%n"
              + "The shard thread needs %.0f%% of a core. Tasks over %s ms of CPU time, in ms:%n%s",
          phase,
          elapsedNanos / 1e9,
          latencies.size(),
          failureCounts,
          latencies.getLong((int) (0.99 * latencies.size())) / 1e6,
          latencies.topLong() / 1e6,
          100 * profiler.getTotalCpuNanos() / elapsedNanos,
          limitMillis,
          profiler.longTasks.formatTable(limitMillis / 2));
      return profiler.longTasks.getMaxCost() <= limitMillis;
    }
  }
}
