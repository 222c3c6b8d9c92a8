package com.vadelma.vault.storage.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.backup.BackupName.Kind;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Rebuilds one shard's directory from the keys and the providers. Blocks, and only reads. */
public final class BackupRestorer {
  /** The extent counters that a recovered shard skips, for the names that left no trace. */
  private static final long COUNTER_MARGIN = 1024;

  /** A directory, which starts empty. */
  public interface StateMachine {
    /** Replaces the state. Zeros may follow it in {@code input}. */
    void readSnapshot(DataInputStream input) throws IOException;

    /** Applies the bytes of the next {@link BackupTail#addEntry}. */
    void applyEntry(byte[] entry);

    /** Returns the layouts of all extents that are not released. */
    List<Layout> listLayouts();
  }

  /**
   * What a recovery has found.
   *
   * @param tail that of the recovered shard
   * @param nextCounter the least counter that its extents may take
   * @param lastTerm the highest Raft term that the backup shows, or 0
   * @param recoveryCount no less than the earlier recoveries after which the shard wrote a backup
   * @param backupTime no store acknowledged before it is missing; null if nothing was restored
   * @param keyGeneration the newest generation that the restored backup uses, or 0
   * @param damage why acknowledged deletes or older stores may be missing; empty if none are
   */
  public record Result(
      BackupTail tail,
      long nextCounter,
      long lastTerm,
      long recoveryCount,
      @Nullable Instant backupTime,
      int keyGeneration,
      List<String> damage) {}

  private final int shard;
  private final Keyring keyring;
  private final Membership membership;
  private final StateMachine machine;
  private final BackupSource source;
  private final BackupReader reader;
  private final List<String> damage = new ArrayList<>();

  /** The generations of the bodies that were restored. */
  private final TreeSet<Integer> usedGenerations = new TreeSet<>();

  /** The generations that the keyring lacks, of the bodies that were or may have been needed. */
  private final Set<Integer> missingGenerations = new TreeSet<>();

  private LogPosition position = LogPosition.ORIGIN;
  private @Nullable BackupName lastSegment;
  private @Nullable Instant backupTime;
  private boolean hasSecondHistory;

  // The maxima of all authentic headers.
  private long lastSeenPosition;
  private long durablePosition;
  private long lastTerm;

  public BackupRestorer(
      int shard,
      Keyring keyring,
      Membership membership,
      StorageTransport transport,
      StateMachine machine) {
    this.shard = shard;
    this.keyring = keyring;
    this.membership = membership;
    this.machine = machine;
    var format = new BackupFormat(shard, () -> keyring);
    source = new BackupSource(format, transport);
    reader = new BackupReader(format, source, this::recordHeader);
  }

  /** Brings the state machine to the latest state that the providers' backups give. */
  public Result restoreDirectory() throws IOException {
    var silentNodes = new ArrayList<List<StorageMember>>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      silentNodes.add(source.listProvider(provider, membership));
    }
    loadFullBackup();
    // A segment can fill the gap in an earlier one, which then continues.
    long previousPosition;
    do {
      previousPosition = position.position();
      for (BackupName segment : source.listNames(Kind.SEGMENT)) {
        replaySegment(segment);
      }
    } while (position.position() > previousPosition && position.position() < durablePosition);
    reportGaps();
    Set<Integer> nodeIds = new HashSet<>();
    machine.listLayouts().forEach(layout -> nodeIds.addAll(layout.nodeIds()));
    checkNodeIds(nodeIds);
    silentNodes.forEach(nodes -> reportSilentNodes(nodes, nodeIds));
    return new Result(
        BackupTail.createRestored(
            lastSeenPosition,
            usedGenerations.isEmpty() ? Integer.MAX_VALUE : usedGenerations.first()),
        source.findLastCounter() + COUNTER_MARGIN,
        lastTerm,
        lastSeenPosition / BackupTail.RECOVERY_MARGIN,
        backupTime,
        usedGenerations.isEmpty() ? 0 : usedGenerations.last(),
        List.copyOf(damage));
  }

  private void recordHeader(ItemHeader header) {
    lastSeenPosition = Math.max(lastSeenPosition, header.end().position());
    durablePosition = Math.max(durablePosition, header.durablePosition());
    lastTerm = Math.max(lastTerm, header.term());
    // Garbage may be under a retired generation, but nothing under one that the keyring never had.
    if (header.keyGeneration() > keyring.getNewestGeneration()) {
      missingGenerations.add(header.keyGeneration());
    }
  }

  /** Loads the newest complete full backup. Without one, the log must begin at position 1. */
  private void loadFullBackup() throws IOException {
    for (BackupName name : source.listNames(Kind.FULL_BACKUP).reversed()) {
      BackupReader.FullBackup backup = reader.readFullBackup(name);
      if (backup != null) {
        var streams = backup.chunks().stream().map(ByteArrayInputStream::new).toList();
        machine.readSnapshot(
            new DataInputStream(new SequenceInputStream(Collections.enumeration(streams))));
        recordProgress(backup.header());
        return;
      }
    }
  }

  private void replaySegment(BackupName segment) throws IOException {
    for (BackupReader.Batch batch : reader.listBatches(segment)) {
      ItemHeader header = batch.header();
      if (header.start().position() <= position.position()
          && header.end().position() > position.position()) {
        List<byte[]> entries = reader.openBatch(batch);
        if (entries != null && applyEntries(header, entries)) {
          lastSegment = segment;
        }
      }
    }
  }

  /** Returns false, and changes nothing, if the batch does not continue the restored history. */
  private boolean applyEntries(ItemHeader header, List<byte[]> entries) {
    int repeatedCount = (int) (position.position() - header.start().position());
    LogPosition reached = header.start();
    for (byte[] entry : entries.subList(0, repeatedCount)) {
      reached = reached.addEntry(entry);
    }
    if (!reached.equals(position)) {
      hasSecondHistory = true;
      return false;
    }
    entries.subList(repeatedCount, entries.size()).forEach(machine::applyEntry);
    recordProgress(header);
    return true;
  }

  private void recordProgress(ItemHeader header) {
    position = header.end();
    usedGenerations.add(header.keyGeneration());
    if (backupTime == null || header.timeMillis() != ItemHeader.UNKNOWN_TIME_MILLIS) {
      backupTime = Instant.ofEpochMilli(header.timeMillis());
    }
  }

  private void reportGaps() {
    if (!missingGenerations.isEmpty()) {
      damage.add(
          "a part of the backup is under the key generations %s, which are not among the keyring's generations %s"
              .formatted(missingGenerations, keyring.getGenerations()));
    }
    if (hasSecondHistory) {
      damage.add("the providers hold the backups of two histories, and only one can be restored");
    }
    if (durablePosition > position.position()) {
      damage.add(
          "log entries %d to %d of the backup are unreadable"
              .formatted(position.position() + 1, durablePosition));
    } else if (backupTime == null) {
      // Every leader writes a backup, so the keyring may be another cluster's.
      damage.add("the providers hold no backup that the keyring opens");
    }
  }

  /**
   * Reports the silent nodes of one provider if they may hide a part of the backup. A node without
   * an extent of the directory, as after its repair, is not counted if the last segment has a
   * quorum without it. Other providers would show any later segment.
   */
  private void reportSilentNodes(List<StorageMember> silentNodes, Set<Integer> usedNodeIds) {
    List<StorageMember> needed =
        silentNodes.stream()
            .filter(node -> usedNodeIds.contains(node.id()) || !hasAnsweringQuorum(node.provider()))
            .toList();
    if (needed.stream()
        .anyMatch(node -> needed.size() >= Redundancy.forCopies(node.kind()).getWriteQuorum())) {
      damage.add(
          "nodes %s do not answer, and may hold the only copies of the latest backup"
              .formatted(needed.stream().map(StorageMember::name).toList()));
    }
  }

  private boolean hasAnsweringQuorum(int provider) {
    return lastSegment != null && source.hasAnsweringQuorum(lastSegment, provider);
  }

  /** Throws if the directory names a node that joined after the membership. Ids only rise. */
  private void checkNodeIds(Set<Integer> nodeIds) throws IOException {
    int maxId = membership.nodes().stream().mapToInt(StorageMember::id).max().orElse(0);
    if (nodeIds.stream().anyMatch(id -> id > maxId)) {
      throw new IOException(
          "shard %d has extents on a node that membership.json (version %d) lacks; start all provider nodes, or use the current membership.json"
              .formatted(shard, membership.version()));
    }
  }
}
