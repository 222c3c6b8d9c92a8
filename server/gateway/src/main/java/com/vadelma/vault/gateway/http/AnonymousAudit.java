package com.vadelma.vault.gateway.http;

import com.vadelma.vault.gateway.audit.AuditEntry;
import com.vadelma.vault.gateway.audit.AuditEntry.Action;
import java.util.function.Consumer;

/**
 * Bounds the audit entries of requests without a valid token, so that they cannot fill the disk.
 * The first ones of each interval get an entry each, and the others share one. Thread-safe.
 */
final class AnonymousAudit {
  static final int INTERVAL_MILLIS = 60_000;

  private static final int MAX_ENTRIES_PER_INTERVAL = 20;

  private final Consumer<AuditEntry> log;
  private long requestCount;

  AnonymousAudit(Consumer<AuditEntry> log) {
    this.log = log;
  }

  synchronized void appendOrCount(AuditEntry entry) {
    if (++requestCount <= MAX_ENTRIES_PER_INTERVAL) {
      log.accept(entry);
    }
  }

  /** Appends the number of requests that got no entry, and starts the next interval. */
  synchronized void finishInterval() {
    long omittedCount = requestCount - MAX_ENTRIES_PER_INTERVAL;
    requestCount = 0;
    if (omittedCount > 0) {
      log.accept(
          new AuditEntry(
              System.currentTimeMillis(), Action.UNAUTHENTICATED, "", null, omittedCount, 0));
    }
  }
}
