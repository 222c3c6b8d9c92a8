package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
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

  private final long startNanos = System.nanoTime();
  private @Nullable Caller admittedCaller;

  SearchCall(LoopContext context, RequestHead head) {
    super(context, head);
  }

  @Override
  final boolean isReadOnly() {
    return true;
  }

  @Override
  void admitRequest() {
    checkAvailability();
    admittedCaller = authenticateCaller();
    checkRight(admittedCaller, Right.READ);
  }

  /**
   * Gives {@code onPage}, which must answer the request, the records and the next cursor. Answers
   * the request itself if the query is refused.
   *
   * @param limit 1 to {@link PageQuery#MAX_LIMIT}
   * @param filter gets only records that have the key and that the caller may read
   */
  final void runQuery(
      String indexKey,
      int limit,
      @Nullable String cursor,
      Predicate<Outcome.Found> filter,
      Exchange exchange,
      BiConsumer<List<Outcome.Found>, @Nullable String> onPage) {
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
            hasher.hashKey(indexKey),
            caller.listReadableScopes(hasher),
            Posting.readFrom(ByteBuffer.wrap(position)),
            limit);
    var receiver = new PageReceiver(indexKey, caller, filter, exchange, onPage);
    new PageQuery(new RoutedCluster(), indexKey, request, receiver).start();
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
    private final Predicate<Outcome.Found> filter;
    private final Exchange exchange;
    private final BiConsumer<List<Outcome.Found>, @Nullable String> onPage;
    private final List<Outcome.Found> records = new ArrayList<>();

    PageReceiver(
        String indexKey,
        Caller caller,
        Predicate<Outcome.Found> filter,
        Exchange exchange,
        BiConsumer<List<Outcome.Found>, @Nullable String> onPage) {
      this.indexKey = indexKey;
      this.caller = caller;
      this.filter = filter;
      this.exchange = exchange;
      this.onPage = onPage;
    }

    @Override
    public boolean isMatch(Outcome.Found record) {
      return caller.mayUseId(RecordAccess.READ, record.id()) && filter.test(record);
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
      return System.nanoTime() - startNanos > MAX_PAGE_NANOS;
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
