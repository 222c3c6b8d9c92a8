package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import com.vadelma.vault.protocol.ShareCode;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.backup.BackupReader.Batch;
import com.vadelma.vault.shard.store.backup.BackupReader.Contents;
import com.vadelma.vault.shard.store.extents.ExtentProofs;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.time.Instant;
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
import org.jspecify.annotations.Nullable;

/** Rebuilds one shard's directory from the keys and the providers. Blocks, and only reads. */
public final class BackupRestorer {
  /**
   * The log positions that a recovered shard skips: more than the old cluster can have used without
   * leaving a trace at the providers.
   */
  static final long POSITION_MARGIN = 1L << 32;

  /**
   * A rebuilt shard.
   *
   * @param checkpoint the state to start the shard's group from
   * @param lastTerm the highest Raft term of the restored log entries, or 0
   * @param recoveryCount no less than the number of earlier recoveries after which the shard wrote
   *     a backup
   * @param backupTime no store acknowledged before it is missing; null if no batch was restored
   * @param keyGeneration the newest generation that the restored state uses, or 0
   * @param damage why acknowledged deletes or older stores may be missing; empty if none are
   * @param children the shards that may have served a class of this one
   */
  public record RestoredShard(
      Checkpoint checkpoint,
      long lastTerm,
      long recoveryCount,
      long recordCount,
      @Nullable Instant backupTime,
      int keyGeneration,
      List<String> damage,
      List<Integer> children) {
    /** Returns a copy without damage, for a shard that has acknowledged nothing. */
    public RestoredShard dismissDamage() {
      return new RestoredShard(
          checkpoint,
          lastTerm,
          recoveryCount,
          recordCount,
          backupTime,
          keyGeneration,
          List.of(),
          children);
    }
  }

  private final int shard;
  private final int pageBytes;
  private final ShareCode code;
  private final Keyring keyring;
  private final ShardKeys keys;
  private final BackupSource source;

  /** The listed extents that a gateway provably wrote. */
  private final NavigableSet<BackupName> extents =
      new TreeSet<>(
          Comparator.comparingLong(BackupName::position)
              .thenComparing(BackupName::kind)
              .thenComparingLong(BackupName::epoch));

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
  private int keyGeneration;
  private long position;
  private long lastTerm;
  private long lastDataExtent = -1;
  private @Nullable Instant backupTime;

  private BackupRestorer(
      int shard, ShardSettings settings, Keyring keyring, StorageTransport transport) {
    this.shard = shard;
    pageBytes = settings.pageBytes();
    code = ShareCode.of(settings.dataPieces());
    this.keyring = keyring;
    keys = new ShardKeys(shard, () -> keyring);
    source = new BackupSource(shard, keyring, keys, transport);
    directory = new Directory(PageCodec.getCapacity(pageBytes));
  }

  /** Returns the latest state of {@code shard} that the providers' backups give. */
  public static RestoredShard restoreShard(
      int shard,
      ShardSettings settings,
      Keyring keyring,
      Membership membership,
      StorageTransport transport)
      throws IOException {
    var restorer = new BackupRestorer(shard, settings, keyring, transport);
    restorer.listExtents(membership);
    restorer.loadFullBackup(restorer.extents.descendingSet());
    restorer.replayLog();
    restorer =
        restorer.selectHistory(
            () -> new BackupRestorer(shard, settings, keyring, transport), membership);
    restorer.reportUnlistedNodes();
    restorer.reportUnknownKeys();
    restorer.checkNodeIds(membership);
    return restorer.prepareShard();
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
    return backupTime == null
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
      if (id.sequence() > lastDataExtent && source.isAuthentic(id)) {
        lastDataExtent = id.sequence();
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
        backupTime = Instant.ofEpochMilli(batches.getFirst().timeMillis());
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
        long previousPosition = position;
        for (byte[] bytes : BackupFormat.decodeLogBatch(batch.data())) {
          if (continuesDirectory && logPosition++ > position) {
            LogEntry logEntry = LogEntryCodec.decodeLogEntry(bytes);
            if (!checkKeysOf(logEntry)) {
              return;
            }
            continuesDirectory = applyLogEntry(logEntry);
            backupTime = continuesDirectory && backupTime == null ? Instant.EPOCH : backupTime;
          }
        }
        // The time of a batch is valid only once its last log entry is applied.
        if (continuesDirectory
            && position > previousPosition
            && batch.timeMillis() != BackupTail.UNKNOWN_TIME_MILLIS) {
          backupTime = Instant.ofEpochMilli(batch.timeMillis());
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
        keyGeneration = Math.max(keyGeneration, open.keyGeneration());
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
    position += isApplied ? 1 : 0;
    lastTerm = Math.max(lastTerm, logEntry.term());
    return isApplied;
  }

  /** Makes the directory safe against whatever the old cluster did after its last backup. */
  private RestoredShard prepareShard() throws IOException {
    var tail = new BackupTail(findLastListedPosition() + POSITION_MARGIN);
    // Drops all unused pads: one may have joined a page since the backup, and must not join
    // another.
    var commands = new ArrayList<Command>();
    for (Extent extent : directory.getPages().getExtents()) {
      IntStream.range(0, Membership.PROVIDER_COUNT)
          .forEach(provider -> commands.add(new Command.DropPads(extent.getNumber(), provider)));
    }
    // Uses a negative epoch, which differs from that of every leader.
    applyLogEntry(new LogEntry(0, -1 - position, 0, 0, commands));
    directory.getPages().skipExtentNumbersBelow(lastDataExtent + ExtentProofs.EXTENT_NUMBER_MARGIN);
    return new RestoredShard(
        tail.createCheckpoint(directory),
        lastTerm,
        findLastNamedPosition() / POSITION_MARGIN,
        directory.getRecordCount(),
        backupTime,
        keyGeneration,
        List.copyOf(damage),
        directory.getOwnership().listChildren());
  }

  private long findLastNamedPosition() {
    return Math.max(position, extents.isEmpty() ? 0 : extents.getLast().position());
  }

  /**
   * Returns the last position that was restored, or that a name or a segment's trailer shows. A
   * later one tells the restored directory that the old group has served since.
   */
  private long findLastListedPosition() throws IOException {
    long lastPosition = findLastNamedPosition();
    for (BackupName name : extents) {
      if (name.kind() != Kind.SEGMENT) {
        continue;
      }
      for (var listing : source.listLabels(name.toItemId()).entrySet()) {
        lastPosition =
            keyring.getGenerations().stream()
                .map(generation -> new BackupFormat(keyring, name, generation, pageBytes))
                .flatMapToLong(
                    format ->
                        format.decodeSlotIds(
                            listing.getKey().provider(), listing.getValue().labels()))
                .filter(slotId -> slotId >= BatchTrailer.MIN_SLOT_ID)
                .map(slotId -> BatchTrailer.fromSlotId(name, slotId).position())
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
        keyGeneration = Math.max(keyGeneration, generation);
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
    var format = new BackupFormat(keyring, name, generation, pageBytes);
    return new BackupReader(name, format, pageBytes, code, source);
  }
}
