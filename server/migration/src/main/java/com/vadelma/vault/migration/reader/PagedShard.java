package com.vadelma.vault.migration.reader;

import com.vadelma.vault.consensus.ratis.StoredLog;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.records.SavedResult;
import com.vadelma.vault.migration.directory.Directory;
import com.vadelma.vault.migration.directory.Extent;
import com.vadelma.vault.migration.directory.RecordLocation;
import com.vadelma.vault.migration.directory.RecordTable;
import com.vadelma.vault.migration.reader.BackupRestorer.RestoredBackup;
import com.vadelma.vault.shard.api.Shard;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The last state of a stopped paged shard. It never changes, so any thread may read it. */
public final class PagedShard {
  /** A record's ciphertext has a header, and a GCM tag for each 16 KiB after the first. */
  private static final int CIPHERTEXT_HEADER_BYTES = 2;

  private static final int BODY_BYTES_PER_TAG_BYTE = 1024;

  private final Directory directory;
  private final boolean isComplete;
  private final long lastTerm;
  private final List<String> damage;

  /**
   * What the directory knows of a record.
   *
   * @param isPlaceholder whether a split has moved it here without its unreadable body
   */
  public record Entry(RecordTag tag, long version, int bodyBytes, boolean isPlaceholder) {}

  private PagedShard(Directory directory, RestoredBackup backup, long logTerm, boolean isComplete) {
    this.directory = directory;
    this.isComplete = isComplete;
    lastTerm = Math.max(backup.lastTerm(), logTerm);
    // Without a majority of the logs, only an intact backup shows that no delete is missing.
    damage = isComplete ? List.of() : backup.damage();
  }

  /**
   * Returns the state of {@code log}, or that of the backup if the log lacks a part of it. Blocks.
   *
   * @param log the newest of the shard's members
   * @param hasLogMajority whether {@code log} was compared with a majority of them
   */
  public static PagedShard readShard(
      ReaderEnvironment environment, @Nullable StoredLog log, boolean hasLogMajority)
      throws IOException {
    RestoredBackup backup =
        BackupRestorer.restoreShard(
            environment.shard(),
            environment.format(),
            environment.keyring(),
            environment.membership(),
            environment.transport());
    long logTerm = log == null ? 0 : log.getSummary().lastTerm();
    if (log != null) {
      var replayer = new LogReplayer(backup, environment.format().pageBytes());
      log.replayLog(replayer);
      if (!replayer.isBackupNewer()) {
        return new PagedShard(replayer.getDirectory(), backup, logTerm, hasLogMajority)
            .checkKeys(environment);
      }
    }
    if (backup.position() == 0) {
      throw new IOException(
          "shard %d has no current Raft log, and %s; start all provider nodes, and use the current disks and keyring"
              .formatted(environment.shard(), String.join("; ", backup.damage())));
    }
    return new PagedShard(backup.directory(), backup, logTerm, false).checkKeys(environment);
  }

  private PagedShard checkKeys(ReaderEnvironment environment) throws IOException {
    for (Extent extent : directory.getPages().getExtents()) {
      if (!environment.keyring().getGenerations().contains(extent.getKeyGeneration())) {
        throw new IOException(
            "shard %d has pages under key generation %d, which the keyring lacks; use the current keyring"
                .formatted(environment.shard(), extent.getKeyGeneration()));
      }
    }
    return this;
  }

  Directory getDirectory() {
    return directory;
  }

  /** Returns false if the stores of the last second may be missing, as after a recovery. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the highest Raft term of the log and the backup. */
  public long getLastTerm() {
    return lastTerm;
  }

  /** Returns why acknowledged deletes or older stores may be missing; empty if none are. */
  public List<String> getDamage() {
    return damage;
  }

  public long getClockMillis() {
    return directory.getClockMillis();
  }

  public long getRecordCount() {
    return directory.getRecordCount();
  }

  public Ownership getOwnership() {
    return directory.getOwnership();
  }

  /** Returns the records of one of {@link Shard#PARTITION_COUNT} parts. */
  public List<Entry> listEntries(int partition) {
    return directory.getRecords().listTags(partition).stream()
        .map(
            tag -> {
              RecordLocation location = getLocation(tag);
              return new Entry(tag, location.version(), location.size(), location.isPlaceholder());
            })
        .toList();
  }

  private RecordLocation getLocation(RecordTag tag) {
    return Objects.requireNonNull(directory.getRecords().findRecord(tag));
  }

  public List<SavedResult> listSavedResults() {
    return directory.listSavedResults(new TableSlice(0, 1)).stream()
        .map(saved -> new SavedResult(saved.key(), saved.status(), saved.version()))
        .toList();
  }

  /** Returns about how many blocks of {@code blockBytes} the records' ciphertexts take. */
  public long estimateBlockCount(int blockBytes) {
    return IntStream.range(0, RecordTable.PARTITION_COUNT)
        .mapToObj(directory.getRecords()::listTags)
        .flatMap(List::stream)
        .map(this::getLocation)
        .filter(location -> !location.isPlaceholder())
        .mapToLong(location -> Math.ceilDiv(estimateCiphertextBytes(location), blockBytes))
        .sum();
  }

  /** An entry's overhead has the id, the media type, and a header as long as one GCM tag. */
  private static int estimateCiphertextBytes(RecordLocation location) {
    return CIPHERTEXT_HEADER_BYTES
        + location.overheadWords() * Integer.BYTES
        + location.size()
        + location.size() / BODY_BYTES_PER_TAG_BYTE;
  }
}
