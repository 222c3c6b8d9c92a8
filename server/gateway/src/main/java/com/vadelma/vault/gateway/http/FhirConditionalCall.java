package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.fhir.ResourceIndex;
import com.vadelma.vault.fhir.ResourceSearch;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Outcome;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A conditional create, update or delete by one identifier. It searches, and then writes one record
 * with a precondition: a match must still have its version, and a new resource must be the first
 * under the id that derives from the identifier. So concurrent requests for one identifier meet at
 * one record, and those that lose search again.
 */
final class FhirConditionalCall extends SearchCall {
  private static final Reply INVALID_CONDITION =
      Reply.ofProblem(
          Problem.UNSUPPORTED_INTERACTION,
          "The condition must be exactly identifier=system|value, since no other excludes"
              + " concurrent duplicates. Correct it, or search and then write with If-Match.");
  private static final Reply SEVERAL_MATCHES =
      Reply.ofProblem(
          Problem.PRECONDITION_FAILED,
          "Several resources have this identifier. Search for them, and write by id.");
  private static final Reply ID_IN_USE =
      Reply.ofProblem(
          Problem.CONFLICT,
          "No resource has this identifier, but one that had it still exists or is referenced."
              + " Create the resource without the condition.");

  /** {@code newId} is that of a resource that the request creates. */
  private record Condition(ResourceSearch search, String newId) {}

  /** {@code id} is the one in the body of an update. */
  private record Body(byte[] bytes, @Nullable String id, boolean matchesCondition) {}

  private final FhirTarget target;
  private @Nullable Condition condition;

  /** Gives the reply its FHIR form. Null while no resource is selected. */
  private volatile @Nullable FhirResourceCall resourceCall;

  private boolean isWriting;

  /** Whether the last attempt found the id of a new resource in use. */
  private boolean isNewIdInUse;

  FhirConditionalCall(LoopContext context, RequestHead head, FhirTarget target) {
    super(context, head);
    this.target = target;
  }

  /** Returns whether a request for a type, without an id, is a conditional write. */
  static boolean isConditional(RequestHead head) {
    return head.method.equals("POST")
        ? head.checkedHeaders.containsKey(CheckedHeader.IF_NONE_EXIST)
        : Set.of("PUT", "DELETE").contains(head.method) && !head.getQuery().isEmpty();
  }

  @Override
  boolean isReadOnly() {
    return false;
  }

  @Override
  RecordAccess getRequiredAccess() {
    return RecordAccess.SEARCH;
  }

  @Override
  List<ScopeRange> listScopes() {
    return List.of(context.getIndexHasher().computePrefixRange(target.encodeTypePrefix()));
  }

  @Override
  void admitRequest() {
    super.admitRequest();
    checkTypeAccess(target);
    RecordAccess access =
        switch (head.method) {
          case "POST" -> RecordAccess.CREATE;
          case "PUT" -> RecordAccess.UPDATE;
          default -> RecordAccess.DELETE;
        };
    checkRight(getCaller(), access.getRight());
    if (!getCaller().mayUseId(access, target.encodeTypePrefix())) {
      throw new ProblemException(Problem.FORBIDDEN);
    }
    refuseRecordHeaders();
    head.isConditionalCreate = access == RecordAccess.CREATE;
    condition = parseCondition(head.isConditionalCreate ? readHeaderQuery() : head.getQuery());
  }

  /** Some clients send the URL of the search, and others only its query. */
  private String readHeaderQuery() {
    FhirTarget.checkQuery(head);
    return head.checkedHeaders
        .getOrDefault(CheckedHeader.IF_NONE_EXIST, "")
        .replaceFirst("^(?:(?:[^?=]*/)?" + target.type() + ")?\\?", "");
  }

  private Condition parseCondition(String text) {
    FhirQuery query = FhirQuery.parseText(text);
    List<Map.Entry<String, String>> parameters = query.parameters();
    List<String> identifier =
        parameters.size() == 1 && parameters.getFirst().getKey().equals("identifier")
            ? ResourceSearch.parseIdentifier(parameters.getFirst().getValue())
            : null;
    if (identifier == null || query.cursor() != null) {
      throw new ProblemException(INVALID_CONDITION);
    }
    ByteBuffer hash =
        context
            .getIdempotencyHash()
            .computeHash(
                NO_ID,
                target.encodeTypePrefix(),
                identifier.getFirst().getBytes(UTF_8),
                identifier.getLast().getBytes(UTF_8));
    try {
      return new Condition(
          new ResourceSearch(target.idPrefix(), target.type(), Set.of(), parameters),
          new UUID(hash.getLong(), hash.getLong()).toString());
    } catch (UnsupportedOperationException e) {
      throw new ProblemException(Problem.UNSUPPORTED_INTERACTION, String.valueOf(e.getMessage()));
    }
  }

  private Condition getCondition() {
    return Objects.requireNonNull(condition);
  }

  @Override
  void executeRequest(byte[] bytes, Exchange exchange) {
    parseRequest(bytes, exchange, this::parseBody, body -> startAttempt(body, exchange));
  }

  private Body parseBody(byte[] bytes) {
    if (!head.allowsBody()) {
      return new Body(bytes, null, false);
    }
    var id = new ResourceId(target.idPrefix(), target.type(), getCondition().newId());
    FhirWrite write = FhirWrite.parseBody(head, target, id.id(), bytes);
    FhirResource resource = head.isConditionalCreate ? null : FhirResource.parseBody(bytes);
    return new Body(
        bytes,
        resource == null ? null : resource.getId(),
        getCondition().search().matchesResource(id, write.record()));
  }

  private void startAttempt(Body body, Exchange exchange) {
    resourceCall = null;
    isWriting = false;
    searchPage(null, new ArrayList<>(), body, exchange);
  }

  private void searchPage(
      @Nullable String cursor, List<Outcome.Found> matches, Body body, Exchange exchange) {
    runQuery(
        getCondition().search().getIndexKeys(),
        2,
        cursor,
        createFilter(this::isMatch, exchange),
        exchange,
        (records, next) -> {
          matches.addAll(records);
          if (matches.size() > 1) {
            exchange.sendReply(SEVERAL_MATCHES);
          } else if (isPageOverdue()) {
            exchange.sendReply(Reply.ofProblem(Problem.OVERLOADED));
          } else if (next != null) {
            searchPage(next, matches, body, exchange);
          } else if (matches.isEmpty()) {
            handleAbsence(body, exchange);
          } else {
            handleMatch(matches.getFirst(), body, exchange);
          }
        });
  }

  private boolean isMatch(Outcome.Found record) {
    ResourceId id = ResourceId.parseRecordId(record.id());
    return id != null && getCondition().search().matchesResource(id, record.body());
  }

  private void handleMatch(Outcome.Found match, Body body, Exchange exchange) {
    isNewIdInUse = false;
    String id = Objects.requireNonNull(ResourceId.parseRecordId(match.id())).id();
    if (head.isConditionalCreate) {
      selectResource(id, body, exchange).sendExistingResource(match, exchange);
    } else if (body.id() != null && !body.id().equals(id)) {
      refuseBody("The id of the body differs from that of the match. Remove it.", exchange);
    } else {
      head.ifMatch = EntityTags.formatTag(match.version());
      head.ifNoneMatch = null;
      writeResource(id, body, exchange);
    }
  }

  private void handleAbsence(Body body, Exchange exchange) {
    if (!head.allowsBody()) {
      awaitBackups(exchange, () -> exchange.sendReply(Reply.NO_CONTENT));
    } else if (!body.matchesCondition() || body.id() != null) {
      refuseBody(
          "No resource matches, and a new one must have the condition's identifier. The body of an"
              + " update must also have no id. Correct it.",
          exchange);
    } else if (isNewIdInUse) {
      exchange.sendReply(ID_IN_USE);
    } else {
      isNewIdInUse = true;
      createResource(body, exchange);
    }
  }

  /** A new patient must not inherit what a deleted one of the same id has left. */
  private void createResource(Body body, Exchange exchange) {
    String id = getCondition().newId();
    IndexHasher hasher = context.getIndexHasher();
    var referrers =
        new PostingRequest(
            hasher.hashKey(ResourceIndex.formatReferenceKey(target.idPrefix(), id)),
            List.of(ScopeRange.ALL),
            Posting.START,
            1);
    listPostings(
        referrers,
        exchange,
        postings -> {
          if (postings.isEmpty()) {
            head.ifMatch = null;
            head.ifNoneMatch = "*";
            writeResource(id, body, exchange);
          } else {
            startAttempt(body, exchange);
          }
        });
  }

  private static void refuseBody(String detail, Exchange exchange) {
    exchange.sendReply(Reply.ofProblem(Problem.INVALID_ARGUMENT, detail));
  }

  private FhirResourceCall selectResource(String id, Body body, Exchange exchange) {
    var selection = new FhirResourceCall.Selection(id, () -> startAttempt(body, exchange));
    var call = new FhirResourceCall(context, head, target, selection);
    resourceCall = call;
    return call;
  }

  private void writeResource(String id, Body body, Exchange exchange) {
    FhirResourceCall call = selectResource(id, body, exchange);
    isWriting = true;
    try {
      call.admitRequest();
    } catch (ProblemException e) {
      exchange.sendReply(e.getReply());
      return;
    }
    call.executeRequest(body.bytes(), exchange);
  }

  @Override
  int countConvertedBytes(Reply reply) {
    FhirResourceCall call = resourceCall;
    return call == null ? 0 : call.countConvertedBytes(reply);
  }

  @Override
  Reply convertReply(Reply reply) {
    FhirResourceCall call = resourceCall;
    return call == null ? FhirOutcomes.convertProblem(reply) : call.convertReply(reply);
  }

  @Override
  void addHeaders(Reply reply, BiConsumer<AsciiString, CharSequence> headers) {
    FhirResourceCall call = resourceCall;
    if (call == null) {
      super.addHeaders(reply, headers);
    } else {
      call.addHeaders(reply, headers);
    }
  }

  @Override
  void recordReply(Reply reply) {
    if (isWriting) {
      Objects.requireNonNull(resourceCall).recordReply(reply);
    } else {
      super.recordReply(reply);
    }
  }
}
