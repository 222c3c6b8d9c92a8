package com.vadelma.vault.verification.faults;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds which node opened a loopback connection, from Linux's /proc. One scan takes tens of
 * milliseconds, so it serves all connections that were open when it began. Thread-safe.
 */
final class SocketOwners {
  private static final List<Path> SOCKET_TABLES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));
  private static final int INODE_COLUMN = 9;

  private final Supplier<Map<String, Long>> pidsByName;
  private volatile Scan lastScan = new Scan(System.nanoTime(), Map.of());

  private record Scan(long startNanos, Map<Ports, String> owners) {}

  private record Ports(int clientPort, int serverPort) {}

  /** Takes a supplier of the running nodes' process ids. */
  SocketOwners(Supplier<Map<String, Long>> pidsByName) {
    this.pidsByName = pidsByName;
  }

  /**
   * Returns the node that owns the client's socket of a connection accepted at {@code acceptNanos}.
   */
  Optional<String> findOwner(int clientPort, int serverPort, long acceptNanos) {
    // Takes no lock for an old connection, which would stall during the scans for new ones.
    if (lastScan.startNanos() - acceptNanos <= 0) {
      refreshOwnersSince(acceptNanos);
    }
    return Optional.ofNullable(lastScan.owners().get(new Ports(clientPort, serverPort)));
  }

  private synchronized void refreshOwnersSince(long acceptNanos) {
    if (lastScan.startNanos() - acceptNanos <= 0) {
      refreshOwners();
    }
  }

  /**
   * Finds the owners of all open connections, so that {@link #findOwner} need not wait for them.
   */
  synchronized void refreshOwners() {
    long startNanos = System.nanoTime();
    // Reads /proc on a platform thread. File reads occupy a virtual thread's carrier, and would
    // stop the other proxies.
    Map<Ports, String> owners =
        CompletableFuture.supplyAsync(
                this::scanOwners, task -> Thread.ofPlatform().daemon().start(task))
            .join();
    lastScan = new Scan(startNanos, owners);
  }

  private Map<Ports, String> scanOwners() {
    Map<Path, String> namesByTarget = new HashMap<>();
    pidsByName
        .get()
        .forEach(
            (name, pid) ->
                listDescriptorTargets(pid).forEach(target -> namesByTarget.put(target, name)));
    Map<Ports, String> found = new HashMap<>();
    for (String line : readSocketTables()) {
      List<String> columns = List.of(line.strip().split(" +", -1));
      String name = namesByTarget.get(Path.of("socket:[" + columns.get(INODE_COLUMN) + "]"));
      if (name != null) {
        found.put(new Ports(parsePort(columns.get(1)), parsePort(columns.get(2))), name);
      }
    }
    return found;
  }

  private static List<String> readSocketTables() {
    List<String> lines = new ArrayList<>();
    for (Path table : SOCKET_TABLES.stream().filter(Files::exists).toList()) {
      try {
        lines.addAll(Files.readAllLines(table));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return lines;
  }

  private static int parsePort(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
  }

  private static List<Path> listDescriptorTargets(long pid) {
    File[] descriptors = new File("/proc/" + pid + "/fd").listFiles();
    return descriptors == null
        ? List.of()
        : Stream.of(descriptors).flatMap(descriptor -> readLink(descriptor).stream()).toList();
  }

  private static Optional<Path> readLink(File descriptor) {
    try {
      return Optional.of(Files.readSymbolicLink(descriptor.toPath()));
    } catch (IOException _) {
      // The process closed the descriptor after it was listed.
      return Optional.empty();
    }
  }
}
