package com.vadelma.vault.cli.transfer;

import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One input of an import.
 *
 * @param path a file, a member of a zip archive, or {@link StandardStreams#STANDARD_INPUT}
 * @param isExportPart whether an export's manifest lists it
 * @param sha256 the digest in that manifest, or null
 */
record InputFile(Path path, boolean isExportPart, @Nullable String sha256) {
  private static final Pattern NDJSON_NAME = Pattern.compile("(?is)-|.*\\.(ndjson|jsonl)(\\.gz)?");
  private static final Pattern JSON_NAME = Pattern.compile("(?is).*\\.json(\\.gz)?");

  boolean isZipMember() {
    return !path.getFileSystem().equals(FileSystems.getDefault());
  }

  boolean isEncrypted() {
    return path.toString().endsWith(BackupEncryption.FILE_SUFFIX);
  }

  boolean hasJsonName() {
    return JSON_NAME.matcher(path.toString()).matches();
  }

  boolean hasNdjsonName() {
    return NDJSON_NAME.matcher(path.toString()).matches();
  }

  /** Returns whether the parent directory has the name of a bulk export's list of deletions. */
  boolean isInDeletedDirectory() {
    return path.toAbsolutePath().normalize().endsWith("deleted/" + path.getFileName());
  }

  @Override
  public String toString() {
    return isZipMember() ? path.getFileSystem() + "!" + path : path.toString();
  }
}
