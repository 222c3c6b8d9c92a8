package com.vadelma.vault.gateway.documents;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that holds the committed value of a document. Not thread-safe. */
final class DocumentFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(DocumentFile.class);

  private record FileVersion(Object key, long size, FileTime modificationTime) {}

  private final DocumentFormat<T> format;

  /** The version that needs no check. Reading a keyring can call a key service. */
  private @Nullable FileVersion knownVersion;

  private boolean hasLoggedFailure;

  DocumentFile(DocumentFormat<T> format) {
    this.format = format;
  }

  T readValue() throws IOException {
    knownVersion = readFileVersion();
    return format.readValue();
  }

  void writeValueDurably(T value) throws IOException {
    format.writeValueDurably(value);
    knownVersion = readFileVersion();
  }

  /**
   * Writes {@code committed} again if another program has deleted or emptied the file, or replaced
   * it with an older version. A file that cannot be read is only reported, since it may be wrapped
   * for the next configuration.
   */
  void restoreIfLost(T committed) {
    try {
      FileVersion version = readFileVersion();
      if (version == null
          || version.size() == 0
          || (!version.equals(knownVersion)
              && format.getVersion(readValue()) < format.getVersion(committed))) {
        knownVersion = null;
        writeValueDurably(committed);
        LOG.warn(
            "{} was missing or outdated; restored version {}",
            format.getFile(),
            format.getVersion(committed));
      }
      hasLoggedFailure = false;
    } catch (IOException | RuntimeException e) {
      if (!hasLoggedFailure) {
        LOG.error(
            "Cannot check or restore {}, which the next start needs: {}",
            format.getFile(),
            e.toString());
      }
      hasLoggedFailure = true;
    }
  }

  private @Nullable FileVersion readFileVersion() throws IOException {
    try {
      var attributes = Files.readAttributes(format.getFile(), BasicFileAttributes.class);
      return new FileVersion(
          attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    } catch (NoSuchFileException e) {
      return null;
    }
  }
}
