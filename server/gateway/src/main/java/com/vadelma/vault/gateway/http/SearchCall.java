package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.routing.PostingRouter;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PageQuery;
import com.vadelma.vault.shard.api.PostingListing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A request for one page of the records with an index key. Each returned record is authorized,
 * counted against the rate limit and audited like a fetch. No other record is.
 */
abstract class SearchCall extends ApiCall {
  /** Leaves time for one slow fetch, since clients time out after 10 s. */
  private static final long MAX_PAGE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Calls {@code callback} on the event loop, or answers the request instead. */
  interface Filter {
    void filterRecord(Outcome.Found record, Consumer<Boolean> callback);
  }

  private final long startNanos = System.nanoTime();
  private long pageStartNanos = startNanos;
  private @Nullable Caller admittedCaller;

  SearchCall(LoopContext context, RequestHead head) {
    super(context, head);
  }

  @Override
  boolean isReadOnly() {
    return true;
  }

  @Override
  void admitRequest() {
    checkAvailability();
    admittedCaller = authenticateCaller();
    checkRight(admittedCaller, Right.READ);
  }

  final Caller getCaller() {
    return Objects.requireNonNull(admittedCaller);
  }

  /** Returns the access that the caller needs to each returned record. */
  RecordAccess getRequiredAccess() {
    return RecordAccess.READ;
  }

  /** Returns ranges that have the scopes of all records that the request may return. */
  List<ScopeRange> listScopes() {
    return getCaller().listReadableScopes(context.getIndexHasher());
  }

  /** Throws {@link ProblemException} unless the caller may search all of the target's type. */
  final void checkTypeAccess(FhirTarget target) {
    if (!FhirNames.isResourceType(target.type())) {
      throw new ProblemException(FhirResourceCall.UNKNOWN_TYPE);
    }
    // A caller with only some ids of the type would take a partial result for the whole.
    if (!getCaller().mayUseId(RecordAccess.SEARCH, target.encodeTypePrefix())) {
      throw new ProblemException(
          Problem.FORBIDDEN,
          "A search needs access to all resources of its type under the base URL, which a JWT gets"
              + " from the permission s. Ask an administrator for it.");
    }
  }

  final boolean isPageOverdue() {
    return System.nanoTime() - pageStartNanos > MAX_PAGE_NANOS;
  }

  final void resetPageDeadline() {
    pageStartNanos = System.nanoTime();
  }

  /** Returns a filter that applies {@code predicate}, off the event loop if a record is large. */
  final Filter createFilter(Predicate<Outcome.Found> predicate, Exchange exchange) {
    return (record, callback) ->
        context
            .getBodyParser()
            .parseBody(
                record.body().length, () -> predicate.test(record), callback, exchange::sendReply);
  }

  /** Gives {@code action} the postings of all shards, or answers the request with their refusal. */
  final void listPostings(
      PostingRequest request, Exchange exchange, Consumer<List<Posting>> action) {
    new RoutedCluster()
        .listPostings(
            request,
            listing -> {
              if (listing.refusal() == null) {
                exchange.runIfPermitted(() -> action.accept(listing.postings()));
              } else {
                exchange.sendReply(Reply.ofProblem(Problem.fromRefusal(listing.refusal())));
              }
            });
  }

  /**
   * Runs {@code action} once no recovery can undo a write that a shard has applied so far. A query
   * may have found nothing because of a delete whose backup is still missing.
   */
  final void awaitBackups(Exchange exchange, Runnable action) {
    listPostings(
        new PostingRequest(List.of(), List.of(), Posting.START, 1, true),
        exchange,
        _ -> action.run());
  }

  /**
   * Gives {@code onPage}, which must answer the request, the records and the next cursor. Answers
   * the request itself if the query is refused.
   *
   * @param indexKeys a record needs one of them. The cursor is bound to the first.
   * @param limit 1 to {@link PageQuery#MAX_LIMIT}
   * @param filter gets only records that have a key and that the caller may read
   */
  final void runQuery(
      List<String> indexKeys,
      int limit,
      @Nullable String cursor,
      Filter filter,
      Exchange exchange,
      BiConsumer<List<Outcome.Found>, @Nullable String> onPage) {
    String indexKey = indexKeys.getFirst();
    byte[] position =
        cursor == null
            ? Posting.START.toBytes()
            : context.getCursorCipher().openCursor(indexKey, cursor);
    if (position == null) {
      exchange.sendReply(
          Reply.ofProblem(
              Problem.INVALID_ARGUMENT,
              "The cursor is not from a query for this index key. Start again without it."));
      return;
    }
    Caller caller = Objects.requireNonNull(admittedCaller);
    IndexHasher hasher = context.getIndexHasher();
    var request =
        new PostingRequest(
            indexKeys.stream().map(hasher::hashKey).toList(),
            listScopes(),
            Posting.readFrom(ByteBuffer.wrap(position)),
            limit,
            false);
    var receiver = new PageReceiver(indexKey, caller, filter, exchange, onPage);
    new PageQuery(new RoutedCluster(), indexKeys, request, receiver).start();
  }

  @Override
  void recordReply(Reply reply) {
    appendAuditEvent(Action.QUERY, NO_ID, reply);
    context.getEnvironment().metrics().recordQuery(reply.problem(), System.nanoTime() - startNanos);
  }

  private final class RoutedCluster implements PageQuery.Cluster {
    @Override
    public void listPostings(PostingRequest request, Consumer<PostingListing> callback) {
      new PostingRouter(context.getRouter()).listPostings(request, callback);
    }

    @Override
    public void fetchRecord(Operation.Fetch fetch, Consumer<Outcome> callback) {
      routeOperation(fetch, callback);
    }

    @Override
    public int getShardCount() {
      return context.getRouter().getLeaders().size();
    }
  }

  private final class PageReceiver implements PageQuery.Receiver {
    private final String indexKey;
    private final Caller caller;
    private final Filter filter;
    private final Exchange exchange;
    private final BiConsumer<List<Outcome.Found>, @Nullable String> onPage;
    private final List<Outcome.Found> records = new ArrayList<>();

    PageReceiver(
        String indexKey,
        Caller caller,
        Filter filter,
        Exchange exchange,
        BiConsumer<List<Outcome.Found>, @Nullable String> onPage) {
      this.indexKey = indexKey;
      this.caller = caller;
      this.filter = filter;
      this.exchange = exchange;
      this.onPage = onPage;
    }

    @Override
    public void filterRecord(Outcome.Found record, Consumer<Boolean> callback) {
      if (caller.mayUseId(getRequiredAccess(), record.id())) {
        filter.filterRecord(record, callback);
      } else {
        callback.accept(false);
      }
    }

    @Override
    public boolean tryAddRecord(Outcome.Found record) {
      // The admission of the request has counted its first record.
      return exchange.tryReserveMore(
              BatchCall.RESULT_OVERHEAD_BYTES + BatchReply.computeEncodedBytes(record))
          && (records.isEmpty() || caller.tryCountRequest())
          && records.add(record);
    }

    @Override
    public boolean isOverdue() {
      return isPageOverdue();
    }

    @Override
    public void onFinished(@Nullable Posting next) {
      exchange.runIfPermitted(
          () -> {
            for (Outcome.Found record : records) {
              appendAuditEvent(Action.FETCH, record.id(), Reply.ofVersion(200, record.version()));
            }
            onPage.accept(
                records,
                next == null
                    ? null
                    : context.getCursorCipher().sealCursor(indexKey, next.toBytes()));
          });
    }

    @Override
    public void onRefused(Outcome.RefusalCause cause) {
      exchange.sendReply(Reply.ofProblem(Problem.fromRefusal(cause)));
    }
  }
}
