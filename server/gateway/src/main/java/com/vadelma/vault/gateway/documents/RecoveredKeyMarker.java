package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks a gateway that a recovery may have started with an outdated keyring. A late gateway can
 * have retired the generation that this one then seals data with. Without the marker, that keyring
 * would look like the successor of a restored bundle's. Thread-safe.
 */
public final class RecoveredKeyMarker {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredKeyMarker.class);
  private static final int FORMAT_VERSION = 1;
  private static final int NO_GENERATION = 0;

  private record Content(int formatVersion, int generation) {}

  private final Path file;
  private volatile int generation = NO_GENERATION;

  RecoveredKeyMarker(GatewayConfig config) {
    file = getFile(config);
    if (Files.exists(file)) {
      Content content = Json.readFile(file, Content.class);
      ConfigFiles.checkFormatVersion(file, content.formatVersion(), FORMAT_VERSION);
      generation = content.generation();
    }
  }

  public static void writeDurably(GatewayConfig config, Keyring recovered) throws IOException {
    Json.writeFileDurably(
        getFile(config), new Content(FORMAT_VERSION, recovered.getNewestGeneration()));
  }

  private static Path getFile(GatewayConfig config) {
    return config.dataDirectory().resolve("recovered-key.json");
  }

  /** Returns whether a keyring conflicts with this gateway's if it lacks the current generation. */
  boolean isSet() {
    return generation != NO_GENERATION;
  }

  /** Ends the marker once its generation is retired, which needs all gateways. */
  void onKeyringChanged(Keyring keyring) {
    if (isSet() && keyring.hasRetired(generation)) {
      generation = NO_GENERATION;
      try {
        Files.deleteIfExists(file);
      } catch (IOException e) {
        LOG.warn("Cannot delete {}: {}", file, e.toString());
      }
    }
  }
}
