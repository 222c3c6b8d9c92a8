package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.sql.SQLException;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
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

  private final String name;
  private final Function<String, PostgresqlConnection> connectionsByName;
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_REQUESTS);
  private final Semaphore sessionPermits = new Semaphore(MAX_SESSIONS, true);
  private final Deque<Session> idleSessions = new ConcurrentLinkedDeque<>();
  private final AtomicReference<String> lastFailure = new AtomicReference<>(NO_FAILURE);
  private volatile boolean isClosed;

  ServerClient(String name, Function<String, PostgresqlConnection> connectionsByName) {
    this.name = name;
    this.connectionsByName = connectionsByName;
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
        session = Session.open(connectionsByName.apply(name));
      }
      Response.Reply reply = session.executeRequest(request);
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

  private void closeIdleSessions() {
    for (Session idle = idleSessions.poll(); idle != null; idle = idleSessions.poll()) {
      idle.close();
    }
  }
}
