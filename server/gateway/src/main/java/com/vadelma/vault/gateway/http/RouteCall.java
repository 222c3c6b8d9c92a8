package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request to a {@link Route}. */
final class RouteCall extends ApiCall {
  private static final Logger LOG = LoggerFactory.getLogger(RouteCall.class);
  private static final int STREAM_CHUNK_BYTES = 64 << 10;

  private final String path;
  private @Nullable Route route;
  private @Nullable Caller admittedCaller;
  private @Nullable Thread handlerThread;

  RouteCall(LoopContext context, RequestHead head) {
    super(context, head);
    path = head.getPath();
  }

  @Override
  void admitRequest() {
    Route found = findRoute();
    route = found;
    // Skips the check for the status, with which operators diagnose an outage. Metrics are
    // also needed while the audit log fails.
    if (found.needsToken() && found.right() != Right.MONITOR) {
      checkAvailability();
    } else if (found.path().equals("/metrics")) {
      checkCredentialsAreCurrent();
    }
    if (found.needsToken()) {
      Caller caller = authenticateCaller();
      admittedCaller = caller;
      if (found.right() != null) {
        checkRight(caller, found.right());
      }
    }
    refuseUnsupportedOptions();
  }

  @Override
  boolean isPublic() {
    return route != null && !route.needsToken();
  }

  boolean isAdministrative() {
    return route != null && route.right() == Right.ADMIN;
  }

  /** Ends an export, which can wait for minutes for its rate limit. */
  @Override
  void handleDisconnect() {
    if (handlerThread != null && Objects.requireNonNull(route).action() == Action.EXPORT) {
      handlerThread.interrupt();
    }
  }

  /**
   * An export waits for the rate limit instead, so that its streams do not lock each other out. A
   * route that needs no right is exempt, because idle clients poll it.
   */
  @Override
  boolean isRateLimited() {
    return route == null || (route.action() != Action.EXPORT && route.right() != null);
  }

  private Route findRoute() {
    List<Route> candidates =
        context.getRoutes().stream().filter(candidate -> candidate.matchesPath(path)).toList();
    if (candidates.isEmpty()) {
      throw new ProblemException(Problem.UNKNOWN_PATH);
    }
    for (Route candidate : candidates) {
      // Public routes also answer HEAD and OPTIONS, the default method of HAProxy's health check.
      boolean isProbe = !candidate.needsToken() && (head.isRead() || head.method.equals("OPTIONS"));
      if (candidate.method().equals(head.method) || isProbe) {
        return candidate;
      }
    }
    throw new ProblemException(
        Reply.ofWrongMethod(
            candidates.stream().map(Route::method).collect(Collectors.joining(", "))));
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    Route admitted = Objects.requireNonNull(route);
    var request =
        new Route.Request(
            admittedCaller,
            getActor(),
            path.substring(admitted.path().length()),
            body,
            head.tokenSeed,
            head.credentialId,
            head.expectedVersion);
    if (isPublic()) {
      exchange.sendReply(runHandler(admitted, request));
      return;
    }
    Semaphore permits = context.getHandlerPermits(admitted);
    if (!permits.tryAcquire()) {
      exchange.sendReply(Reply.ofProblem(Problem.OVERLOADED));
      return;
    }
    handlerThread =
        Thread.startVirtualThread(
            () -> {
              try {
                Reply reply = runHandler(admitted, request);
                if (reply.bodyWriter() == null) {
                  context.getLoop().execute(() -> exchange.sendReply(reply));
                } else {
                  context.getLoop().execute(() -> exchange.startStream(reply));
                  boolean complete = streamBody(reply.bodyWriter(), exchange);
                  context.getLoop().execute(() -> exchange.finishStream(complete));
                }
              } finally {
                permits.release();
              }
            });
  }

  private static Reply runHandler(Route route, Route.Request request) {
    try {
      return route.handler().handleRequest(request);
    } catch (ProblemException e) {
      return e.getReply();
    } catch (InterruptedException _) {
      return Reply.ofProblem(Problem.NOT_READY, "The client disconnected.");
    } catch (IOException | ExecutionException | RuntimeException e) {
      LOG.error("{} {} failed", route.method(), route.path(), e);
      return Reply.ofProblem(Problem.INTERNAL_ERROR);
    }
  }

  private boolean streamBody(Reply.BodyWriter writer, Exchange exchange) {
    try {
      var output = new BufferedOutputStream(new ExchangeStream(exchange), STREAM_CHUNK_BYTES);
      writer.writeBody(output);
      output.flush();
      return true;
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.info("A streamed response was cut off: {}", e.toString());
      return false;
    }
  }

  @Override
  void recordReply(Reply reply) {
    if (route != null && route.action() != null) {
      appendAuditEvent(route.action(), NO_ID, reply);
    } else if (reply.status() == 401 || reply.status() == 403) {
      appendAuditEvent(Action.INSPECT, NO_ID, reply);
    }
  }

  /** Blocks each write until the client has taken it. */
  private final class ExchangeStream extends OutputStream {
    private final Exchange exchange;

    ExchangeStream(Exchange exchange) {
      this.exchange = exchange;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      byte[] chunk = Arrays.copyOfRange(bytes, offset, offset + length);
      var written = new CompletableFuture<Boolean>();
      context.getLoop().execute(() -> exchange.sendStreamed(chunk, written));
      if (!written.join()) {
        throw new IOException("the client stopped reading, or lost its access");
      }
    }
  }
}
