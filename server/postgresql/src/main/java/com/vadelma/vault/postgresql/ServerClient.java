package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.WireFormat;
import java.io.EOFException;
import java.net.SocketException;
import java.sql.SQLException;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs requests on one server, each on a virtual thread with a session of its own. Thread-safe.
 *
 * <p>A general connection pool does not fit: it blocks callers while the server is down and backs
 * off for seconds, and a shard needs an immediate failure and a prompt return.
 */
final class ServerClient {
  private static final int USUAL_ITEM_BYTES = 3072;

  /** The largest page of releases 0.1.0 to 0.4.0, which a conversion reads. */
  private static final int MAX_PAGE_BYTES = 32_768;

  static final int MAX_PENDING_REQUESTS = 256;

  private static final Logger LOG = LoggerFactory.getLogger(ServerClient.class);
  private static final Response TIMEOUT = new Response.Unreachable("timeout");
  private static final String NO_FAILURE = "";
  private static final long MAINTENANCE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long HOST_SEARCH_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a rejected put makes the server count as low on space. */
  private static final long FULL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Covers the handshakes of a new session, and a reply without rows. */
  static final int MAX_OVERHEAD_BYTES = 256 << 10;

  /** Holds over 130,000 extents or labels. */
  private static final int MAX_LISTING_BYTES = 8 << 20;

  /** What a get may return beyond one page per label: all batches of a log extent. */
  private static final int MAX_LARGE_ITEMS_BYTES = 4 << 20;

  /** Covers the framing and the label of a share's row. */
  private static final int MAX_ROW_OVERHEAD_BYTES = 256;

  private static final int MAX_REASON_CHARS = 1000;
  private static final long MIN_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String name;
  private final StorageMember member;
  private final DatabaseRegistry registry;
  private final Label writeProbeExtent;
  private final GatewayConfig config;
  private final Connector connector = new Connector();
  private final DuplicateStandbyDetector duplicateDetector;
  private final AtomicLong nextMaintenanceNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong nextHostSearchNanos = new AtomicLong(System.nanoTime());
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_REQUESTS);
  private final Semaphore sessionPermits;
  private final Deque<Session> idleSessions = new ConcurrentLinkedDeque<>();
  private final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());
  private volatile String loggedFailure = NO_FAILURE;
  private volatile boolean isNearCapacity;
  private volatile long fullUntilNanos = System.nanoTime();
  private volatile boolean isClosed;

  ServerClient(
      StorageMember member, GatewayConfig config, DatabaseRegistry registry, int maxSessions) {
    this.member = member;
    this.registry = registry;
    sessionPermits = new Semaphore(maxSessions, true);
    name = member.name();
    writeProbeExtent = Label.getWriteProbeExtent(member.id());
    this.config = config;
    duplicateDetector =
        new DuplicateStandbyDetector(
            config.dataDirectory().resolve("duplicate-standbys-" + name + ".json"));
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
              response.complete(
                  BoundedSocketFactory.callWithLimit(
                      computeMaxReplyBytes(request),
                      () -> executeRequest(request, response::isDone)));
            }
          } finally {
            sessionPermits.release();
            pendingPermits.release();
          }
        });
  }

  int getMemberId() {
    return member.id();
  }

  void close() {
    isClosed = true;
    closeIdleSessions();
  }

  /**
   * Repeats {@code request} once on a new session if an idle one turns out to be disconnected, as
   * after a restart of the server, or is refused, since only a new session records duplicate
   * standbys. Every request is idempotent.
   */
  private Response executeRequest(Request request, BooleanSupplier hasTimedOut) {
    return executeAttempt(request, idleSessions.pollFirst(), hasTimedOut);
  }

  private Response executeAttempt(
      Request request, @Nullable Session idleSession, BooleanSupplier hasTimedOut) {
    Session session = idleSession;
    try {
      if (session != null && session.hasHostChanged()) {
        session.close();
        session = null;
      }
      if (session == null) {
        session =
            Session.open(
                connector, config, member, registry, duplicateDetector, this::isLowOnSpace);
      }
      SchemaResolver.checkBinding(session.getBinding(), member, registry);
      if (request instanceof Request.ListExtents
          && claimPeriod(nextMaintenanceNanos, MAINTENANCE_PERIOD_NANOS)) {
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
      logChangeOfState(NO_FAILURE);
      return reply;
    } catch (SQLException | RuntimeException e) {
      // Also catches unchecked exceptions, which a malformed result of the untrusted server can
      // cause.
      if (session != null) {
        session.close();
      }
      closeIdleSessions();
      boolean isRefused = Session.isDurabilityRefusal(e);
      if (idleSession != null && (isRefused || isDisconnection(e)) && !hasTimedOut.getAsBoolean()) {
        return executeAttempt(request, null, hasTimedOut);
      }
      if (isRefused && claimPeriod(nextHostSearchNanos, HOST_SEARCH_PERIOD_NANOS)) {
        // No request waits for it, since a silent host would replace the reason by a timeout.
        Thread.startVirtualThread(
            () -> BoundedSocketFactory.callWithLimit(MAX_OVERHEAD_BYTES, this::searchDurableHost));
      }
      String reason = describeFailure(e);
      logChangeOfState(reason);
      return new Response.Unreachable(reason);
    }
  }

  /** Returns whether the search ran to its end. */
  private boolean searchDurableHost() {
    try {
      connector.searchDurableHost(config.readPostgresqlConnection(name));
      return true;
    } catch (SQLException | RuntimeException e) {
      LOG.debug("Cannot search the hosts of {}: {}", name, describeFailure(e));
      return false;
    }
  }

  /** SQLSTATE 57P01 to 57P05 mean that the server ended the session. */
  private static boolean isDisconnection(Exception failure) {
    return failure.getCause() instanceof EOFException
        || failure.getCause() instanceof SocketException
        || failure.getCause() instanceof SSLException
        || (failure instanceof SQLException sqlFailure
            && String.valueOf(sqlFailure.getSQLState()).startsWith("57P"));
  }

  static String describeFailure(Exception failure) {
    String cause = failure.getCause() == null ? "" : " (" + failure.getCause().getMessage() + ")";
    return WireFormat.sanitizeText(failure.getMessage() + cause, MAX_REASON_CHARS);
  }

  /**
   * Returns the limit for the reply to {@code request}. A share may arrive in hexadecimal, at twice
   * its size.
   */
  private long computeMaxReplyBytes(Request request) {
    return MAX_OVERHEAD_BYTES
        + switch (request) {
          case Request.Get get ->
              get.labels().size()
                      * (2L * (config.needsConversion() ? MAX_PAGE_BYTES : USUAL_ITEM_BYTES)
                          + MAX_ROW_OVERHEAD_BYTES)
                  + 2
                      * Math.min(
                          (long) get.labels().size() * WireFormat.MAX_SHARE_BYTES,
                          MAX_LARGE_ITEMS_BYTES);
          case Request.GetSlots get ->
              2L * get.countSelectedBytes() + (long) get.getItemCount() * MAX_ROW_OVERHEAD_BYTES;
          case Request.ListExtents _, Request.ListLabels _ -> MAX_LISTING_BYTES;
          default -> 0;
        };
  }

  /**
   * Logs a change of {@code failure} at most once a second, so that the server, which chooses its
   * error texts, cannot fill the log.
   */
  private void logChangeOfState(String failure) {
    if (failure.equals(loggedFailure) || !claimPeriod(nextLogNanos, MIN_LOG_INTERVAL_NANOS)) {
      return;
    }
    loggedFailure = failure;
    if (failure.equals(NO_FAILURE)) {
      LOG.info("PostgreSQL server {} is usable again", name);
    } else {
      LOG.warn("PostgreSQL server {} is unusable: {}", name, failure);
    }
  }

  private boolean isLowOnSpace() {
    return isNearCapacity || System.nanoTime() - fullUntilNanos < 0;
  }

  /** Returns true to one caller per {@code periodNanos}. */
  private static boolean claimPeriod(AtomicLong dueNanos, long periodNanos) {
    long now = System.nanoTime();
    long due = dueNanos.get();
    return now - due >= 0 && dueNanos.compareAndSet(due, now + periodNanos);
  }

  /**
   * Truncates an empty partition and checks the capacity. It runs with a listing, which leaders
   * send periodically and no client waits for.
   */
  private void maintainTables(Session session) throws SQLException {
    // No listing covers a write probe, and one that its leader left would pin its partition.
    session.deleteUnlockedExtent(writeProbeExtent);
    session.addMissingOwnerColumn();
    session.truncateEmptyPartition();
    double maxBytes = config.readPostgresqlConnection(name).computeMaxShareBytes();
    isNearCapacity = Double.isFinite(maxBytes) && session.sumShareBytes() >= maxBytes;
  }

  private void closeIdleSessions() {
    for (Session idle = idleSessions.poll(); idle != null; idle = idleSessions.poll()) {
      idle.close();
    }
  }
}
