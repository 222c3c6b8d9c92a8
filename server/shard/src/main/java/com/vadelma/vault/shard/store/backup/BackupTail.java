package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import com.vadelma.vault.directory.Snapshot;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The applied log entries that are not yet known to be backed up. Every replica keeps them, so a
 * new leader continues the backup without waiting for a full backup. Confined to the shard thread.
 *
 * <p>A log entry's <em>position</em> counts the log entries that the directory has applied, from 1.
 *
 * <pre>
 * version (1) | position (8) | confirmed position (8) | key generation (4) | count (4)
 * | count x [length (4) | log entry]
 * </pre>
 */
public final class BackupTail {
  /** The result of {@link #getCompleteTimeMillis} if no time is known. */
  static final long UNKNOWN_TIME_MILLIS = 0;

  private static final byte FORMAT_VERSION = 1;

  /**
   * Beyond this the oldest log entries are dropped, and only a full backup can continue the backup.
   */
  private static final int MAX_BYTES = 32 << 20;

  private final ArrayDeque<byte[]> logEntries = new ArrayDeque<>();

  /** The wall clock at which the last of {@link #logEntries} were applied. Not replicated. */
  private final ArrayDeque<Long> applyTimesMillis = new ArrayDeque<>();

  private long byteCount;
  private long position;
  private long confirmedPosition;
  private int keyGeneration = Integer.MAX_VALUE;

  /** Creates the tail of a directory at {@code position}, of which nothing is backed up. */
  public BackupTail(long position) {
    this.position = position;
  }

  public static BackupTail readFrom(DataInputStream input) throws IOException {
    byte formatVersion = input.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "backup tail format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    var tail = new BackupTail(input.readLong());
    tail.confirmedPosition = input.readLong();
    tail.keyGeneration = input.readInt();
    for (int count = input.readInt(); count > 0; count--) {
      tail.logEntries.add(input.readNBytes(input.readInt()));
      tail.byteCount += tail.logEntries.getLast().length;
    }
    return tail;
  }

  /**
   * Freezes the replicated state: the snapshot of {@code directory}, that of this tail, and the
   * digests of whole copies.
   */
  public Checkpoint createCheckpoint(Directory directory) {
    List<Snapshot> snapshots =
        List.of(directory.createSnapshot(), createSnapshot(), directory.createCopyDigestSnapshot());
    return output -> {
      for (Snapshot snapshot : snapshots) {
        snapshot.writeTo(new DataOutputStream(output));
      }
    };
  }

  private Snapshot createSnapshot() {
    List<byte[]> frozenLogEntries = copyLogEntries();
    long frozenPosition = position;
    long frozenConfirmedPosition = confirmedPosition;
    int frozenGeneration = keyGeneration;
    return output -> {
      output.writeByte(FORMAT_VERSION);
      output.writeLong(frozenPosition);
      output.writeLong(frozenConfirmedPosition);
      output.writeInt(frozenGeneration);
      output.writeInt(frozenLogEntries.size());
      for (byte[] logEntry : frozenLogEntries) {
        output.writeInt(logEntry.length);
        output.write(logEntry);
      }
    };
  }

  /** Returns the position of the last applied log entry. */
  long getPosition() {
    return position;
  }

  /**
   * Returns whether the name of the backup extent {@code id} shows a log entry after the last
   * applied one, or one that a recovery did not read. A marker has the name of a fallback batch at
   * the next position.
   */
  public boolean isBeyondPosition(ItemId id) {
    BackupName name = BackupName.fromItemId(id);
    return name.position() > position + (name.kind() == BackupName.Kind.FALLBACK_BATCH ? 1 : 0)
        || (name.isFullBackup() && isSkippedByRecovery(name.position()));
  }

  /**
   * Returns whether this directory is restored, has no backup of its own yet, and was read from a
   * backup that ended before {@code backupPosition}. A full backup or a trailer at such a position
   * shows that the old group served afterwards. Only the lower half of the skipped positions
   * counts, because {@link #MAX_BYTES} can advance the start of the tail.
   */
  boolean isSkippedByRecovery(long backupPosition) {
    long readPosition = position - logEntries.size() - BackupRestorer.POSITION_MARGIN;
    return confirmedPosition == 0
        && readPosition >= 0
        && backupPosition > readPosition
        && backupPosition < readPosition + BackupRestorer.POSITION_MARGIN / 2;
  }

  /** Returns a position up to which the backup is known to be complete. */
  long getConfirmedPosition() {
    return confirmedPosition;
  }

  /** Returns the oldest key generation that the backup needs, or the maximum if it has none. */
  public int getKeyGeneration() {
    return keyGeneration;
  }

  List<byte[]> copyLogEntries() {
    return List.copyOf(logEntries);
  }

  /** Returns whether every log entry after {@code afterPosition} is still here. */
  boolean hasLogEntriesAfter(long afterPosition) {
    return position - logEntries.size() <= afterPosition;
  }

  /**
   * Returns a test of whether the confirmed backup contains the release of an extent. It is valid
   * for the numbers of the extents that the directory has released so far.
   */
  public LongPredicate findConfirmedReleases() {
    if (!hasLogEntriesAfter(confirmedPosition)) {
      return _ -> false;
    }
    var unconfirmedNumbers = new LongOpenHashSet();
    for (byte[] bytes : logEntries) {
      for (Command command : LogEntryCodec.decodeLogEntry(bytes).commands()) {
        if (command instanceof Command.AdvanceExtent advance) {
          unconfirmedNumbers.add(advance.number());
        }
      }
    }
    return number -> !unconfirmedNumbers.contains(number);
  }

  /** Adds a log entry that the directory has applied, given both decoded and as {@code bytes}. */
  public void addLogEntry(LogEntry logEntry, byte[] bytes) {
    position++;
    logEntries.add(bytes);
    applyTimesMillis.add(System.currentTimeMillis());
    byteCount += bytes.length;
    for (Command command : logEntry.commands()) {
      if (command instanceof Command.ConfirmBackup confirmation) {
        confirmedPosition = confirmation.position();
        keyGeneration = confirmation.keyGeneration();
      }
    }
    while (byteCount > MAX_BYTES || position - logEntries.size() < confirmedPosition) {
      byteCount -= logEntries.remove().length;
    }
    while (applyTimesMillis.size() > logEntries.size()) {
      applyTimesMillis.remove();
    }
  }

  /** Call when leading starts: an earlier leader may have acknowledged before these times. */
  void clearApplyTimes() {
    applyTimesMillis.clear();
  }

  /**
   * Returns a wall clock time before which no log entry after {@code lastPosition} was
   * acknowledged, or {@link #UNKNOWN_TIME_MILLIS}. It only appears in the report of a recovery.
   */
  long getCompleteTimeMillis(long lastPosition) {
    long index = applyTimesMillis.size() - (position - lastPosition);
    return index < 0
        ? UNKNOWN_TIME_MILLIS
        : applyTimesMillis.stream().skip(index).findFirst().orElseGet(System::currentTimeMillis);
  }

  /**
   * Returns the log entries after {@code afterPosition} through {@code lastPosition}, until they
   * reach {@code targetBytes}.
   */
  List<byte[]> getLogEntries(long afterPosition, long lastPosition, int targetBytes) {
    var selected = new ArrayList<byte[]>();
    long logPosition = position - logEntries.size();
    int selectedBytes = 0;
    for (byte[] logEntry : logEntries) {
      if (++logPosition > lastPosition || selectedBytes >= targetBytes) {
        break;
      } else if (logPosition > afterPosition) {
        selected.add(logEntry);
        selectedBytes += logEntry.length;
      }
    }
    return selected;
  }
}
