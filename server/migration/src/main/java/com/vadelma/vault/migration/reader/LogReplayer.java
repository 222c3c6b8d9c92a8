package com.vadelma.vault.migration.reader;

import com.vadelma.vault.consensus.ratis.StoredLog;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.migration.directory.Directory;
import com.vadelma.vault.migration.directory.LogEntry;
import com.vadelma.vault.migration.directory.LogEntryCodec;
import com.vadelma.vault.migration.directory.PageTable;
import com.vadelma.vault.migration.reader.BackupRestorer.EntryId;
import com.vadelma.vault.migration.reader.BackupRestorer.RestoredBackup;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Rebuilds a directory from one member's checkpoint and Raft log, and compares it with the backup.
 *
 * <p>It also applies the entries that may be uncommitted, as a leader with this log would. Their
 * writes have an unknown outcome, and their pages were durable before they were proposed.
 *
 * <pre>
 * checkpoint: directory | tail | digests, which only repair needs
 * tail:       version (1) | position (8) | confirmed position (8) | key generation (4)
 *             | count (4) | count x [length (4) | log entry]
 * </pre>
 */
final class LogReplayer implements StoredLog.Visitor {
  private static final byte TAIL_VERSION = 1;

  private final RestoredBackup backup;
  private Directory directory;

  /** Counts the applied log entries. */
  private long position;

  /** The position before the first entry that is known. */
  private long basePosition;

  private long confirmedPosition;
  private boolean hasLastBackedUpEntry;

  LogReplayer(RestoredBackup backup, int pageBytes) {
    this.backup = backup;
    directory = new Directory(PageCodec.getCapacity(pageBytes));
  }

  Directory getDirectory() {
    return directory;
  }

  @Override
  public void readCheckpoint(InputStream stream) throws IOException {
    var input = new DataInputStream(stream);
    directory = new Directory(input);
    byte version = input.readByte();
    if (version != TAIL_VERSION) {
      throw new IOException("the checkpoint has a backup tail of the unknown version " + version);
    }
    long lastPosition = input.readLong();
    confirmedPosition = input.readLong();
    input.skipNBytes(Integer.BYTES);
    basePosition = lastPosition - input.readInt();
    position = basePosition;
    while (position < lastPosition) {
      countEntry(LogEntryCodec.decodeLogEntry(input.readNBytes(input.readInt())));
    }
  }

  @Override
  public void applyLogEntry(long term, byte[] bytes) {
    LogEntry entry = LogEntryCodec.decodeLogEntry(bytes);
    if (directory.applyLogEntry(term, entry) != null) {
      countEntry(entry);
    }
  }

  private void countEntry(LogEntry entry) {
    if (++position == backup.position()) {
      hasLastBackedUpEntry = EntryId.fromLogEntry(entry).equals(backup.lastEntry());
    }
  }

  /**
   * Returns whether the providers hold anything that the directory does not know. Positions alone
   * would not show it: those of an old directory overtake the backup's while its leaders refuse.
   */
  boolean isBackupNewer() {
    // A recovered directory skips positions, and has no confirmation until it has its own backup.
    long readPosition = basePosition - BackupRestorer.POSITION_MARGIN;
    boolean isSkippedByRecovery =
        confirmedPosition == 0
            && readPosition >= 0
            && backup.position() > readPosition
            && backup.position() < readPosition + BackupRestorer.POSITION_MARGIN / 2;
    PageTable pages = directory.getPages();
    return backup.lastListedPosition() > position
        || (backup.position() > basePosition && !hasLastBackedUpEntry)
        || isSkippedByRecovery
        || backup.dataExtents().stream()
            .anyMatch(
                id ->
                    id.sequence() >= pages.getNextExtentNumber()
                        || ExtentProofs.conflictsWithDirectory(id, pages));
  }
}
