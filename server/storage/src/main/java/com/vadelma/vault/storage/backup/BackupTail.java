package com.vadelma.vault.storage.backup;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The applied log entries whose backup is not confirmed, and the extents that they released. It is
 * replicated state, so a new leader continues the backup without waiting for a full one. Confined
 * to the shard thread.
 *
 * <pre>
 * format version (1) | position and checksum before the entries (16) | confirmation (20)
 * | its term (8) | restored position (8) | count (4) | [length (4) | entry]...
 * | count (4) | [counter of an extent (8) | position of its release (8)]...
 * </pre>
 */
public final class BackupTail {
  /**
   * The positions that a recovered shard skips: more than the old group can have used without
   * leaving a trace at the providers.
   */
  static final long RECOVERY_MARGIN = 1L << 32;

  /** Beyond this the oldest entries are dropped, and only a full backup can continue the backup. */
  static final int MAX_BYTES = 32 << 20;

  private static final byte FORMAT_VERSION = 1;
  private static final long NOT_RESTORED = -1;

  private final List<Entry> entries = new ArrayList<>();
  private final Long2LongLinkedOpenHashMap releasePositions = new Long2LongLinkedOpenHashMap();
  private LogPosition base = LogPosition.ORIGIN;
  private Confirmation confirmation = new Confirmation(0, Integer.MAX_VALUE, 0);
  private long confirmationTerm = Long.MIN_VALUE;

  /** The last position that a recovery saw, until the recovered shard has a backup of its own. */
  private long restoredPosition = NOT_RESTORED;

  private long byteCount;

  private record Entry(byte[] bytes, LogPosition end) {}

  /** Creates the tail of an empty directory. */
  public BackupTail() {}

  /**
   * Returns the tail of a directory that no log has built, whose backup must start with a full one.
   *
   * @param lastPosition the last position that the providers may show
   * @param keyGeneration the oldest generation that the existing backup needs
   */
  public static BackupTail createRestored(long lastPosition, int keyGeneration) {
    var tail = new BackupTail();
    tail.base = new LogPosition(lastPosition + RECOVERY_MARGIN, 0);
    tail.restoredPosition = lastPosition;
    tail.confirmation = new Confirmation(0, keyGeneration, 0);
    return tail;
  }

  /** Reads what {@link #captureState} wrote, and nothing after it. */
  public static BackupTail readFrom(DataInputStream input) throws IOException {
    byte formatVersion = input.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "backup tail format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    var tail = new BackupTail();
    tail.base = new LogPosition(input.readLong(), input.readLong());
    tail.confirmation = new Confirmation(input.readLong(), input.readInt(), input.readLong());
    tail.confirmationTerm = input.readLong();
    tail.restoredPosition = input.readLong();
    for (int count = input.readInt(); count > 0; count--) {
      tail.appendEntry(input.readNBytes(input.readInt()));
    }
    for (int count = input.readInt(); count > 0; count--) {
      tail.releasePositions.put(input.readLong(), input.readLong());
    }
    return tail;
  }

  public FrozenState captureState() {
    List<Entry> frozenEntries = List.copyOf(entries);
    var frozenReleases = releasePositions.clone();
    LogPosition frozenBase = base;
    Confirmation frozenConfirmation = confirmation;
    long frozenTerm = confirmationTerm;
    long frozenRestoredPosition = restoredPosition;
    return output -> {
      output.writeByte(FORMAT_VERSION);
      output.writeLong(frozenBase.position());
      output.writeLong(frozenBase.checksum());
      output.writeLong(frozenConfirmation.position());
      output.writeInt(frozenConfirmation.keyGeneration());
      output.writeLong(frozenConfirmation.fullBackupPosition());
      output.writeLong(frozenTerm);
      output.writeLong(frozenRestoredPosition);
      writeEntries(frozenEntries, output);
      output.writeInt(frozenReleases.size());
      for (var release : frozenReleases.long2LongEntrySet()) {
        output.writeLong(release.getLongKey());
        output.writeLong(release.getLongValue());
      }
    };
  }

  private static void writeEntries(List<Entry> written, DataOutputStream output)
      throws IOException {
    output.writeInt(written.size());
    for (Entry entry : written) {
      output.writeInt(entry.bytes.length);
      output.write(entry.bytes);
    }
  }

  /** Adds a log entry that the directory is about to apply. Nobody may modify {@code bytes}. */
  public void addEntry(byte[] bytes) {
    appendEntry(bytes);
    if (byteCount > MAX_BYTES) {
      // Drops a quarter at once, since each removal moves all remaining entries.
      removeEntriesThrough(base.position() + Math.ceilDiv(entries.size(), 4));
    }
  }

  private void appendEntry(byte[] bytes) {
    entries.add(new Entry(bytes, getLogPosition(getPosition()).addEntry(bytes)));
    byteCount += bytes.length;
  }

  /** Records that the latest entry has released an extent which held data. */
  public void recordRelease(long counter) {
    releasePositions.put(counter, getPosition());
  }

  /** Applies a confirmation that was committed in {@code term}. */
  public void applyConfirmation(long term, Confirmation applied) {
    confirmation = applied;
    confirmationTerm = term;
    restoredPosition = NOT_RESTORED;
    removeEntriesThrough(applied.position());
  }

  private void removeEntriesThrough(long position) {
    if (position <= base.position()) {
      return;
    }
    List<Entry> removed = entries.subList(0, (int) (position - base.position()));
    base = removed.getLast().end;
    removed.forEach(entry -> byteCount -= entry.bytes.length);
    removed.clear();
    while (!releasePositions.isEmpty()
        && releasePositions.get(releasePositions.firstLongKey()) <= position) {
      releasePositions.removeFirstLong();
    }
  }

  /** Returns the position of the latest entry. */
  public long getPosition() {
    return base.position() + entries.size();
  }

  public Confirmation getConfirmation() {
    return confirmation;
  }

  /** Returns whether a leader of a later term than {@code term} has passed its checks. */
  public boolean hasConfirmationAfter(long term) {
    return confirmationTerm > term;
  }

  /** Returns whether every entry after {@code position} is still here. */
  boolean hasEntriesAfter(long position) {
    return base.position() <= position;
  }

  long getBasePosition() {
    return base.position();
  }

  /** {@code position} must be from the base position to the latest. */
  LogPosition getLogPosition(long position) {
    return position == base.position() ? base : getEntry(position).end;
  }

  byte[] getEntryBytes(long position) {
    return getEntry(position).bytes;
  }

  private Entry getEntry(long position) {
    return entries.get((int) (position - base.position() - 1));
  }

  /** Returns whether a directory at {@code position} has released the extent, if this one has. */
  boolean isReleasedAt(long position, long counter) {
    return hasEntriesAfter(position) && releasePositions.getOrDefault(counter, 0) <= position;
  }

  /** Returns whether an extent may have been released after {@code position}. */
  boolean hasReleaseAfter(long position) {
    return !hasEntriesAfter(position)
        || (!releasePositions.isEmpty()
            && releasePositions.get(releasePositions.lastLongKey()) > position);
  }

  /** Returns the last position that the recovery saw, or -1 once the shard has a backup. */
  long getRestoredPosition() {
    return restoredPosition;
  }

  /** Returns the position after which a newer backup's extents may start. */
  long getCheckedPosition() {
    return restoredPosition == NOT_RESTORED ? base.position() : restoredPosition;
  }

  /**
   * Returns whether {@code header} shows a log entry that the directory has not applied. For a
   * restored directory, that includes an entry of the old group that the recovery did not see.
   */
  boolean isContradictedBy(ItemHeader header) {
    long position = header.end().position();
    if (hasEntriesAfter(position)) {
      return position > getPosition() || !header.end().equals(getLogPosition(position));
    }
    return restoredPosition != NOT_RESTORED
        && header.durablePosition() > restoredPosition
        && header.durablePosition() < restoredPosition + RECOVERY_MARGIN;
  }
}
