package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.ListingCoverage;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks, before a leader serves, that the backup ends with a log entry that the directory has
 * applied. An extent's name shows only where it starts.
 *
 * <p>Log entries are compared by epoch and sequence. Positions would not do: those of an old
 * directory overtake the backup's while its leaders wait or refuse.
 */
public final class BackupEndChecker {
  private static final Logger LOG = LoggerFactory.getLogger(BackupEndChecker.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_RETRY_DELAY_FACTOR = 20;

  /** The newest fallback batches are read, because the last few may have failed. */
  private static final int MAX_FALLBACK_BATCH_COUNT = 4;

  private final BackupContext backup;
  private final LeaderContext context;
  private final Inventory inventory;
  private final ListingCoverage coverage;
  private final Set<BackupName> checkedExtents = new HashSet<>();
  private boolean hasStarted;
  private boolean isBusy;

  /** The position before the tail's first log entry. */
  private long basePosition;

  // Written by the worker, before any extent is checked.
  private final Map<Long, Long> lastSequencesByEpoch = new HashMap<>();

  /** Whether a leader that was elected after this member started has served. */
  private boolean hasServingPredecessor;

  public BackupEndChecker(BackupContext backup, Inventory inventory) {
    this.backup = backup;
    this.inventory = inventory;
    context = backup.leader();
    coverage = inventory.getCoverage();
  }

  /**
   * Starts the next step, and returns whether every listed extent has passed. A newer log entry is
   * reported to the inventory.
   *
   * @param startTerm the term in which this member opened its Raft log
   */
  public boolean checkBackup(long startTerm) {
    if (!hasStarted) {
      indexTail(startTerm);
    }
    if (!isBusy) {
      Optional<BackupName> next =
          streamLastExtents().filter(name -> !checkedExtents.contains(name)).findFirst();
      isBusy = next.isPresent();
      next.ifPresent(name -> readExtent(name, 0));
    }
    return !isBusy;
  }

  private void indexTail(long startTerm) {
    hasStarted = true;
    isBusy = true;
    List<byte[]> logEntries = backup.tail().copyLogEntries();
    basePosition = backup.tail().getPosition() - logEntries.size();
    backup.runOnWorker(
        () -> {
          for (byte[] bytes : logEntries) {
            LogEntry logEntry = LogEntryCodec.decodeLogEntry(bytes);
            lastSequencesByEpoch.put(logEntry.epoch(), logEntry.sequence());
            hasServingPredecessor |=
                logEntry.term() > startTerm
                    && logEntry.commands().stream()
                        .anyMatch(Command.ConfirmBackup.class::isInstance);
          }
        },
        () -> isBusy = false);
  }

  /**
   * Returns the extents that may end after {@link #basePosition}. Of the segments that start at a
   * confirmed position, only the last can have continued after the confirmation. If the tail begins
   * later, as after a recovery, none of those belongs to it.
   */
  private Stream<BackupName> streamLastExtents() {
    long firstPosition =
        streamExtents(Kind.SEGMENT)
            .mapToLong(BackupName::position)
            .filter(position -> position <= basePosition)
            .filter(_ -> basePosition <= backup.tail().getConfirmedPosition())
            .findFirst()
            .orElse(basePosition + 1);
    return Stream.concat(
        streamExtents(Kind.SEGMENT).filter(name -> name.position() >= firstPosition),
        streamExtents(Kind.FALLBACK_BATCH)
            .filter(name -> name.position() > basePosition && listProviders(name).size() == 1)
            .limit(hasServingPredecessor ? 0 : MAX_FALLBACK_BATCH_COUNT));
  }

  /** Returns the listed extents of {@code kind}, last position first. */
  private Stream<BackupName> streamExtents(Kind kind) {
    return coverage.getBackupHolders().keySet().stream()
        .map(BackupName::fromItemId)
        .filter(name -> name.kind() == kind)
        .sorted(Comparator.comparingLong(BackupName::position).reversed());
  }

  private Set<StorageNode> getHolders(BackupName name) {
    return coverage.getBackupHolders().getOrDefault(name.toItemId(), Set.of());
  }

  private List<Integer> listProviders(BackupName name) {
    return getHolders(name).stream().map(StorageNode::getProvider).distinct().toList();
  }

  private void readExtent(BackupName name, int attemptIndex) {
    List<LastBatchReader> readers =
        Stream.concat(
                Stream.of(name),
                streamExtents(Kind.FALLBACK_PADS).filter(_ -> name.kind() == Kind.FALLBACK_BATCH))
            .map(extent -> new LastBatchReader(backup, extent, getHolders(extent), attemptIndex))
            .toList();
    // After an ordinary change of leader, Raft shows that the directory is current, so silent nodes
    // are awaited only by the first leader after a start.
    List<StorageNode> unlistedNodes =
        backup.nodes().getNodes().stream()
            .filter(
                node ->
                    hasServingPredecessor ? coverage.isPending(node) : !coverage.isChecked(node))
            .toList();
    LastBatchReader reader = readers.getFirst();
    var pendingReaders = new HashSet<>(readers);
    for (LastBatchReader pending : readers) {
      pending.fetchShares(
          () -> {
            pendingReaders.remove(pending);
            if (pendingReaders.isEmpty()) {
              reader.openBatches(
                  readers.subList(1, readers.size()),
                  () -> evaluateBatches(name, reader, unlistedNodes, attemptIndex));
            }
          });
    }
  }

  private void evaluateBatches(
      BackupName name, LastBatchReader reader, List<StorageNode> unlistedNodes, int attemptIndex) {
    if (reader.getBatches().stream().anyMatch(batch -> endsWithUnknownLogEntry(name, batch))) {
      inventory.onNewerBackupFound(getHolders(name).iterator().next());
      return;
    }
    Predicate<StorageNode> isAwaited =
        node ->
            unlistedNodes.contains(node)
                || (!hasServingPredecessor && reader.hasMissedRequest(node));
    List<Integer> awaitedProviders =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .filter(provider -> !reader.hasQuorumAt(provider))
            .filter(provider -> coverage.canFormQuorum(provider, isAwaited))
            .boxed()
            .toList();
    boolean mayBecomeReadable = awaitedProviders.stream().anyMatch(reader::lacksShareAt);
    // A durable batch is listed unless a quorum of its holders is awaited at every provider.
    boolean mayHaveUnlistedBatch = awaitedProviders.size() == Membership.PROVIDER_COUNT;
    if (!mayHaveUnlistedBatch
        && (reader.hasLastBatch() || !(mayBecomeReadable || attemptIndex == 0))) {
      checkedExtents.add(name);
      isBusy = false;
      return;
    }
    if (attemptIndex == MAX_RETRY_DELAY_FACTOR / 2) {
      LOG.warn(
          "Shard {}: waiting for the nodes {}, which may hold a backup that is newer than the"
              + " directory.",
          context.shard,
          backup.nodes().getNodes().stream()
              .filter(isAwaited)
              .map(node -> node.getMember().name())
              .toList());
    }
    context.schedule(
        RETRY_DELAY_NANOS * Math.min(attemptIndex, MAX_RETRY_DELAY_FACTOR),
        () -> readExtent(name, attemptIndex + 1));
  }

  private boolean endsWithUnknownLogEntry(BackupName name, byte[] batch) {
    List<byte[]> logEntries = BackupFormat.decodeLogBatch(batch);
    if (logEntries.isEmpty()) {
      return false;
    }
    LogEntry last = LogEntryCodec.decodeLogEntry(logEntries.getLast());
    Long lastSequence = lastSequencesByEpoch.get(last.epoch());
    // An epoch that the tail lacks has ended before it, unless the extent starts within the tail.
    return lastSequence == null ? name.position() > basePosition : last.sequence() > lastSequence;
  }
}
