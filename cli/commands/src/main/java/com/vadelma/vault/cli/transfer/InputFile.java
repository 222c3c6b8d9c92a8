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
 * @param argumentIndex the argument that names it, or its directory or archive
 * @param exportTimeMicros the time in the manifest of its export, or {@link VersionTable#NO_TIME}
 */
record InputFile(
    Path path,
    boolean isExportPart,
    @Nullable String sha256,
    int argumentIndex,
    Role role,
    long exportTimeMicros) {
  static final String DELETED_DIRECTORY = "deleted";
  private static final Pattern NDJSON_NAME = Pattern.compile("(?is)-|.*\\.(ndjson|jsonl)(\\.gz)?");
  private static final Pattern JSON_NAME = Pattern.compile("(?is).*\\.json(\\.gz)?");

  /** The section of a bulk export to which a file belongs. */
  enum Role {
    DATA,
    DELETIONS,
    ERRORS
  }

  InputFile(Path path, boolean isExportPart, @Nullable String sha256) {
    this(path, isExportPart, sha256, 0, Role.DATA, VersionTable.NO_TIME);
  }

  InputFile withRole(Role newRole) {
    return new InputFile(path, isExportPart, sha256, argumentIndex, newRole, exportTimeMicros);
  }

  InputFile withExportTime(long timeMicros) {
    return new InputFile(path, isExportPart, sha256, argumentIndex, role, timeMicros);
  }

  Path getAbsolutePath() {
    return path.toAbsolutePath().normalize();
  }

  Path getDirectory() {
    return getAbsolutePath().resolveSibling("");
  }

  String getName() {
    return String.valueOf(path.getFileName());
  }

  /** Returns the path of the zip archive that holds this file, or an empty string. */
  String getArchiveName() {
    return isZipMember() ? path.getFileSystem().toString() : "";
  }

  boolean isInSameDirectory(InputFile other) {
    return getDirectory().equals(other.getDirectory());
  }

  boolean isStandardInput() {
    return path.equals(StandardStreams.STANDARD_INPUT);
  }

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

  /** Returns the role that clients give to the files of a directory with this one's name. */
  static Role findRole(Path file) {
    Path directory = file.toAbsolutePath().normalize().resolveSibling("");
    if (directory.endsWith(DELETED_DIRECTORY)) {
      return Role.DELETIONS;
    }
    return directory.endsWith("error") ? Role.ERRORS : Role.DATA;
  }

  /** Returns whether this is a list of deletions of the bulk export that has {@code data}. */
  boolean listsDeletionsOf(InputFile data) {
    return role == Role.DELETIONS
        && data.role == Role.DATA
        && (isInSameDirectory(data)
            || getDirectory().equals(data.getDirectory().resolve(DELETED_DIRECTORY)));
  }

  @Override
  public String toString() {
    return isZipMember() ? path.getFileSystem() + "!" + path : path.toString();
  }
}
