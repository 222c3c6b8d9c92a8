package com.vadelma.vault.simulation;

import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.Snapshot;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options and the report of {@code tools/simulation/run directory-cost}. */
@Command(
    name = "tools/simulation/run directory-cost",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Measure the memory, checkpoints and pauses of all shards' directories in one heap.")
public final class DirectoryCostCommand implements Callable<Integer> {
  private static final int STORES_PER_LOG_ENTRY = 100;
  private static final int LOG_ENTRY_INTERVAL_MILLIS = 10;
  private static final int BUFFER_BYTES = 256 << 10;

  @Option(names = "--records", description = "Records in all shards.")
  int recordCount = 60_000_000;

  @Option(names = "--shards", description = "Shards, which are measured one after another.")
  int shardCount = 32;

  @Option(names = "--slots-per-record", description = "About 0.6 times the space factor.")
  double slotsPerRecord = 1.8;

  private final Map<String, DoubleSummaryStatistics> rows = new LinkedHashMap<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DirectoryCostCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (shardCount < 1 || shardCount > recordCount) {
      System.err.println("--shards is " + shardCount + "; use 1 to the value of --records");
      return CommandLine.ExitCode.USAGE;
    }
    System.out.printf("%-32s %12s %12s%n", "", "mean", "max");
    measureCosts()
        .forEach(
            (name, row) ->
                System.out.printf(
                    Locale.ROOT, "%-32s %12.2f %12.2f%n", name, row.getAverage(), row.getMax()));
    return 0;
  }

  /** Returns the report's rows, with a sample for each shard or log entry. */
  Map<String, DoubleSummaryStatistics> measureCosts() throws IOException, InterruptedException {
    int pageCapacity =
        PageCodec.getCapacity(new SettingsOverrides(Map.of()).toSettings().pageBytes());
    var directories = new Directory[shardCount];
    var workloads = new DirectoryWorkload[shardCount];
    long emptyHeapBytes = measureHeapBytes();
    for (int shard = 0; shard < shardCount; shard++) {
      directories[shard] = new Directory(pageCapacity);
      workloads[shard] =
          new DirectoryWorkload(recordCount / shardCount, pageCapacity, slotsPerRecord);
      while (!workloads[shard].isLoaded()) {
        applyLogEntry("apply_while_loading_ms", directories[shard], workloads[shard]);
      }
    }
    addSample(
        "heap_bytes_per_record", (measureHeapBytes() - emptyHeapBytes) / (double) recordCount);
    Path file = Files.createTempFile("vadelma-directory-", null);
    try {
      for (int shard = 0; shard < shardCount; shard++) {
        measureCheckpoint(directories[shard], workloads[shard], file);
        directories[shard] = measureRestart(file);
      }
    } finally {
      Files.delete(file);
    }
    return rows;
  }

  private void measureCheckpoint(Directory directory, DirectoryWorkload workload, Path file)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Snapshot snapshot = directory.createSnapshot();
    addDuration("checkpoint_capture_ms", startNanos);
    var written = CompletableFuture.runAsync(() -> writeDurably(snapshot, file));
    while (!written.isDone()) {
      applyLogEntry("apply_during_checkpoint_ms", directory, workload);
      Thread.sleep(LOG_ENTRY_INTERVAL_MILLIS);
    }
    written.join();
    addDuration("checkpoint_write_ms", startNanos);
    addSample("checkpoint_mib", Files.size(file) / (double) (1 << 20));
  }

  private static void writeDurably(Snapshot snapshot, Path file) {
    try (var stream = new FileOutputStream(file.toFile())) {
      var output = new DataOutputStream(new BufferedOutputStream(stream, BUFFER_BYTES));
      snapshot.writeTo(output);
      output.flush();
      stream.getFD().sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Directory measureRestart(Path file) throws IOException {
    long startNanos = System.nanoTime();
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      var directory = new Directory(input);
      addDuration("checkpoint_read_ms", startNanos);
      addSample("restored_records", (double) directory.getRecords().getRecordCount());
      return directory;
    }
  }

  private void applyLogEntry(String rowName, Directory directory, DirectoryWorkload workload) {
    LogEntry logEntry = workload.createLogEntry(STORES_PER_LOG_ENTRY);
    long startNanos = System.nanoTime();
    directory.applyLogEntry(logEntry.term(), logEntry);
    addDuration(rowName, startNanos);
  }

  private void addDuration(String rowName, long startNanos) {
    addSample(rowName, (System.nanoTime() - startNanos) / 1e6);
  }

  private void addSample(String rowName, double value) {
    rows.computeIfAbsent(rowName, _ -> new DoubleSummaryStatistics()).accept(value);
  }

  private static long measureHeapBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
