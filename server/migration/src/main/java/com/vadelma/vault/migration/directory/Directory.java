package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.migration.directory.Command.AbortStore;
import com.vadelma.vault.migration.directory.Command.AddSlot;
import com.vadelma.vault.migration.directory.Command.AdvanceExtent;
import com.vadelma.vault.migration.directory.Command.Delete;
import com.vadelma.vault.migration.directory.Command.DropPads;
import com.vadelma.vault.migration.directory.Command.OpenExtent;
import com.vadelma.vault.migration.directory.Command.QuarantinePage;
import com.vadelma.vault.migration.directory.Command.Relocate;
import com.vadelma.vault.migration.directory.Command.RetirePage;
import com.vadelma.vault.migration.directory.Command.SetReplicas;
import com.vadelma.vault.migration.directory.Command.StageFragment;
import com.vadelma.vault.migration.directory.Command.Store;
import com.vadelma.vault.migration.directory.Command.UnwrittenStore;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one shard. Deterministic, and confined to one thread.
 *
 * <p>Its clock sums the leaders' monotonic time. It ignores wall clocks and stands still without a
 * leader, so a clock jump cannot expire an idempotency key early.
 *
 * <pre>
 * snapshot:   format version (1) | epoch (8) | next sequence (8) | clock (8) | page capacity (4)
 *             | page table | record table | idempotency table | ownership, from version 3
 * </pre>
 */
public final class Directory {
  private static final byte FORMAT_VERSION = 3;

  /** A shard that no split has changed writes this version, which release 0.2.0 reads. */
  private static final byte UNSPLIT_FORMAT_VERSION = 2;

  private final int pageCapacity;
  private final PageTable pages;
  private final RecordTable records;
  private final IdempotencyTable idempotentResults;
  private final WriteApplier writes;
  private final Ownership ownership = new Ownership();
  private long epoch;
  private long nextSequence;
  private long clockMillis;

  /** Creates an empty directory for pages that hold {@code pageCapacity} bytes of entries. */
  public Directory(int pageCapacity) {
    this.pageCapacity = pageCapacity;
    pages = new PageTable();
    records = new RecordTable(pages);
    idempotentResults = new IdempotencyTable();
    writes = new WriteApplier(records, idempotentResults, this::getClockMillis);
  }

  /** Reads what {@link #createSnapshot} wrote. */
  public Directory(DataInputStream input) throws IOException {
    byte formatVersion = input.readByte();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new IOException(
          "checkpoint format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    epoch = input.readLong();
    nextSequence = input.readLong();
    clockMillis = input.readLong();
    pageCapacity = input.readInt();
    pages = PageTable.readFrom(input, formatVersion);
    records = RecordTable.readFrom(input, pages);
    idempotentResults = IdempotencyTable.readFrom(input);
    if (formatVersion > UNSPLIT_FORMAT_VERSION) {
      ownership.readSnapshot(input);
    }
    writes = new WriteApplier(records, idempotentResults, this::getClockMillis);
  }

  /** Returns a snapshot of the present state. Taking it copies only one byte per slot. */
  public Snapshot createSnapshot() {
    long[] header = {epoch, nextSequence, clockMillis};
    List<Snapshot> tables =
        List.of(
            pages.createSnapshot(), records.createSnapshot(), idempotentResults.createSnapshot());
    Snapshot splitState = ownership.isEmpty() ? null : ownership.createSnapshot();
    return output -> {
      output.writeByte(splitState == null ? UNSPLIT_FORMAT_VERSION : FORMAT_VERSION);
      for (long value : header) {
        output.writeLong(value);
      }
      output.writeInt(pageCapacity);
      for (Snapshot table : tables) {
        table.writeTo(output);
      }
      if (splitState != null) {
        splitState.writeTo(output);
      }
    };
  }

  /**
   * Returns a snapshot of the digests of whole copies and the {@link PageMarks}. It is the last
   * part of a checkpoint or a full backup, where releases before 0.4.0 do not read it.
   */
  public Snapshot createCopyDigestSnapshot() {
    Snapshot digests = CopyDigests.createSnapshot(pages);
    Snapshot marks = pages.getMarks().createSnapshot();
    return output -> {
      digests.writeTo(output);
      marks.writeTo(output);
    };
  }

  /** Reads what {@link #createCopyDigestSnapshot} wrote, unless {@code input} is at its end. */
  public void readCopyDigests(DataInputStream input) throws IOException {
    CopyDigests.readSnapshot(input, pages);
    pages.getMarks().readSnapshot(input);
  }

  /** Returns the contents of a full backup: the state, and then the digests of whole copies. */
  public Snapshot createBackupSnapshot() {
    Snapshot state = createSnapshot();
    Snapshot digests = createCopyDigestSnapshot();
    return output -> {
      state.writeTo(output);
      digests.writeTo(output);
    };
  }

  /** Returns whether some record has the same version in {@code other}. */
  public boolean sharesRecordVersion(Directory other) {
    return IntStream.range(0, RecordTable.PARTITION_COUNT)
        .mapToObj(records::listTags)
        .flatMap(List::stream)
        .anyMatch(tag -> records.findVersion(tag) == other.records.findVersion(tag));
  }

  /** Returns the commands that copy the results of the idempotency keys in {@code slice}. */
  public List<Command.ImportResult> listSavedResults(TableSlice slice) {
    return idempotentResults.listResults(slice);
  }

  public Ownership getOwnership() {
    return ownership;
  }

  public PageTable getPages() {
    return pages;
  }

  public long getRecordCount() {
    return records.getRecordCount();
  }

  public RecordTable getRecords() {
    return records;
  }

  public long getClockMillis() {
    return clockMillis;
  }

  /**
   * Applies {@code logEntry}, which the log appended in {@code term}.
   *
   * @return one result per command, or null if the log entry is ignored because it was built in
   *     another term, belongs to an earlier epoch or follows a lost log entry
   */
  public @Nullable List<Result> applyLogEntry(long term, LogEntry logEntry) {
    boolean beginsEpoch = logEntry.sequence() == 0 && logEntry.epoch() != epoch;
    boolean continuesEpoch = logEntry.sequence() == nextSequence && logEntry.epoch() == epoch;
    if (logEntry.term() != term || !(beginsEpoch || continuesEpoch)) {
      return null;
    }
    if (beginsEpoch) {
      epoch = logEntry.epoch();
      records.abortAllStores();
      pages.closeOpenExtents();
    }
    nextSequence = logEntry.sequence() + 1;
    clockMillis += logEntry.elapsedMillis();
    idempotentResults.expireResults(clockMillis);
    List<Command> commands = logEntry.commands();
    var results = new ArrayList<Result>(commands.size());
    int successorIndex = 0;
    for (int index = 0; index < commands.size(); index++) {
      while (successorIndex < index
          || (successorIndex < commands.size() - 1
              && commands.get(successorIndex) instanceof UnwrittenStore)) {
        successorIndex++;
      }
      results.add(applyCommand(commands.get(index), commands.get(successorIndex)));
    }
    pages.endLogEntry();
    return results;
  }

  /**
   * Applies one command. {@code successor} is the first command from {@code command} on that is not
   * an unwritten store, or else the last one of the log entry.
   */
  private Result applyCommand(Command command, Command successor) {
    return switch (command) {
      case OpenExtent open -> Result.of(pages.openExtent(open, epoch, clockMillis));
      case AdvanceExtent(long number, Extent.State state) ->
          Result.of(pages.advanceExtent(number, state));
      case SetReplicas(long number, int provider, int[] replicas) ->
          Result.of(pages.setReplicas(number, provider, replicas));
      case DropPads(long number, int provider) -> Result.of(pages.dropPads(number, provider));
      case Command.AddBatch add -> Result.of(pages.addBatch(add));
      case Command.AddCopyDigest add -> Result.of(pages.addCopyDigest(add));
      case AddSlot add -> Result.of(pages.addSlot(add));
      case Command.AddPage(long slot, long[] shareSlots) ->
          Result.of(pages.addPage(slot, shareSlots));
      case Command.AddLogPads(long number) -> Result.of(pages.addLogPads(number));
      case Command.AddLogPages(long firstSlot, int pageCount) ->
          Result.of(pages.addLogPages(firstSlot, pageCount));
      case Command.MarkUncountedPages mark -> Result.of(pages.markUncountedPages(mark.pages()));
      case RetirePage(long slot) -> Result.of(pages.retirePage(slot));
      case QuarantinePage(long slot) -> Result.of(pages.quarantinePage(slot));
      case StageFragment(RecordTag tag, long version, int index, long slot) ->
          Result.of(records.stageFragment(tag, version, index, slot));
      case Relocate(RecordTag tag, long version, int index, long slot) ->
          Result.of(records.relocateEntry(tag, version, index, slot));
      case AbortStore(long version) -> {
        records.abortStore(version);
        yield Result.APPLIED;
      }
      case Command.ConfirmBackup _ -> Result.APPLIED;
      case Store store -> writes.applyStore(store);
      case UnwrittenStore store -> writes.applyUnwrittenStore(store, successor);
      case Delete delete -> writes.applyDelete(delete);
      case Command.SplitCommand split -> applySplitCommand(split);
    };
  }

  private Result applySplitCommand(Command.SplitCommand command) {
    return switch (command) {
      case Command.AdvanceHandover(Handover handover, Handover.State state) ->
          Result.of(ownership.advanceHandover(handover, state));
      case Command.ImportPlaceholder(RecordTag tag, long version, int size) -> {
        records.putRecord(tag, RecordLocation.createPlaceholder(version, size));
        yield Result.APPLIED;
      }
      case Command.ActivateShard _ -> {
        ownership.activateShard();
        yield Result.APPLIED;
      }
      case Command.ImportResult imported -> {
        idempotentResults.importResult(imported, clockMillis);
        yield Result.APPLIED;
      }
    };
  }
}
