package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.jspecify.annotations.Nullable;

/** Expands the arguments of an import into its files, and finds their manifests. */
final class InputFiles implements Closeable {
  private static final Pattern DATA_NAME =
      Pattern.compile("(?is).*\\.(ndjson|jsonl|json)(\\.gz)?(\\.cms)?");

  final List<InputFile> files = new ArrayList<>();

  /** The visible files in directories and archives whose names are not those of JSON. */
  final List<InputFile> skippedFiles = new ArrayList<>();

  /** The data files below a name that starts with a dot, except AppleDouble metadata. */
  final List<InputFile> hiddenFiles = new ArrayList<>();

  final Map<Path, ExportManifest> manifestsByDirectory = new LinkedHashMap<>();
  private final List<FileSystem> archives = new ArrayList<>();
  private final @Nullable Path resumeFile;

  /** {@code resumeFile} is not an input, even if an input directory contains it. */
  InputFiles(@Nullable Path resumeFile) {
    this.resumeFile = resumeFile;
  }

  /** Throws ConfigException if {@code argument} has no data, or belongs to an unfinished export. */
  void addArgument(Path argument) throws IOException {
    if (Files.isDirectory(argument)) {
      addTree(argument, argument);
      return;
    }
    StandardStreams.checkInput(argument);
    if (!isZipArchive(argument)) {
      addFile(argument);
      return;
    }
    try {
      archives.add(FileSystems.newFileSystem(argument));
      ZipChecks.checkArchive(argument);
    } catch (ZipException | ProviderNotFoundException e) {
      throw new ConfigException(
          "the zip archive %s cannot be read (%s); unpack it, or replace it with an intact copy"
              .formatted(argument, e.getMessage()),
          e);
    }
    addTree(argument, archives.getLast().getPath("/"));
  }

  private boolean isResumeFile(Path file) throws IOException {
    return resumeFile != null
        && Files.exists(resumeFile)
        && Files.exists(file)
        && Files.isSameFile(resumeFile, file);
  }

  private static boolean isZipArchive(Path file) throws IOException {
    if (file.equals(StandardStreams.STANDARD_INPUT) || !Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] signature = input.readNBytes(Integer.BYTES);
      return ZipArchiveInputStream.matches(signature, signature.length);
    }
  }

  private void addTree(Path argument, Path root) throws IOException {
    int previousCount = files.size();
    try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : paths.filter(path -> !Files.isDirectory(path)).sorted().toList()) {
        if (isResumeFile(file)) {
          continue;
        }
        boolean hasDataName = DATA_NAME.matcher(file.toString()).matches();
        if (("/" + root.relativize(file)).contains("/.")) {
          if (hasDataName && !String.valueOf(file.getFileName()).startsWith("._")) {
            hiddenFiles.add(new InputFile(file, false, null));
          }
        } else if (hasDataName) {
          StandardStreams.checkInput(file);
          addFile(file);
        } else if (!file.endsWith(ManifestSignature.FILE_NAME)) {
          skippedFiles.add(new InputFile(file, false, null));
        }
      }
    }
    if (files.size() == previousCount) {
      throw new ConfigException(
          argument + " has no .ndjson, .jsonl or .json file; name the files to import");
    }
  }

  private void addFile(Path file) throws IOException {
    if (file.endsWith(ManifestSignature.FILE_NAME)) {
      return;
    }
    // A symbolic link may lead into an export's directory, or out of it.
    for (Path location :
        Files.isRegularFile(file)
            ? List.of(file.toAbsolutePath(), file.toRealPath())
            : List.<Path>of()) {
      Path directory = location.resolveSibling("");
      if (location.endsWith(ExportManifest.FILE_NAME)) {
        readManifest(directory);
        return;
      }
      if (ExportManifest.isPartName(location)
          && Files.exists(directory.resolve(ExportManifest.FILE_NAME))) {
        files.add(new InputFile(file, true, readManifest(directory).findSha256(location)));
        return;
      }
    }
    files.add(new InputFile(file, false, null));
  }

  private ExportManifest readManifest(Path directory) throws IOException {
    ExportManifest manifest = manifestsByDirectory.get(directory);
    if (manifest == null) {
      manifest = ExportManifest.readFinished(directory);
      manifestsByDirectory.put(directory, manifest);
    }
    return manifest;
  }

  @Override
  public void close() throws IOException {
    for (FileSystem archive : archives) {
      archive.close();
    }
  }
}
