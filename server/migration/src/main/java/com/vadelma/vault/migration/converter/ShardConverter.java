package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.consensus.group.GroupSeeder;
import com.vadelma.vault.consensus.ratis.StoredLog;
import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.backup.BackedUpState;
import com.vadelma.vault.engine.backup.ShardRecovery;
import com.vadelma.vault.engine.core.ShardCreation;
import com.vadelma.vault.migration.converter.ConversionListener.ShardStep;
import com.vadelma.vault.migration.reader.PagedFormat;
import com.vadelma.vault.migration.reader.PagedShard;
import com.vadelma.vault.migration.reader.ReaderEnvironment;
import com.vadelma.vault.migration.reader.RecordReader;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.storage.backup.BackupRestorer;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one paged shard's records and a backup in the current format, beside the old extents,
 * which it only reads. Blocks.
 *
 * <p>An attempt skips the names of earlier ones, as a recovery does. So its leader deletes their
 * extents as orphans, even those of a node that returns later.
 */
final class ShardConverter {
  /** The heap also holds the old and new directories, the caches and the jobs' buffers. */
  private static final int HEAP_TO_BUFFER_RATIO = 4;

  private final ConversionCluster cluster;
  private final ConversionOptions options;
  private final ConversionListener listener;
  private final int shard;
  private final ReaderEnvironment readerEnvironment;
  private final RecordSetDigest copiedRecords = new RecordSetDigest();

  ShardConverter(
      ConversionCluster cluster,
      PagedFormat format,
      ConversionOptions options,
      ConversionListener listener,
      int shard) {
    this.cluster = cluster;
    this.options = options;
    this.listener = listener;
    this.shard = shard;
    readerEnvironment =
        new ReaderEnvironment(
            shard, format, cluster.keyring(), cluster.membership(), cluster.transport());
  }

  /** Returns the state from which the shard's group starts. */
  GroupSeeder.Seed convertShard(@Nullable StoredLog log, boolean hasLogMajority)
      throws IOException, InterruptedException {
    listener.onShardProgress(shard, ShardStep.READ_DIRECTORY, 0, 0);
    BackupRestorer.Result earlierAttempt = readEarlierAttempt(cluster, shard);
    PagedShard paged = PagedShard.readShard(readerEnvironment, log, hasLogMajority);
    checkSource(paged);
    reportStep(ShardStep.CREATE_ARRAYS, paged);
    ShardSettings settings = cluster.settings().withPads(options.padFormat(), options.dummyRatio());
    Checkpoint checkpoint = createInitialState(paged, settings, earlierAttempt);
    try (var engine = cluster.engineFactory().openEngine(shard, settings)) {
      try (var target = new OfflineShard(engine.environment(), checkpoint)) {
        target.awaitServing();
        copyRecords(paged, target);
        checkpoint = target.stopAndCapture();
      }
      // A new leader has no cached block, so each one that it returns comes from the providers.
      try (var target = new OfflineShard(engine.environment(), checkpoint)) {
        reportStep(ShardStep.COMPARE_RECORDS, paged);
        target.awaitServing();
        compareRecords(paged, target);
        reportStep(ShardStep.PROVE_BACKUP, paged);
        target.commitCommands(listFinalCommands(paged));
        target.awaitProvenBackup();
        checkpoint = target.stopAndCapture();
      }
    }
    long recoveryCount = checkBackup(paged);
    reportStep(ShardStep.SAVE_CHECKPOINT, paged);
    return new GroupSeeder.Seed(checkpoint, paged.getLastTerm(), recoveryCount);
  }

  /** Returns what the providers hold in the new format; throws if clients may have used it. */
  static BackupRestorer.Result readEarlierAttempt(ConversionCluster cluster, int shard)
      throws IOException {
    BackupRestorer.Result backup =
        new BackupRestorer(
                shard,
                cluster.keyring(),
                cluster.membership(),
                cluster.transport(),
                new DiscardedState())
            .restoreDirectory();
    if (backup.lastTerm() > OfflineShard.TERM || cluster.getTombstones().isConversionCommitted()) {
      throw new IOException(
          "shard %d is converted already, so these bundles are outdated; run 'vadelma upgrade finish' and use the new bundles, or without the gateways' disks run 'vadelma recover'"
              .formatted(shard));
    }
    return backup;
  }

  /** It has no layouts, since the nodes of an abandoned attempt may have been removed. */
  private static final class DiscardedState implements BackupRestorer.StateMachine {
    @Override
    public void readSnapshot(DataInputStream input) {}

    @Override
    public void applyEntry(byte[] entry) {}

    @Override
    public List<Layout> listLayouts() {
      return List.of();
    }
  }

  private void checkSource(PagedShard paged) throws IOException {
    if (!paged.isComplete() && !options.allowsBackup()) {
      throw new IOException(
          "shard %d: the providers hold newer data than the gateways' Raft logs, so those disks are old copies; mount the current disks, or repeat with --from-backup"
              .formatted(shard));
    }
    String damage = String.join("; ", paged.getDamage());
    if (!damage.isEmpty() && !options.acceptsDamage()) {
      throw new IOException(
          "shard %d: %s. Start all provider nodes, and use the current keyring. As a last resort, repeat with --accept-damage, after which deleted records may return and others may be missing"
              .formatted(shard, damage));
    }
    if (paged.getOwnership().findUnfinishedHandover() != null) {
      throw new IOException(
          "shard %d is being split; start the earlier release until the split has finished"
              .formatted(shard));
    }
    if (paged.getOwnership().listChildren().stream().anyMatch(c -> c >= cluster.shardCount())) {
      throw new IOException(
          "shard %d has moved records to a shard that shards.json lacks; use the current shards.json"
              .formatted(shard));
    }
    if (!paged.isComplete()) {
      listener.onNotice(
          "Shard %d may lack %s."
              .formatted(
                  shard,
                  damage.isEmpty()
                      ? "the stores of its last second, and no delete"
                      : "any write, because " + damage));
    }
  }

  private Checkpoint createInitialState(
      PagedShard paged, ShardSettings settings, BackupRestorer.Result earlierAttempt)
      throws IOException {
    long blockCount = paged.estimateBlockCount(StoredArray.SHARE_BYTES);
    if (blockCount > ShardCreation.MAX_ADMITTED_BLOCKS) {
      throw new IOException(
          "shard %d needs %d blocks, and may have %d; split it with the earlier release first"
              .formatted(shard, blockCount, ShardCreation.MAX_ADMITTED_BLOCKS));
    }
    Command.Create format =
        ShardCreation.createFormat(shard, settings, cluster.membership(), (int) blockCount);
    // The epoch is negative, unlike any leader's.
    var entry = new LogEntry(0, -1, 0, 0, List.of(format));
    var directory = new ShardDirectory();
    directory.skipExtentCountersBelow(earlierAttempt.nextCounter());
    // The audit log orders the writes of a record by this clock.
    directory.skipIdleEntries(entry, paged.getClockMillis());
    directory.applyLogEntry(0, entry, _ -> {});
    return new BackedUpState(directory, earlierAttempt.tail()).captureCheckpoint();
  }

  private void copyRecords(PagedShard paged, OfflineShard target)
      throws IOException, InterruptedException {
    reportStep(ShardStep.COPY_RECORDS, paged);
    long bufferBytes =
        Runtime.getRuntime().maxMemory() / HEAP_TO_BUFFER_RATIO / cluster.shardThreadCount();
    var reader = new RecordReader(readerEnvironment, paged, bufferBytes);
    int scanCount =
        reader.readRecords(
            (tag, record) -> {
              copiedRecords.addRecord(tag, record);
              target.startImport(tag, record);
              listener.onShardProgress(
                  shard,
                  ShardStep.COPY_RECORDS,
                  copiedRecords.getRecordCount(),
                  paged.getRecordCount());
            });
    if (scanCount > 1) {
      listener.onNotice(
          "Shard %d was read %d times; a larger heap needs fewer scans."
              .formatted(shard, scanCount));
    }
    target.awaitOperations();
    target.commitCommands(listPlaceholders(paged, target, reader));
  }

  /** A record without a body keeps its version and size, so that it never becomes absent. */
  private List<Command.ImportPlaceholder> listPlaceholders(
      PagedShard paged, OfflineShard target, RecordReader reader) throws IOException {
    var placeholders = new ArrayList<Command.ImportPlaceholder>();
    long lostCount = 0;
    for (int partition = 0; partition < Shard.PARTITION_COUNT; partition++) {
      List<PagedShard.Entry> entries = paged.listEntries(partition);
      for (PagedShard.Entry entry : target.queryDirectory(copy -> listAbsent(entries, copy))) {
        if (!entry.isPlaceholder() && !reader.hasLostPage(entry.tag())) {
          throw createMismatch("a record is in none of the pages that its directory names");
        }
        lostCount += entry.isPlaceholder() ? 0 : 1;
        placeholders.add(
            new Command.ImportPlaceholder(
                entry.tag(), entry.version(), entry.bodyBytes(), IndexEntry.NONE));
      }
    }
    if (lostCount > options.maxUnreadableCount()) {
      throw new IOException(
          "shard %d has %d unreadable records, whose remaining shares the conversion would delete. Have the provider restore its disks, or store or delete those records with the earlier release. To keep them unreadable for good, give 'vadelma upgrade convert' or 'cluster start' the option --accept-unreadable %2$d"
              .formatted(shard, lostCount));
    }
    if (!placeholders.isEmpty()) {
      listener.onNotice(
          "Shard %d has %d records that stay unreadable; 'vadelma unreadable' lists them."
              .formatted(shard, placeholders.size()));
    }
    return placeholders;
  }

  private static List<PagedShard.Entry> listAbsent(
      List<PagedShard.Entry> entries, ShardDirectory directory) {
    return entries.stream()
        .filter(entry -> directory.findVersion(entry.tag()) == Precondition.ABSENT)
        .toList();
  }

  private void compareRecords(PagedShard paged, OfflineShard target)
      throws IOException, InterruptedException {
    var fetchedRecords = new RecordSetDigest();
    long startedCount = 0;
    for (int partition = 0; partition < Shard.PARTITION_COUNT; partition++) {
      List<PagedShard.Entry> entries = paged.listEntries(partition);
      for (PagedShard.Entry entry : target.queryDirectory(copy -> listReadable(entries, copy))) {
        target.startFetch(
            entry.tag(),
            entry.bodyBytes(),
            outcome -> {
              if (outcome instanceof Outcome.Found record) {
                fetchedRecords.addRecord(entry.tag(), record);
              }
            });
        listener.onShardProgress(
            shard, ShardStep.COMPARE_RECORDS, ++startedCount, paged.getRecordCount());
      }
    }
    target.awaitOperations();
    if (!fetchedRecords.hasSameRecords(copiedRecords)) {
      throw createMismatch("the fetched records differ from those that were read");
    }
    if (!target.queryDirectory(copy -> hasSameEntries(paged, copy))) {
      throw createMismatch("the new directory has other records than the old one");
    }
  }

  private static List<PagedShard.Entry> listReadable(
      List<PagedShard.Entry> entries, ShardDirectory directory) {
    return entries.stream()
        .filter(
            entry -> {
              RecordEntry copy = directory.findRecord(entry.tag());
              return copy != null && !copy.isPlaceholder();
            })
        .toList();
  }

  private static boolean hasSameEntries(PagedShard paged, ShardDirectory directory) {
    return directory.getRecordCount() == paged.getRecordCount()
        && IntStream.range(0, Shard.PARTITION_COUNT)
            .mapToObj(paged::listEntries)
            .flatMap(List::stream)
            .allMatch(
                entry -> {
                  RecordEntry copy = directory.findRecord(entry.tag());
                  return copy != null
                      && copy.version() == entry.version()
                      && copy.bodyBytes() == entry.bodyBytes();
                });
  }

  /** These come last: saved results would expire, and handovers would refuse the comparison. */
  private static List<Command.SplitCommand> listFinalCommands(PagedShard paged) {
    var commands = new ArrayList<Command.SplitCommand>();
    paged.listSavedResults().forEach(result -> commands.add(new Command.ImportResult(result)));
    for (Handover handover : paged.getOwnership().listFinishedHandovers()) {
      Stream.of(Handover.State.FROZEN, Handover.State.DROPPING, Handover.State.FINISHED)
          .forEach(state -> commands.add(new Command.AdvanceHandover(handover, state)));
    }
    // PagedExtentDeleter takes the activation as the proof that the conversion was complete.
    commands.add(new Command.ActivateShard());
    return commands;
  }

  /** Restores the new backup as a recovery would, and returns its count of recoveries. */
  private long checkBackup(PagedShard paged) throws IOException {
    ShardRecovery.RecoveredShard restored =
        ShardRecovery.recoverShard(
            shard, cluster.keyring(), cluster.membership(), cluster.transport());
    ShardDirectory directory = restored.state().directory();
    if (!restored.backup().damage().isEmpty()) {
      throw new IOException(
          "shard %d: in its new backup, %s; start all provider nodes, and repeat the command"
              .formatted(shard, String.join("; ", restored.backup().damage())));
    }
    if (!directory.getOwnership().isActivated() || !hasSameEntries(paged, directory)) {
      throw createMismatch("the new backup has other records than the old directory");
    }
    return restored.backup().recoveryCount();
  }

  private IOException createMismatch(String difference) {
    return new IOException(
        "shard %d: %s. The old data is unchanged; start the earlier release, and report this fault"
            .formatted(shard, difference));
  }

  private void reportStep(ShardStep step, PagedShard paged) {
    listener.onShardProgress(shard, step, 0, paged.getRecordCount());
  }
}
