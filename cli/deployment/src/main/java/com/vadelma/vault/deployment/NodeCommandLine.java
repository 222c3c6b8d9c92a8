package com.vadelma.vault.deployment;

import com.sun.management.OperatingSystemMXBean;
import com.vadelma.vault.common.GatewayConfig;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** Builds a local node's command from the {@code *.jvm} files that the launcher also uses. */
final class NodeCommandLine {
  private static final int GATEWAY_MEMORY_PERCENT = 40;
  private static final int PROVIDER_MEMORY_PERCENT = 25;
  private static final int MAX_GATEWAY_HEAP_MIB = 2048;
  private static final int MAX_WORKER_HEAP_MIB = 1024;
  private static final int MAX_PROVIDER_HEAP_MIB = 2048;
  private static final int MAX_PROVIDER_YOUNG_GENERATION_MIB = 128;
  private static final int MIN_HEAP_MIB = 256;
  private static final int COMMIT_INTERVAL_MILLIS = 32;
  private static final int BULK_WINDOW_BYTES = 128 << 10;

  private NodeCommandLine() {}

  static List<String> buildCommand(
      ClusterFile cluster, ClusterFile.Node node, LocalClusterOptions options) throws IOException {
    // A worker is the gateway's program with another bundle.
    boolean isGateway = node.provider() == null;
    String programName = isGateway ? "gateway" : "provider";
    var command = new ArrayList<String>();
    if (options.detached) {
      // In a session of its own, the node gets no signal from the caller's terminal.
      command.add("setsid");
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("common.jvm"));
    command.addAll(readOptions(programName + ".jvm"));
    long heapMib = computeHeapMib(cluster, node, options);
    command.add("-Xmx" + heapMib + "m");
    if (options.detached && isGateway) {
      // Page faults of a growing heap stall requests. Short-lived clusters prefer a quick start.
      // Unlike -Xms, the percentage yields to a smaller -Xmx of the user.
      command.addAll(List.of("-XX:InitialRAMPercentage=100", "-XX:+AlwaysPreTouch"));
    }
    if (!isGateway) {
      // G1 may otherwise take hundreds of MiB per node from the page cache, which serves reads.
      long youngMib = Math.min(MAX_PROVIDER_YOUNG_GENERATION_MIB, heapMib / 2);
      command.add("-XX:MaxNewSize=" + youngMib + "m");
      if (options.detached) {
        // On a busy machine G1 would shrink it, and pause four times as often.
        command.add("-XX:NewSize=" + youngMib + "m");
        // The nodes share a disk, so they commit flushes in turn; see journal/shared-disk.md.
        command.add("-Dvadelma.commit.interval.millis=" + COMMIT_INTERVAL_MILLIS);
        command.add("-Dvadelma.bulk.window.bytes=" + BULK_WINDOW_BYTES);
      }
    }
    String variable = "VADELMA_" + programName.toUpperCase(Locale.ROOT) + "_OPTS";
    command.addAll(splitWords(System.getenv().getOrDefault(variable, "")));
    if (isGateway && options.gatewayMainClass != null) {
      command.addAll(List.of("-cp", getOwnClassPath(), options.gatewayMainClass));
    } else {
      Program program = isGateway ? Program.GATEWAY : Program.PROVIDER;
      command.addAll(List.of("-cp", program.readClassPath(), program.getMainClass()));
    }
    command.add(node.bundleDirectory().toString());
    return command;
  }

  private static String getOwnClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static long computeHeapMib(
      ClusterFile cluster, ClusterFile.Node node, LocalClusterOptions options) {
    boolean isGateway = node.provider() == null;
    Integer requestedMib = isGateway ? options.gatewayHeapMib : options.providerHeapMib;
    if (requestedMib != null) {
      return requestedMib;
    }
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long peerCount =
        cluster.nodes().stream().filter(each -> isGateway == (each.provider() == null)).count();
    if (!isGateway) {
      long shareMib = memoryMib * PROVIDER_MEMORY_PERCENT / 100 / peerCount;
      return Math.clamp(shareMib, MIN_HEAP_MIB, MAX_PROVIDER_HEAP_MIB);
    }
    long shareMib = memoryMib * GATEWAY_MEMORY_PERCENT / 100 / peerCount;
    if (!node.hasGatewayRole()) {
      return Math.clamp(shareMib, MIN_HEAP_MIB, MAX_WORKER_HEAP_MIB);
    }
    return Math.clamp(shareMib, MIN_HEAP_MIB, MAX_GATEWAY_HEAP_MIB)
        + 2L
            * Objects.requireNonNullElse(
                GatewayConfig.load(node.bundleDirectory()).cacheMib(),
                GatewayConfig.MIN_DEFAULT_CACHE_MIB);
  }

  private static List<String> readOptions(String resourceName) throws IOException {
    try (InputStream input = NodeCommandLine.class.getResourceAsStream(resourceName)) {
      byte[] content = Objects.requireNonNull(input, resourceName).readAllBytes();
      return splitWords(new String(content, StandardCharsets.UTF_8).replaceAll("#.*", ""));
    }
  }

  private static List<String> splitWords(String text) {
    return text.isBlank() ? List.of() : List.of(text.strip().split("\\s+"));
  }
}
