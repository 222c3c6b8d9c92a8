package com.vadelma.vault.verification.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds which node opened a loopback connection, from Linux's /proc. */
final class SocketOwners {
  private static final List<Path> SOCKET_TABLES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));
  private static final int INODE_COLUMN = 9;

  private SocketOwners() {}

  /** Returns the key in {@code pidsByName} of the process that owns the client's socket. */
  static Optional<String> findOwner(int clientPort, int serverPort, Map<String, Long> pidsByName)
      throws IOException {
    String clientSuffix = ":%04X".formatted(clientPort);
    String serverSuffix = ":%04X".formatted(serverPort);
    for (Path table : SOCKET_TABLES.stream().filter(Files::exists).toList()) {
      for (String line : Files.readAllLines(table)) {
        if (!line.contains(clientSuffix)) {
          continue;
        }
        List<String> columns = List.of(line.strip().split(" +", -1));
        if (columns.get(1).endsWith(clientSuffix) && columns.get(2).endsWith(serverSuffix)) {
          Path target = Path.of("socket:[" + columns.get(INODE_COLUMN) + "]");
          for (var entry : pidsByName.entrySet()) {
            if (hasDescriptor(entry.getValue(), target)) {
              return Optional.of(entry.getKey());
            }
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasDescriptor(long pid, Path target) throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return descriptors.anyMatch(descriptor -> linksTo(descriptor, target));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static boolean linksTo(Path descriptor, Path target) {
    try {
      return Files.readSymbolicLink(descriptor).equals(target);
    } catch (IOException _) {
      // The process closed the descriptor after it was listed.
      return false;
    }
  }
}
