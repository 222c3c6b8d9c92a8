package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.fhir.ResourceIndex;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.routing.ClusterDeadline;
import com.vadelma.vault.gateway.routing.ClusterTime;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.network.ApiHeaders;
import com.vadelma.vault.network.IndexKeysHeader;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteDeadline;
import com.vadelma.vault.shard.api.WriteEffect;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request to {@code /v1/records/{id}}. Subclasses serve other representations of a record. */
class RecordCall extends ApiCall {
  static final String PATH_PREFIX = "/v1/records/";

  private static final AsciiString SHARD_HEADER = AsciiString.cached("vadelma-shard");
  private static final AsciiString ABSENCE_HEADER = AsciiString.cached(ApiHeaders.ABSENCE_ETAG);
  private static final AsciiString INDEX_KEYS_HEADER = AsciiString.cached(IndexKeysHeader.NAME);
  private static final AsciiString FHIR_INDEXED_HEADER = AsciiString.cached("vadelma-fhir-indexed");
  private static final int MAX_IDEMPOTENCY_KEY_BYTES = 256;
  private static final Reply WEAK_TAG_FAILED =
      Reply.ofProblem(
          Problem.PRECONDITION_FAILED,
          "If-Match never matches a weak ETag. A proxy that compresses responses adds the W/"
              + " prefix; remove the prefix, or turn that compression off.");

  private final long startNanos = System.nanoTime();
  private final Action action;
  private byte[] id = NO_ID;
  private @Nullable RecordTag tag;
  private @Nullable Caller admittedCaller;
  private String callerName = "";
  private Precondition precondition = Precondition.NONE;
  private MediaType mediaType = MediaType.NONE;
  private IndexKeys indexKeys = IndexKeys.NONE;

  /** They follow from the id and the body, so they are no part of a fingerprint. */
  private List<String> derivedKeys = List.of();

  /** Null unless the request stores a record whose id is that of a FHIR resource. */
  private volatile @Nullable Boolean isIndexedResource;

  private IndexKeys fetchedIndexKeys = IndexKeys.NONE;
  private WriteDeadline deadline = WriteDeadline.NONE;
  private int shard = -1;
  private int requestBodyBytes;
  private @Nullable WriteEffect writeEffect;
  private long absenceVersion;
  private @Nullable Long presetFingerprint;
  private @Nullable CompletableFuture<Void> deleteEvent;

  RecordCall(LoopContext context, RequestHead head) {
    this(context, head, head.method);
  }

  /** {@code method} is that of the equivalent request to {@code /v1/records/}. */
  RecordCall(LoopContext context, RequestHead head, String method) {
    super(context, head);
    action =
        switch (method) {
          case "GET" -> Action.FETCH;
          case "HEAD" -> Action.HEAD;
          case "PUT" -> Action.STORE;
          case "DELETE" -> Action.DELETE;
          default -> Action.INSPECT;
        };
  }

  /** Returns the record's id, or throws {@link ProblemException}. */
  byte[] decodeId() {
    return RecordIds.decodeId(head.target, PATH_PREFIX.length());
  }

  String getAllowedMethods() {
    return "GET, HEAD, PUT, DELETE";
  }

  /** Replaces the media type that the request's Content-Type gave. */
  final void setMediaType(MediaType storedType) {
    mediaType = storedType;
  }

  /** Adds to the keys of the stored record, or throws {@link ProblemException}. */
  final void addIndexKeys(List<String> keys) {
    if (keys.isEmpty()) {
      return;
    }
    try {
      keys.forEach(IndexKeys::checkNotDerived);
      indexKeys = IndexKeys.of(Stream.concat(indexKeys.getKeys().stream(), keys.stream()).toList());
    } catch (IllegalArgumentException e) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The index keys are invalid: " + e.getMessage() + ". Correct them.");
    }
  }

  /**
   * Identifies repetitions of the request by {@code body}, for a store whose record differs between
   * attempts. Call it after {@link #setMediaType} and {@link #addIndexKeys}.
   */
  final void setFingerprintBody(byte[] body) {
    if (head.idempotencyKey != null || needsProxyKey()) {
      presetFingerprint = hashRequest(body, true);
    }
  }

  @Override
  void admitRequest() {
    try {
      // Decodes the id first, so that a refusal is audited with it. If both the id and the token
      // are
      // bad, the answer is 401.
      id = decodeId();
      RecordIds.verifyChecksum(id, head.idChecksum);
      tag = context.getLocator().computeTag(id);
    } catch (ProblemException invalidId) {
      checkAvailability();
      authenticateCaller();
      throw invalidId;
    }
    checkAvailability();
    Caller caller = authenticateCaller();
    admittedCaller = caller;
    callerName = caller.getName();
    RecordAccess access = getRequiredAccess();
    checkRight(caller, access.getRight());
    if (!caller.mayUseId(access, id)) {
      throw new ProblemException(Problem.FORBIDDEN);
    }
    if (watchesAbsence()) {
      checkRight(caller, Right.ADMIN);
    }
    checkIdempotencyKey();
    if (head.idempotencyKey != null && !head.isRead()) {
      deadline = new ClusterDeadline(context.getRouter().getClock(), getStartTime());
    }
    precondition = EntityTags.parsePrecondition(head.ifMatch, head.ifNoneMatch);
    if (needsProxyKey()) {
      // Starts before the upload, during which the proxy may already send its next copy.
      Router router = context.getRouter();
      deadline = new ClusterDeadline(router.getClock(), router.getEarliestArrival());
    }
    if (action == Action.STORE) {
      mediaType = ContentTypes.parseHeader(head.contentType);
      head.storesRecord = true;
      addIndexKeys(parseIndexKeys(head.checkedHeaders.get(CheckedHeader.INDEX_KEYS)).getKeys());
      checkBodyEndIsProvable();
    }
    shard = context.getRouter().selectShard(tag);
    if (!context.getOverloadControl().admitsBody(shard, getRequester(), head.contentLength)) {
      throw new ProblemException(Problem.OVERLOADED);
    }
  }

  private static IndexKeys parseIndexKeys(@Nullable String header) {
    try {
      if (header == null) {
        return IndexKeys.NONE;
      }
      List<String> keys = IndexKeysHeader.parseHeader(header);
      keys.forEach(IndexKeys::checkNotDerived);
      return IndexKeys.of(keys);
    } catch (IllegalArgumentException e) {
      throw CheckedHeader.INDEX_KEYS.createFailure(
          "is invalid: " + e.getMessage() + ". Send a list such as \"patient=1\", \"mrn=42\".");
    }
  }

  /** HAProxy 2.6 sends END_STREAM when its client aborts a chunked upload. */
  private void checkBodyEndIsProvable() {
    if (head.isHttp2
        && head.isProxied
        && head.contentLength < 0
        && BodyDigests.parseHeaders(head.checkedHeaders) == null) {
      throw new ProblemException(
          Problem.MALFORMED_REQUEST,
          "A store that a proxy forwards over HTTP/2 needs Content-Length or Content-Digest,"
              + " because the proxy may mark an aborted upload as complete.");
    }
  }

  private boolean needsProxyKey() {
    return head.mayBeProxyRetry() && head.idempotencyKey == null && !precondition.isUnconditional();
  }

  private boolean watchesAbsence() {
    return action == Action.HEAD && head.checkedHeaders.containsKey(CheckedHeader.WATCH_ABSENCE);
  }

  RecordAccess getRequiredAccess() {
    return switch (action) {
      case FETCH, HEAD -> RecordAccess.READ;
      case STORE -> RecordAccess.UPDATE;
      case DELETE -> RecordAccess.DELETE;
      default -> throw new ProblemException(Reply.ofWrongMethod(getAllowedMethods()));
    };
  }

  private ClusterTime getStartTime() {
    String header = head.checkedHeaders.get(CheckedHeader.START_TIME);
    if (header == null) {
      return context.getRouter().getEarliestArrival();
    }
    ClusterTime startTime = ClusterTime.parseHeader(header);
    if (startTime == null) {
      throw new ProblemException(
          Problem.INVALID_HEADER,
          "Vadelma-Start-Time is malformed. Send the Vadelma-Time header of a recent response.");
    }
    return startTime;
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
    ResourceId resourceId = action == Action.STORE ? ResourceId.parseRecordId(id) : null;
    if (resourceId == null) {
      routeRequest(body, exchange);
      return;
    }
    parseRequest(
        body,
        exchange,
        bytes -> deriveKeys(resourceId, bytes),
        keys -> {
          derivedKeys = keys;
          routeRequest(body, exchange);
        });
  }

  private List<String> deriveKeys(ResourceId resourceId, byte[] body) {
    try {
      List<String> keys =
          ResourceIndex.deriveKeys(
              resourceId, body, IndexKeys.MAX_COUNT - indexKeys.getKeys().size());
      isIndexedResource = keys != null;
      return keys == null ? List.of() : keys;
    } catch (IllegalArgumentException _) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "FHIR searches need up to 2 of this resource's %d index keys. Send fewer keys."
              .formatted(IndexKeys.MAX_COUNT));
    }
  }

  private void routeRequest(byte[] body, Exchange exchange) {
    RecordTag recordTag = Objects.requireNonNull(tag);
    requestBodyBytes = body.length;
    Consumer<Outcome> callback = outcome -> sendOutcome(outcome, exchange);
    if (action == Action.DELETE) {
      deleteEvent = context.getEnvironment().auditLog().announceEvent();
    }
    if (needsProxyKey()) {
      routeProxiedWrite(body, callback);
      return;
    }
    if (action == Action.STORE) {
      routeStore(body, callback);
      return;
    }
    Operation operation =
        action == Action.DELETE
            ? new Operation.Delete(
                recordTag, precondition, computeIdempotencyKey(id, Reply.NO_BODY, false), deadline)
            : new Operation.Fetch(
                recordTag,
                precondition,
                action == Action.HEAD,
                Operation.MAX_BODY_BYTES,
                watchesAbsence());
    routeOperation(operation, callback);
  }

  /** Answers the request with the {@code outcome} of its operation. */
  void sendOutcome(Outcome outcome, Exchange exchange) {
    Reply reply = toReply(outcome, exchange);
    if (reply.problem() == Problem.OVERLOADED) {
      context.getOverloadControl().recordShardRefusal(shard, getRequester(), requestBodyBytes);
    }
    exchange.sendReply(reply);
  }

  /** Fetches the request's record, which is found only if it still has {@code version}. */
  final void fetchVersion(long version, Consumer<Outcome> callback) {
    var hasVersion = new Precondition(new long[] {version}, null);
    routeOperation(new Operation.Fetch(Objects.requireNonNull(tag), hasVersion, false), callback);
  }

  private void routeProxiedWrite(byte[] body, Consumer<Outcome> callback) {
    RecordTag recordTag = Objects.requireNonNull(tag);
    byte[] fingerprint =
        ByteBuffer.allocate(Long.BYTES).putLong(computeFingerprint(body, true)).array();
    // The empty part is no valid Idempotency-Key, so no caller's key has this hash.
    IdempotencyKey key =
        ProxyRetries.createKey(
            context
                .getIdempotencyHash()
                .computeHash(encodeText(callerName), id, NO_ID, fingerprint));
    routeOperation(
        action == Action.STORE
            ? createStore(key, body)
            : new Operation.Delete(recordTag, precondition, key, deadline),
        callback);
  }

  /**
   * Records the idempotency key of a store of {@code body} without changing a record, and runs
   * {@code action}. Answers the request instead if the key has another result. The key is recorded
   * for the record id {@code scopeId}, and then for the request's id, under which a gateway of
   * 0.3.0 may have stored the first attempt before the upgrade.
   */
  final void reserveIdempotencyKey(
      byte[] scopeId, byte[] body, Exchange exchange, Runnable action) {
    routeReservation(
        createReservation(scopeId, body),
        exchange,
        () -> routeReservation(createReservation(id, body), exchange, action));
  }

  /** Returns a delete whose condition cannot hold. */
  private Operation createReservation(byte[] scopeId, byte[] body) {
    long[] anyVersion = {Precondition.ANY_VERSION};
    return new Operation.Delete(
        context.getLocator().computeTag(scopeId),
        new Precondition(anyVersion, anyVersion),
        computeIdempotencyKey(scopeId, body, true),
        deadline);
  }

  private void routeReservation(Operation reservation, Exchange exchange, Runnable action) {
    routeOperation(
        reservation,
        outcome -> {
          if (outcome instanceof Outcome.PreconditionFailed) {
            action.run();
          } else {
            sendOutcome(outcome, exchange);
          }
        });
  }

  /** Applies the request to the id that {@link #decodeId} now returns, if the caller may use it. */
  final boolean tryUpdateId() {
    id = decodeId();
    tag = context.getLocator().computeTag(id);
    shard = context.getRouter().selectShard(tag);
    return Objects.requireNonNull(admittedCaller).mayUseId(getRequiredAccess(), id);
  }

  /**
   * Routes a store, and repeats it after an idempotency conflict with the fingerprint of release
   * 0.1.0, which lacks the media type. That matches only a key that was recorded before the
   * upgrade.
   */
  private void routeStore(byte[] body, Consumer<Outcome> callback) {
    routeOperation(
        createStore(body, true),
        outcome -> {
          if (outcome instanceof Outcome.IdempotencyConflict) {
            routeOperation(createStore(body, false), callback);
          } else {
            callback.accept(outcome);
          }
        });
  }

  private Operation.Store createStore(byte[] body, boolean hashesMediaType) {
    return createStore(computeIdempotencyKey(id, body, hashesMediaType), body);
  }

  private Operation.Store createStore(@Nullable IdempotencyKey key, byte[] body) {
    return new Operation.Store(
        Objects.requireNonNull(tag),
        precondition,
        key,
        id,
        body,
        mediaType,
        derivedKeys.isEmpty()
            ? indexKeys
            : IndexKeys.of(
                Stream.concat(indexKeys.getKeys().stream(), derivedKeys.stream()).toList()),
        deadline,
        getRequester());
  }

  private @Nullable IdempotencyKey computeIdempotencyKey(
      byte[] scopeId, byte[] body, boolean hashesMediaType) {
    if (head.idempotencyKey == null) {
      return null;
    }
    KeyedHash hash = context.getIdempotencyHash();
    ByteBuffer key =
        hash.computeHash(encodeText(callerName), scopeId, encodeText(head.idempotencyKey));
    return new IdempotencyKey(
        key.getLong(), key.getInt(), computeFingerprint(body, hashesMediaType));
  }

  private long computeFingerprint(byte[] body, boolean hashesMediaType) {
    return presetFingerprint == null ? hashRequest(body, hashesMediaType) : presetFingerprint;
  }

  private long hashRequest(byte[] body, boolean hashesMediaType) {
    KeyedHash hash = context.getIdempotencyHash();
    byte[] method = encodeText(head.method);
    byte[] ifMatch = encodeText(Arrays.toString(precondition.ifMatch()));
    byte[] ifNoneMatch = encodeText(Arrays.toString(precondition.ifNoneMatch()));
    if (!indexKeys.isEmpty()) {
      return hash.computeHash(
              method,
              ifMatch,
              ifNoneMatch,
              body,
              encodeText(mediaType.getText()),
              indexKeys.toBytes())
          .getLong();
    }
    ByteBuffer fingerprint =
        hashesMediaType
            ? hash.computeHash(method, ifMatch, ifNoneMatch, body, encodeText(mediaType.getText()))
            : hash.computeHash(method, ifMatch, ifNoneMatch, body);
    return fingerprint.getLong();
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private Reply toReply(Outcome outcome, Exchange exchange) {
    return switch (outcome) {
      case Outcome.Found(long version, _, byte[] body, MediaType storedType, var storedKeys) -> {
        fetchedIndexKeys = storedKeys.withoutDerivedKeys();
        yield exchange.tryReserve(body.length)
            ? Reply.ofRecord(version, body.length, body, storedType)
            : Reply.ofProblem(Problem.OVERLOADED);
      }
      case Outcome.Metadata(long version, int size, var storedType) ->
          Reply.ofRecord(version, size, Reply.NO_BODY, storedType);
      case Outcome.NotModified(long version) -> Reply.ofVersion(304, version);
      case Outcome.NotFound(long version) -> {
        absenceVersion = version;
        yield Reply.ofProblem(Problem.RECORD_NOT_FOUND);
      }
      case Outcome.Stored(long version, boolean created, var effect) -> {
        writeEffect = effect;
        yield Reply.ofVersion(created ? 201 : 200, version);
      }
      case Outcome.Deleted(var effect) -> {
        writeEffect = effect;
        yield Reply.NO_CONTENT;
      }
      case Outcome.PreconditionFailed() ->
          head.ifMatch != null && head.ifMatch.contains("W/")
              ? WEAK_TAG_FAILED
              : Reply.ofProblem(Problem.PRECONDITION_FAILED);
      case Outcome.IdempotencyConflict() -> Reply.ofProblem(Problem.IDEMPOTENCY_CONFLICT);
      case Outcome.Refused(var cause) ->
          Reply.ofProblem(
              deadline.hasExpired() ? Problem.WRITE_EXPIRED : Problem.fromRefusal(cause));
      case Outcome.Unknown() -> Reply.ofProblem(Problem.OUTCOME_UNKNOWN);
    };
  }

  @Override
  void recordReply(Reply reply) {
    if (writeEffect == null) {
      appendAuditEvent(action, id, reply);
    } else {
      String idText = new String(id, StandardCharsets.UTF_8);
      var event =
          AuditEvent.createEvent(action, getActor(), idText, reply.version(), reply.status());
      context.getEnvironment().auditLog().appendEvent(event.withEffect(writeEffect));
    }
    if (deleteEvent != null) {
      deleteEvent.complete(null);
    }
    context
        .getEnvironment()
        .metrics()
        .recordRequest(action, reply.problem(), System.nanoTime() - startNanos);
  }

  @Override
  void addHeaders(Reply reply, BiConsumer<AsciiString, CharSequence> headers) {
    super.addHeaders(reply, headers);
    if (shard >= 0) {
      headers.accept(SHARD_HEADER, Integer.toString(shard));
    }
    if (!fetchedIndexKeys.isEmpty() && reply.status() == 200) {
      headers.accept(INDEX_KEYS_HEADER, IndexKeysHeader.formatHeader(fetchedIndexKeys.getKeys()));
    }
    if (isIndexedResource != null && reply.version() != 0) {
      headers.accept(FHIR_INDEXED_HEADER, isIndexedResource.toString());
    }
    if (absenceVersion != 0) {
      headers.accept(ABSENCE_HEADER, EntityTags.formatTag(absenceVersion));
    }
  }
}
