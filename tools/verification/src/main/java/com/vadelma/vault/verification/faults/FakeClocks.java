package com.vadelma.vault.verification.faults;

import com.vadelma.vault.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Shifts the wall clocks of chosen nodes with libfaketime. Their monotonic clocks stay true. */
final class FakeClocks {
  private static final Optional<Path> LIBRARY =
      Stream.of("/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64", "/usr/lib")
          .map(directory -> Path.of(directory, "faketime", "libfaketimeMT.so.1"))
          .filter(Files::exists)
          .findFirst();

  private final Path directory;
  private final Set<String> fakedNames = ConcurrentHashMap.newKeySet();

  FakeClocks(Path directory) {
    this.directory = directory;
  }

  static boolean isAvailable() {
    return LIBRARY.isPresent();
  }

  /** The first call for a node takes effect at its next start, and later ones within a second. */
  void setOffset(String name, Duration offset) throws IOException {
    DurableFiles.createDirectories(directory);
    DurableFiles.writeAtomically(directory.resolve(name), "%+d%n".formatted(offset.toSeconds()));
    fakedNames.add(name);
  }

  /** Gives all nodes the true time again, and starts later processes without the library. */
  void resetClocks() throws IOException {
    for (String name : fakedNames) {
      setOffset(name, Duration.ZERO);
    }
    fakedNames.clear();
  }

  Map<String, String> getEnvironment(String name) {
    if (!fakedNames.contains(name)) {
      return Map.of();
    }
    return Map.of(
        "LD_PRELOAD", LIBRARY.orElseThrow().toString(),
        "FAKETIME_TIMESTAMP_FILE", directory.resolve(name).toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }
}
