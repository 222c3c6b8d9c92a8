package com.vadelma.vault.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads what the generator, the machine and a local cluster's processes consume, from /proc. */
final class ResourceMonitor {
  private static final long MICROS_PER_TICK = 10_000;
  private static final long SECTOR_BYTES = 512;

  private final List<JsonNode> nodes = new ArrayList<>();

  /**
   * The device's I/O counters. Those of a process are too high, because the kernel charges a whole
   * folio for each write into it.
   */
  private String deviceStatisticsFile = "";

  /** The cumulative value of {@code resource} at one source, such as a process. */
  record Source(String resource, long processId) {}

  ResourceMonitor(@Nullable Path clusterFile) throws IOException {
    if (clusterFile != null) {
      new ObjectMapper().readTree(clusterFile.toFile()).path("nodes").forEach(nodes::add);
      Path device = Path.of(Files.getFileStore(clusterFile).name());
      deviceStatisticsFile = "/sys/class/block/" + device.getFileName() + "/stat";
    }
  }

  Map<Source, Long> readUsage() {
    var usage = new LinkedHashMap<Source, Long>();
    usage.put(new Source("generator_cpu_us", 0), getCpuMicros(ProcessHandle.current()));
    for (long[] ticks : readNumbers("/proc/stat", "cpu ")) {
      usage.put(
          new Source("machine_cpu_us", 0),
          (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) * MICROS_PER_TICK);
      usage.put(new Source("machine_steal_us", 0), ticks[7] * MICROS_PER_TICK);
    }
    for (long[] loopback : readNumbers("/proc/net/dev", "lo:")) {
      usage.put(new Source("loopback_bytes", 0), loopback[0]);
    }
    for (long[] device : readNumbers(deviceStatisticsFile, "")) {
      usage.put(new Source("device_read_bytes", 0), device[2] * SECTOR_BYTES);
      usage.put(new Source("device_write_bytes", 0), device[6] * SECTOR_BYTES);
    }
    for (JsonNode node : nodes) {
      for (long[] pid : readNumbers(node.path("pid_file").asText(), "")) {
        ProcessHandle.of(pid[0])
            .ifPresent(process -> addProcessUsage(usage, node.path("role").asText(), process));
      }
    }
    return usage;
  }

  private static void addProcessUsage(Map<Source, Long> usage, String role, ProcessHandle process) {
    for (String prefix : List.of("cluster", role)) {
      usage.put(new Source(prefix + "_cpu_us", process.pid()), getCpuMicros(process));
    }
  }

  /** Returns each resource's increase per operation. A process that has exited is left out. */
  static Map<String, Double> divideUsage(
      Map<Source, Long> before, Map<Source, Long> after, long operationCount) {
    var increases = new TreeMap<String, Double>();
    after.forEach(
        (source, value) ->
            increases.merge(
                source.resource(),
                (double) (value - before.getOrDefault(source, 0L)),
                Double::sum));
    increases.replaceAll(
        (_, increase) -> Math.round(10 * increase / Math.max(1, operationCount)) / 10.0);
    return increases;
  }

  /** Returns the size of all files in the local nodes' data directories. */
  long measureStoredBytes() {
    return nodes.stream()
        .mapToLong(node -> measureTree(new File(node.path("data_directory").asText())))
        .sum();
  }

  /** Uses {@link File}, which reports a concurrently deleted file as empty instead of throwing. */
  private static long measureTree(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ResourceMonitor::measureTree).sum();
  }

  private static long getCpuMicros(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1000;
  }

  /** Returns the numbers on each line that starts with {@code prefix}; none without the file. */
  private static List<long[]> readNumbers(String file, String prefix) {
    try {
      return Files.readAllLines(Path.of(file)).stream()
          .map(String::strip)
          .filter(line -> line.startsWith(prefix) && line.length() > prefix.length())
          .map(
              line ->
                  Arrays.stream(line.substring(prefix.length()).strip().split(" +"))
                      .mapToLong(Long::parseLong)
                      .toArray())
          .toList();
    } catch (IOException e) {
      return List.of();
    }
  }
}
