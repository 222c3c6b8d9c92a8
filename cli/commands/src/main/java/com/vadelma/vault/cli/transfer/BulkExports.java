package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.cli.transfer.BulkManifest.Item;
import com.vadelma.vault.cli.transfer.InputFile.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;

/**
 * The bulk exports among the files of an import, and whether each has all that it lists. An export
 * is the files below the directory of a {@link BulkManifest}. Clients rename the files that they
 * download, so a listed file without a namesake is compared by the number of resources of its type.
 * Confined to one thread.
 */
final class BulkExports {
  /** The input files, with the roles and export times that the manifests give them. */
  final List<InputFile> files;

  private final Map<Path, Export> exportsByDirectory = new LinkedHashMap<>();
  private final Map<Integer, Map<String, Long>> countsByFileIndex = new HashMap<>();

  /** The manifests of one directory, which may be pages or copies of each other, and its files. */
  private static final class Export {
    final List<BulkManifest> manifests = new ArrayList<>();
    final Map<String, Item> itemsByUrl = new LinkedHashMap<>();
    final List<Integer> fileIndexes = new ArrayList<>();
    final Map<Item, Integer> fileIndexByItem = new HashMap<>();
  }

  BulkExports(List<InputFile> inputFiles) {
    files = new ArrayList<>(inputFiles);
    var dataIndexes = new ArrayList<Integer>();
    for (int index = 0; index < files.size(); index++) {
      InputFile file = files.get(index);
      if (!file.isExportPart() && !addManifest(file)) {
        dataIndexes.add(index);
      }
    }
    var unclaimedIndexes = new ArrayList<Integer>();
    for (int index : dataIndexes) {
      if (!addToEnclosingExports(index)) {
        unclaimedIndexes.add(index);
      }
    }
    for (Export export : exportsByDirectory.values()) {
      // The manifest may be in a directory of its own, beside that of the files.
      if (export.fileIndexes.isEmpty()) {
        export.fileIndexes.addAll(unclaimedIndexes);
      }
      matchNames(export);
    }
  }

  private boolean addManifest(InputFile file) {
    if (file.isStandardInput() || file.isEncrypted() || !Files.isRegularFile(file.path())) {
      return false;
    }
    BulkManifest manifest = BulkManifest.readManifest(file).orElse(null);
    if (manifest != null) {
      Export export = exportsByDirectory.computeIfAbsent(file.getDirectory(), _ -> new Export());
      export.manifests.add(manifest);
      for (Item item : manifest.listItems()) {
        export.itemsByUrl.merge(
            item.url(),
            item,
            (first, second) ->
                second.isUnfinished() || second.lineCount() > first.lineCount() ? second : first);
      }
    }
    return manifest != null;
  }

  private boolean addToEnclosingExports(int index) {
    boolean isClaimed = false;
    InputFile file = files.get(index);
    for (Path directory = file.getDirectory();
        directory != null;
        directory = directory.getParent()) {
      Export export = exportsByDirectory.get(directory);
      if (export != null) {
        export.fileIndexes.add(index);
        Set<Long> times =
            export.manifests.stream()
                .map(BulkManifest::getTimeMicros)
                .filter(time -> time != VersionTable.NO_TIME)
                .collect(Collectors.toSet());
        if (!isClaimed && times.size() == 1) {
          files.set(index, file.withExportTime(times.iterator().next()));
        }
        isClaimed = true;
      }
    }
    return isClaimed;
  }

  /** Pairs each item with a file if no other item or file has that name. */
  private void matchNames(Export export) {
    Map<String, List<Integer>> indexesByName =
        export.fileIndexes.stream()
            .collect(Collectors.groupingBy(index -> removeGzipSuffix(files.get(index).getName())));
    export.itemsByUrl.values().stream()
        .collect(Collectors.groupingBy(item -> removeGzipSuffix(item.getFileName())))
        .forEach(
            (name, items) -> {
              List<Integer> indexes = indexesByName.getOrDefault(name, List.of());
              if (items.size() != 1 || indexes.size() != 1) {
                return;
              }
              int index = indexes.getFirst();
              Role role = getRole(items.getFirst());
              if (files.get(index).role() == role || files.get(index).role() == Role.DATA) {
                export.fileIndexByItem.put(items.getFirst(), index);
                files.set(index, files.get(index).withRole(role));
              }
            });
  }

  private static String removeGzipSuffix(String name) {
    return Strings.CI.removeEnd(name, ".gz");
  }

  private static Role getRole(Item item) {
    return switch (item.section()) {
      case "deleted" -> Role.DELETIONS;
      case "error" -> Role.ERRORS;
      default -> Role.DATA;
    };
  }

  /** Counts one valid resource, whose record has {@code id} without the id prefix. */
  void countResource(int fileIndex, String id) {
    if (!exportsByDirectory.isEmpty()) {
      countsByFileIndex
          .computeIfAbsent(fileIndex, _ -> new HashMap<>())
          .merge(StringUtils.substringBefore(id, '/'), 1L, Long::sum);
    }
  }

  /** Passes the manifest and a message for each gap. Call it after all files are counted. */
  void reportGaps(BiConsumer<InputFile, String> consumer) {
    Set<Long> timesOfLastPages =
        exportsByDirectory.values().stream()
            .flatMap(export -> export.manifests.stream())
            .filter(manifest -> !manifest.hasNextPage())
            .map(BulkManifest::getTimeMicros)
            .collect(Collectors.toSet());
    for (Export export : exportsByDirectory.values()) {
      BulkManifest manifest = export.manifests.getLast();
      List<String> gaps = findGaps(export);
      if (!timesOfLastPages.contains(manifest.getTimeMicros())) {
        gaps.add("the manifest links to a next page, which is missing");
      }
      gaps.forEach(
          gap ->
              consumer.accept(
                  manifest.file,
                  "the bulk export is incomplete: " + gap + "; download and import it again"));
    }
  }

  private List<String> findGaps(Export export) {
    var gaps = new ArrayList<String>();
    var unmatchedByType = new LinkedHashMap<String, List<Item>>();
    for (Item item : export.itemsByUrl.values()) {
      Integer index = export.fileIndexByItem.get(item);
      if (item.isUnfinished()) {
        gaps.add("a download of its " + item.section() + " files did not finish");
      } else if (getRole(item) == Role.ERRORS) {
        if (item.lineCount() != 0
            && export.fileIndexes.stream().noneMatch(i -> files.get(i).role() == Role.ERRORS)) {
          gaps.add("the server lists a file of errors, which is missing");
        }
      } else if (index == null) {
        String type = getRole(item) == Role.DELETIONS ? RecordLine.BUNDLE_TYPE : item.type();
        unmatchedByType.computeIfAbsent(type, _ -> new ArrayList<>()).add(item);
      } else if (countResources(index, "") < item.lineCount()) {
        gaps.add(
            "%s has %d of %d resources"
                .formatted(files.get(index), countResources(index, ""), item.lineCount()));
      }
    }
    var unmatchedIndexes = new HashSet<>(export.fileIndexes);
    export.fileIndexByItem.values().forEach(unmatchedIndexes::remove);
    unmatchedByType.forEach((type, items) -> compareType(type, items, unmatchedIndexes, gaps));
    return gaps;
  }

  private void compareType(String type, List<Item> items, Set<Integer> indexes, List<String> gaps) {
    String label = type.isEmpty() ? "any type" : "the type " + type;
    long listedCount = items.stream().mapToLong(item -> Math.max(item.lineCount(), 0)).sum();
    long foundCount = indexes.stream().mapToLong(index -> countResources(index, type)).sum();
    if (foundCount < listedCount) {
      gaps.add("it has %d of %d resources of %s".formatted(foundCount, listedCount, label));
    } else if (items.stream().anyMatch(item -> item.lineCount() == BulkManifest.UNKNOWN_COUNT)) {
      long listedFileCount = items.stream().filter(item -> item.lineCount() != 0).count();
      // Only its name shows the type of an empty file.
      long fileCount =
          indexes.stream()
              .filter(
                  index ->
                      countResources(index, type) > 0
                          || (countResources(index, "") == 0
                              && List.of(files.get(index).getName().split("[^A-Za-z]"))
                                  .contains(type)))
              .count();
      if (fileCount < listedFileCount) {
        gaps.add("it has %d of %d files of %s".formatted(fileCount, listedFileCount, label));
      }
    }
  }

  /** An empty {@code type} stands for all. */
  private long countResources(int fileIndex, String type) {
    Map<String, Long> counts = countsByFileIndex.getOrDefault(fileIndex, Map.of());
    return type.isEmpty()
        ? counts.values().stream().mapToLong(Long::longValue).sum()
        : counts.getOrDefault(type, 0L);
  }
}
