package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.access.TokenRefusedException;
import com.vadelma.vault.gateway.audit.Actor;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.network.ApiHeaders;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Requester;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one request means. Its {@link Exchange} calls these methods in order, on the event loop. */
abstract class ApiCall {
  static final byte[] NO_ID = {};

  private static final AsciiString TIME_HEADER = AsciiString.cached(ApiHeaders.CLUSTER_TIME);
  private static final AsciiString REQUEST_ID_HEADER = AsciiString.cached(ApiHeaders.REQUEST_ID);

  final LoopContext context;
  final RequestHead head;
  private final boolean credentialsCurrent;
  private final @Nullable Caller caller;
  private final Actor actor;
  private final Requester requester;
  private boolean needsAvailability;

  /** The answer to a request that needs a caller and has none. */
  private Reply tokenRefusal = Reply.ofProblem(Problem.UNAUTHENTICATED);

  ApiCall(LoopContext context, RequestHead head) {
    this.context = context;
    this.head = head;
    // Reads whether the credentials are current before the lookup, so that a lookup in outdated
    // credentials never counts as current.
    credentialsCurrent = context.getEnvironment().credentialsCurrent().getAsBoolean();
    caller = findCaller();
    requester =
        context
            .getEnvironment()
            .selectRequester(caller, head.checkedHeaders.containsKey(CheckedHeader.PRIORITY));
    actor =
        caller == null
            ? new Actor("", "", head.peerAddress, "")
            : new Actor(
                caller.getName(),
                caller.getCredentialId(),
                head.peerAddress,
                head.endUser != null && isValidEndUser(head.endUser) ? head.endUser : "");
  }

  private @Nullable Caller findCaller() {
    try {
      return context
          .getEnvironment()
          .authenticator()
          .findCaller(head.authorization, head.peerAddress);
    } catch (TokenRefusedException e) {
      Problem problem =
          switch (e.getKind()) {
            case INVALID -> Problem.UNAUTHENTICATED;
            case KEYS_UNAVAILABLE -> Problem.NOT_READY;
            case TOO_MANY_FAILURES -> Problem.RATE_LIMITED;
          };
      tokenRefusal = Reply.ofProblem(problem, String.valueOf(e.getMessage()));
      return null;
    }
  }

  private static boolean isValidEndUser(String endUser) {
    return endUser.length() <= Actor.MAX_END_USER_LENGTH
        && endUser.chars().allMatch(character -> character >= ' ' && character <= '~');
  }

  final Actor getActor() {
    return actor;
  }

  final Requester getRequester() {
    return requester;
  }

  /** Runs {@code operation} on behalf of this request's caller. */
  final void routeOperation(Operation operation, Consumer<Outcome> callback) {
    context.getRouter().routeOperation(operation.withRequester(requester), callback);
  }

  /** Returns whether the request has no valid token. */
  final boolean isAnonymous() {
    return caller == null;
  }

  /** Returns whether an admitted request needs no token. */
  boolean isPublic() {
    return false;
  }

  /** Returns whether the request is refused when its caller exceeds the rate limit. */
  boolean isRateLimited() {
    return true;
  }

  /** Returns whether the request changes nothing. */
  boolean isReadOnly() {
    return head.isRead();
  }

  /** Checks everything that the head decides; throws {@link ProblemException} to refuse. */
  abstract void admitRequest();

  /** Runs an admitted request and answers through {@code exchange}, exactly once. */
  abstract void executeRequest(byte[] body, Exchange exchange);

  /** Audits and counts the answer, before it is sent. */
  abstract void recordReply(Reply reply);

  /** The client disconnected after the request had started to run. */
  void handleDisconnect() {}

  /** Returns the bytes that {@link #convertReply} parses, for which it may run on any thread. */
  int countConvertedBytes(Reply reply) {
    return 0;
  }

  /** Returns {@code reply} in the representation of this call's API. */
  Reply convertReply(Reply reply) {
    return reply;
  }

  void addHeaders(Reply reply, BiConsumer<AsciiString, CharSequence> headers) {
    reply.addHeaders(headers);
    headers.accept(TIME_HEADER, context.getRouter().getClock().getTime().formatHeader());
    String requestId = head.findRequestId();
    if (requestId != null) {
      headers.accept(REQUEST_ID_HEADER, requestId);
    }
    String origin = findAllowedOrigin();
    if (origin != null) {
      headers.accept(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
      headers.accept(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
      headers.accept(HttpHeaderNames.VARY, HttpHeaderNames.ORIGIN);
    }
  }

  /** Returns the request's Origin if its page may read the response, and otherwise null. */
  final @Nullable String findAllowedOrigin() {
    return head.origin != null
            && !head.target.startsWith("/v1/admin/")
            && context.getEnvironment().authenticator().getIssuers().allowsOrigin(head.origin)
        ? head.origin
        : null;
  }

  int getMaxBodyBytes() {
    return Operation.MAX_BODY_BYTES;
  }

  /** Throws {@link ProblemException} if a body of {@code length} bytes is too long. */
  void checkBodyLength(long length) {
    if (length > getMaxBodyBytes()) {
      throw new ProblemException(Problem.BODY_TOO_LARGE);
    }
  }

  /** Refuses a query, and the headers that only a request for one record supports. */
  void refuseUnsupportedOptions() {
    if (head.target.length() > head.getPath().length() + 1) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT, "This path takes no query parameters. Remove them.");
    }
    refuseRecordHeaders();
  }

  final void refuseRecordHeaders() {
    if (head.ifMatch != null
        || (!head.isRead() && (head.ifNoneMatch != null || head.idempotencyKey != null))) {
      throw new ProblemException(
          Problem.INVALID_HEADER,
          "If-Match, If-None-Match and Idempotency-Key apply only to single records. Remove them.");
    }
  }

  /** Authenticates the request and counts it against its caller's rate limit. */
  final Caller authenticateCaller() {
    if (caller == null) {
      throw new ProblemException(tokenRefusal);
    }
    if (isRateLimited() && !caller.tryCountRequest()) {
      throw new ProblemException(Problem.RATE_LIMITED);
    }
    if (head.endUser != null && !head.endUser.equals(actor.endUser())) {
      throw new ProblemException(
          Problem.INVALID_HEADER,
          "Vadelma-End-User must be at most %d printable ASCII characters. Send a user id, or percent-encode it."
              .formatted(Actor.MAX_END_USER_LENGTH));
    }
    return caller;
  }

  /** Refuses while a revocation could be unknown here, or the access could go unrecorded. */
  final void checkAvailability() {
    needsAvailability = true;
    if (!context.getEnvironment().auditLog().isAvailable()) {
      throw new ProblemException(Problem.AUDIT_UNAVAILABLE);
    }
    checkCredentialsAreCurrent();
  }

  final void checkCredentialsAreCurrent() {
    if (!credentialsCurrent) {
      throw new ProblemException(Problem.NO_QUORUM);
    }
  }

  /**
   * Returns why an admitted request may not go on, or null. A body or a streamed response can take
   * minutes, during which its token may be revoked. Any thread may call this after the admission.
   */
  final @Nullable Problem findAccessProblem() {
    if (caller == null || isPublic()) {
      return null;
    }
    ApiEnvironment environment = context.getEnvironment();
    if (needsAvailability && !environment.auditLog().isAvailable()) {
      return Problem.AUDIT_UNAVAILABLE;
    }
    if (needsAvailability && !environment.credentialsCurrent().getAsBoolean()) {
      return Problem.NO_QUORUM;
    }
    return environment.authenticator().isValid(caller) ? null : Problem.UNAUTHENTICATED;
  }

  /**
   * Passes the result of {@code parser} to {@code action}, unless the parser throws {@link
   * ProblemException} or the caller has lost its access meanwhile.
   */
  final <T> void parseRequest(
      byte[] body, Exchange exchange, Function<byte[], T> parser, Consumer<T> action) {
    context
        .getBodyParser()
        .parseBody(
            body.length,
            () -> parser.apply(body),
            result -> exchange.runIfPermitted(() -> action.accept(result)),
            exchange::sendReply);
  }

  static void checkRight(Caller caller, Right right) {
    if (!caller.hasRight(right)) {
      throw new ProblemException(
          Problem.FORBIDDEN,
          "The credential lacks the %s right. Ask an administrator for it."
              .formatted(right.name().toLowerCase(Locale.ROOT)));
    }
  }

  final void appendAuditEvent(AuditEvent.Action action, byte[] id, Reply reply) {
    if (reply.problem() == Problem.AUDIT_UNAVAILABLE) {
      return;
    }
    var event =
        AuditEvent.createEvent(
            action, actor, new String(id, UTF_8), reply.version(), reply.status());
    if (caller == null) {
      context.getAnonymousAudit().appendOrCount(event);
    } else {
      context.getEnvironment().auditLog().appendEvent(event);
    }
  }
}
