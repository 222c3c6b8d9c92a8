package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * The newest version of each id that one import has read, so that an older one cannot replace it.
 * The first of these that differs decides: the start times of two of the vault's exports, {@code
 * meta.lastUpdated}, a numeric {@code meta.versionId}, the times of two bulk exports, and the
 * {@link FileOrder}. Confined to one thread.
 *
 * <p>The first 64 bits of an id's hash select a slot of three longs:
 *
 * <pre>
 * id hash, next 32 bits | versionId (32)
 * lastUpdated in microseconds (64)
 * content hash (32) | file index (30) | had the id prefix (1) | is a deletion (1)
 * </pre>
 */
final class VersionTable {
  static final long NO_TIME = Long.MIN_VALUE;

  /** A slot, and the hash table's share while it grows. */
  static final int MAX_BYTES_PER_ID = 72;

  private static final int NO_VERSION = -1;
  private static final int NO_SLOT = -1;
  private static final int SLOT_LONGS = 3;
  private static final int SLOTS_PER_PAGE = 1 << 12;
  private static final Pattern VERSION_NUMBER = Pattern.compile("\\d{1,9}");

  private final List<InputFile> files;
  private final int maxIdCount;
  private final boolean isEnabled;
  private final boolean tracksEveryId;
  private final Long2IntOpenHashMap slotByIdHash = new Long2IntOpenHashMap();
  private final List<long[]> pages = new ArrayList<>();
  private boolean hasOverflowed;

  private record Version(
      int idCheck,
      int number,
      long timeMicros,
      int contentHash,
      int fileIndex,
      boolean hadPrefix,
      boolean isDeletion) {}

  VersionTable(List<InputFile> files, boolean hasIdPrefix, int maxIdCount) {
    this.files = files;
    this.maxIdCount = maxIdCount;
    slotByIdHash.defaultReturnValue(NO_SLOT);
    tracksEveryId = hasIdPrefix || FileOrder.hasUnknownOrder(files);
    // The parts of one export hold each id once.
    isEnabled = tracksEveryId || !files.stream().allMatch(InputFile::isExportPart);
  }

  /** Returns whether an earlier run's lines have to be read again, to fill this table. */
  boolean isEnabled() {
    return isEnabled;
  }

  /** Returns whether an id was left out because the table was full. */
  boolean hasOverflowed() {
    return hasOverflowed;
  }

  /** Returns the microseconds since 1970 of a FHIR instant, or {@link #NO_TIME}. */
  static long parseTime(String instant) {
    try {
      return instant.isEmpty()
          ? NO_TIME
          : ChronoUnit.MICROS.between(Instant.EPOCH, OffsetDateTime.parse(instant).toInstant());
    } catch (DateTimeException | ArithmeticException _) {
      return NO_TIME;
    }
  }

  /**
   * Returns whether {@code record} is to be written, and false if another file of the same
   * directory or archive had a newer version. Call it for the records in input order.
   *
   * @param hadPrefix whether the input's id started with the id prefix already
   * @throws BadLineException if the evidence is missing, or contradicts the order that the user
   *     gave
   */
  boolean admitRecord(RecordLine record, int fileIndex, boolean hadPrefix) throws BadLineException {
    boolean isUnconditional = record.condition().equals(EntryCondition.NONE);
    if (!isEnabled || !(isUnconditional || record.condition().options().ifAbsent())) {
      return true;
    }
    // Any other create replaces no record, so it can only undo a deletion.
    boolean isVersion =
        isUnconditional
            || record.condition().kind() == EntryCondition.Kind.UPDATE_FOUND
            || record.isMarkerOfUnknownOrigin();
    ResourceMeta meta = record.getMeta();
    boolean hasVersion = !meta.lastUpdated().isEmpty() || !meta.versionId().isEmpty();
    boolean isTracked = isVersion && (tracksEveryId || hasVersion || record.isDeletion());
    if (!isTracked && slotByIdHash.isEmpty()) {
      return true;
    }
    long[] idHash = MurmurHash3.hash128x64(record.id().getBytes(UTF_8));
    int slot = slotByIdHash.get(idHash[0]);
    if (slot == NO_SLOT && !isTracked) {
      return true;
    }
    var current =
        new Version(
            (int) idHash[1],
            VERSION_NUMBER.matcher(meta.versionId()).matches()
                ? Integer.parseInt(meta.versionId())
                : NO_VERSION,
            parseTime(meta.lastUpdated()),
            computeContentHash(record.body()),
            fileIndex,
            hadPrefix,
            record.isDeletion());
    if (slot == NO_SLOT) {
      addVersion(idHash[0], current);
      return true;
    }
    Version previous = readSlot(slot);
    if (previous.idCheck != current.idCheck || !(isVersion || previous.isDeletion)) {
      return true;
    }
    if (!supersedes(current, previous, isUnconditional)) {
      return false;
    }
    // A deletion is at least as new as the version that it deletes.
    boolean inheritsVersion = current.isDeletion && !hasVersion;
    writeSlot(slot, current, inheritsVersion ? previous : current);
    return true;
  }

  private static int computeContentHash(byte[] body) {
    var checksum = new CRC32C();
    checksum.update(body);
    return (int) checksum.getValue();
  }

  /**
   * Returns whether {@code current} is to be written.
   *
   * @param isSkippable false for a create or a search, whose id may stand for another resource
   */
  private boolean supersedes(Version current, Version previous, boolean isSkippable)
      throws BadLineException {
    InputFile file = files.get(current.fileIndex);
    InputFile previousFile = files.get(previous.fileIndex);
    boolean isSameFile = current.fileIndex == previous.fileIndex;
    boolean isSameArgument = file.argumentIndex() == previousFile.argumentIndex();
    boolean isSameContent =
        current.isDeletion == previous.isDeletion && current.contentHash == previous.contentHash;
    if (current.hadPrefix != previous.hadPrefix
        && !isSameContent
        && (isSameFile || (file.isExportPart() && file.isInSameDirectory(previousFile)))) {
      throw new BadLineException(
          "the export has this id both with and without --id-prefix, and the two would become one"
              + " record; import it without --id-prefix");
    }
    int order = compareAge(current, previous);
    if (order < 0 && (isSameContent || (isSkippable && isSameArgument && !isSameFile))) {
      return false;
    }
    if (order < 0) {
      throw new BadLineException(
          "an earlier line of %s has a newer version of this record, which is kept; to store this one, import it alone"
              .formatted(previousFile));
    }
    if (order == 0
        && !isSameContent
        && !isSameFile
        && !FileOrder.isSuccessor(previousFile, file, previous.isDeletion)) {
      throw new BadLineException(
          "%s %s this record, and nothing shows which file is newer; give each export as an argument of its own, the oldest first"
              .formatted(previousFile, previous.isDeletion ? "deletes" : "has another version of"));
    }
    return true;
  }

  /** Returns a positive number if {@code first} is newer, and 0 without evidence. */
  private int compareAge(Version first, Version second) {
    InputFile firstFile = files.get(first.fileIndex);
    InputFile secondFile = files.get(second.fileIndex);
    // A backup of the vault may be later than a bulk export, and yet hold older versions.
    int exportOrder =
        firstFile.isExportPart() == secondFile.isExportPart()
            ? compareTimes(firstFile.exportTimeMicros(), secondFile.exportTimeMicros())
            : 0;
    int order = firstFile.isExportPart() ? exportOrder : 0;
    if (order == 0) {
      order = compareTimes(first.timeMicros, second.timeMicros);
    }
    if (order == 0 && first.number != NO_VERSION && second.number != NO_VERSION) {
      order = Integer.compare(first.number, second.number);
    }
    // A deletion's inherited version only bounds its time from below.
    if (order == 0 || (order > 0 && second.isDeletion && exportOrder < 0)) {
      order = exportOrder;
    }
    return order;
  }

  private static int compareTimes(long first, long second) {
    return first == NO_TIME || second == NO_TIME ? 0 : Long.compare(first, second);
  }

  private void addVersion(long idHash, Version version) {
    int slot = slotByIdHash.size();
    if (slot >= maxIdCount) {
      hasOverflowed = true;
      return;
    }
    if (slot % SLOTS_PER_PAGE == 0) {
      pages.add(new long[SLOTS_PER_PAGE * SLOT_LONGS]);
    }
    slotByIdHash.put(idHash, slot);
    writeSlot(slot, version, version);
  }

  /** Takes the number and time from {@code dated}, and all else from {@code version}. */
  private void writeSlot(int slot, Version version, Version dated) {
    long[] page = pages.get(slot / SLOTS_PER_PAGE);
    int offset = slot % SLOTS_PER_PAGE * SLOT_LONGS;
    page[offset] = packInts(version.idCheck, dated.number);
    page[offset + 1] = dated.timeMicros;
    page[offset + 2] =
        packInts(
            version.contentHash,
            (version.fileIndex << 2) | (version.hadPrefix ? 2 : 0) | (version.isDeletion ? 1 : 0));
  }

  private static long packInts(int highBits, int lowBits) {
    return ((long) highBits << Integer.SIZE) | Integer.toUnsignedLong(lowBits);
  }

  private Version readSlot(int slot) {
    long[] page = pages.get(slot / SLOTS_PER_PAGE);
    int offset = slot % SLOTS_PER_PAGE * SLOT_LONGS;
    int source = (int) page[offset + 2];
    return new Version(
        (int) (page[offset] >> Integer.SIZE),
        (int) page[offset],
        page[offset + 1],
        (int) (page[offset + 2] >> Integer.SIZE),
        source >>> 2,
        (source & 2) != 0,
        (source & 1) != 0);
  }
}
