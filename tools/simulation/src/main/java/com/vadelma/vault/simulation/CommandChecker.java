package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.directory.tables.CompactTable;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Checks each proposed command, and applies the committed ones to a directory of its own. */
final class CommandChecker implements SimulatedRaftLog.Listener {
  private static final int COPY_QUORUM = 2;

  final RecoveryChecker recovery = new RecoveryChecker();

  private final Supplier<Keyring> keyring;
  private final ExtentChecker extents;
  private final ContactChecker contacts;
  private final Map<ExtentName, LogExtent> logExtents = new HashMap<>();
  private final Map<Long, PlannedJob> jobsById = new HashMap<>();

  /** By name, the committed commands and writes that took effect, and the missed blocks. */
  private final Map<String, Long> counts = new TreeMap<>();

  private ShardDirectory directory = new ShardDirectory();

  private long lastFinishedJobId = -1;

  CommandChecker(Supplier<Keyring> keyring, ExtentChecker extents, ContactChecker contacts) {
    this.keyring = keyring;
    this.extents = extents;
    this.contacts = contacts;
  }

  ShardDirectory getDirectory() {
    return directory;
  }

  long getLastFinishedJobId() {
    return lastFinishedJobId;
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  @Override
  public void onLogEntryProposed(String gateway, byte[] bytes) {
    for (Command command : LogEntryCodec.decodeLogEntry(bytes).commands()) {
      switch (command) {
        case Command.AppendLog append -> checkAppend(gateway, append);
        case Command.Delete delete -> contacts.checkProposedDelete(gateway, delete.tag());
        case Command.Finish finish -> checkFinish(finish);
        default -> {}
      }
    }
  }

  private void checkAppend(String gateway, Command.AppendLog append) {
    LogExtent extent = Objects.requireNonNull(logExtents.get(append.extent()));
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      ExtentState state = extents.getState(extent.name(), provider);
      Layout layout = extent.layouts().get(provider);
      if (provider != extent.closingProvider()) {
        checkQuorum(state, layout);
        continue;
      }
      int item = append.firstCell() * ExtentState.INDEXES_PER_STRIPE;
      long copyCount =
          layout.nodeIds().stream().filter(id -> state.getAcknowledgedItems(id).get(item)).count();
      Invariant.SHARES_DURABLE_BEFORE_PROPOSAL.check(
          copyCount >= COPY_QUORUM,
          () ->
              "the batch at cell %d of %s has %d copies"
                  .formatted(append.firstCell(), state, copyCount));
    }
    for (LoggedWrite write : append.writes()) {
      if (write instanceof LoggedWrite.Store store) {
        contacts.checkProposedWrite(gateway, store.tag());
      }
    }
  }

  private void checkFinish(Command.Finish finish) {
    int provider = Objects.requireNonNull(jobsById.get(finish.jobId())).provider();
    for (int index = 0; index < finish.names().size(); index++) {
      ExtentState state = extents.getState(finish.names().get(index), provider);
      Layout layout = finish.layouts().get(index);
      checkQuorum(state, layout);
      for (int column = 0; column < layout.nodeIds().size(); column++) {
        Invariant.SHARES_DURABLE_BEFORE_PROPOSAL.check(
            (layout.incompleteColumns() & 1 << column) != 0
                || state.isColumnAcknowledged(layout, column),
            () -> layout + " of " + state + " names an unacknowledged column as complete");
      }
    }
  }

  /** One column more than the width survives the loss of any node. */
  private static void checkQuorum(ExtentState state, Layout layout) {
    long columnCount =
        IntStream.range(0, layout.nodeIds().size())
            .filter(column -> state.isColumnAcknowledged(layout, column))
            .count();
    Invariant.SHARES_DURABLE_BEFORE_PROPOSAL.check(
        columnCount > layout.width(),
        () -> state + " has " + columnCount + " acknowledged columns of " + layout);
  }

  @Override
  public void onLogEntryCommitted(long term, byte[] bytes) {
    LogEntry logEntry = LogEntryCodec.decodeLogEntry(bytes);
    var commands = new ArrayDeque<>(logEntry.commands());
    boolean isApplied =
        directory.applyLogEntry(term, logEntry, result -> onApplied(commands.remove(), result));
    if (isApplied && logEntry.sequence() == 0) {
      addCount("epochs", 1);
      checkRetainedExtents();
    }
  }

  private void onApplied(Command command, CommandResult result) {
    if (result instanceof CommandResult.Rejected) {
      return;
    }
    addCount(command.getClass().getSimpleName(), 1);
    if (command instanceof Command.Finish finish) {
      lastFinishedJobId = finish.jobId();
    } else if (command instanceof Command.SetDamage damage) {
      onDamageApplied(damage);
    } else if (command instanceof Command.Delete delete) {
      recovery.onWriteCommitted(
          delete.tag(), delete.key(), ((CommandResult.Deleted) result).result());
    } else if (command instanceof Command.AppendLog append) {
      List<Result> results = ((CommandResult.Appended) result).results();
      for (int index = 0; index < results.size(); index++) {
        if (append.writes().get(index) instanceof LoggedWrite.Store store) {
          recovery.onWriteCommitted(store.tag(), store.key(), results.get(index));
        }
      }
      append.writes().forEach(write -> addCount(write.getClass().getSimpleName(), 1));
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        getUndeletedState(append.extent(), provider).isReadableWhole = true;
      }
    }
    switch (result) {
      case CommandResult.LogOpened(LogExtent extent) -> onLogOpened(extent);
      case CommandResult.JobPlanned(PlannedJob job) -> onJobPlanned(job);
      case CommandResult.RoundTaken(TakenRound round) -> onRoundTaken(round);
      default -> {}
    }
  }

  /** One random slot marks a pad array that listings show to be lost, and is then retried. */
  private void onDamageApplied(Command.SetDamage damage) {
    StoredArray array = directory.findArray(damage.counter());
    if (array != null
        && array.provider() != directory.getProviderOfTier(0)
        && damage.state() == SlotState.MISSING
        && damage.ranks().length == 1) {
      ExtentState state = extents.getState(array.name(), array.provider());
      if (state.isListedAsLost(array.layout())) {
        state.allowRead(keyring.get(), array.layout(), damage.ranks()[0]);
      }
    }
  }

  private void addCount(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  private void onLogOpened(LogExtent extent) {
    logExtents.put(extent.name(), extent);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      int slotCount = provider == extent.closingProvider() ? 0 : extent.cellCount();
      extents.onNameCommitted(extent.name(), provider, slotCount);
    }
  }

  private void onJobPlanned(PlannedJob job) {
    for (PlannedJob.Output output : job.outputs()) {
      extents.onNameCommitted(output.name(), job.provider(), output.slotCount());
    }
    jobsById.put(job.id(), job);
    for (PlannedJob.Input input : job.inputs()) {
      // The job reads every slot that no round has read.
      getUndeletedState(input.array().name(), job.provider()).isReadableWhole = true;
    }
  }

  private void onRoundTaken(TakenRound round) {
    for (int step = 0; step < round.getReadingStepCount(); step++) {
      addCount("missed blocks", round.getRealTiers(step) == 0 ? 0 : 1);
    }
    for (int address : listAddresses(round)) {
      StoredArray array = directory.getArray(Addresses.getHandle(address));
      ExtentState state = getUndeletedState(array.name(), array.provider());
      int rank = Addresses.getRank(address);
      Invariant.SLOT_SELECTED_ONCE.check(
          !state.selectedRanks.get(rank) || directory.getOverflowCount() > 0,
          () -> "two steps select rank " + rank + " of " + state);
      state.selectRank(keyring.get(), array.layout(), rank);
    }
  }

  private static int[] listAddresses(TakenRound round) {
    return IntStream.range(0, round.getReadingStepCount() * Addresses.TIER_COUNT)
        .map(index -> round.getAddress(index / Addresses.TIER_COUNT, index % Addresses.TIER_COUNT))
        .filter(address -> address != Addresses.NONE)
        .toArray();
  }

  /** Continues with a directory from the backup, which must still have all its extents. */
  void restartFrom(ShardDirectory recovered) {
    directory = recovered;
    lastFinishedJobId = -1;
    addCount("recoveries", 1);
    recovery.checkRestoredVersions(recovered::findVersion);
    // The lost rounds' slots are unread again.
    recovered.forEachArray(
        array -> getUndeletedState(array.name(), array.provider()).selectedRanks.clear());
    checkRetainedExtents();
  }

  /** Checks what a new leader reads, without relying on the directory's list of references. */
  private void checkRetainedExtents() {
    for (TakenRound round : directory.listWindowRounds()) {
      for (int address : listAddresses(round)) {
        StoredArray array = directory.getArray(Addresses.getHandle(address));
        getUndeletedState(array.name(), array.provider());
      }
    }
    for (RetainedLog log : directory.listRetainedLogs()) {
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        getUndeletedState(log.extent().name(), provider);
      }
    }
  }

  private ExtentState getUndeletedState(ExtentName name, int provider) {
    ExtentState state = extents.getState(name, provider);
    Invariant.NO_DELETE_WHILE_REFERENCED.check(
        !state.isDeleted, () -> "a committed command needs the deleted " + state);
    return state;
  }

  void checkReplica(String gateway, ShardDirectory replica) {
    Invariant.REPLICAS_AGREE.check(
        describeRecords(directory).equals(describeRecords(replica)),
        () -> "the records of " + gateway + " differ from those of the committed log");
    Invariant.REPLICAS_AGREE.check(
        Arrays.equals(countCheckpointBytes(directory), countCheckpointBytes(replica)),
        () -> "the checkpoint of " + gateway + " differs from that of the committed log");
  }

  private static Map<RecordTag, String> describeRecords(ShardDirectory described) {
    var descriptions = new HashMap<RecordTag, String>();
    for (int partition = 0; partition < CompactTable.PARTITION_COUNT; partition++) {
      for (RecordTag tag : described.listTags(partition)) {
        RecordEntry entry = Objects.requireNonNull(described.findRecord(tag));
        descriptions.put(tag, entry.version() + " " + Arrays.toString(entry.blocks()));
      }
    }
    return descriptions;
  }

  /** Returns a histogram, because the order of a hash table's rows depends on its history. */
  private static int[] countCheckpointBytes(ShardDirectory counted) {
    var output = new ByteArrayOutputStream();
    try {
      counted.createSnapshot().writeTo(new DataOutputStream(output));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int[] histogram = new int[1 << Byte.SIZE];
    for (byte value : output.toByteArray()) {
      histogram[Byte.toUnsignedInt(value)]++;
    }
    return histogram;
  }
}
