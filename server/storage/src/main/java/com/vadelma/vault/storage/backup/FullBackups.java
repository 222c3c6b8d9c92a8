package com.vadelma.vault.storage.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a full backup is written and how fast, and which extents it has made garbage. One
 * mechanism so covers a long log, lost copies, drains, key rotation and erasure. Each leader begins
 * with one, so that it need track only its own extents.
 *
 * <pre>
 * written -> proven by markers -> confirmed to all replicas, which makes earlier extents garbage
 * </pre>
 */
final class FullBackups {
  private static final Logger LOG = LoggerFactory.getLogger(FullBackups.class);

  /** One is due when the log has these bytes, and twice those of the last one. */
  private static final long MIN_LOG_BYTES = 4 << 20;

  /** Keeps the listings short. */
  private static final int MAX_EXTENT_COUNT = 2048;

  /** The least pause after one. It also lasts twice as long as that one took. */
  private static final long MIN_PAUSE_NANOS = SECONDS.toNanos(2);

  /** Each byte goes to 12 nodes, over the link that rounds use. */
  private static final long MIN_BYTES_PER_SECOND = 750_000;

  /** The time in which one is written while the backup lacks a copy. */
  private static final long REPAIR_SECONDS = 90;

  private static final long MAX_REPAIR_PAUSE_NANOS = SECONDS.toNanos(2 * REPAIR_SECONDS);

  /** Longer than any period of listings, which show a copy that is lost again. */
  private static final long REPAIR_SUCCESS_NANOS = SECONDS.toNanos(60);

  /** One cannot be resumed, so each aborted one doubles the rate of the next, this many times. */
  static final int MAX_DOUBLING_COUNT = 3;

  // The log stops once it exceeds this size, and this many have then failed.
  private static final long MIN_LOG_LIMIT_BYTES = 24 << 20;
  private static final int MAX_LOG_TO_DIRECTORY_RATIO = 16;
  private static final int MAX_LONG_LOG_FAILURES = 3;

  /** Commits a confirmation that names a proven full backup. */
  interface Confirmer {
    void confirmFullBackup(BackupExtent fullBackup, Runnable onApplied);
  }

  private final BackupContext context;
  private final BackupLog log;
  private final InheritedBackup inherited;
  private final Confirmer confirmer;
  private final Backoff failureBackoff;
  private final Backoff repairBackoff;

  /** This leader's extents that nothing has relied on, until its first full backup. */
  private final Set<BackupName> discardedNames = new HashSet<>();

  private @Nullable BackupExtent confirmed;
  private int confirmedNumber;
  private @Nullable FullBackupWrite running;
  private long startNanos;
  private long endNanos;
  private long pauseNanos;
  private long lastRewriteNeedNanos;
  private int failureCount;
  private int longLogFailureCount;

  // Results of the latest scan of all extents.
  private long logBytes;
  private int backlogCount;
  private boolean needsRewrite;

  FullBackups(
      BackupContext context, BackupLog log, InheritedBackup inherited, Confirmer confirmer) {
    this.context = context;
    this.log = log;
    this.inherited = inherited;
    this.confirmer = confirmer;
    failureBackoff = new Backoff(context);
    repairBackoff = new Backoff(context);
    endNanos = context.nanoTime();
  }

  /** Returns this leader's latest confirmed full backup. */
  @Nullable BackupExtent getConfirmed() {
    return confirmed;
  }

  boolean hasFailed() {
    return failureCount > 0;
  }

  /** Returns whether the next failure stops the log, so that a new delete might get no answer. */
  boolean isNearLogLimit() {
    return longLogFailureCount >= MAX_LONG_LOG_FAILURES - 1;
  }

  /** Returns the extents that a recovery needs now, without the unused pads. */
  private Stream<BackupExtent> streamNeededExtents() {
    return context.extents.values().stream()
        .filter(extent -> extent.lastPosition > 0)
        .filter(extent -> running == null || !extent.equals(running.extent));
  }

  int countBacklog() {
    int inheritedCount = confirmed == null && inherited.lacksCopy() ? 1 : 0;
    return inheritedCount + (int) streamNeededExtents().filter(BackupExtent::lacksCopy).count();
  }

  /** Returns the oldest key generation of the bodies that {@code fullBackup} leaves needed. */
  int findKeyGeneration(@Nullable BackupExtent fullBackup) {
    long position = fullBackup == null ? 0 : fullBackup.name.position();
    int oldest =
        fullBackup == null
            ? context.tail.getConfirmation().keyGeneration()
            : fullBackup.keyGeneration;
    return streamNeededExtents()
        .filter(extent -> extent.lastPosition > position)
        .mapToInt(extent -> extent.keyGeneration)
        .reduce(oldest, Math::min);
  }

  /** Forgets the extents that have become garbage, and assesses the others. */
  void scanExtents() {
    long position = confirmed == null ? 0 : confirmed.name.position();
    context.extents.values().stream()
        .filter(extent -> !extent.isOpen && extent.lastPosition <= position)
        .filter(extent -> confirmed == null || extent.provenBackupNumber < confirmedNumber)
        .filter(extent -> !extent.equals(confirmed))
        .toList()
        .forEach(this::discardExtent);
    logBytes =
        streamNeededExtents()
            .filter(extent -> extent.name.kind() == BackupName.Kind.SEGMENT)
            .mapToLong(extent -> extent.bodyBytes)
            .sum();
    backlogCount = countBacklog();
    needsRewrite = streamNeededExtents().anyMatch(BackupExtent::needsRewrite);
    if (needsRewrite || running != null) {
      lastRewriteNeedNanos = context.nanoTime();
    } else if (context.nanoTime() - lastRewriteNeedNanos > REPAIR_SUCCESS_NANOS) {
      repairBackoff.reset();
    }
  }

  private void discardExtent(BackupExtent extent) {
    context.extents.remove(extent.name);
    if (confirmed == null) {
      discardedNames.add(extent.name);
    }
  }

  /**
   * Returns whether no recovery needs the listed extent {@code name}, provided that no later leader
   * existed at the listing.
   */
  boolean isGarbage(BackupName name) {
    if (context.extents.containsKey(name) || name.position() > context.tail.getPosition() + 1) {
      return false;
    }
    return confirmed != null || discardedNames.contains(name) || inherited.isAborted(name);
  }

  void startIfDue() {
    long pausedNanos = context.nanoTime() - endNanos;
    boolean hasPaused =
        pausedNanos >= pauseNanos
            || log.isInterrupted()
            || (pausedNanos >= MAX_REPAIR_PAUSE_NANOS && backlogCount > 0);
    if (running != null || !hasPaused || !failureBackoff.allowsAttempt()) {
      return;
    }
    boolean isScheduled = isScheduled();
    if ((isScheduled || (needsRewrite && repairBackoff.allowsAttempt()))
        && BackupExtent.canWriteToAllProviders(context)) {
      if (!isScheduled) {
        // A node can claim to have lost each new copy.
        repairBackoff.recordFailure();
      }
      startNanos = context.nanoTime();
      log.onFullBackupStarted();
      running =
          new FullBackupWrite(
              context, log.getRecoverablePosition(), this::computeRate, this::onWritten);
      running.start();
    }
  }

  private boolean isScheduled() {
    BackupExtent last = confirmed;
    if (last == null || log.isInterrupted() || last.keyGeneration < context.getKeyGeneration()) {
      return true;
    }
    long maxAgeNanos = SECONDS.toNanos(context.host.getSettings().erasureDeadlineSeconds()) / 4;
    return context.tail.getPosition() > last.name.position()
        && (logBytes > Math.max(MIN_LOG_BYTES, 2 * last.bodyBytes)
            || context.extents.size() > MAX_EXTENT_COUNT
            || last.getAgeNanos() > maxAgeNanos);
  }

  private double computeRate(long snapshotBytes) {
    if (log.isInterrupted()) {
      return Double.POSITIVE_INFINITY;
    }
    int abortedCount = failureCount + (confirmed == null ? inherited.countAborted() : 0);
    return (double)
        Math.max(
            MIN_BYTES_PER_SECOND << Math.min(abortedCount, MAX_DOUBLING_COUNT),
            backlogCount > 0 ? snapshotBytes / REPAIR_SECONDS : 0);
  }

  private void onWritten(boolean isDurable) {
    FullBackupWrite write = running;
    if (write == null) {
      throw new IllegalStateException("a full backup has ended twice");
    }

    // A node may have restarted without its earlier chunks.
    if (isDurable && write.extent.hasCompleteQuorums()) {
      log.proveFullBackup(
          write.end,
          () -> confirmer.confirmFullBackup(write.extent, () -> onConfirmed(write.extent)));
      return;
    }
    running = null;
    discardExtent(write.extent);
    failureCount++;
    failureBackoff.recordFailure();
    checkLogLimit();
  }

  /** Only a full backup frees the log, so a provider that fails them all would fill the others. */
  private void checkLogLimit() {
    long totalBytes = logBytes + (confirmed == null ? inherited.estimateLogBytes() : 0);
    long limitBytes =
        MIN_LOG_LIMIT_BYTES + MAX_LOG_TO_DIRECTORY_RATIO * context.host.estimateDirectoryBytes();
    if (totalBytes > limitBytes && ++longLogFailureCount == MAX_LONG_LOG_FAILURES) {
      log.setStopped(true);
      LOG.warn(
          "Shard {}: full backups keep failing and the backup's log has {} bytes, so writes are"
              + " refused until one completes.",
          context.table.getEnvironment().shard(),
          totalBytes);
    }
  }

  private void onConfirmed(BackupExtent fullBackup) {
    running = null;
    confirmed = fullBackup;
    confirmedNumber = context.fullBackupCount;
    fullBackup.isOpen = false;
    discardedNames.clear();
    failureCount = 0;
    longLogFailureCount = 0;
    failureBackoff.reset();
    endNanos = context.nanoTime();
    pauseNanos = Math.max(MIN_PAUSE_NANOS, 2 * (endNanos - startNanos));
    log.setStopped(false);
    log.onFullBackupConfirmed(fullBackup.name.position());
    scanExtents();
  }
}
