package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's record of the database that holds one member's shares. It distinguishes a new member
 * from one whose URL leads to the wrong database.
 */
record DatabaseIdFile(Path path) {
  private static final int FORMAT_VERSION = 1;

  private record Content(int formatVersion, UUID databaseId) {}

  /** Returns null if the file does not exist. */
  @Nullable UUID readId() {
    if (Files.notExists(path)) {
      return null;
    }
    Content content = Json.readFile(path, Content.class);
    ConfigFiles.checkFormatVersion(path, content.formatVersion(), FORMAT_VERSION);
    return content.databaseId();
  }

  /** Stores {@code databaseId} unless the file exists, and returns the id in the file. */
  UUID writeIdIfAbsent(UUID databaseId) {
    // A gateway has several transports, which open their first sessions concurrently.
    synchronized (DatabaseIdFile.class) {
      UUID storedId = readId();
      if (storedId != null) {
        return storedId;
      }
      try {
        Json.writeFileDurably(path, new Content(FORMAT_VERSION, databaseId));
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write " + path, e);
      }
      return databaseId;
    }
  }
}
