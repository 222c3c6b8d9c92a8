package com.vadelma.vault.cli.transfer;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/** The order of the files of an import, and whether that order shows which file is newer. */
final class FileOrder {
  private static final Pattern NUMBER = Pattern.compile("0*(\\d+)");

  /** A number that is not a part of a hexadecimal name, such as the UUID of an export job. */
  private static final Pattern SEQUENCE_NUMBER = Pattern.compile("\\d++(?![a-fA-F])");

  private static final Pattern UNSORTABLE_NAME =
      Pattern.compile(
          "(?<!\\d)\\d\\d?([-._])\\d\\d?\\1\\d{4}(?!\\d)|\\p{XDigit}{8}-\\p{XDigit}{4}-\\p{XDigit}{4}-");

  private static final Pattern NON_LETTER = Pattern.compile("\\P{L}+");

  /**
   * Words that tell the exports of one source apart, and whose alphabetical order is not theirs.
   */
  private static final Pattern AGE_WORD =
      Pattern.compile(
          "full|initial|base(line)?|delta|diff|inc(r|remental)?|changes|update[ds]?|old(er)?"
              + "|new(er)?|previous|current|latest|final|copy|backup|corrected|fixed|v|gz"
              + "|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?"
              + "|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?"
              + "|(mon|tues|wednes|thurs|fri|satur|sun)day|mon|tue|wed|thu|fri|sat|sun");

  private FileOrder() {}

  /**
   * Returns a key that sorts numbers by value, and an export's {@code deleted} directory after its
   * other files.
   */
  static String createSortKey(Path relativePath) {
    var key = new StringBuilder();
    for (Path element : relativePath) {
      String name = element.toString();
      key.append(name.equals(InputFile.DELETED_DIRECTORY) ? "\uffff" : createNameKey(name));
      key.append('\0').append(name).append('\0');
    }
    return key.toString();
  }

  private static String createNameKey(String name) {
    return NUMBER
        .matcher(name)
        .replaceAll(
            number ->
                Matcher.quoteReplacement("0" + (char) number.group(1).length() + number.group(1)));
  }

  /** Returns whether {@link #isSuccessor} can be false for two versions that are no deletions. */
  static boolean hasUnknownOrder(List<InputFile> files) {
    return files.stream().map(file -> file.getAbsolutePath().getParent()).distinct().count() > 1
        || hasUnknownNeighbors(files)
        || files.stream()
            .collect(Collectors.groupingBy(file -> createStem(file.getName())))
            .values()
            .stream()
            .anyMatch(FileOrder::hasUnknownNeighbors);
  }

  private static boolean hasUnknownNeighbors(List<InputFile> files) {
    return IntStream.range(1, files.size())
        .anyMatch(index -> !isSuccessor(files.get(index - 1), files.get(index), false));
  }

  /** Returns the words of {@code name} without numbers and {@link #AGE_WORD}s. */
  private static List<String> createStem(String name) {
    return NON_LETTER
        .splitAsStream(name.toLowerCase(Locale.ROOT))
        .filter(word -> !word.isEmpty() && !AGE_WORD.matcher(word).matches())
        .toList();
  }

  /**
   * Returns whether the names are variants of one, as {@code Patient (1)} and {@code Patient}, or
   * {@code delta} and {@code full}. A name that only adds a number does follow the other.
   */
  private static boolean areUnorderedVariants(String first, String second) {
    boolean addsNumber = !NUMBER.matcher(first).find() && NUMBER.matcher(second).find();
    return !addsNumber && createStem(first).equals(createStem(second));
  }

  /**
   * Returns whether the names or the arguments show that {@code later}, another file that is read
   * after {@code earlier}, supersedes it.
   *
   * @param revivesRecord whether {@code later} stores a record that {@code earlier} deletes
   */
  static boolean isSuccessor(InputFile earlier, InputFile later, boolean revivesRecord) {
    Path first = earlier.getAbsolutePath();
    Path second = later.getAbsolutePath();
    if (!first.getFileSystem().equals(second.getFileSystem())) {
      return !isSortedAsText(earlier.getArchiveName(), later.getArchiveName());
    }
    if (revivesRecord && earlier.listsDeletionsOf(later)) {
      return false;
    }
    int index = 0;
    while (index < Math.min(first.getNameCount(), second.getNameCount()) - 1
        && first.getName(index).equals(second.getName(index))) {
      index++;
    }
    String firstName = first.getName(index).toString();
    String secondName = second.getName(index).toString();
    if (earlier.argumentIndex() != later.argumentIndex()) {
      return !isSortedAsText(firstName, secondName);
    }
    boolean isFirstFile = index == first.getNameCount() - 1;
    boolean isSecondFile = index == second.getNameCount() - 1;
    if (secondName.equals(InputFile.DELETED_DIRECTORY)) {
      return true;
    }
    if (isFirstFile != isSecondFile) {
      return false;
    }
    return differInSequenceNumber(firstName, secondName)
        || (isFirstFile
            && !revivesRecord
            && !hasUnsortableName(firstName, secondName)
            && !areUnorderedVariants(firstName, secondName));
  }

  /** A shell expands {@code export-*} to {@code export-10 export-9}. */
  private static boolean isSortedAsText(String first, String second) {
    return differInSequenceNumber(first, second)
        && first.compareTo(second) < 0
        && createNameKey(first).compareTo(createNameKey(second)) > 0;
  }

  private static boolean differInSequenceNumber(String first, String second) {
    int index = StringUtils.indexOfDifference(first, second);
    while (index > 0 && Character.isDigit(first.charAt(index - 1))) {
      index--;
    }
    return index >= 0
        && SEQUENCE_NUMBER.matcher(first.substring(index)).lookingAt()
        && SEQUENCE_NUMBER.matcher(second.substring(index)).lookingAt()
        && !hasUnsortableName(first, second);
  }

  /** Returns whether the names first differ within a date that ends with its year, or a UUID. */
  private static boolean hasUnsortableName(String first, String second) {
    int index = StringUtils.indexOfDifference(first, second);
    return UNSORTABLE_NAME
        .matcher(first)
        .results()
        .anyMatch(match -> match.start() <= index && index < match.end());
  }
}
