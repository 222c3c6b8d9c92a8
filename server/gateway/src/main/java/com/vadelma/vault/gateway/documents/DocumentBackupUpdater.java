package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.routing.ShardMap;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a {@link DocumentBackup} current. The gateway that makes a change backs it up before it
 * answers. Every gateway also checks the copies after a change of the document or the membership
 * and periodically, which completes an interrupted backup. In between it lists them, so that an
 * emptied or outdated node gets its copy within seconds.
 */
public final class DocumentBackupUpdater<T> implements AutoCloseable {
  /** Every bundle starts with this version, so it needs no backup. */
  private static final long INITIAL_VERSION = 1;

  private static final Duration CHECK_INTERVAL = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  private final ReplicatedDocument<T> document;
  private final ReplicatedDocument<Membership> membership;
  private final DocumentBackup<T> backup;
  private final Semaphore changes = new Semaphore(0);
  private final Thread thread;

  private DocumentBackupUpdater(
      ReplicatedDocument<T> document,
      ReplicatedDocument<Membership> membership,
      DocumentBackup<T> backup) {
    this.document = document;
    this.membership = membership;
    this.backup = backup;
    document.addListener(_ -> changes.release());
    membership.addListener(_ -> changes.release());
    thread =
        Thread.ofVirtual()
            .name(document.getName() + "-backup")
            .uncaughtExceptionHandler((_, cause) -> EventLoopScheduler.haltProcess(cause))
            .start(this::checkCopiesUntilClosed);
  }

  /** Starts to back up the credentials. A change fails if it reached too few providers. */
  public static DocumentBackupUpdater<Credentials> startForCredentials(
      ClusterDocuments documents, DocumentBackup<Credentials> backup) {
    var updater =
        new DocumentBackupUpdater<>(documents.getCredentials(), documents.getMembership(), backup);
    updater.backUpChanges("The token is revoked, but a recovery could restore it");
    return updater;
  }

  /** Starts to back up the membership. A change fails if it reached too few providers. */
  public static DocumentBackupUpdater<Membership> startForMembership(
      ClusterDocuments documents, DocumentBackup<Membership> backup) {
    var updater =
        new DocumentBackupUpdater<>(documents.getMembership(), documents.getMembership(), backup);
    updater.backUpChanges("The membership is changed, but a recovery could miss that");
    return updater;
  }

  /** Starts to back up the shard map. A change fails if it reached too few providers. */
  public static DocumentBackupUpdater<ShardMap> startForShardMap(
      ClusterDocuments documents, DocumentBackup<ShardMap> backup) {
    var updater =
        new DocumentBackupUpdater<>(documents.getShardMap(), documents.getMembership(), backup);
    updater.backUpChanges("The shard map is changed, but a recovery could miss that");
    return updater;
  }

  /** Also checks an update that changes nothing, because it may repeat one whose backup failed. */
  private void backUpChanges(String risk) {
    document.addProposerListener(
        (previous, next) -> {
          if ((!next.equals(previous) || document.getVersion() != INITIAL_VERSION)
              && writeValue(next) < DocumentBackup.MIN_PROVIDER_COUNT) {
            throw new BackupFailedException(risk);
          }
        });
  }

  private void checkCopiesUntilClosed() {
    try {
      while (true) {
        changes.drainPermits();
        T value = document.get();
        boolean isComplete =
            document.getVersion() == INITIAL_VERSION
                || writeValue(value) == Membership.PROVIDER_COUNT;
        Duration interval = isComplete ? CHECK_INTERVAL : RETRY_INTERVAL;
        long waitMillis = Math.min(interval.toMillis(), backup.getPeriod().toMillis());
        waitForChange(waitMillis);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Returns once the document or the membership changes, a copy is missing, or {@code
   * timeoutMillis} have passed.
   */
  private void waitForChange(long timeoutMillis) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    boolean hasChanged;
    do {
      long waitNanos = Math.min(RETRY_INTERVAL.toNanos(), deadlineNanos - System.nanoTime());
      hasChanged = changes.tryAcquire(waitNanos, TimeUnit.NANOSECONDS);
    } while (!hasChanged && System.nanoTime() - deadlineNanos < 0 && !isCopyMissing());
  }

  private boolean isCopyMissing() {
    return document.getVersion() != INITIAL_VERSION
        && !backup.listNodesWithoutCopy(membership.get()).isEmpty();
  }

  private long writeValue(T value) {
    return backup.writeValue(value, membership.get(), System.currentTimeMillis());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
