package com.vadelma.vault.directory.state;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.LoggedBlockVisitor;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.records.RecordTable;
import com.vadelma.vault.directory.records.SavedResult;
import com.vadelma.vault.directory.schedule.PlannedJob;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one shard. Deterministic, and confined to one thread. Until {@link
 * Command.Create} it is empty, and rejects every other command.
 *
 * <p>Its clock sums the leaders' monotonic time. It ignores wall clocks and stands still without a
 * leader, so a clock jump cannot expire an idempotency key early.
 *
 * <pre>
 * snapshot: format version (1) | epoch (8) | next sequence (8) | clock (8) | ownership
 *           | has tables (1) | tables, or the next extent counter (8)
 *           | the sections of {@link RecordTable#createSectionsSnapshot}
 * </pre>
 */
public final class ShardDirectory {
  /** Differs from the versions of the paged engine's directory, which are below 16. */
  private static final byte FORMAT_VERSION = 17;

  private static final Command.Create NO_FORMAT =
      new Command.Create(0, StoredArray.SHARE_BYTES, 1, 0);

  /** The approximate sizes in a snapshot. */
  private static final int SNAPSHOT_BYTES_PER_ROW = 48;

  private static final int SNAPSHOT_BYTES_PER_BLOCK = 24;

  private final Ownership ownership = new Ownership();
  private Tables tables = new Tables(NO_FORMAT);
  private boolean hasFormat;
  private long epoch;
  private long nextSequence;
  private long clockMillis;

  /** Reads what {@link #createSnapshot} wrote, and nothing after it. */
  public static ShardDirectory readFrom(DataInputStream input) throws IOException {
    byte formatVersion = input.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "checkpoint format version "
              + formatVersion
              + " is not the supported version "
              + FORMAT_VERSION
              + "; run the release and engine that wrote it");
    }
    var directory = new ShardDirectory();
    directory.epoch = input.readLong();
    directory.nextSequence = input.readLong();
    directory.clockMillis = input.readLong();
    directory.ownership.readSnapshot(input);
    directory.hasFormat = input.readBoolean();
    if (directory.hasFormat) {
      directory.tables = Tables.readFrom(input);
      if (directory.ownership.isActivated()) {
        directory.tables.sizes.endReservation();
      }
    } else {
      directory.skipExtentCountersBelow(input.readLong());
    }
    directory.tables.records.readSections(input);
    return directory;
  }

  /** Returns a snapshot of the present state. Taking it copies nothing per record or slot. */
  public Snapshot createSnapshot() {
    long[] header = {epoch, nextSequence, clockMillis};
    long nextCounter = getNextExtentCounter();
    Snapshot frozenOwnership = ownership.createSnapshot();
    Snapshot frozenTables = hasFormat ? tables.createSnapshot() : null;
    Snapshot frozenSections = tables.records.createSectionsSnapshot();
    return output -> {
      output.writeByte(FORMAT_VERSION);
      for (long value : header) {
        output.writeLong(value);
      }
      frozenOwnership.writeTo(output);
      output.writeBoolean(frozenTables != null);
      if (frozenTables != null) {
        frozenTables.writeTo(output);
      } else {
        output.writeLong(nextCounter);
      }
      frozenSections.writeTo(output);
    };
  }

  /** Returns the approximate length of a snapshot. */
  public long estimateSnapshotBytes() {
    return SNAPSHOT_BYTES_PER_ROW * (getRecordCount() + getSavedResultCount())
        + (long) SNAPSHOT_BYTES_PER_BLOCK * getPublicBlockCount()
        + tables.records.getIndexBytes();
  }

  public void setListener(DirectoryListener listener) {
    tables.listener = listener;
  }

  /** Sets who gets the counter of each released array or log extent, on every replica. */
  public void setReleaseListener(LongConsumer listener) {
    tables.releaseListener = listener;
  }

  /** Returns whether {@link #applyLogEntry} would apply {@code entry}. */
  public boolean acceptsLogEntry(long term, LogEntry entry) {
    return entry.term() == term
        && (entry.epoch() == epoch ? entry.sequence() == nextSequence : entry.sequence() == 0);
  }

  /** Has the effect of the log entries without changes that precede {@code entry}, in a replay. */
  public void skipIdleEntries(LogEntry entry, long clockMillisBefore) {
    nextSequence = entry.sequence();
    clockMillis = clockMillisBefore;
  }

  /** Makes a recovered directory name no extent with a counter below {@code counter}. */
  public void skipExtentCountersBelow(long counter) {
    tables.names.skipCountersBelow(counter);
  }

  /**
   * Applies {@code entry}, which the log appended in {@code term}. A new epoch closes all log
   * extents and aborts all uploads.
   *
   * @param onResult runs after each command, before the next; it may read the directory
   * @return false if the entry is ignored because it was built in another term, belongs to an
   *     earlier epoch or follows a lost entry
   * @throws IllegalStateException if this replica has diverged from the leader, and must halt
   */
  public boolean applyLogEntry(long term, LogEntry entry, Consumer<CommandResult> onResult) {
    if (!acceptsLogEntry(term, entry)) {
      return false;
    }
    boolean beginsEpoch = entry.epoch() != epoch;
    nextSequence = entry.sequence() + 1;
    clockMillis += entry.elapsedMillis();
    tables.savedResults.expireResults(clockMillis);
    if (beginsEpoch) {
      epoch = entry.epoch();
      for (long version : tables.records.listUploadVersions()) {
        createWriteApplier().abortUpload(version);
        tables.names.recordUse();
      }
      tables.log.closeAllExtents();
      updateLogOffsets();
      tables.releaseExtents();
    }
    for (Command command : entry.commands()) {
      CommandResult result =
          hasFormat || command instanceof Command.Create
              ? applyCommand(command)
              : CommandResult.REJECTED;
      if (command.isCausedByClient() && !(result instanceof CommandResult.Rejected)) {
        tables.names.recordUse();
      }
      updateLogOffsets();
      onResult.accept(result);
    }
    return true;
  }

  private void updateLogOffsets() {
    tables.log.updateOffsets(getMaxLogAgeCells());
  }

  private WriteApplier createWriteApplier() {
    return new WriteApplier(tables, clockMillis);
  }

  private CommandResult applyCommand(Command command) {
    return switch (command) {
      case Command.Round round -> RoundApplier.applyRound(tables, round);
      case Command.AppendLog append -> createWriteApplier().applyAppendLog(append);
      case Command.Delete delete ->
          new CommandResult.Deleted(createWriteApplier().applyDelete(delete));
      case Command.Plan plan -> JobApplier.applyPlan(tables, plan, epoch, clockMillis);
      case Command.RetryJob retry -> JobApplier.applyRetry(tables, retry, epoch);
      case Command.Finish finish -> JobApplier.applyFinish(tables, finish);
      case Command.Create create -> toResult(applyCreate(create));
      case Command.OpenLog open -> applyOpenLog(open);
      case Command.CloseLog(ExtentName extent) -> toResult(applyCloseLog(extent));
      case Command.AbortUpload(long version) -> toResult(createWriteApplier().abortUpload(version));
      case Command.SetDamage damage -> toResult(DamageApplier.applySetDamage(tables, damage));
      case Command.AbandonDamage _ -> DamageApplier.applyAbandonDamage(tables);
      case Command.StartRefresh _ -> toResult(JobApplier.applyStartRefresh(tables));
      case Command.StartRepair(long[] arrayCounters) ->
          toResult(JobApplier.applyStartRepair(tables, arrayCounters));
      case Command.ConfirmBackup _, Command.CoverBackup _ -> CommandResult.APPLIED;
      case Command.AdvanceHandover(Handover handover, Handover.State state) ->
          toResult(ownership.advanceHandover(handover, state));
      case Command.ImportPlaceholder placeholder ->
          toResult(createWriteApplier().applyPlaceholder(placeholder));
      case Command.ActivateShard _ -> {
        ownership.activateShard();
        tables.sizes.endReservation();
        yield CommandResult.APPLIED;
      }
      case Command.ImportResult(SavedResult result) -> {
        tables.savedResults.importResult(result, clockMillis);
        yield CommandResult.APPLIED;
      }
    };
  }

  private static CommandResult toResult(boolean isApplied) {
    return isApplied ? CommandResult.APPLIED : CommandResult.REJECTED;
  }

  private boolean applyCreate(Command.Create create) {
    if (hasFormat || !Tables.isValidCreation(create)) {
      return false;
    }
    Tables previous = tables;
    tables = new Tables(create);
    tables.listener = previous.listener;
    tables.releaseListener = previous.releaseListener;
    tables.names.skipCountersBelow(previous.names.getNextCounter());
    hasFormat = true;
    return true;
  }

  private CommandResult applyOpenLog(Command.OpenLog open) {
    if (!Tables.isValidLogExtent(open)) {
      return CommandResult.REJECTED;
    }
    ExtentName name = tables.names.createName(epoch, open.keyGeneration(), clockMillis);
    var extent =
        new LogExtent(
            name,
            open.closingProvider(),
            open.layouts(),
            tables.format.padBytes(),
            open.cellCount());
    tables.log.openExtent(extent);
    return new CommandResult.LogOpened(extent);
  }

  private boolean applyCloseLog(ExtentName extent) {
    if (!tables.log.closeExtent(extent)) {
      return false;
    }
    tables.releaseExtents();
    return true;
  }

  public long getClockMillis() {
    return clockMillis;
  }

  public Command.@Nullable Create getFormat() {
    return hasFormat ? tables.creation : null;
  }

  /** Returns whether the first refresh has ended. */
  public boolean isCreated() {
    return tables.jobs.isCreated();
  }

  public Ownership getOwnership() {
    return ownership;
  }

  public @Nullable RecordEntry findRecord(RecordTag tag) {
    return tables.records.findRecord(tag);
  }

  /** Returns the current version, or {@link Precondition#ABSENT}, without listing the blocks. */
  public long findVersion(RecordTag tag) {
    return tables.records.findVersion(tag);
  }

  /** Starts to load the record's row into the processor's cache. */
  public void prefetchRecord(RecordTag tag) {
    tables.records.prefetchRecord(tag);
  }

  /** Returns the tags of one of {@link RecordTable#PARTITION_COUNT} parts, in no fixed order. */
  public List<RecordTag> listTags(int partition) {
    return tables.records.listTags(partition);
  }

  public IndexEntry findIndexEntry(RecordTag tag) {
    return tables.records.findIndexEntry(tag);
  }

  public List<Posting> listPostings(PostingRequest request) {
    return tables.records.listPostings(request);
  }

  /** Returns the version of each record of {@code slice}. */
  public Map<RecordTag, Long> listVersions(TableSlice slice) {
    return tables.records.listVersions(slice);
  }

  /** Returns whether some record has the same version in {@code other}. It reads all records. */
  public boolean sharesRecordVersion(ShardDirectory other) {
    return IntStream.range(0, RecordTable.PARTITION_COUNT)
        .mapToObj(this::listTags)
        .flatMap(List::stream)
        .anyMatch(tag -> findVersion(tag) == other.findVersion(tag));
  }

  public long getRecordCount() {
    return tables.records.getRecordCount();
  }

  public long getPlaceholderCount() {
    return tables.records.getPlaceholderCount();
  }

  /** Returns the total length of the records' ciphertexts. */
  public long getLiveBytes() {
    return tables.records.getLiveBytes();
  }

  /** Returns the total length of the records' bodies. */
  public long getBodyBytes() {
    return tables.records.getBodyBytes();
  }

  /** Returns the blocks of records and uploads. A write that exceeds the limit is rejected. */
  public int getBlockCount() {
    return tables.blocks.getBlockCount();
  }

  /** Returns whether a write with {@code key} would only repeat an earlier result. */
  public boolean hasResultFor(IdempotencyKey key) {
    return tables.savedResults.findResult(key, clockMillis) != null;
  }

  /**
   * Returns the first result of {@code key} if the key has expired lately or is about to, so that a
   * command with it could take effect again. Otherwise returns null.
   */
  public @Nullable Result findExpiringResult(IdempotencyKey key) {
    return tables.savedResults.findExpiringResult(key, clockMillis);
  }

  public long getSavedResultCount() {
    return tables.savedResults.getResultCount();
  }

  /** Returns the commands that copy the results of the idempotency keys in {@code slice}. */
  public List<Command.ImportResult> listSavedResults(TableSlice slice) {
    return tables.savedResults.listResults(slice).stream().map(Command.ImportResult::new).toList();
  }

  /** Returns the length of {@code block}, which must not have been removed. */
  public int getBlockBytes(int block) {
    return tables.blocks.getBlockBytes(block);
  }

  /** Returns whether {@code block} is dirty or in the window. */
  public boolean isPinned(int block) {
    return tables.blocks.isPinned(block);
  }

  /** Returns the step of the window that holds {@code block}, or -1. */
  public long getStepOfBlock(int block) {
    return tables.blocks.getStep(block, getStepCount());
  }

  public int getProviderOfTier(int tier) {
    return tables.format.getProvider(Addresses.getShareIndex(tier));
  }

  /** Returns a current or retired array; the same instance every time. */
  public StoredArray getArray(int handle) {
    return tables.arrays.getArray(handle).getStoredArray();
  }

  public long getStepCount() {
    return tables.window.getStepCount();
  }

  public long getWindowStart() {
    return tables.window.getStart();
  }

  /** Returns T, the steps of a new cycle of closing jobs. */
  public int getEvictionPeriod() {
    return tables.sizes.getEvictionPeriod();
  }

  /** Returns N, the block count from which all sizes follow. */
  public int getPublicBlockCount() {
    return tables.sizes.getBlockCount();
  }

  /** Returns the least N until the shard is activated, and then 0. */
  public int getReservedBlockCount() {
    return tables.sizes.getReservedBlockCount();
  }

  public int getDirtyBlockCount() {
    return tables.blocks.getDirtyCount();
  }

  /** Returns the steps that rounds may take in total until a job finishes; 0 until created. */
  public int getStepHeadroom() {
    return tables.jobs.getStepHeadroom();
  }

  public int computeEvictionBound() {
    return tables.jobs.computeEvictionBound();
  }

  /** Returns the bytes of all cells that have ever been logged. */
  public long getLogEndOffset() {
    return tables.log.getEndOffset();
  }

  /** Returns the cells from the oldest dirty block to the log's end, or 0 without one. */
  public long getOldestDirtyAgeCells() {
    return tables.log.getOldestDirtyAgeCells();
  }

  /** Returns the cells from the log's end back to the offset that the window's start retains. */
  public long getRetainedLogCells() {
    long startOffset = tables.window.getRetainedOffset(tables.log.getMinRetainedOffset());
    return (getLogEndOffset() - startOffset) / StoredArray.SHARE_BYTES;
  }

  /** Returns the age above which a dirty block delays the log's release, which would show. */
  public long getMaxLogAgeCells() {
    return tables.sizes.getMaxLogAgeCells();
  }

  /** Returns whether the refresh waits for write-backs. */
  public boolean hasDirtyBlockBeforeRefresh() {
    return tables.log.hasDirtyBlockBeforeRefresh();
  }

  /** Returns whether a refresh, which may be the first, has unplanned or unfinished jobs. */
  public boolean isRefreshing() {
    return hasFormat && tables.jobs.isRefreshing();
  }

  /** Returns whether N has fallen so far that a refresh would free over half of the space. */
  public boolean hasOversizedArrays() {
    return tables.jobs.hasOversizedArrays();
  }

  public boolean isJobDue(int provider) {
    return tables.jobs.isJobDue(provider);
  }

  /** Several jobs of a refresh can be due together, and the leader may plan fewer. */
  public boolean isRefreshJobDue() {
    return hasFormat && JobApplier.isRefreshJobDue(tables);
  }

  /** Returns a copy of the unfinished jobs, oldest first. */
  public List<PlannedJob> getJobs() {
    return tables.jobs.listJobs();
  }

  /** Returns the step count for the closing provider, and the pad clock for the others. */
  public long getClock(int provider) {
    return tables.jobs.getClock(provider);
  }

  /** Returns the rounds of the window, oldest first. */
  public List<TakenRound> listWindowRounds() {
    return tables.window.listRounds();
  }

  /** Returns the log extents that have batches, including the open one. */
  public List<RetainedLog> listWrittenLogs() {
    return tables.log.listWrittenLogs();
  }

  /** Returns the closed log extents that have batches, oldest first. */
  public List<RetainedLog> listRetainedLogs() {
    return tables.log.listRetainedLogs();
  }

  /**
   * Visits the blocks of {@code log} that are dirty, or were written back within the window. It
   * visits none if the extent has been released.
   */
  public void forEachLoggedBlock(RetainedLog log, LoggedBlockVisitor visitor) {
    tables.log.forEachPinnedBlock(log.extent().name(), getWindowStart(), visitor);
  }

  public long getNextExtentCounter() {
    return tables.names.getNextCounter();
  }

  /** Returns whether a planned, current or retired array, or a log extent, has this name. */
  public boolean isReferenced(long nameEpoch, long counter) {
    return tables.names.isReferenced(nameEpoch, counter);
  }

  /** Visits the current and retired arrays. */
  public void forEachArray(Consumer<StoredArray> action) {
    tables.arrays.forEachStoredArray(action);
  }

  /** Returns the log extents that are not released. */
  public List<LogExtent> listLogExtents() {
    return tables.log.listExtents();
  }

  /** Returns the slots of the current and retired arrays and of the log, at all providers. */
  public long getStoredSlotCount() {
    return tables.arrays.getStoredSlotCount() + tables.log.getStoredSlotCount();
  }

  /** Returns the oldest generation that a referenced name has, or {@link Integer#MAX_VALUE}. */
  public int getOldestKeyGeneration() {
    return tables.names.getOldestKeyGeneration();
  }

  /** Returns the lowest counter of a referenced name, or else the next counter. */
  public long getOldestExtentCounter() {
    return tables.names.getOldestCounter();
  }

  /** Returns a counter below which every plan has been released, with all its attempts. */
  public long getOldestPlannedCounter() {
    return tables.names.getOldestPlannedCounter();
  }

  /**
   * Returns the next counter as of the last command that a client caused. No extent that was
   * planned since holds dead data.
   */
  public long getCounterAtLastUse() {
    return tables.names.getCounterAtLastUse();
  }

  /** Returns the directory's time since the oldest referenced extent was planned, or 0. */
  public long getOldestExtentAgeMillis() {
    return tables.names.getOldestAgeMillis(clockMillis);
  }

  public long getOverflowCount() {
    return tables.sizes.getOverflowCount();
  }

  /** Returns the identity of a slot of a current or retired array. */
  public SlotId getSlotId(int address) {
    return tables.getSlotId(address);
  }

  /** Returns the current or retired array whose name has {@code counter}. */
  public @Nullable StoredArray findArray(long counter) {
    return tables.arrays.findStoredArray(counter);
  }

  /** Returns the closed log extent whose name has {@code counter}. */
  public @Nullable RetainedLog findRetainedLog(long counter) {
    return tables.log.findRetainedLog(counter);
  }

  /** Returns a view of the present state, which a checkpoint or a creation can replace. */
  public DamageView getDamage() {
    return new DamageView(tables);
  }

  Tables getTables() {
    return tables;
  }
}
