package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Watches the log, keeps the committed directory, and checks the invariants that concern it. */
final class DirectoryChecker implements SimulatedRaftLog.Listener {
  private final Supplier<Directory> committed;
  private final TrafficChecker traffic;
  private final ItemNames names;
  private final RecoveryChecker recovery;
  private final WriteAheadLogChecker log;
  private final PadChecker pads;
  private final Map<Long, int[][]> initialReplicasByExtent = new HashMap<>();
  private final Set<RecordTag> storedTags = new LinkedHashSet<>();
  private final Set<Long> fencedExtents = new HashSet<>();

  private final Set<Long> logExtents = new HashSet<>();
  private long relocationCount;

  private long releaseCount;

  DirectoryChecker(
      Supplier<Directory> committed,
      TrafficChecker traffic,
      ItemNames names,
      RecoveryChecker recovery,
      WriteAheadLogChecker log,
      PadChecker pads) {
    this.pads = pads;
    this.log = log;
    this.recovery = recovery;
    this.committed = committed;
    this.traffic = traffic;
    this.names = names;
  }

  long getRelocationCount() {
    return relocationCount;
  }

  long getReleaseCount() {
    return releaseCount;
  }

  @Override
  public void onLogEntryProposed(String gateway, byte[] bytes) {
    LogEntry logEntry = LogEntryCodec.decodeLogEntry(bytes);
    log.onLogEntryProposed(gateway, logEntry);
    for (Command command : logEntry.commands()) {
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        if (command instanceof Command.AddBatch batch) {
          addStripes(batch, provider);
        } else if (command instanceof Command.AddSlot add) {
          checkDurability(logEntry.epoch(), add.slot(), provider);
        } else if (command instanceof Command.AddLogPages add) {
          for (int index = 0; index < add.pageCount(); index++) {
            checkDurability(logEntry.epoch(), add.firstSlot() + index, provider);
          }
        }
      }
    }
    pads.onLogEntryProposed(gateway, logEntry);
  }

  private void addStripes(Command.AddBatch batch, int provider) {
    Extent extent = committed.get().getPages().findExtent(Slots.getExtentNumber(batch.firstSlot()));
    if (extent != null && extent.getFormat().stripeWidths().get(provider) > 1) {
      names.listStripes(provider, extent, batch).forEach(traffic::addStripe);
    }
  }

  private void checkDurability(long epoch, long slot, int provider) {
    Extent extent = committed.get().getPages().findExtent(Slots.getExtentNumber(slot));
    if (extent != null) {
      // A deposed leader cannot know that its successor has replaced nodes of its extent.
      boolean isDeposed = epoch == extent.getEpoch() && epoch != log.getCommittedEpoch();
      int[][] initialReplicas = isDeposed ? initialReplicasByExtent.get(extent.getNumber()) : null;
      Label label = names.computeShareLabel(provider, extent, slot);
      int count =
          traffic.countPieces(
              label,
              initialReplicas == null ? extent.getReplicas(provider) : initialReplicas[provider]);
      Invariant.SHARES_DURABLE_BEFORE_PROPOSAL.check(
          count >= TrafficChecker.getQuorum(extent, provider),
          () -> "a share of slot " + slot + " is durable at " + count + " nodes");
      traffic.onShareProposed(label);
    }
  }

  @Override
  public void onLogEntryCommitted(long term, byte[] bytes) {
    LogEntry logEntry = LogEntryCodec.decodeLogEntry(bytes);
    List<Result> results = committed.get().applyLogEntry(term, logEntry);
    for (int index = 0; results != null && index < results.size(); index++) {
      if (logEntry.commands().get(index) instanceof Command.OpenExtent open
          && results.get(index).status() == Result.Status.APPLIED) {
        initialReplicasByExtent.put(open.number(), open.replicas());
      }
    }
    if (results != null && logEntry.sequence() == 0) {
      log.onEpochBegan(logEntry.epoch());
    }
    for (int index = 0; results != null && index < results.size(); index++) {
      Command command = logEntry.commands().get(index);
      if (results.get(index).status() == Result.Status.REJECTED) {
        Invariant.PROPOSED_STORE_IS_DECIDED.check(
            !(command instanceof Command.Store || command instanceof Command.UnwrittenStore),
            () -> "the directory rejected " + command);
        continue;
      }
      recovery.onCommandCommitted(command, results.get(index));
      switch (command) {
        case Command.Store store -> storedTags.add(store.tag());
        case Command.AddLogPads(long number) -> logExtents.add(number);
        case Command.AddLogPages add -> traffic.onPagesRetired(add.pageCount());
        case Command.RetirePage _ -> traffic.onPagesRetired(1);
        case Command.Relocate _ -> relocationCount++;
        case Command.AdvanceExtent(long number, Extent.State state) ->
            checkStateChange(number, state);
        case Command.SetReplicas set -> checkReplicas(set);
        default -> {}
      }
    }
  }

  /**
   * Checks that a quorum of the new replicas holds each share. Otherwise a loss would show only
   * after a second node of the extent is replaced.
   */
  private void checkReplicas(Command.SetReplicas set) {
    Extent extent = committed.get().getPages().findExtent(set.number());
    for (int offset = 0; extent != null && offset < extent.getCapacity(); offset++) {
      if (extent.hasShare(offset, set.provider())) {
        long slot = Slots.of(set.number(), offset);
        Label label = names.computeShareLabel(set.provider(), extent, slot);
        int copyCount = traffic.countPieces(label, set.replicas());
        Invariant.REPLACEMENT_KEEPS_COPIES.check(
            copyCount >= TrafficChecker.getQuorum(extent, set.provider()),
            () -> "slot " + slot + " reached " + copyCount + " of its new replicas");
      }
    }
  }

  private void checkStateChange(long number, Extent.State state) {
    if (state == Extent.State.FENCED) {
      fencedExtents.add(number);
    } else if (state == Extent.State.RELEASED) {
      releaseCount++;
      Invariant.LOG_IS_KEPT_UNTIL_FLUSHED.check(
          !logExtents.remove(number)
              || Arrays.stream(committed.get().getPages().getRecentlyRetiredPages())
                  .noneMatch(slot -> Slots.getExtentNumber(slot) == number),
          () -> "log extent " + number + " is released with a page in the window");
      Invariant.NO_DELETE_WHILE_REFERENCED.check(
          fencedExtents.contains(number),
          () -> "extent " + number + " is released without a fence");
      for (long slot : listLivePages(committed.get())) {
        Invariant.LIVE_ENTRIES_ARE_STORED.check(
            committed.get().getPages().isStoredPage(slot),
            () -> "page " + slot + " lost a share with extent " + number);
      }
    }
  }

  /** Returns the page of each entry of each record in {@code directory}. */
  List<Long> listLivePages(Directory directory) {
    List<Long> slots = new ArrayList<>();
    for (RecordTag tag : storedTags) {
      RecordLocation location = directory.getRecords().findRecord(tag);
      for (int index = 0;
          location != null && !location.isPlaceholder() && index < location.getEntryCount();
          index++) {
        int fragmentIndex = location.isFragmented() ? index : RecordLocation.WHOLE_RECORD;
        slots.add(directory.getRecords().findEntrySlot(tag, location.version(), fragmentIndex));
      }
    }
    return slots;
  }

  /** Compares a replica that has applied the whole log with the committed directory. */
  void checkReplica(String name, Directory replica) {
    List<Object> expected = describeDirectory(committed.get());
    List<Object> actual = describeDirectory(replica);
    Invariant.REPLICAS_AGREE.check(
        actual.equals(expected), () -> name + " has " + actual + "; expected " + expected);
  }

  private List<Object> describeDirectory(Directory directory) {
    PageTable pages = directory.getPages();
    List<Object> description = new ArrayList<>();
    description.add(listLivePages(directory));
    description.add(directory.getClockMillis());
    description.add(directory.getRecords().estimateLivePages());
    description.add(pages.getPageCount());
    description.add(Arrays.toString(pages.getRecentlyRetiredPages()));
    description.add(Arrays.toString(pages.getQuarantinedPages()));
    storedTags.forEach(tag -> description.add(directory.getRecords().findRecord(tag)));
    for (Extent extent : pages.getExtents()) {
      description.add(
          List.of(
              extent.getNumber(),
              extent.getState(),
              extent.isReferenced(),
              extent.getWrittenSlotCount(),
              extent.getUnreadPageCount(),
              extent.getBatches().listBatches().stream()
                  .map(
                      batch ->
                          List.of(
                              batch.firstSlot(),
                              batch.slotCount(),
                              ByteBuffer.wrap(batch.digests())))
                  .toList(),
              extent.getWrappedSeed() != null));
    }
    return description;
  }
}
