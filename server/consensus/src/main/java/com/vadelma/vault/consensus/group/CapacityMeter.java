package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.comparison.Capacity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Measures this process's {@link Capacity} on Linux. The JDK's own load figure covers the whole
 * machine, even if the process is bound to a few busy cores. Not thread-safe.
 */
final class CapacityMeter {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";

  /** The unit of /proc/stat, which is fixed in the kernel's ABI. */
  private static final long NANOS_PER_TICK = 10_000_000;

  private static final double MAX_HEAP_FRACTION = 0.5;

  private record Sample(long nanos, long idleNanos, long processNanos) {}

  private Sample previous = new Sample(System.nanoTime() - PERIOD.toNanos(), -1, 0);
  private Capacity capacity = Capacity.UNKNOWN;

  Capacity measureCapacity(int ledShardCount) {
    long elapsedNanos = System.nanoTime() - previous.nanos();
    if (elapsedNanos < PERIOD.toNanos()) {
      return capacity;
    }
    try {
      BitSet cores = parseAffinity(Files.readAllLines(Path.of("/proc/self/status")));
      var sample =
          new Sample(
              previous.nanos() + elapsedNanos,
              sumIdleNanos(Files.readAllLines(Path.of("/proc/stat")), cores),
              ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos());
      double usedCores = (double) (sample.processNanos() - previous.processNanos()) / elapsedNanos;
      double idleCores = (double) (sample.idleNanos() - previous.idleNanos()) / elapsedNanos;
      // The processor count reflects a container's CPU quota.
      double spareCores =
          Math.min(idleCores, Runtime.getRuntime().availableProcessors() - usedCores);
      capacity =
          previous.idleNanos() < 0
              ? Capacity.UNKNOWN
              : new Capacity(spareCores, usedCores / Math.max(1, ledShardCount), hasSpareHeap());
      previous = sample;
    } catch (IOException e) {
      capacity = Capacity.UNKNOWN;
    }
    return capacity;
  }

  /** Parses the lines of /proc/self/status. */
  static BitSet parseAffinity(List<String> lines) {
    var cores = new BitSet();
    for (String line : lines) {
      if (line.startsWith(AFFINITY_PREFIX)) {
        for (String range : line.substring(AFFINITY_PREFIX.length()).trim().split(",", -1)) {
          String[] bounds = range.split("-", -1);
          cores.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
      }
    }
    return cores;
  }

  /** Sums the idle and I/O wait times of {@code cores} in the lines of /proc/stat. */
  static long sumIdleNanos(List<String> lines, BitSet cores) {
    return lines.stream()
        .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
        .map(line -> line.substring("cpu".length()).split(" ", -1))
        .filter(fields -> cores.get(Integer.parseInt(fields[0])))
        .mapToLong(
            fields -> NANOS_PER_TICK * (Long.parseLong(fields[4]) + Long.parseLong(fields[5])))
        .sum();
  }

  private static boolean hasSpareHeap() {
    long liveBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    return liveBytes < MAX_HEAP_FRACTION * Runtime.getRuntime().maxMemory();
  }
}
