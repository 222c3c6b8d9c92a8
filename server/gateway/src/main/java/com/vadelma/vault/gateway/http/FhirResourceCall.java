package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.crypto.MediaType;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;

/** A FHIR read, create, update or delete, which is a request for the record {@code Type/id}. */
final class FhirResourceCall extends RecordCall {
  private static final String WEAK_PREFIX = "W/";
  private static final MediaType STORED_TYPE = MediaType.fromText(FhirResource.MEDIA_TYPE);
  private static final Reply OLD_VERSION =
      Reply.ofProblem(
          Problem.RECORD_NOT_FOUND,
          "Only the current version is kept. Read the resource without _history.");

  private final FhirTarget target;
  private volatile String resourceId;

  /** The resource of a write whose response must contain it. */
  private volatile byte[] representation = Reply.NO_BODY;

  FhirResourceCall(LoopContext context, RequestHead head, FhirTarget target) {
    super(context, head, selectRecordMethod(head.method, target));
    this.target = target;
    resourceId = target.id() == null ? generateId() : target.id();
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
    if (target.id() == null) {
      // A key that is reused after it has expired must not replace the earlier resource.
      head.ifNoneMatch = "*";
    }
    super.admitRequest();
    FhirTarget.checkQuery(head);
  }

  private String formatRecordId() {
    return target.idPrefix() + target.type() + "/" + resourceId;
  }

  @Override
  byte[] decodeId() {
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
      parseRequest(
          body,
          exchange,
          this::encodeRecord,
          record ->
              reserveIdempotencyKey(
                  record, exchange, () -> createKeyedResource(body, record, exchange)));
    } else {
      storeResource(body, exchange);
    }
  }

  /**
   * Derives the id from the key and the reserved record, in which the client's own id is replaced.
   * A repetition thus makes no second record, and a key that is reused after its expiry does not
   * give the id to another resource.
   */
  private void createKeyedResource(byte[] body, byte[] reservedRecord, Exchange exchange) {
    resourceId = deriveId(NO_ID, resourceId.getBytes(UTF_8), reservedRecord);
    if (tryUpdateId()) {
      storeResource(body, exchange);
    } else {
      exchange.sendReply(Reply.ofProblem(Problem.FORBIDDEN));
    }
  }

  private void storeResource(byte[] body, Exchange exchange) {
    parseRequest(
        body, exchange, this::encodeRecord, record -> super.executeRequest(record, exchange));
  }

  private byte[] encodeRecord(byte[] requestBody) {
    byte[] body = requestBody;
    if (target.type().equals(FhirBinary.TYPE) && FhirBinary.isContentType(head.contentType)) {
      body = FhirBinary.encodeResource(resourceId, Objects.requireNonNull(head.contentType), body);
    }
    FhirResource resource = FhirResource.parseBody(body);
    if (resource == null) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The body is not a FHIR resource in JSON and UTF-8, without a byte order mark or repeated keys, and with at most %d distinct keys of %d bytes. XML is not supported. Send application/fhir+json."
              .formatted(FhirResource.MAX_DISTINCT_KEYS, ClientJson.MAX_KEY_BYTES));
    }
    if (!resource.getType().equals(target.type())
        || (target.id() != null && !resourceId.equals(resource.getId()))) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The resourceType or id of the body differs from the URL's. Make them equal.");
    }

    if (head.checkedHeaders
        .getOrDefault(CheckedHeader.PREFER, "")
        .contains("return=representation")) {
      representation = body;
    }
    return target.id() == null ? resource.encodeWith(resourceId, 0) : body;
  }

  /** Leaves room for the id that a create adds. */
  @Override
  int getMaxBodyBytes() {
    return super.getMaxBodyBytes() - (target.id() == null ? 64 : 0);
  }

  @Override
  int countConvertedBytes(Reply reply) {
    return reply.version() == 0 ? 0 : reply.body().length + representation.length;
  }

  @Override
  Reply convertReply(Reply reply) {
    if (reply.version() != 0
        && target.version() != null
        && !target.version().equals(formatVersion(reply))) {
      return FhirOutcomes.convertProblem(OLD_VERSION);
    }
    byte[] record = representation;
    representation = Reply.NO_BODY;
    if (record.length > 0 && reply.version() != 0) {
      FhirResource written = Objects.requireNonNull(FhirResource.parseBody(record));
      return reply.withContent(
          FhirResource.MEDIA_TYPE, written.encodeWith(resourceId, reply.version()));
    }
    if (reply.status() != 200 || !head.isRead()) {
      return FhirOutcomes.convertProblem(reply);
    }
    FhirResource resource = FhirResource.parseRecord(reply.body());
    if (resource == null) {
      return reply;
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
    if (head.allowsBody() && reply.version() != 0) {
      headers.accept(
          HttpHeaderNames.LOCATION,
          FhirTarget.BASE_PATH + "/" + formatRecordId() + "/_history/" + formatVersion(reply));
    }
  }
}
