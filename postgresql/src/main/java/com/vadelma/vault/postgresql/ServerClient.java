package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.sql.SQLException;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs requests on one server, each on a virtual thread with a session of its own. Thread-safe.
 *
 * <p>A general connection pool does not fit: it blocks callers while the server is down and backs
 * off for seconds, and a shard needs an immediate failure and a prompt return.
 */
final class ServerClient {
  private static final int MAX_SESSIONS = 16;
  static final int MAX_PENDING_REQUESTS = 256;

  private static final Logger LOG = LoggerFactory.getLogger(ServerClient.class);
  private static final Response TIMEOUT = new Response.Unreachable("timeout");
  private static final String NO_FAILURE = "";
  private static final long MAINTENANCE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a rejected put makes the server count as low on space. */
  private static final long FULL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Allows for indexes, the sweep's reserve, and a partition that empties while the next fills. */
  private static final int CAPACITY_BYTES_PER_SHARE_BYTE = 3;

  private final String name;
  private final GatewayConfig config;
  private final Connector connector = new Connector();
  private final AtomicLong nextMaintenanceNanos = new AtomicLong(System.nanoTime());
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_REQUESTS);
  private final Semaphore sessionPermits = new Semaphore(MAX_SESSIONS, true);
  private final Deque<Session> idleSessions = new ConcurrentLinkedDeque<>();
  private final AtomicReference<String> lastFailure = new AtomicReference<>(NO_FAILURE);
  private volatile boolean isNearCapacity;
  private volatile long fullUntilNanos = System.nanoTime();
  private volatile boolean isClosed;

  ServerClient(String name, GatewayConfig config) {
    this.name = name;
    this.config = config;
  }

  void send(Request request, long timeoutNanos, Consumer<Response> callback) {
    if (!pendingPermits.tryAcquire()) {
      callback.accept(new Response.Unreachable("the send queue is full"));
      return;
    }
    var response = new CompletableFuture<Response>();
    response.completeOnTimeout(TIMEOUT, timeoutNanos, TimeUnit.NANOSECONDS).thenAccept(callback);
    Thread.startVirtualThread(
        () -> {
          sessionPermits.acquireUninterruptibly();
          try {
            if (!response.isDone()) {
              response.complete(executeRequest(request));
            }
          } finally {
            sessionPermits.release();
            pendingPermits.release();
          }
        });
  }

  void close() {
    isClosed = true;
    closeIdleSessions();
  }

  private Response executeRequest(Request request) {
    Session session = idleSessions.pollFirst();
    try {
      if (session == null) {
        session =
            Session.open(
                connector,
                config.readPostgresqlConnection(name),
                config.shardSettings().erasureDeadlineSeconds(),
                this::isLowOnSpace);
      }
      if (request instanceof Request.ListExtents && claimMaintenance()) {
        maintainTables(session);
      }
      Response.Reply reply = session.executeRequest(request);
      if (request instanceof Request.Put && reply instanceof Response.Rejected) {
        fullUntilNanos = System.nanoTime() + FULL_REPORT_NANOS;
      }
      idleSessions.addFirst(session);
      if (isClosed) {
        closeIdleSessions();
      }
      if (!lastFailure.getAndSet(NO_FAILURE).equals(NO_FAILURE)) {
        LOG.info("PostgreSQL server {} is usable again", name);
      }
      return reply;
    } catch (SQLException | RuntimeException e) {
      // The server is untrusted, so a malformed result is a fault and not a bug.
      if (session != null) {
        session.close();
      }
      closeIdleSessions();
      String reason = String.valueOf(e.getMessage()).replaceAll("\\p{Cc}", " ");
      if (!reason.equals(lastFailure.getAndSet(reason))) {
        LOG.warn("PostgreSQL server {} is unusable: {}", name, reason);
      }
      return new Response.Unreachable(reason);
    }
  }

  private boolean isLowOnSpace() {
    return isNearCapacity || System.nanoTime() - fullUntilNanos < 0;
  }

  private boolean claimMaintenance() {
    long now = System.nanoTime();
    long due = nextMaintenanceNanos.get();
    return now - due >= 0
        && nextMaintenanceNanos.compareAndSet(due, now + MAINTENANCE_PERIOD_NANOS);
  }

  /** Runs with a listing, which leaders send periodically and no client waits for. */
  private void maintainTables(Session session) throws SQLException {
    session.truncateEmptyPartition();
    Long capacityMib = config.readPostgresqlConnection(name).capacityMib();
    isNearCapacity =
        capacityMib != null
            && (session.sumShareBytes() * CAPACITY_BYTES_PER_SHARE_BYTE) >> 20 >= capacityMib;
  }

  private void closeIdleSessions() {
    for (Session idle = idleSessions.poll(); idle != null; idle = idleSessions.poll()) {
      idle.close();
    }
  }
}
