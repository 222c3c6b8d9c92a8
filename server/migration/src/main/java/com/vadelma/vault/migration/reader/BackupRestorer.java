package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.migration.directory.Command;
import com.vadelma.vault.migration.directory.Directory;
import com.vadelma.vault.migration.directory.Extent;
import com.vadelma.vault.migration.directory.LogEntry;
import com.vadelma.vault.migration.directory.LogEntryCodec;
import com.vadelma.vault.migration.reader.BackupName.Kind;
import com.vadelma.vault.migration.reader.BackupReader.Batch;
import com.vadelma.vault.migration.reader.BackupReader.Contents;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Rebuilds one shard's directory from the keys and the providers. Blocks, and only reads. */
final class BackupRestorer {
  /**
   * The log positions that a recovered shard skips: more than the old cluster can have used without
   * leaving a trace at the providers.
   */
  static final long POSITION_MARGIN = 1L << 32;

  /**
   * A rebuilt directory.
   *
   * @param position counts the log entries that it has applied; 0 if no backup is readable
   * @param lastEntry the entry at {@code position}
   * @param lastListedPosition the last position of which the providers hold a trace
   * @param dataExtents the extents of pages that a gateway provably wrote
   * @param damage why acknowledged deletes or older stores may be missing; empty if none are
   */
  record RestoredBackup(
      Directory directory,
      long position,
      EntryId lastEntry,
      long lastListedPosition,
      long lastTerm,
      List<ItemId> dataExtents,
      List<String> damage) {}

  /** Identifies a log entry in all histories of a shard, since each epoch is random. */
  record EntryId(long epoch, long sequence) {
    static EntryId fromLogEntry(LogEntry entry) {
      return new EntryId(entry.epoch(), entry.sequence());
    }

    /** Reads the header of a snapshot of {@link Directory}. */
    static EntryId fromSnapshot(byte[] bytes) {
      var header = ByteBuffer.wrap(bytes).position(Byte.BYTES);
      return new EntryId(header.getLong(), header.getLong() - 1);
    }
  }

  private final int shard;
  private final int pageBytes;
  private final ShareCode code;
  private final Keyring keyring;
  private final PagedKeys keys;
  private final BackupSource source;

  /** The listed extents that a gateway provably wrote. */
  private final NavigableSet<BackupName> extents =
      new TreeSet<>(
          Comparator.comparingLong(BackupName::position)
              .thenComparing(BackupName::kind)
              .thenComparingLong(BackupName::epoch));

  private final List<ItemId> dataExtents = new ArrayList<>();
  private final List<String> damage = new ArrayList<>();
  private final List<List<List<byte[]>>> fallbackPadSlots = new ArrayList<>();

  /** The other listed extents: invented ones, and those of one provider under an unknown key. */
  private final List<BackupName> unprovenExtents = new ArrayList<>();

  /** The extents in which no generation of the keyring finds a page. */
  private final Set<BackupName> unknownKeyExtents = new LinkedHashSet<>();

  /** By provider, the nodes that did not answer the listing. */
  private final List<List<StorageMember>> unlistedNodes = new ArrayList<>();

  /** The last readable position of each log segment. */
  private final Map<BackupName, Long> segmentEndPositions = new HashMap<>();

  /** Whether a log entry did not continue the directory, so that its extent was skipped. */
  private boolean hasSkippedExtent;

  private Directory directory;
  private long fullBackupPosition;
  private long confirmedPosition;
  private long position;
  private long lastTerm;
  private long lastDataExtent = -1;
  private EntryId lastEntry = new EntryId(0, 0);

  private BackupRestorer(
      int shard, PagedFormat pagedFormat, Keyring keyring, StorageTransport transport) {
    this.shard = shard;
    pageBytes = pagedFormat.pageBytes();
    code = ShareCode.of(pagedFormat.dataPieces());
    this.keyring = keyring;
    keys = new PagedKeys(shard, keyring);
    source = new BackupSource(shard, keyring, keys, transport);
    directory = new Directory(PageCodec.getCapacity(pageBytes));
  }

  /** Returns the latest state of {@code shard} that the providers' backups give. */
  static RestoredBackup restoreShard(
      int shard,
      PagedFormat pagedFormat,
      Keyring keyring,
      Membership membership,
      StorageTransport transport)
      throws IOException {
    var restorer = new BackupRestorer(shard, pagedFormat, keyring, transport);
    restorer.listExtents(membership);
    restorer.loadFullBackup(restorer.extents.descendingSet());
    restorer.replayLog();
    restorer =
        restorer.selectHistory(
            () -> new BackupRestorer(shard, pagedFormat, keyring, transport), membership);
    restorer.reportUnlistedNodes();
    restorer.reportUnknownKeys();
    restorer.checkNodeIds(membership);
    return new RestoredBackup(
        restorer.directory,
        restorer.position,
        restorer.lastEntry,
        restorer.findLastListedPosition(),
        restorer.lastTerm,
        restorer.dataExtents,
        restorer.damage);
  }

  /**
   * Returns this restorer, unless the providers hold a second history, which a leader of release
   * 0.3.0 could write from an empty or old directory. Then it returns the one with the most
   * records.
   */
  private BackupRestorer selectHistory(Supplier<BackupRestorer> factory, Membership membership)
      throws IOException {
    boolean hasSecondHistory = hasConflict();
    long nextExtentNumber = directory.getPages().getNextExtentNumber();
    if (!hasSecondHistory && lastDataExtent < nextExtentNumber) {
      reportOvertakenHistory(factory, membership);
      return this;
    }
    BackupRestorer selected = this;
    for (BackupName name : extents) {
      if (name.isFullBackup() && (hasSecondHistory || name.position() < fullBackupPosition)) {
        BackupRestorer candidate = replayHistory(factory, membership, name);
        // Extent numbers only rise within one history.
        hasSecondHistory |= candidate.directory.getPages().getNextExtentNumber() > nextExtentNumber;
        if (candidate.directory.getRecordCount() > selected.directory.getRecordCount()) {
          selected = candidate;
        }
      }
    }
    if (!hasSecondHistory) {
      reportOvertakenHistory(factory, membership);
      return this;
    }
    selected.damage.add(
        "gateways with an empty or old directory have written a second history, and only the"
            + " history with the most records can be restored");
    return selected;
  }

  /**
   * Reports an older history that this one has overtaken in positions and extent numbers. Garbage
   * of this history is not reported, unless write quorums of all providers missed its deletion.
   */
  private void reportOvertakenHistory(Supplier<BackupRestorer> factory, Membership membership)
      throws IOException {
    for (BackupName name : extents) {
      if (!name.isFullBackup()
          || name.position() >= fullBackupPosition
          || name.position() < fullBackupPosition - POSITION_MARGIN / 2
          || !isAtAllProviders(name.toItemId())) {
        continue;
      }
      if (isSeparateHistory(replayHistory(factory, membership, name).directory)) {
        damage.add(
            "the providers also hold an older directory with all its extents, so gateways with an"
                + " empty or old directory have written a second history, and only that one can be"
                + " restored");
        return;
      }
    }
  }

  /**
   * Returns whether {@code older} has another extent under a number of the directory, or has
   * neither an extent nor a record version of it, although all providers still list its extents.
   */
  private boolean isSeparateHistory(Directory older) {
    boolean isDisjoint = older.getRecordCount() > 0;
    for (Extent extent : older.getPages().getExtents()) {
      Extent current = directory.getPages().findExtent(extent.getNumber());
      if (current != null && current.getEpoch() != extent.getEpoch()) {
        return true;
      }
      var id = new ItemId(ItemId.KIND_DATA, shard, extent.getEpoch(), extent.getNumber());
      isDisjoint &= current == null && (extent.getPageCount() == 0 || isAtAllProviders(id));
    }
    // Each leader's versions count from a random origin, so separate histories share none.
    return isDisjoint && !older.sharesRecordVersion(directory);
  }

  private boolean isAtAllProviders(ItemId extent) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .allMatch(provider -> source.hasAnsweringQuorum(extent, provider));
  }

  private static BackupRestorer replayHistory(
      Supplier<BackupRestorer> factory, Membership membership, BackupName fullBackup)
      throws IOException {
    BackupRestorer restorer = factory.get();
    restorer.listExtents(membership);
    restorer.loadFullBackup(Set.of(fullBackup));
    restorer.replayLog();
    return restorer;
  }

  private boolean hasConflict() {
    return hasSkippedExtent
        || source.getListedExtents(ItemId.KIND_DATA).stream()
            .anyMatch(
                id ->
                    ExtentProofs.conflictsWithDirectory(id, directory.getPages())
                        && ExtentProofs.isListedByTwoProviders(source.getHolders(id)));
  }

  /**
   * Reports each provider whose silent nodes may hide a part of the backup. A node on which the
   * directory places no extent, as after its repair, is not counted if the last log segments have a
   * quorum without it. Other providers would show any later segment.
   */
  private void reportUnlistedNodes() {
    for (List<StorageMember> silentNodes : unlistedNodes) {
      List<StorageMember> needed = silentNodes.stream().filter(this::isNodeNeeded).toList();
      if (needed.stream()
          .anyMatch(node -> needed.size() >= Redundancy.forCopies(node.kind()).getWriteQuorum())) {
        damage.add(
            "nodes "
                + needed.stream().map(StorageMember::name).toList()
                + " do not answer, and may hold the only copies of the latest backup");
      }
    }
  }

  private boolean isNodeNeeded(StorageMember node) {
    return position == 0
        || segmentEndPositions.entrySet().stream()
            .anyMatch(
                end ->
                    end.getValue() >= position
                        && !source.hasAnsweringQuorum(end.getKey().toItemId(), node.provider()))
        || directory.getPages().getExtents().stream()
            .filter(extent -> extent.getState() != Extent.State.RELEASED)
            .flatMapToInt(extent -> IntStream.of(extent.getReplicas(node.provider())))
            .anyMatch(id -> id == node.id());
  }

  /** Throws if the directory names a node that joined after {@code membership}. Ids only rise. */
  private void checkNodeIds(Membership membership) throws IOException {
    int maxId = membership.nodes().stream().mapToInt(Membership.StorageMember::id).max().orElse(0);
    for (Extent extent : directory.getPages().getExtents()) {
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        if (extent.getState() != Extent.State.RELEASED
            && IntStream.of(extent.getReplicas(provider)).anyMatch(id -> id > maxId)) {
          throw new IOException(
              "shard %d has extents on a node of provider %d that membership.json (version %d) lacks; start all provider nodes, or use the current membership.json"
                  .formatted(shard, provider, membership.version()));
        }
      }
    }
  }

  private void listExtents(Membership membership) throws IOException {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      unlistedNodes.add(source.listProvider(provider, membership));
    }
    for (ItemId id : source.getListedExtents(ItemId.KIND_BACKUP)) {
      (source.isAuthentic(id) ? extents : unprovenExtents).add(BackupName.fromItemId(id));
    }
    for (ItemId id : source.getListedExtents(ItemId.KIND_DATA)) {
      if (source.isAuthentic(id)) {
        dataExtents.add(id);
        lastDataExtent = Math.max(lastDataExtent, id.sequence());
      }
    }
  }

  /** Loads the first complete full backup. Without one, the log must begin at position 1. */
  private void loadFullBackup(Set<BackupName> candidates) throws IOException {
    for (BackupName name : candidates) {
      List<Batch> batches = name.isFullBackup() ? readExtent(name).batches() : List.of();
      if (!batches.isEmpty() && batches.getLast().data().length == 0) {
        var streams =
            batches.stream().map(batch -> new ByteArrayInputStream(batch.data())).toList();
        var input = new DataInputStream(new SequenceInputStream(Collections.enumeration(streams)));
        directory = new Directory(input);
        directory.readCopyDigests(input);
        position = name.position();
        fullBackupPosition = position;
        lastEntry = EntryId.fromSnapshot(batches.getFirst().data());
        return;
      }
    }
  }

  private void replayLog() throws IOException {
    // The last position before the damage in any segment. It is harmless if another goes beyond it.
    long damagedPosition = -1;
    for (BackupName name : extents) {
      if (name.isFullBackup()) {
        continue;
      } else if (name.kind() == Kind.FALLBACK_PADS) {
        // Pad extents have position 0, so they are read before every fallback batch.
        readFallbackPads(name);
        continue;
      } else if (name.position() > position + 1) {
        damage.add(
            "log entries "
                + (position + 1)
                + " to "
                + (name.position() - 1)
                + " of the backup are unreadable");
        return;
      }
      Contents contents = readExtent(name);
      long logPosition = name.position();
      boolean continuesDirectory = true;
      for (Batch batch : contents.batches()) {
        for (byte[] bytes : BackupFormat.decodeLogBatch(batch.data())) {
          if (continuesDirectory && logPosition++ > position) {
            LogEntry logEntry = LogEntryCodec.decodeLogEntry(bytes);
            if (!checkKeysOf(logEntry)) {
              return;
            }
            continuesDirectory = applyLogEntry(logEntry);
          }
        }
      }
      hasSkippedExtent |= !continuesDirectory;
      if (name.kind() == Kind.SEGMENT) {
        segmentEndPositions.put(name, logPosition - 1);
      }
      damagedPosition =
          contents.isDamaged() ? Math.max(damagedPosition, logPosition - 1) : damagedPosition;
    }
    if (damagedPosition >= position) {
      damage.add("the backup is unreadable after log entry " + position + ", but continues");
    } else if (position == 0) {
      // Reports an empty backup: every leader writes one, so the keyring may be another cluster's.
      damage.add("the providers hold no backup that the keyring opens");
    }
  }

  /**
   * Reports damage and returns false if {@code logEntry} needs a generation after the keyring's.
   */
  private boolean checkKeysOf(LogEntry logEntry) {
    for (Command command : logEntry.commands()) {
      if (command instanceof Command.OpenExtent open) {
        if (open.keyGeneration() > keyring.getNewestGeneration()) {
          damage.add("the keyring lacks key generation " + open.keyGeneration());
          return false;
        }
      } else if (command instanceof Command.ConfirmBackup confirmation) {
        confirmedPosition = Math.max(confirmedPosition, confirmation.position());
      }
    }
    return true;
  }

  /**
   * Reports the extents under unknown keys, except garbage under a retired key. No later leader
   * starts an extent at or before a confirmed full backup, so those extents are garbage.
   */
  private void reportUnknownKeys() throws IOException {
    long garbagePosition = Math.min(fullBackupPosition, confirmedPosition);
    // Includes the unproven extents within the replayed positions. An invented extent has a random
    // position, which is practically never that low.
    unprovenExtents.stream()
        .filter(name -> name.position() <= position + 1)
        .forEach(unknownKeyExtents::add);
    for (BackupName name : unknownKeyExtents) {
      if (name.position() > garbagePosition
          && source.mayHoldAcknowledgedShares(name)
          && !source.hasTornCopy(name)) {
        damage.add(
            "a part of the backup is under a key that is not among the keyring's generations "
                + keyring.getGenerations());
        return;
      }
    }
  }

  /** Returns false, and changes nothing, if {@code logEntry} does not continue the directory. */
  private boolean applyLogEntry(LogEntry logEntry) {
    boolean isApplied = directory.applyLogEntry(logEntry.term(), logEntry) != null;
    if (isApplied) {
      position++;
      lastEntry = EntryId.fromLogEntry(logEntry);
    }
    lastTerm = Math.max(lastTerm, logEntry.term());
    return isApplied;
  }

  /** Returns the last position that was restored, or that a name or a segment's trailer shows. */
  private long findLastListedPosition() throws IOException {
    long lastPosition = position;
    for (BackupName name : extents) {
      // A marker has the name of a fallback batch at the next position.
      int markerOffset = name.kind() == Kind.FALLBACK_BATCH ? 1 : 0;
      lastPosition = Math.max(lastPosition, name.position() - markerOffset);
      if (name.kind() != Kind.SEGMENT) {
        continue;
      }
      for (var listing : source.listLabels(name.toItemId()).entrySet()) {
        lastPosition =
            keyring.getGenerations().stream()
                .map(generation -> new BackupFormat(keyring, name, generation))
                .flatMapToLong(
                    format ->
                        format.decodeTrailerPositions(
                            listing.getKey().provider(), listing.getValue().labels()))
                .reduce(lastPosition, Math::max);
      }
    }
    return lastPosition;
  }

  /**
   * Reads {@code name} under each key generation in turn, since only the right one gives the labels
   * of its shares.
   */
  private Contents readExtent(BackupName name) throws IOException {
    boolean hasFoundShare = false;
    for (int generation : keyring.getGenerations()) {
      BackupReader reader = createReader(name, generation);
      Contents contents =
          name.kind() == Kind.FALLBACK_BATCH
              ? reader.readFallbackBatch(fallbackPadSlots)
              : reader.readExtent();
      if (contents.isDamaged() || !contents.batches().isEmpty()) {
        return contents;
      }
      hasFoundShare |= reader.hasFoundShare();
    }
    if (!hasFoundShare) {
      unknownKeyExtents.add(name);
    }
    return new Contents(List.of(), false);
  }

  private void readFallbackPads(BackupName name) throws IOException {
    for (int generation : keyring.getGenerations()) {
      fallbackPadSlots.addAll(createReader(name, generation).readPadSlots());
    }
  }

  private BackupReader createReader(BackupName name, int generation) {
    var format = new BackupFormat(keyring, name, generation);
    return new BackupReader(name, format, pageBytes, code, source);
  }
}
