package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A request to {@code /v1/records/{id}}. */
final class RecordCall extends ApiCall {
  static final String PATH_PREFIX = "/v1/records/";

  private static final AsciiString SHARD_HEADER = AsciiString.cached("vadelma-shard");
  private static final int MAX_IDEMPOTENCY_KEY_BYTES = 256;
  private static final Reply WEAK_TAG_FAILED =
      Reply.ofProblem(
          Problem.PRECONDITION_FAILED,
          "If-Match never matches a weak ETag. A proxy that compresses responses adds the W/"
              + " prefix; remove the prefix, or turn that compression off.");

  private final long startNanos = System.nanoTime();
  private final Action action;
  private byte[] id = Reply.NO_BODY;
  private @Nullable RecordTag tag;
  private String callerName = "";
  private Precondition precondition = Precondition.NONE;
  private int shard = -1;

  RecordCall(LoopContext context, RequestHead head) {
    super(context, head);
    action =
        switch (head.method) {
          case "GET" -> Action.FETCH;
          case "HEAD" -> Action.HEAD;
          case "PUT" -> Action.STORE;
          case "DELETE" -> Action.DELETE;
          default -> Action.INSPECT;
        };
  }

  @Override
  void admitRequest() {
    checkAvailability();
    try {
      // Decodes the id first, so that a denial is audited with it. If both the id and the token are
      // bad, the answer is 401.
      id = RecordIds.decodeId(head.target, PATH_PREFIX.length());
      tag = context.getLocator().computeTag(id);
    } catch (ProblemException invalidId) {
      authenticateCaller();
      throw invalidId;
    }
    Caller caller = authenticateCaller();
    callerName = caller.getName();
    checkRight(caller, getRequiredRight());
    if (!caller.mayUseId(id)) {
      throw new ProblemException(Problem.FORBIDDEN);
    }
    checkIdempotencyKey();
    precondition = EntityTags.parsePrecondition(head.ifMatch, head.ifNoneMatch);
    shard = context.getRouter().selectShard(tag);
    if (!context.getOverloadControl().admitsBody(shard, head.contentLength)) {
      throw new ProblemException(Problem.OVERLOADED);
    }
  }

  private Right getRequiredRight() {
    return switch (action) {
      case FETCH, HEAD -> Right.READ;
      case STORE -> Right.WRITE;
      case DELETE -> Right.DELETE;
      default -> throw new ProblemException(Reply.ofWrongMethod("GET, HEAD, PUT, DELETE"));
    };
  }

  private void checkIdempotencyKey() {
    String key = head.idempotencyKey;
    if (key != null && (key.isEmpty() || key.length() > MAX_IDEMPOTENCY_KEY_BYTES)) {
      throw new ProblemException(
          Problem.INVALID_HEADER,
          "Idempotency-Key must have 1 to %d bytes. Use a random UUID."
              .formatted(MAX_IDEMPOTENCY_KEY_BYTES));
    }
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    RecordTag recordTag = Objects.requireNonNull(tag);
    Operation operation =
        switch (action) {
          case STORE ->
              new Operation.Store(recordTag, precondition, computeIdempotencyKey(body), id, body);
          case DELETE ->
              new Operation.Delete(recordTag, precondition, computeIdempotencyKey(Reply.NO_BODY));
          default -> new Operation.Fetch(recordTag, precondition, action == Action.HEAD);
        };
    context
        .getRouter()
        .routeOperation(
            operation,
            outcome -> {
              Reply reply = toReply(outcome, exchange);
              if (reply.problem() == Problem.OVERLOADED) {
                context.getOverloadControl().recordShardRefusal(shard, body.length);
              }
              exchange.sendReply(reply);
            });
  }

  private @Nullable IdempotencyKey computeIdempotencyKey(byte[] body) {
    if (head.idempotencyKey == null) {
      return null;
    }
    ByteBuffer key =
        context
            .getIdempotencyHash()
            .computeHash(encodeText(callerName), id, encodeText(head.idempotencyKey));
    ByteBuffer fingerprint =
        context
            .getIdempotencyHash()
            .computeHash(
                encodeText(head.method),
                encodeText(Arrays.toString(precondition.ifMatch())),
                encodeText(Arrays.toString(precondition.ifNoneMatch())),
                body);
    return new IdempotencyKey(key.getLong(), key.getInt(), fingerprint.getLong());
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private Reply toReply(Outcome outcome, Exchange exchange) {
    return switch (outcome) {
      case Outcome.Found(long version, _, byte[] body, _) ->
          exchange.tryReserve(body.length)
              ? Reply.ofRecord(version, body.length, body)
              : Reply.ofProblem(Problem.OVERLOADED);
      case Outcome.Metadata(long version, int size, _) ->
          Reply.ofRecord(version, size, Reply.NO_BODY);
      case Outcome.NotModified(long version) -> Reply.ofVersion(304, version);
      case Outcome.NotFound() -> Reply.ofProblem(Problem.RECORD_NOT_FOUND);
      case Outcome.Stored(long version, boolean created) ->
          Reply.ofVersion(created ? 201 : 200, version);
      case Outcome.Deleted() -> Reply.NO_CONTENT;
      case Outcome.PreconditionFailed() ->
          head.ifMatch != null && head.ifMatch.contains("W/")
              ? WEAK_TAG_FAILED
              : Reply.ofProblem(Problem.PRECONDITION_FAILED);
      case Outcome.IdempotencyConflict() -> Reply.ofProblem(Problem.IDEMPOTENCY_CONFLICT);
      case Outcome.Refused(var cause) -> Reply.ofProblem(Problem.fromRefusal(cause));
      case Outcome.Unknown() -> Reply.ofProblem(Problem.OUTCOME_UNKNOWN);
    };
  }

  @Override
  void recordReply(Reply reply) {
    appendAuditEvent(action, tag, reply);
    context
        .getEnvironment()
        .metrics()
        .recordRequest(action, reply.problem(), System.nanoTime() - startNanos);
  }

  @Override
  void addHeaders(BiConsumer<AsciiString, CharSequence> headers) {
    if (shard >= 0) {
      headers.accept(SHARD_HEADER, Integer.toString(shard));
    }
  }
}
