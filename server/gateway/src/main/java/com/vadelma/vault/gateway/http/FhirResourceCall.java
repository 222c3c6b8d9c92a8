package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.shard.api.Outcome;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A FHIR read, create, update or delete, which is a request for the record {@code Type/id}. */
final class FhirResourceCall extends RecordCall {
  private static final String WEAK_PREFIX = "W/";
  private static final MediaType STORED_TYPE = MediaType.fromText(FhirResource.MEDIA_TYPE);
  private static final AsciiString SECURITY_CONTEXT_HEADER =
      AsciiString.cached("x-security-context");
  static final Reply UNKNOWN_TYPE =
      Reply.ofProblem(
          Problem.UNKNOWN_PATH,
          "The type in the URL is not a resource type of FHIR R4, and nothing was changed. Check"
              + " its spelling and case against /fhir/metadata. Records of other types are under"
              + " /v1/records/.");
  private static final Reply INVALID_BINARY =
      Reply.ofProblem(
          Problem.CONFLICT,
          "The stored Binary has an invalid contentType, securityContext or data. Read it with"
              + " Accept: application/fhir+json.");

  /**
   * The resource that a search has selected for a write.
   *
   * @param onChanged runs in place of the answer if the precondition fails
   */
  record Selection(String id, Runnable onChanged) {}

  private final FhirTarget target;
  private final @Nullable Selection selection;
  private volatile String resourceId;

  /** The record of a write, until its response is converted. */
  private volatile byte[] writtenRecord = Reply.NO_BODY;

  /** Whether {@link #writtenRecord} may have another {@code meta.lastUpdated} than was stored. */
  private volatile boolean isWriteTimeUnknown;

  private volatile @Nullable Instant lastModified;
  private volatile @Nullable String securityContext;

  FhirResourceCall(LoopContext context, RequestHead head, FhirTarget target) {
    this(context, head, target, null);
  }

  /**
   * Creates the write of a conditional request, unless {@code selection} is null. Its target then
   * has no id, and its head has the precondition.
   */
  FhirResourceCall(
      LoopContext context, RequestHead head, FhirTarget target, @Nullable Selection selection) {
    super(context, head, selectRecordMethod(head.method, target));
    this.target = target;
    this.selection = selection;
    if (selection != null) {
      resourceId = selection.id();
    } else {
      resourceId = target.id() == null ? generateId() : target.id();
    }
    // FHIR writes versions as weak ETags, and still compares them in If-Match.
    head.ifMatch = head.ifMatch == null ? null : head.ifMatch.replace(WEAK_PREFIX, "");
  }

  private static String selectRecordMethod(String method, FhirTarget target) {
    return switch (method) {
      // The length of a response depends on the resource, so HEAD reads it too.
      case "GET", "HEAD" -> "GET";
      case "POST" -> target.id() == null ? "PUT" : "";
      default -> target.version() == null ? method : "";
    };
  }

  /** Returns the id of a create, or with an Idempotency-Key the id under which that is reserved. */
  private String generateId() {
    if (head.idempotencyKey == null) {
      return UUID.randomUUID().toString();
    }
    return deriveId(getActor().caller().getBytes(UTF_8), head.idempotencyKey.getBytes(UTF_8));
  }

  private String deriveId(byte[]... parts) {
    ByteBuffer hash = context.getIdempotencyHash().computeHash(parts);
    return new UUID(hash.getLong(), hash.getLong()).toString();
  }

  @Override
  void admitRequest() {
    if (target.id() == null && selection == null) {
      // A key that is reused after it has expired must not replace the earlier resource.
      head.ifNoneMatch = "*";
    }
    super.admitRequest();
    // A read goes on, because 404 would be wrong for a record that exists.
    if (!head.isRead() && !FhirNames.isResourceType(target.type())) {
      throw new ProblemException(UNKNOWN_TYPE);
    }
    if (selection == null) {
      FhirTarget.checkQuery(head);
    }
    if (head.allowsBody()) {
      FhirWrite.checkSecurityContext(head, target);
    }
  }

  /** A conditional request has been counted at its own admission. */
  @Override
  boolean isRateLimited() {
    return selection == null;
  }

  @Override
  RecordAccess getRequiredAccess() {
    RecordAccess access = super.getRequiredAccess();
    return target.id() == null && head.method.equals("POST") ? RecordAccess.CREATE : access;
  }

  private String formatRecordId() {
    return target.idPrefix() + target.type() + "/" + resourceId;
  }

  @Override
  byte[] decodeId() {
    if (!FhirNames.isValidId(resourceId)) {
      throw new ProblemException(
          Problem.INVALID_ID,
          "A FHIR id is %s. Correct the id. A record with another id is under /v1/records/."
              .formatted(FhirNames.ID_RULE));
    }
    return formatRecordId().getBytes(UTF_8);
  }

  @Override
  String getAllowedMethods() {
    return target.version() == null ? super.getAllowedMethods() : "GET, HEAD";
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    if (!head.allowsBody()) {
      super.executeRequest(body, exchange);
      return;
    }
    setMediaType(STORED_TYPE);
    if (target.id() == null && head.idempotencyKey != null) {
      parseWrite(body, exchange, write -> createKeyedResource(body, write, exchange));
    } else {
      storeResource(body, exchange);
    }
  }

  /**
   * Derives the id from the key and the reserved record, in which the client's own id is replaced.
   * A repetition thus makes no second record, and a key that is reused after its expiry does not
   * give the id to another resource.
   */
  private void createKeyedResource(byte[] body, FhirWrite reserved, Exchange exchange) {
    String derivedId = deriveId(NO_ID, resourceId.getBytes(UTF_8), reserved.undatedRecord());
    // The scope omits the type, so that a create of another type conflicts too.
    reserveIdempotencyKey(
        (target.idPrefix() + resourceId).getBytes(UTF_8),
        reserved.record(),
        exchange,
        () -> {
          resourceId = derivedId;
          if (tryUpdateId()) {
            storeResource(body, exchange);
          } else {
            exchange.sendReply(Reply.ofProblem(Problem.FORBIDDEN));
          }
        });
  }

  private void storeResource(byte[] body, Exchange exchange) {
    parseWrite(body, exchange, write -> super.executeRequest(write.record(), exchange));
  }

  private void parseWrite(byte[] body, Exchange exchange, Consumer<FhirWrite> action) {
    parseRequest(
        body,
        exchange,
        bytes -> FhirWrite.parseBody(head, target, resourceId, bytes),
        write -> {
          setFingerprintBody(write.undatedRecord());
          writtenRecord = write.record();
          action.accept(write);
        });
  }

  /** Takes the time of a repeated write from the version that its first attempt stored. */
  @Override
  void sendOutcome(Outcome outcome, Exchange exchange) {
    if (selection != null && outcome instanceof Outcome.PreconditionFailed) {
      recordReply(Reply.ofProblem(Problem.PRECONDITION_FAILED));
      selection.onChanged().run();
      return;
    }
    if (!(outcome instanceof Outcome.Stored stored
        && stored.effect() != null
        && stored.effect().repeated())) {
      super.sendOutcome(outcome, exchange);
      return;
    }
    fetchVersion(
        stored.version(),
        fetched -> {
          if (fetched instanceof Outcome.Found found) {
            writtenRecord = found.body();
          } else {
            isWriteTimeUnknown = true;
          }
          super.sendOutcome(outcome, exchange);
        });
  }

  /** Answers a conditional create with the {@code resource} that makes it unnecessary. */
  void sendExistingResource(Outcome.Found resource, Exchange exchange) {
    writtenRecord = resource.body();
    exchange.sendReply(Reply.ofVersion(200, resource.version()));
  }

  @Override
  int countConvertedBytes(Reply reply) {
    return reply.version() == 0 ? 0 : reply.body().length + writtenRecord.length;
  }

  @Override
  Reply convertReply(Reply reply) {
    byte[] record = writtenRecord;
    writtenRecord = Reply.NO_BODY;
    if (head.isRead()) {
      return FhirOutcomes.convertProblem(convertRead(reply));
    }
    return head.allowsBody() && reply.version() != 0
        ? convertWrite(reply, record)
        : FhirOutcomes.convertProblem(reply);
  }

  private Reply convertWrite(Reply reply, byte[] record) {
    FhirResource written = FhirResource.parseRecord(record);
    if (written == null) {
      // Only a conditional create's match, which /v1/records/ stored, can be invalid.
      return reply;
    }
    if (isWriteTimeUnknown) {
      written = Objects.requireNonNull(FhirResource.parseBody(written.encodeWithoutLastUpdated()));
    }
    lastModified = written.parseLastUpdated();
    return switch (FhirReturnPreference.parseHeader(
        head.checkedHeaders.getOrDefault(CheckedHeader.PREFER, ""))) {
      case REPRESENTATION ->
          reply.withContent(
              FhirResource.MEDIA_TYPE, written.encodeWith(resourceId, reply.version()));
      case OPERATION_OUTCOME -> reply.withContent(FhirResource.MEDIA_TYPE, FhirOutcomes.STORED);
      case MINIMAL -> reply;
    };
  }

  private Reply convertRead(Reply reply) {
    boolean isAbsent = reply.problem() == Problem.RECORD_NOT_FOUND;
    if (isAbsent && !FhirNames.isResourceType(target.type())) {
      return UNKNOWN_TYPE;
    }
    if (reply.version() != 0
        && target.version() != null
        && !target.version().equals(formatVersion(reply))) {
      return Reply.ofProblem(Problem.VERSION_NOT_KEPT);
    }
    FhirResource resource = reply.status() == 200 ? FhirResource.parseRecord(reply.body()) : null;
    if (resource == null) {
      return reply;
    }
    lastModified = resource.parseLastUpdated();
    if (resource.getType().equals(FhirBinary.TYPE)
        && !FhirTarget.hasFormatParameter(head)
        && FhirBinary.prefersContent(head.accept)) {
      FhirBinary.Content content = FhirBinary.decodeContent(reply.body());
      if (content == null) {
        return INVALID_BINARY;
      }
      securityContext = content.securityContext();
      return reply.withContent(content.contentType(), content.data());
    }
    String storedType = String.valueOf(reply.contentType());
    return reply.withContent(
        storedType.contains("json") ? storedType : FhirResource.MEDIA_TYPE,
        resource.encodeWith(resourceId, reply.version()));
  }

  private static String formatVersion(Reply reply) {
    return HexFormat.of().toHexDigits(reply.version());
  }

  @Override
  void addHeaders(Reply reply, BiConsumer<AsciiString, CharSequence> headers) {
    super.addHeaders(
        reply,
        (name, value) ->
            headers.accept(name, name.equals(HttpHeaderNames.ETAG) ? WEAK_PREFIX + value : value));
    if (reply.version() == 0) {
      return;
    }
    if (head.allowsBody()) {
      headers.accept(
          HttpHeaderNames.LOCATION,
          FhirTarget.formatBaseUrl(head)
              + "/"
              + formatRecordId()
              + "/_history/"
              + formatVersion(reply));
    }
    if (lastModified != null) {
      headers.accept(HttpHeaderNames.LAST_MODIFIED, DateFormatter.format(Date.from(lastModified)));
    }
    if (securityContext != null) {
      headers.accept(SECURITY_CONTEXT_HEADER, securityContext);
    }
  }
}
