package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the {@link CredentialBackup} current. The gateway that makes a change backs it up before it
 * answers. Every gateway also checks the copies after a change of credentials or membership and
 * periodically, which completes an interrupted backup and recopies it to an emptied node.
 */
public final class CredentialBackupUpdater implements AutoCloseable {
  /** Every bundle starts with this version, so it needs no backup. */
  private static final long INITIAL_VERSION = 1;

  /** A revocation must reach this many providers, so that no single provider can hide it. */
  private static final int MIN_PROVIDER_COUNT = 2;

  private static final Duration CHECK_INTERVAL = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  private final ClusterDocuments documents;
  private final CredentialBackup backup;
  private final Semaphore changes = new Semaphore(0);
  private final Thread thread;

  /** Starts the background checks. */
  public CredentialBackupUpdater(ClusterDocuments documents, CredentialBackup backup) {
    this.documents = documents;
    this.backup = backup;
    documents.getCredentials().addProposerListener(this::backUpChange);
    documents.getCredentials().addListener(_ -> changes.release());
    documents.getMembership().addListener(_ -> changes.release());
    thread =
        Thread.ofVirtual()
            .name("credential-backup")
            .uncaughtExceptionHandler((_, cause) -> EventLoopScheduler.haltProcess(cause))
            .start(this::checkCopiesUntilClosed);
  }

  /**
   * Backs up {@code next}, and throws if a revocation reached too few providers. An added
   * credential never throws, because the caller would not get its token.
   */
  private void backUpChange(Credentials previous, Credentials next) {
    if (writeCredentials(next) < MIN_PROVIDER_COUNT
        && !next.credentials().containsAll(previous.credentials())) {
      throw new ProblemException(
          Problem.OUTCOME_UNKNOWN,
          "The token is revoked, but a recovery could restore it until two providers are reachable."
              + " Restore the providers, or save a gateway's bundle again.");
    }
  }

  private void checkCopiesUntilClosed() {
    try {
      while (true) {
        changes.drainPermits();
        Credentials credentials = documents.getCredentials().get();
        boolean isComplete =
            credentials.version() == INITIAL_VERSION
                || writeCredentials(credentials) == Membership.PROVIDER_COUNT;
        Duration interval = isComplete ? CHECK_INTERVAL : RETRY_INTERVAL;
        long waitMillis = Math.min(interval.toMillis(), backup.getPeriod().toMillis());
        boolean _ = changes.tryAcquire(waitMillis, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private long writeCredentials(Credentials credentials) {
    return backup.writeCredentials(
        credentials, documents.getMembership().get(), System.currentTimeMillis());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
