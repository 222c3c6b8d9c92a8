package com.vadelma.vault.cli.transfer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code vadelma-export.json} in an export's directory. The nullable components are absent
 * in format 1.
 *
 * @param complete whether the export has finished and had no unreadable record
 * @param publicKeySha256 names the key to which the files are encrypted; null if they are not
 * @param startTime precedes the reading of every record
 * @param fileBytes the size of each partition's file; empty until the export has finished
 * @param parts the files written so far, by name
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record ExportManifest(
    int formatVersion,
    boolean complete,
    String tokenFingerprint,
    boolean gzip,
    @Nullable Boolean envelopes,
    @Nullable String publicKeySha256,
    @Nullable String startTime,
    int partitionCount,
    List<Long> fileBytes,
    @Nullable Map<String, Part> parts) {
  static final String FILE_NAME = "vadelma-export.json";
  static final int FORMAT_VERSION = 2;
  private static final Pattern PART_NAME =
      Pattern.compile("part-[0-9]{5,}\\.ndjson(\\.gz)?(\\.cms)?");

  /** One partition's file, and the records that it lacks. */
  record Part(String sha256, List<String> unreadableIdHashes) {}

  static boolean isPartName(Path file) {
    return PART_NAME.matcher(String.valueOf(file.getFileName())).matches();
  }

  static ExportManifest read(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    ExportManifest manifest = Json.readFile(file, ExportManifest.class);
    ConfigFiles.checkFormatVersion(file, manifest.formatVersion, FORMAT_VERSION);
    if (manifest.isFinished() && manifest.fileBytes.size() != manifest.partitionCount) {
      throw new ConfigException(
          file, "file_bytes", "must hold partition_count sizes; restore the file from a copy");
    }
    return manifest;
  }

  /** Reads the manifest, and throws ConfigException unless every file is there with its size. */
  static ExportManifest readFinished(Path directory) throws IOException {
    ExportManifest manifest = read(directory);
    String cause = manifest.isFinished() ? null : "it has not finished";
    for (int partition = 0; cause == null && partition < manifest.partitionCount; partition++) {
      Path file = manifest.getFile(directory, partition);
      if (!Files.isRegularFile(file) || Files.size(file) != manifest.fileBytes.get(partition)) {
        cause = file.getFileName() + " is missing or has another size";
      }
    }
    if (cause != null) {
      throw new ConfigException(
          "the export in %s is incomplete: %s; run 'export --resume', or move %s away to import the files as they are"
              .formatted(directory, cause, FILE_NAME));
    }
    return manifest;
  }

  private boolean isFinished() {
    return complete || !fileBytes.isEmpty();
  }

  Path getFile(Path directory, int partition) {
    String suffix =
        (gzip ? ".gz" : "") + (publicKeySha256 == null ? "" : BackupEncryption.FILE_SUFFIX);
    return directory.resolve(String.format(Locale.ROOT, "part-%05d.ndjson%s", partition, suffix));
  }

  Map<String, Part> listParts() {
    return parts == null ? Map.of() : parts;
  }

  /** Returns the digest of the part {@code file}, or null in format 1. */
  @Nullable String findSha256(Path file) {
    Part part = listParts().get(String.valueOf(file.getFileName()));
    if (part == null && formatVersion > 1) {
      throw new ConfigException(
          file + " is not listed in the " + FILE_NAME + " beside it; move it elsewhere");
    }
    return part == null ? null : part.sha256();
  }

  int countUnreadableRecords() {
    return listParts().values().stream().mapToInt(part -> part.unreadableIdHashes().size()).sum();
  }

  ExportManifest withProgress(Map<String, Part> newParts, List<Long> newFileBytes) {
    boolean isComplete =
        !newFileBytes.isEmpty()
            && newParts.values().stream().allMatch(part -> part.unreadableIdHashes().isEmpty());
    return new ExportManifest(
        formatVersion,
        isComplete,
        tokenFingerprint,
        gzip,
        envelopes,
        publicKeySha256,
        startTime,
        partitionCount,
        newFileBytes,
        new TreeMap<>(newParts));
  }

  /** Throws ConfigException unless this saved export has the settings of {@code requested}. */
  void checkResumable(Path directory, ExportManifest requested) {
    String difference = null;
    if (formatVersion != requested.formatVersion) {
      difference = "by an earlier release, without digests";
    } else if (!tokenFingerprint.equals(requested.tokenFingerprint)
        || partitionCount != requested.partitionCount) {
      difference = "with another token or from another cluster";
    } else if (gzip != requested.gzip) {
      difference = (gzip ? "with" : "without") + " --gzip";
    } else if (!Objects.equals(publicKeySha256, requested.publicKeySha256)) {
      difference =
          publicKeySha256 == null
              ? "without --encrypt-to"
              : "with --encrypt-to and the key whose SHA-256 is " + publicKeySha256;
    } else if (!Objects.equals(envelopes, requested.envelopes)) {
      difference = (Boolean.TRUE.equals(envelopes) ? "with" : "without") + " --envelopes";
    }
    if (difference != null) {
      throw new ConfigException(
          "%s was exported %s; resume it the same way, or give a new directory"
              .formatted(directory, difference));
    }
  }
}
