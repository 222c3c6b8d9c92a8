package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.Operation;
import io.netty.util.AsciiString;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What one request means. Its {@link Exchange} calls these methods in order, on the event loop. */
abstract class ApiCall {
  final LoopContext context;
  final RequestHead head;
  private final boolean credentialsCurrent;
  private final @Nullable Caller caller;

  ApiCall(LoopContext context, RequestHead head) {
    this.context = context;
    this.head = head;
    // Reads whether the credentials are current before the lookup, so that a lookup in outdated
    // credentials never counts as current.
    credentialsCurrent = context.getEnvironment().credentialsCurrent().getAsBoolean();
    caller = context.getEnvironment().authenticator().findCaller(head.authorization);
  }

  /** Returns whether the request has no valid token. */
  final boolean isAnonymous() {
    return caller == null;
  }

  /** Returns whether an admitted request needs no token. */
  boolean isPublic() {
    return false;
  }

  /** Checks everything that the head decides; throws {@link ProblemException} to refuse. */
  abstract void admitRequest();

  /** Runs an admitted request and answers through {@code exchange}, exactly once. */
  abstract void executeRequest(byte[] body, Exchange exchange);

  /** Audits and counts the answer, before it is sent. */
  abstract void recordReply(Reply reply);

  void addHeaders(BiConsumer<AsciiString, CharSequence> headers) {}

  /** Throws {@link ProblemException} if a body of {@code length} bytes is too long. */
  void checkBodyLength(long length) {
    if (length > Operation.MAX_BODY_BYTES) {
      throw new ProblemException(Problem.BODY_TOO_LARGE);
    }
  }

  /** Refuses a query, and the headers that only a request for one record supports. */
  final void refuseUnsupportedOptions() {
    if (head.target.length() > head.getPath().length() + 1) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT, "This path takes no query parameters. Remove them.");
    }
    if (head.ifMatch != null
        || (!head.isRead() && (head.ifNoneMatch != null || head.idempotencyKey != null))) {
      throw new ProblemException(
          Problem.INVALID_HEADER,
          "If-Match, If-None-Match and Idempotency-Key apply only to /v1/records/. Remove them.");
    }
  }

  /** Authenticates the request and counts it against its caller's rate limit. */
  final Caller authenticateCaller() {
    if (caller == null) {
      throw new ProblemException(Problem.UNAUTHENTICATED);
    }
    if (!caller.tryCountRequest()) {
      throw new ProblemException(Problem.RATE_LIMITED);
    }
    return caller;
  }

  /** Refuses while a revocation could be unknown here, or the access could go unrecorded. */
  final void checkAvailability() {
    if (!context.getEnvironment().auditLog().isAvailable()) {
      throw new ProblemException(Problem.AUDIT_UNAVAILABLE);
    }
    if (!credentialsCurrent) {
      throw new ProblemException(Problem.NO_QUORUM);
    }
  }

  static void checkRight(Caller caller, Right right) {
    if (!caller.hasRight(right)) {
      throw new ProblemException(
          Problem.FORBIDDEN,
          "The credential lacks the %s right. Ask an administrator for it."
              .formatted(right.name().toLowerCase(Locale.ROOT)));
    }
  }

  final void appendAuditEvent(AuditEvent.Action action, @Nullable RecordTag tag, Reply reply) {
    if (reply.problem() == Problem.AUDIT_UNAVAILABLE) {
      return;
    }
    String name = caller == null ? "" : caller.getName();
    var event =
        new AuditEvent(
            System.currentTimeMillis(), action, name, tag, reply.version(), reply.status());
    if (caller == null) {
      context.getAnonymousAudit().appendOrCount(event);
    } else {
      context.getEnvironment().auditLog().appendEvent(event);
    }
  }
}
