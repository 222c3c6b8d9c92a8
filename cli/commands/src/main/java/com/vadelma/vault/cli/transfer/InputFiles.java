package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.cli.transfer.InputFile.Role;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private int argumentIndex = -1;

  /** {@code resumeFile} is not an input, even if an input directory contains it. */
  InputFiles(@Nullable Path resumeFile) {
    this.resumeFile = resumeFile;
  }

  /** Throws ConfigException if {@code argument} has no data, or belongs to an unfinished export. */
  void addArgument(Path argument) throws IOException {
    argumentIndex++;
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
      Stream<Path> sortedFiles =
          paths
              .filter(path -> !Files.isDirectory(path))
              .map(path -> Map.entry(FileOrder.createSortKey(root.relativize(path)), path))
              .sorted(Map.Entry.comparingByKey())
              .map(Map.Entry::getValue);
      for (Path file : sortedFiles.toList()) {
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
        ExportManifest manifest = readManifest(directory);
        long startMicros = VersionTable.parseTime(Objects.toString(manifest.startTime(), ""));
        files.add(
            new InputFile(
                file, true, manifest.findSha256(location), argumentIndex, Role.DATA, startMicros));
        return;
      }
    }
    files.add(
        new InputFile(
            file, false, null, argumentIndex, InputFile.findRole(file), VersionTable.NO_TIME));
  }

  /**
   * Removes each file that another input names with fewer symbolic links. Export tools link the
   * files of all exports into one directory, and a link's name does not show its target's age.
   */
  void removeLinkedDuplicates() throws IOException {
    var filesByRealPath = new HashMap<Path, List<InputFile>>();
    for (InputFile file : files) {
      if (!file.isZipMember() && !file.isStandardInput() && Files.isRegularFile(file.path())) {
        filesByRealPath.computeIfAbsent(file.path().toRealPath(), _ -> new ArrayList<>()).add(file);
      }
    }
    var duplicates = new HashSet<InputFile>();
    for (List<InputFile> aliases : filesByRealPath.values()) {
      if (aliases.size() > 1) {
        int minLinkCount = aliases.stream().mapToInt(InputFiles::countLinks).min().orElseThrow();
        aliases.stream().filter(file -> countLinks(file) > minLinkCount).forEach(duplicates::add);
      }
    }
    files.removeAll(duplicates);
  }

  private static int countLinks(InputFile file) {
    int linkCount = 0;
    for (Path path = file.path().toAbsolutePath(); path != null; path = path.getParent()) {
      linkCount += Files.isSymbolicLink(path) ? 1 : 0;
    }
    return linkCount;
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
