package com.vadelma.vault.gateway.http;

import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import java.util.function.Consumer;

/**
 * Bounds the audit events of requests without a valid token, so that they cannot fill the disk. The
 * first ones of each interval get an event each, and the others share one. Thread-safe.
 */
final class AnonymousAudit {
  static final int INTERVAL_MILLIS = 60_000;

  private static final int MAX_EVENTS_PER_INTERVAL = 20;

  private final Consumer<AuditEvent> log;
  private long requestCount;

  AnonymousAudit(Consumer<AuditEvent> log) {
    this.log = log;
  }

  synchronized void appendOrCount(AuditEvent event) {
    if (++requestCount <= MAX_EVENTS_PER_INTERVAL) {
      log.accept(event);
    }
  }

  /** Appends the number of requests that got no event, and starts the next interval. */
  synchronized void finishInterval() {
    long omittedCount = requestCount - MAX_EVENTS_PER_INTERVAL;
    requestCount = 0;
    if (omittedCount > 0) {
      log.accept(AuditEvent.createMarker(Action.UNAUTHENTICATED, omittedCount));
    }
  }
}
