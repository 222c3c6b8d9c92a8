package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The starts of all gateways that this one has been told of. Every gateway has such a file, so a
 * failure of this one does not stop the gateway. Thread-safe.
 */
final class AuditStartFile {
  private static final Logger LOG = LoggerFactory.getLogger(AuditStartFile.class);
  private static final String FILE_NAME = "audit-starts.json";
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_STARTS_PER_GATEWAY = 1000;

  private record Content(int formatVersion, List<AuditStart> starts) {}

  private final Path file;
  private final Set<AuditStart> starts = new LinkedHashSet<>();
  private boolean isSaved = true;
  private boolean isClosed;

  AuditStartFile(Path dataDirectory) {
    file = dataDirectory.resolve(FILE_NAME);
    try {
      if (Files.exists(file)) {
        starts.addAll(Json.fromBytes(Files.readAllBytes(file), Content.class).starts());
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Ignoring {}, whose content the other gateways hold too: {}", file, e.toString());
    }
  }

  /** Records {@code start}, and returns all starts of its gateway and all recoveries. */
  synchronized List<AuditStart> addStart(AuditStart start) {
    addStarts(List.of(start));
    return Stream.of(start.gateway(), AuditStart.RECOVERY_NAME)
        .flatMap(name -> listStarts(name).stream())
        .toList();
  }

  /** Records {@code newStarts}, and keeps the latest starts of each gateway. */
  synchronized void addStarts(List<AuditStart> newStarts) {
    if (starts.addAll(newStarts)) {
      isSaved = false;
      newStarts.stream().map(AuditStart::gateway).distinct().forEach(this::evictOldestStarts);
    }
    saveStarts();
  }

  synchronized List<AuditStart> listAllStarts() {
    return List.copyOf(starts);
  }

  private List<AuditStart> listStarts(String gateway) {
    return starts.stream().filter(start -> start.gateway().equals(gateway)).toList();
  }

  private void evictOldestStarts(String gateway) {
    listStarts(gateway).stream()
        .sorted(Comparator.comparingLong(AuditStart::timeMillis).reversed())
        .skip(MAX_STARTS_PER_GATEWAY)
        .forEach(starts::remove);
  }

  private void saveStarts() {
    try {
      if (!isSaved && !isClosed) {
        Json.writeFileDurably(file, new Content(FORMAT_VERSION, List.copyOf(starts)));
        isSaved = true;
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}; its content stays in memory: {}", file, e.toString());
    }
  }

  /** Waits for a write in progress, and prevents later ones. */
  synchronized void closeFile() {
    saveStarts();
    isClosed = true;
  }
}
