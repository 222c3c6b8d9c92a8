package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.CursorCipher;
import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.RecordLocator;
import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** What the client connections of one event loop share. Confined to that loop unless noted. */
final class LoopContext {
  static final int IDLE_CONNECTION_SECONDS = 120;

  private static final int MAX_RUNNING_HANDLERS = 128;
  private static final int ADMIN_SMALL_POOL_BYTES = 4 << 20;
  private static final int ADMIN_LARGE_POOL_BYTES = 32 << 20;

  /** A client connection. */
  interface Connection {
    /** Called once a second. */
    void checkTimeouts();

    /** Tells the client to reconnect elsewhere once its current requests are answered. */
    void startDraining();
  }

  private final ApiEnvironment environment;
  private final List<Route> routes;
  private final Router router;
  private final RecordLocator locator;
  private final KeyedHash idempotencyHash;
  private final IndexHasher indexHasher;
  private final CursorCipher cursorCipher;
  private final Set<Connection> connections = new HashSet<>();
  private final Map<Route, Semaphore> handlerPermits = new HashMap<>();
  private final Set<Exchange> activeExchanges = new HashSet<>();
  private final UnreservedStreams unreservedStreams = new UnreservedStreams();
  private final ConnectionQuota adminQuota =
      new ConnectionQuota(new MemoryBudget(ADMIN_SMALL_POOL_BYTES, ADMIN_LARGE_POOL_BYTES));
  private final BodyParser bodyParser;
  private final LongAdder activeCount;
  private final OverloadControl overloadControl;
  private final AnonymousAudit anonymousAudit;
  private final SequencedSet<Http2Session.StreamResponder> anonymousStreams = new LinkedHashSet<>();
  private AsciiString date = formatDate();
  private volatile boolean isStopping;

  LoopContext(
      ApiEnvironment environment,
      List<Route> routes,
      Router router,
      LongAdder activeCount,
      AnonymousAudit anonymousAudit,
      Executor parserExecutor) {
    this.environment = environment;
    this.routes = routes;
    this.router = router;
    this.activeCount = activeCount;
    this.anonymousAudit = anonymousAudit;
    bodyParser = new BodyParser(router.getLoop(), parserExecutor);
    overloadControl = new OverloadControl(router.getLoop()::nanoTime);
    locator = new RecordLocator(environment.keyring());
    idempotencyHash = new KeyedHash(environment.keyring(), "idempotency");
    indexHasher = new IndexHasher(environment.keyring());
    cursorCipher = new CursorCipher(environment.keyring());
    getLoop().execute(this::checkTimeouts);
  }

  private void checkTimeouts() {
    date = formatDate();
    List.copyOf(connections).forEach(Connection::checkTimeouts);
    getLoop().schedule(TimeUnit.SECONDS.toNanos(1), this::checkTimeouts);
  }

  private static AsciiString formatDate() {
    return AsciiString.of(DateFormatter.format(Date.from(Instant.now())));
  }

  ApiCall createCall(RequestHead head) {
    if (head.origin != null && head.method.equals("OPTIONS")) {
      return new PreflightCall(this, head);
    }
    if (head.target.startsWith(RecordCall.PATH_PREFIX)) {
      return new RecordCall(this, head);
    }
    if (head.target.startsWith(EnvelopeCall.ENVELOPE_PATH_PREFIX)) {
      return new EnvelopeCall(this, head);
    }
    if (FhirTarget.isFhirPath(head.getPath())) {
      return FhirTarget.createCall(this, head);
    }
    return switch (head.getPath()) {
      case BatchCall.PATH -> new BatchCall(this, head);
      case QueryCall.PATH -> new QueryCall(this, head);
      default -> new RouteCall(this, head);
    };
  }

  /** Thread-safe. */
  void startDraining() {
    getLoop().execute(() -> List.copyOf(connections).forEach(Connection::startDraining));
  }

  /** Refuses every request that has not started to run. Thread-safe. */
  void stopAdmitting() {
    isStopping = true;
  }

  boolean isStopping() {
    return isStopping;
  }

  void abortRequests() {
    List.copyOf(activeExchanges).forEach(Exchange::abortRequest);
  }

  Set<Connection> getConnections() {
    return connections;
  }

  AsciiString getDate() {
    return date;
  }

  ApiEnvironment getEnvironment() {
    return environment;
  }

  MemoryBudget getBudget() {
    return environment.budget();
  }

  List<Route> getRoutes() {
    return routes;
  }

  Router getRouter() {
    return router;
  }

  /** Thread-safe. */
  Scheduler getLoop() {
    return router.getLoop();
  }

  RecordLocator getLocator() {
    return locator;
  }

  KeyedHash getIdempotencyHash() {
    return idempotencyHash;
  }

  IndexHasher getIndexHasher() {
    return indexHasher;
  }

  CursorCipher getCursorCipher() {
    return cursorCipher;
  }

  OverloadControl getOverloadControl() {
    return overloadControl;
  }

  AnonymousAudit getAnonymousAudit() {
    return anonymousAudit;
  }

  /** Returns the open HTTP/2 streams without a valid token, oldest first. */
  SequencedSet<Http2Session.StreamResponder> getAnonymousStreams() {
    return anonymousStreams;
  }

  UnreservedStreams getUnreservedStreams() {
    return unreservedStreams;
  }

  /** Each route has its own permits, so that no load on another one prevents a revocation. */
  Semaphore getHandlerPermits(Route route) {
    return handlerPermits.computeIfAbsent(route, _ -> new Semaphore(MAX_RUNNING_HANDLERS));
  }

  /** Returns the memory for admin requests, which other clients cannot exhaust. */
  ConnectionQuota getAdminQuota() {
    return adminQuota;
  }

  BodyParser getBodyParser() {
    return bodyParser;
  }

  void addExchange(Exchange exchange) {
    activeExchanges.add(exchange);
    activeCount.increment();
  }

  void removeExchange(Exchange exchange) {
    activeExchanges.remove(exchange);
    activeCount.decrement();
  }
}
