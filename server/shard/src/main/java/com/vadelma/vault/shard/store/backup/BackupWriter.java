package com.vadelma.vault.shard.store.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LatencyThreshold;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Backs up the directory to the providers: the log continuously, and now and then a full backup
 * that makes everything before it garbage. journal/directory-backup.md gives the reasons.
 *
 * <p>A batch of the log leaves at a fixed period while the shard answers requests of any type, so
 * its timing does not show that a delete waits for it. A log segment is opened only when all
 * earlier positions are durable, so recovery can tell a damaged backup from the end of one. While a
 * batch is late or has failed, {@link BackupFallbackWriter} writes the log entries too, at the same
 * period. An empty batch or a marker follows the last batch; see {@link BackupEvidence}.
 *
 * <p>Backup extents are not repaired. A new full backup replaces them when a copy is incomplete, a
 * node drains or the key changes, and each leader begins with one, so it tracks only its own.
 */
public final class BackupWriter implements DirectoryBackup {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(50);
  private static final long CONFIRMATION_PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** Stores wait for a backup that is older than this, which bounds the loss window. */
  private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(900);

  /** The time that is allowed for a log entry to commit. */
  private static final long COMMIT_MARGIN_NANOS = MILLISECONDS.toNanos(300);

  private static final int TARGET_BATCH_BYTES = 512 << 10;
  private static final int MAX_IDLE_LOG_ENTRY_COUNT = 256;

  /** A full backup is due after this many pages of log, and twice the pages of the last one. */
  private static final int MIN_LOG_PAGE_COUNT = 256;

  private static final long MIN_SEGMENT_LIFETIME_NANOS = MILLISECONDS.toNanos(500);

  private record Waiter(long position, Runnable action) {}

  private final BackupContext backup;
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final Proposer proposer;
  private final BackupTail tail;
  private final BackupFallbackWriter fallbackWriter;
  private final BackupEvidence evidence;
  private final FullBackupPacer pacer;
  private final InheritedBackup inheritedBackup;
  private final AbortedBackupFinder abortedBackups;
  private final BackupLogLimit logLimit;
  private final LatencyThreshold lateThreshold = new LatencyThreshold();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deleteProposals = new ArrayDeque<>();

  /** This leader's last complete full backup, and its log segments that are not garbage. */
  private final List<BackupExtent> liveExtents = new ArrayList<>();

  /**
   * This leader's full backups that failed since its last complete one, and its log segments
   * without a durable batch. Nothing relies on them.
   */
  private final Set<ItemId> failedExtents = new HashSet<>();

  private boolean hasFullBackupFailed;

  /** The tail's position at the start. No earlier leader's fallback batch ends after it. */
  private long startPosition = Long.MAX_VALUE;

  private @Nullable BackupExtent segment;
  private @Nullable BackupExtent fullBackup;

  /** The last position in a log segment or full backup. */
  private long durablePosition;

  /** The last position that a recovery would restore, fallback batches included. */
  private long recoverablePosition;

  /** The last position of the latest durable batch of a log segment. */
  private long segmentEndPosition = -1;

  private long batchNanos;
  private boolean isWritingBatch;

  /** The position of the last full backup that was started. No log segment continues past it. */
  private long boundaryPosition = -1;

  /** The position that must be backed up soon; later log entries change nothing but the clock. */
  private long requiredPosition;

  /** The required position at the last tick at which every provider had replied recently. */
  private long contactPosition;

  private long sentTicket;

  /** The last time at which the backup held every change. */
  private long completeNanos;

  private long confirmationNanos;
  private int oldestKeyGeneration;
  private long keyGenerationPosition = Long.MAX_VALUE;

  public BackupWriter(BackupContext backup, Inventory inventory, Proposer proposer) {
    this.backup = backup;
    context = backup.leader();
    nodes = backup.nodes();
    keys = backup.keys();
    this.inventory = inventory;
    this.proposer = proposer;
    tail = backup.tail();
    evidence = new BackupEvidence(backup);
    fallbackWriter = new BackupFallbackWriter(backup, evidence);
    pacer = new FullBackupPacer(context.nanoTime(), () -> countBacklog() > 0);
    inheritedBackup = new InheritedBackup(tail.getConfirmedPosition());
    abortedBackups = new AbortedBackupFinder(backup);
    logLimit = new BackupLogLimit(context);
    inventory.addListener(this::onNodeListed);
  }

  /** Call once the epoch's first log entry is applied and the providers are checked. */
  public void start() {
    tail.clearApplyTimes();
    durablePosition = tail.getConfirmedPosition();
    recoverablePosition = durablePosition;
    evidence.recordProof(durablePosition);
    requiredPosition = tail.getPosition();
    startPosition = requiredPosition;
    completeNanos = context.nanoTime() - MAX_LAG_NANOS;
    confirmationNanos = context.nanoTime() - CONFIRMATION_PERIOD_NANOS;
    context.runPeriodically(PERIOD_NANOS, this::runTick);
  }

  /**
   * Returns whether the backup has reached the last change of the oldest key generation of the
   * extents. Until then, a recovery may restore extents of an older generation.
   */
  public boolean coversKeyGeneration() {
    return durablePosition >= keyGenerationPosition;
  }

  public void onLogEntryApplied(LogEntry logEntry) {
    int generation = context.pages.getTotals().getOldestKeyGeneration();
    if (generation != oldestKeyGeneration) {
      oldestKeyGeneration = generation;
      keyGenerationPosition = tail.getPosition();
    }
    if (logEntry.commands().stream()
        .anyMatch(command -> !(command instanceof Command.ConfirmBackup))) {
      requiredPosition = tail.getPosition();
    }
  }

  @Override
  public void awaitBackup(Runnable action) {
    requiredPosition = tail.getPosition();
    if (requiredPosition <= recoverablePosition) {
      action.run();
    } else {
      waiters.add(new Waiter(requiredPosition, action));
    }
  }

  @Override
  public void awaitProvenBackup(Runnable action) {
    // A log entry after contactPosition gets a fallback batch only if it has a waiter.
    awaitBackup(() -> {});
    evidence.awaitProof(requiredPosition, action);
  }

  @Override
  public void awaitRecentBackup(Runnable action) {
    if (context.nanoTime() - completeNanos < MAX_LAG_NANOS) {
      action.run();
    } else {
      awaitBackup(action);
    }
  }

  @Override
  public void admitDelete(Runnable proposal) {
    deleteProposals.add(proposal);
    admitWaitingDeletes();
  }

  private void admitWaitingDeletes() {
    while (!deleteProposals.isEmpty()
        && !isInterrupted()
        && !logLimit.isNear()
        && (!isSegmentLate() || canProveFallbackBatch())) {
      deleteProposals.remove().run();
    }
  }

  private boolean canProveFallbackBatch() {
    long lateCount =
        IntStream.range(0, Membership.PROVIDER_COUNT).filter(this::isProviderLate).count();
    return fallbackWriter.hasEnoughPads()
        && Membership.PROVIDER_COUNT - lateCount >= BackupEvidence.MIN_PROVIDER_COUNT;
  }

  @Override
  public boolean canAnswerNewStore() {
    return context.nanoTime() - completeNanos < MAX_LAG_NANOS - COMMIT_MARGIN_NANOS;
  }

  /** Returns whether the backup can continue only with a full backup, as after a recovery. */
  public boolean isInterrupted() {
    return logLimit.isReached() || !tail.hasLogEntriesAfter(durablePosition);
  }

  /** Returns whether the backup is interrupted and a full backup of this leader has failed. */
  public boolean isBlocked() {
    return hasFullBackupFailed && isInterrupted();
  }

  /** Returns the position of the last applied log entry. */
  public long getPosition() {
    return tail.getPosition();
  }

  /** Returns how many backup extents need {@code node}; those of earlier leaders count as one. */
  public int countExtentsOn(StorageNode node) {
    return (fullBackup == null ? 1 : 0)
        + (int) streamNeededExtents().filter(extent -> extent.isStoredOn(node)).count();
  }

  /** Returns the number of log segments and full backups that lack a copy, or block the backup. */
  public int countBacklog() {
    long inheritedCount = fullBackup == null ? inheritedBackup.countBacklog() : 0;
    long liveCount = liveExtents.stream().filter(BackupExtent::lacksCopy).count();
    return (int) (inheritedCount + liveCount) + (isBlocked() ? 1 : 0);
  }

  private Stream<BackupExtent> streamNeededExtents() {
    return Stream.concat(liveExtents.stream(), fallbackWriter.streamExtents());
  }

  private void runTick() {
    if (inventory.hasFoundUnknownExtent()) {
      return;
    }
    if (sentTicket < context.barrier.getLastRequestTicket()
        || tail.getPosition() - durablePosition > MAX_IDLE_LOG_ENTRY_COUNT) {
      sentTicket = context.barrier.getLastRequestTicket();
      requiredPosition = tail.getPosition();
    }
    if (IntStream.range(0, Membership.PROVIDER_COUNT).allMatch(this::hasRepliedRecently)) {
      contactPosition = requiredPosition;
    }
    boolean hasSentFallbackBatch = false;
    if (requiredPosition <= recoverablePosition) {
      completeNanos = context.nanoTime();
    } else if (isFallbackBatchDue()) {
      hasSentFallbackBatch =
          fallbackWriter.writeFallbackBatch(
              recoverablePosition,
              getLogEntriesAfter(recoverablePosition),
              this::isProviderLate,
              createBatchCallback());
    }
    fallbackWriter.renewPads(durablePosition);
    admitWaitingDeletes();
    if (nodes.allowsWrites()) {
      closeBadlyPlacedSegment();
      writeLogBatch();
      if (pacer.canStartFullBackup(context.nanoTime()) && isFullBackupDue()) {
        writeFullBackup();
      }
    }
    if (!hasSentFallbackBatch && (!isWritingBatch || (isSegmentLate() && !isGatewayLate()))) {
      evidence.writeMarker(recoverablePosition);
    }
  }

  /**
   * Closes the log segment if other nodes would store it better. The next segment repeats the log
   * entries of a batch that is still being written.
   */
  private void closeBadlyPlacedSegment() {
    BackupExtent current = segment;
    if (current == null || isGatewayLate()) {
      return;
    }
    if (isWritingBatch && context.nanoTime() - batchNanos > LatencyThreshold.MAX_NANOS) {
      current.markStalled(batchNanos);
    }
    if (current.getAgeNanos() > MIN_SEGMENT_LIFETIME_NANOS && current.hasBetterPlacement()) {
      segment = null;
      isWritingBatch = false;
    }
  }

  /** Returns whether every provider is late, in which case the gateway or its link is the cause. */
  private boolean isGatewayLate() {
    return IntStream.range(0, Membership.PROVIDER_COUNT).allMatch(this::isProviderLate);
  }

  private boolean isSegmentLate() {
    return !nodes.isWritable()
        || durablePosition < recoverablePosition
        || (segment != null && segment.hasFailed())
        || (isWritingBatch && context.nanoTime() - batchNanos > lateThreshold.getNanos());
  }

  private boolean isProviderLate(int provider) {
    return (segment != null && segment.lacksLatestBatchAt(provider))
        || nodes.getUnreachableProviders().contains(provider);
  }

  private boolean isFallbackBatchDue() {
    if (!isSegmentLate() || isInterrupted() || isGatewayLate()) {
      return false;
    }
    // Covers every log entry up to the last contact with all providers, or a fallback batch would
    // show that a write waits. Later ones are covered only for a waiter: no write is proposed while
    // a provider is silent, and the pads are needed when it returns.
    return recoverablePosition < contactPosition || !waiters.isEmpty();
  }

  private boolean hasRepliedRecently(int provider) {
    return nodes.getNodes(provider).stream()
        .filter(StorageNode::isInUse)
        .anyMatch(node -> context.nanoTime() - node.getLastReplyNanos() < COMMIT_MARGIN_NANOS);
  }

  private List<byte[]> getLogEntriesAfter(long position) {
    long lastPosition = position < boundaryPosition ? boundaryPosition : tail.getPosition();
    return tail.getLogEntries(position, lastPosition, TARGET_BATCH_BYTES);
  }

  /** Returns what to call with the last position of a batch that leaves now, once it is durable. */
  private LongConsumer createBatchCallback() {
    long sentNanos = context.nanoTime();
    long tailPosition = tail.getPosition();
    return position -> {
      if (position == tailPosition && sentNanos - completeNanos > 0) {
        completeNanos = sentNanos;
      }
      advanceRecoverablePosition(position);
    };
  }

  private void writeLogBatch() {
    if (isWritingBatch || isInterrupted()) {
      return;
    }
    BackupExtent current = segment;
    if (requiredPosition > durablePosition) {
      appendBatch(findOrOpenSegment(), getLogEntriesAfter(durablePosition));
    } else if (!evidence.isProven(durablePosition)
        && current != null
        && !current.hasFailed()
        && segmentEndPosition == durablePosition) {
      appendBatch(current, List.of());
    }
  }

  private void appendBatch(BackupExtent extent, List<byte[]> logEntries) {
    long previousPosition = durablePosition;
    long batchPosition = durablePosition + logEntries.size();
    boolean isWholeTail = logEntries.isEmpty() || batchPosition == tail.getPosition();
    byte[] batch = BackupFormat.encodeLogBatch(logEntries);
    if (!logEntries.isEmpty()) {
      fallbackWriter.recordBatchSize(batch.length);
    }
    LongConsumer onDurable = createBatchCallback();
    batchNanos = context.nanoTime();
    isWritingBatch = true;
    BooleanConsumer onComplete =
        isDurable -> {
          if (!extent.equals(segment)) {
            return;
          }
          isWritingBatch = false;
          if (isDurable) {
            lateThreshold.recordLatency(
                Math.min(context.nanoTime() - batchNanos, lateThreshold.getNanos()));
            segmentEndPosition = batchPosition;
            evidence.recordProof(previousPosition);
            onDurable.accept(batchPosition);
            advanceDurablePosition(batchPosition);
            if (!isWholeTail && nodes.isWritable()) {
              writeLogBatch();
            }
          }
        };
    if (logEntries.isEmpty()) {
      extent.writeBatch(batch, onComplete);
    } else {
      extent.writeLogBatch(batch, batchPosition, onComplete);
    }
  }

  private BackupExtent findOrOpenSegment() {
    BackupExtent current = segment;
    if (current != null
        && !current.hasFailed()
        && durablePosition - current.name.position() < BatchTrailer.MAX_SEGMENT_LENGTH
        && (current.name.position() > boundaryPosition || durablePosition < boundaryPosition)) {
      return current;
    }
    liveExtents.removeIf(
        extent -> extent.getDurablePageCount() == 0 && failedExtents.add(extent.name.toItemId()));
    current = new BackupExtent(backup, durablePosition + 1, Kind.SEGMENT);
    segment = current;
    liveExtents.add(current);
    return current;
  }

  private void advanceDurablePosition(long position) {
    durablePosition = Math.max(durablePosition, position);
    if (context.nanoTime() - confirmationNanos >= CONFIRMATION_PERIOD_NANOS) {
      confirmationNanos = context.nanoTime();
      int inheritedGeneration = fullBackup == null ? tail.getKeyGeneration() : Integer.MAX_VALUE;
      int keyGeneration =
          liveExtents.stream()
              .mapToInt(extent -> extent.keyGeneration)
              .reduce(inheritedGeneration, Math::min);
      confirmDurablePosition(keyGeneration, () -> {});
    }
    advanceRecoverablePosition(position);
  }

  /**
   * Proposes the confirmation once the position is proven, because any later leader may delete the
   * extents whose release is confirmed.
   */
  private void confirmDurablePosition(int keyGeneration, Runnable onApplied) {
    var confirmation = new Command.ConfirmBackup(durablePosition, keyGeneration);
    evidence.awaitProof(
        durablePosition, () -> proposer.enqueueCommand(confirmation, _ -> onApplied.run()));
  }

  private void advanceRecoverablePosition(long position) {
    recoverablePosition = Math.max(recoverablePosition, position);
    while (!waiters.isEmpty() && waiters.element().position() <= recoverablePosition) {
      waiters.remove().action().run();
    }
  }

  private boolean isFullBackupDue() {
    // Waits until the fallback pads of old keys are replaced, because a full backup lets those keys
    // be retired. For the same reason it must pass the last marker, and so make it garbage.
    if (fallbackWriter.hasPadsOfOldKey() || tail.getPosition() <= evidence.getMarkedPosition()) {
      return false;
    }
    if (fullBackup == null || isInterrupted()) {
      return true;
    }
    return tail.getPosition() > boundaryPosition
        && (countLogPages() > Math.max(MIN_LOG_PAGE_COUNT, 2L * fullBackup.getDurablePageCount())
            || fullBackup.isExpired()
            || fullBackup.hasOldKey()
            || liveExtents.stream().anyMatch(BackupExtent::needsRewrite));
  }

  /** Returns the pages of the log segments that a recovery needs. */
  private long countLogPages() {
    long pageCount = liveExtents.stream().mapToLong(BackupExtent::getDurablePageCount).sum();
    return fullBackup == null
        ? pageCount + inheritedBackup.countLogPages()
        : pageCount - fullBackup.getDurablePageCount();
  }

  private void writeFullBackup() {
    context.addCount(ShardMetrics.Counter.FULL_BACKUPS, 1);
    boundaryPosition = tail.getPosition();
    var extent = new BackupExtent(backup, boundaryPosition, Kind.FULL_BACKUP);
    abortedBackups.ignoreExtent(extent.name);
    pacer.onFullBackupStarted(extent.name, context.nanoTime());
    FullBackupWriter.writeSnapshot(
        backup,
        extent,
        pacer,
        () -> logLimit.isReached() || !tail.hasLogEntriesAfter(tail.getConfirmedPosition()),
        isDurable -> {
          long now = context.nanoTime();
          if (!isDurable) {
            pacer.onFullBackupFailed(now);
            failedExtents.add(extent.name.toItemId());
            hasFullBackupFailed = true;
            logLimit.onFullBackupFailed(countLogPages());
            return;
          }
          pacer.onFullBackupCompleted(extent.name, now);
          fullBackup = extent;
          failedExtents.clear();
          logLimit.onFullBackupCompleted();

          liveExtents.removeIf(live -> live.name.position() <= extent.name.position());
          liveExtents.add(extent);
          confirmationNanos = now;
          advanceDurablePosition(extent.name.position());
          // Causes a log batch now, because garbage is deleted only once a segment follows.
          // It also proves the full backup, which then needs no marker.
          context.barrier.addMaintenanceWaiter(() -> awaitBackup(() -> {}));
          confirmDurablePosition(extent.keyGeneration, () -> awaitBackup(() -> {}));
        });
  }

  /** Returns whether {@code name} can be deleted although this leader has no full backup. */
  private boolean isLeftOver(BackupName name) {
    return abortedBackups.isAborted(name)
        || (name.kind() == Kind.FALLBACK_PADS
            && hasFullBackupFailed
            && durablePosition >= startPosition);
  }

  private void onNodeListed(StorageNode node, Inventory.Listing listing) {
    pacer.onNodeListed(listing);
    inheritedBackup.onNodeListed(node, listing);
    streamNeededExtents().forEach(extent -> extent.checkListing(node, listing));
    BackupExtent current = fullBackup;
    if (current == null) {
      abortedBackups.onNodeListed(node, listing);
    }
    boolean hasSegment =
        liveExtents.stream()
            .anyMatch(live -> !live.name.isFullBackup() && live.getDurablePageCount() > 0);
    long garbagePosition = current != null && hasSegment ? current.name.position() : -1;
    List<Label> garbage =
        listing.shareCounts().keySet().stream()
            .filter(id -> id.kind() == ItemId.KIND_BACKUP)
            .filter(
                id ->
                    BackupName.fromItemId(id).position() <= garbagePosition
                        || failedExtents.contains(id)
                        || isLeftOver(BackupName.fromItemId(id)))
            .filter(id -> streamNeededExtents().noneMatch(live -> live.name.toItemId().equals(id)))
            .sorted(Comparator.comparingLong(ItemId::sequence))
            .map(id -> keys.computeExtentLabel(node.getProvider(), id))
            .toList();
    if (!garbage.isEmpty()) {
      // Deletes only after the barrier. A later leader's first segment may start at one of these
      // positions, and the barrier shows that no such leader existed at the listing.
      context.barrier.addWaiter(
          () -> nodes.sendRequest(node, new Request.Delete(garbage), _ -> {}));
    }
  }
}
