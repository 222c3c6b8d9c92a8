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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks, before a leader serves, that the backup ends with a log entry that the directory has
 * applied. An extent's name shows only where it starts.
 *
 * <p>An extent's last {@link BatchTrailer} is compared with the tail. Without a trailer, its last
 * batches are read, and their log entries are compared by epoch and sequence.
 */
public final class BackupEndChecker {
  private static final Logger LOG = LoggerFactory.getLogger(BackupEndChecker.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_RETRY_DELAY_FACTOR = 20;
  private static final long WARNING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The newest fallback batches and markers are checked, because the last few may have failed. */
  private static final int MAX_FALLBACK_BATCH_COUNT = 4;

  private final BackupContext backup;
  private final LeaderContext context;
  private final Inventory inventory;
  private final ListingCoverage coverage;
  private final Set<BackupName> checkedExtents = new HashSet<>();
  private boolean hasStarted;
  private boolean isBusy;
  private boolean hasLoggedWait;
  private long startNanos;

  /** The tail when the check began. */
  private List<byte[]> logEntries = List.of();

  /** The position before the tail's first log entry. */
  private long basePosition;

  // Written by the worker, before any extent is checked.
  private final Map<Long, Long> lastSequencesByEpoch = new HashMap<>();

  /** Whether a leader that was elected after the start term has served. */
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
   * @param startTerm see {@code ReplicatedLog#getStartTerm}
   */
  public boolean checkBackup(long startTerm) {
    if (!hasStarted) {
      indexTail(startTerm);
    }
    // A newer segment may be on nodes that hold no extent of the directory.
    if (!isBusy
        && !hasServingPredecessor
        && mayHideExtent(listAwaitedProviders(this::isUnlisted))) {
      logWait(this::isUnlisted);
      return false;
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
    startNanos = context.nanoTime();
    logEntries = backup.tail().copyLogEntries();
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
   * confirmed position, only the last can have continued after the confirmation.
   */
  private Stream<BackupName> streamLastExtents() {
    long firstPosition =
        streamExtents(Kind.SEGMENT)
            .mapToLong(BackupName::position)
            .filter(position -> position <= basePosition)
            .findFirst()
            .orElse(basePosition + 1);
    return Stream.concat(
        streamExtents(Kind.SEGMENT).filter(name -> name.position() >= firstPosition),
        streamExtents(Kind.FALLBACK_BATCH)
            .filter(
                name ->
                    name.position() > basePosition
                        || backup.tail().isSkippedByRecovery(name.position()))
            .limit(MAX_FALLBACK_BATCH_COUNT));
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

  /** Returns whether {@code node} is unchecked, unless it is drained and so takes no backup. */
  private boolean isUnlisted(StorageNode node) {
    return !coverage.isChecked(node)
        && (!node.getMember().draining() || inventory.countExtentsOn(node) > 0);
  }

  /** Returns the providers at which the awaited nodes can be a write quorum. */
  private List<Integer> listAwaitedProviders(Predicate<StorageNode> isAwaited) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .filter(provider -> coverage.canFormQuorum(provider, isAwaited))
        .boxed()
        .toList();
  }

  /** An acknowledged delete may be at only the providers that prove it. */
  private boolean mayHideExtent(List<Integer> awaitedProviders) {
    return hasServingPredecessor
        ? Membership.PROVIDER_COUNT - awaitedProviders.size()
            < ListingCoverage.MIN_COVERED_PROVIDER_COUNT
        : awaitedProviders.size() >= BackupEvidence.MIN_PROVIDER_COUNT;
  }

  private void readExtent(BackupName name, int attemptIndex) {
    var reader = new LastBatchReader(backup, name, getHolders(name), attemptIndex);
    // After an ordinary change of leader, Raft shows that the directory is current, so silent nodes
    // are awaited only by the first leader after a start.
    List<StorageNode> unlistedNodes =
        backup.nodes().getNodes().stream()
            .filter(hasServingPredecessor ? coverage::isPending : this::isUnlisted)
            .toList();
    Runnable evaluation = () -> evaluateExtent(name, reader, unlistedNodes, attemptIndex);
    reader.listSlots(
        () -> {
          if (needsBatches(name, reader)) {
            readBatches(name, reader, attemptIndex, evaluation);
          } else {
            evaluation.run();
          }
        });
  }

  /**
   * Returns whether only its batches can show that {@code name} ends after the tail. If the tail
   * begins after the confirmed position, as after a recovery, no earlier segment belongs to it.
   */
  private boolean needsBatches(BackupName name, LastBatchReader reader) {
    return reader.getLastTrailers().isEmpty()
        && (name.position() > basePosition
            || (name.kind() == Kind.SEGMENT
                && basePosition <= backup.tail().getConfirmedPosition()));
  }

  private void readBatches(
      BackupName name, LastBatchReader reader, int attemptIndex, Runnable onComplete) {
    List<LastBatchReader> padReaders =
        streamExtents(Kind.FALLBACK_PADS)
            .filter(_ -> name.kind() == Kind.FALLBACK_BATCH)
            .map(pads -> new LastBatchReader(backup, pads, getHolders(pads), attemptIndex))
            .toList();
    var pendingReaders = new HashSet<>(padReaders);
    pendingReaders.add(reader);
    Consumer<LastBatchReader> fetchShares =
        pending ->
            pending.fetchShares(
                () -> {
                  pendingReaders.remove(pending);
                  if (pendingReaders.isEmpty()) {
                    reader.openBatches(padReaders, onComplete);
                  }
                });
    fetchShares.accept(reader);
    padReaders.forEach(padReader -> padReader.listSlots(() -> fetchShares.accept(padReader)));
  }

  private void evaluateExtent(
      BackupName name, LastBatchReader reader, List<StorageNode> unlistedNodes, int attemptIndex) {
    if (showsUnknownLogEntry(reader.getLastTrailers())
        || reader.getBatches().stream().anyMatch(batch -> endsWithUnknownLogEntry(name, batch))) {
      inventory.onNewerBackupFound(getHolders(name).iterator().next());
      return;
    }
    Predicate<StorageNode> isAwaited =
        node ->
            unlistedNodes.contains(node)
                || (!hasServingPredecessor && reader.hasMissedRequest(node));
    List<Integer> awaitedProviders =
        listAwaitedProviders(isAwaited).stream()
            .filter(provider -> !reader.hasQuorumAt(provider))
            .toList();
    boolean mayBecomeReadable =
        needsBatches(name, reader)
            && !reader.hasLastBatch()
            && (attemptIndex == 0 || awaitedProviders.stream().anyMatch(reader::lacksShareAt));
    if (!mayHideExtent(awaitedProviders) && !mayBecomeReadable) {
      checkedExtents.add(name);
      isBusy = false;
      return;
    }
    logWait(isAwaited);
    context.schedule(
        RETRY_DELAY_NANOS * Math.min(attemptIndex, MAX_RETRY_DELAY_FACTOR),
        () -> readExtent(name, attemptIndex + 1));
  }

  private void logWait(Predicate<StorageNode> isAwaited) {
    if (!hasLoggedWait && context.nanoTime() - startNanos > WARNING_DELAY_NANOS) {
      hasLoggedWait = true;
      LOG.warn(
          "Shard {}: waiting for the nodes {}, which may hold a backup that is newer than the"
              + " directory.",
          context.shard,
          backup.nodes().getNodes().stream()
              .filter(isAwaited)
              .map(node -> node.getMember().name())
              .toList());
    }
  }

  /**
   * Returns whether the {@code lastTrailers} of the providers name a log entry that the tail lacks.
   * One that a recovery skipped needs two providers, because the recovery may have missed a torn
   * batch on a silent node.
   */
  private boolean showsUnknownLogEntry(List<BatchTrailer> lastTrailers) {
    return lastTrailers.stream().anyMatch(this::differsFromTail)
        || lastTrailers.stream()
            .skip(1)
            .anyMatch(trailer -> backup.tail().isSkippedByRecovery(trailer.position()));
  }

  private boolean differsFromTail(BatchTrailer trailer) {
    long index = trailer.position() - basePosition - 1;
    return index >= logEntries.size()
        || (index >= 0
            && !trailer.equals(
                BatchTrailer.forLogEntry(trailer.position(), logEntries.get((int) index))));
  }

  private boolean endsWithUnknownLogEntry(BackupName name, byte[] batch) {
    List<byte[]> batchEntries = BackupFormat.decodeLogBatch(batch);
    if (batchEntries.isEmpty()) {
      return false;
    }
    LogEntry last = LogEntryCodec.decodeLogEntry(batchEntries.getLast());
    Long lastSequence = lastSequencesByEpoch.get(last.epoch());
    // An epoch that the tail lacks has ended before it, unless the extent starts within the tail.
    return lastSequence == null ? name.position() > basePosition : last.sequence() > lastSequence;
  }
}
