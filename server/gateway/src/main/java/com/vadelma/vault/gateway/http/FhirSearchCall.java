package com.vadelma.vault.gateway.http;

import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.fhir.ResourceSearch;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PageQuery;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search for resources of one type: {@code GET Type?...} or {@code POST Type/_search}. */
final class FhirSearchCall extends FhirPageCall {
  private record Request(FhirQuery query, ResourceSearch search) {}

  FhirSearchCall(LoopContext context, RequestHead head, FhirTarget target) {
    super(context, head, target);
  }

  @Override
  String getSubpath() {
    return target.type();
  }

  @Override
  void admitRequest() {
    super.admitRequest();
    checkTypeAccess(target);
  }

  /** Resources of other types are not fetched. */
  @Override
  List<ScopeRange> listScopes() {
    return List.of(context.getIndexHasher().computePrefixRange(target.encodeTypePrefix()));
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    parseRequest(body, exchange, this::parseSearch, request -> runSearch(request, exchange));
  }

  private Request parseSearch(byte[] form) {
    FhirQuery query = FhirQuery.parseQuery(head, form);
    try {
      return new Request(
          query,
          new ResourceSearch(
              target.idPrefix(),
              target.type(),
              target.listHospitalUrls(context, head),
              query.parameters()));
    } catch (IllegalArgumentException e) {
      throw FhirQuery.createFailure(String.valueOf(e.getMessage()));
    } catch (UnsupportedOperationException e) {
      throw new ProblemException(Problem.UNSUPPORTED_INTERACTION, String.valueOf(e.getMessage()));
    }
  }

  private void runSearch(Request request, Exchange exchange) {
    List<String> ids = request.search().getIds();
    FhirQuery query = request.query();
    if (ids == null) {
      runQuery(
          request.search().getIndexKeys(),
          query.count(),
          query.cursor(),
          createFilter(record -> isMatch(request, record), exchange),
          exchange,
          (records, next) -> sendPage(query, records, next, exchange));
    } else if (query.cursor() == null || ids.contains(query.cursor())) {
      int startIndex = query.cursor() == null ? 0 : ids.indexOf(query.cursor());
      new IdPage(request, ids, exchange).fetchRecord(startIndex);
    } else {
      exchange.sendReply(
          Reply.ofProblem(
              Problem.INVALID_ARGUMENT,
              "_cursor is not from this search. Start again without it."));
    }
  }

  private static boolean isMatch(Request request, Outcome.Found record) {
    ResourceId id = ResourceId.parseRecordId(record.id());
    return id != null && request.search().matchesResource(id, record.body());
  }

  /** A page of a search by {@code _id}, which needs no index. Its cursor is the next id. */
  private final class IdPage {
    private final Request request;
    private final List<String> ids;
    private final Exchange exchange;
    private final List<Outcome.Found> records = new ArrayList<>();
    private int bodyBytes;

    IdPage(Request request, List<String> ids, Exchange exchange) {
      this.request = request;
      this.ids = ids;
      this.exchange = exchange;
    }

    void fetchRecord(int index) {
      if (index == ids.size()) {
        finishPage(null);
        return;
      }
      byte[] id = new ResourceId(target.idPrefix(), target.type(), ids.get(index)).encodeRecordId();
      routeOperation(
          new Operation.Fetch(context.getLocator().computeTag(id), Precondition.NONE, false),
          outcome -> handleOutcome(index, outcome));
    }

    private void handleOutcome(int index, Outcome outcome) {
      if (outcome instanceof Outcome.Refused(var cause)) {
        exchange.sendReply(Reply.ofProblem(Problem.fromRefusal(cause)));
      } else if (outcome instanceof Outcome.Found record) {
        createFilter(found -> isMatch(request, found), exchange)
            .filterRecord(record, isMatch -> continuePage(index, isMatch ? record : null));
      } else {
        continuePage(index, null);
      }
    }

    private void continuePage(int index, Outcome.@Nullable Found record) {
      if (record != null) {
        if (!exchange.tryReserveMore(
            BatchCall.RESULT_OVERHEAD_BYTES + BatchReply.computeEncodedBytes(record))) {
          exchange.sendReply(Reply.ofProblem(Problem.OVERLOADED));
          return;
        }
        records.add(record);
        bodyBytes += record.body().length;
      }
      if (index + 1 < ids.size() && !tryExtendPage()) {
        finishPage(ids.get(index + 1));
      } else {
        fetchRecord(index + 1);
      }
    }

    /** The admission of the request has counted its first fetch. */
    private boolean tryExtendPage() {
      return records.size() < request.query().count()
          && bodyBytes < PageQuery.FULL_PAGE_BYTES
          && !isPageOverdue()
          && getCaller().tryCountRequest();
    }

    private void finishPage(@Nullable String next) {
      exchange.runIfPermitted(
          () -> {
            for (Outcome.Found record : records) {
              appendAuditEvent(Action.FETCH, record.id(), Reply.ofVersion(200, record.version()));
            }
            sendPage(request.query(), records, next, exchange);
          });
    }
  }
}
