package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The file {@code vadelma-export.json} in an export's directory. It is written before the first
 * partition, and again after the last.
 *
 * @param fileBytes the size of each partition's file; empty until the export is complete
 */
record ExportManifest(
    int formatVersion,
    boolean complete,
    String tokenFingerprint,
    boolean gzip,
    int partitionCount,
    List<Long> fileBytes) {
  static final String FILE_NAME = "vadelma-export.json";

  private static final int FORMAT_VERSION = 1;
  private static final Pattern PARTITION_FILE_PATTERN =
      Pattern.compile("part-[0-9]{5,}\\.ndjson(\\.gz)?");

  static ExportManifest createIncomplete(String token, boolean gzip, int partitionCount) {
    return new ExportManifest(
        FORMAT_VERSION,
        false,
        TokenFingerprint.computeFingerprint(token),
        gzip,
        partitionCount,
        List.of());
  }

  /**
   * Returns {@code inputFiles} without manifests.
   *
   * @throws ConfigException if one of them belongs to an incomplete export
   */
  static List<Path> selectDataFiles(List<Path> inputFiles) throws IOException {
    List<Path> directories =
        inputFiles.stream()
            .filter(
                file ->
                    file.endsWith(FILE_NAME)
                        || PARTITION_FILE_PATTERN.matcher(file.getFileName().toString()).matches())
            .map(file -> file.toAbsolutePath().resolveSibling(""))
            .distinct()
            .filter(directory -> Files.exists(directory.resolve(FILE_NAME)))
            .toList();
    for (Path directory : directories) {
      read(directory).checkComplete(directory);
    }
    List<Path> dataFiles = inputFiles.stream().filter(file -> !file.endsWith(FILE_NAME)).toList();
    if (dataFiles.isEmpty()) {
      throw new ConfigException(FILE_NAME + " holds no records; name the part-* files beside it");
    }
    return dataFiles;
  }

  /** Starts this export in an empty {@code directory}, or returns the manifest to resume. */
  ExportManifest openDirectory(Path directory, boolean resume) throws IOException {
    DurableFiles.createDirectories(directory);
    try (var children = Files.list(directory)) {
      if (children.findAny().isEmpty()) {
        Json.writeFileDurably(directory.resolve(FILE_NAME), this);
        return this;
      }
    }
    if (!resume) {
      throw new ConfigException(directory + " is not empty; give a new directory, or add --resume");
    }
    if (!Files.exists(directory.resolve(FILE_NAME))) {
      throw new ConfigException(
          "%s has no %s, so its export cannot be resumed; give a new directory"
              .formatted(directory, FILE_NAME));
    }
    ExportManifest saved = read(directory);
    if (!saved.tokenFingerprint.equals(tokenFingerprint)
        || saved.partitionCount != partitionCount) {
      throw new ConfigException(
          "%s was exported with another token or from another cluster; use the same ones, or give a new directory"
              .formatted(directory));
    }
    if (saved.gzip != gzip) {
      throw new ConfigException(
          "%s was exported %s --gzip; resume it the same way, or give a new directory"
              .formatted(directory, saved.gzip ? "with" : "without"));
    }
    return saved;
  }

  Path getFile(Path directory, int partition) {
    return directory.resolve(
        String.format(Locale.ROOT, "part-%05d.ndjson%s", partition, gzip ? ".gz" : ""));
  }

  /** Returns whether the file of {@code partition} exists, with its size if that is recorded. */
  boolean hasPartition(Path directory, int partition) throws IOException {
    Path file = getFile(directory, partition);
    return Files.exists(file) && (!complete || Files.size(file) == fileBytes.get(partition));
  }

  /** Makes the names of the partitions' files durable, and then records their sizes. */
  void markComplete(Path directory) throws IOException {
    DurableFiles.syncDirectory(directory);
    var sizes = new ArrayList<Long>();
    for (int partition = 0; partition < partitionCount; partition++) {
      sizes.add(Files.size(getFile(directory, partition)));
    }
    Json.writeFileDurably(
        directory.resolve(FILE_NAME),
        new ExportManifest(formatVersion, true, tokenFingerprint, gzip, partitionCount, sizes));
  }

  private void checkComplete(Path directory) throws IOException {
    String cause = complete ? null : "it has not finished";
    for (int partition = 0; cause == null && partition < partitionCount; partition++) {
      if (!hasPartition(directory, partition)) {
        cause = getFile(directory, partition).getFileName() + " is missing or has another size";
      }
    }
    if (cause != null) {
      throw new ConfigException(
          "the export in %s is incomplete: %s; run 'export --resume', or move %s away to import the files as they are"
              .formatted(directory, cause, FILE_NAME));
    }
  }

  private static ExportManifest read(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    ExportManifest manifest = Json.readFile(file, ExportManifest.class);
    ConfigFiles.checkFormatVersion(file, manifest.formatVersion, FORMAT_VERSION);
    if (manifest.complete && manifest.fileBytes.size() != manifest.partitionCount) {
      throw new ConfigException(
          file, "file_bytes", "must hold partition_count sizes; restore the file from a copy");
    }
    return manifest;
  }
}
