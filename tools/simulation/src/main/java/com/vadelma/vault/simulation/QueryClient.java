package com.vadelma.vault.simulation;

import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PageQuery;
import com.vadelma.vault.shard.api.PostingCollector;
import com.vadelma.vault.shard.api.PostingListing;
import com.vadelma.vault.shard.api.RecordLocator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs queries as a gateway does, in small pages, and repeats a page that fails. */
final class QueryClient implements PageQuery.Cluster {
  private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MAX_PAGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_LIMIT = 64;

  private final ShardCluster<?> root;
  private final List<? extends ShardCluster<?>> shards;
  private final BiConsumer<Operation, Consumer<Outcome>> router;
  private final QueryChecker checker;
  private final RecordLocator locator;
  private final IndexHasher hasher;

  /** Queries of an earlier generation send no more pages. */
  private int generation;

  private int completedCount;

  /** {@code shards} is indexed by shard number, and only the first is settled. */
  QueryClient(
      List<? extends ShardCluster<?>> shards,
      BiConsumer<Operation, Consumer<Outcome>> router,
      QueryChecker checker) {
    this.shards = shards;
    this.router = router;
    this.checker = checker;
    root = shards.getFirst();
    locator = new RecordLocator(root.getKeyring());
    hasher = new IndexHasher(root.getKeyring());
  }

  /** Runs one query after another, until {@link #stopQueries}. */
  void startQueries() {
    generation++;
    startQuery();
  }

  void stopQueries() {
    generation++;
  }

  int getCompletedCount() {
    return completedCount;
  }

  private void startQuery() {
    new Page(checker.new Query(checker.drawKey(root.random)), Posting.START).sendRequest();
  }

  @Override
  public void listPostings(PostingRequest request, Consumer<PostingListing> callback) {
    PostingCollector.collectPostings(this::listShards, 1, request, callback);
  }

  private void listShards(
      List<Integer> numbers, PostingRequest request, Consumer<PostingListing> callback) {
    var listings = new ArrayList<PostingListing>();
    for (int number : numbers) {
      shards
          .get(number)
          .drawLeader()
          .listPostings(
              request,
              listing -> {
                listings.add(listing);
                if (listings.size() == numbers.size()) {
                  callback.accept(PostingListing.mergeListings(listings, request.limit()));
                }
              });
    }
  }

  @Override
  public void fetchRecord(Operation.Fetch fetch, Consumer<Outcome> callback) {
    router.accept(fetch, callback);
  }

  @Override
  public int getShardCount() {
    return shards.size();
  }

  /** One attempt to get a page. */
  private final class Page implements PageQuery.Receiver {
    private final QueryChecker.Query query;
    private final Posting after;
    private final int startGeneration = generation;
    private final List<Outcome.Found> records = new ArrayList<>();
    private boolean hasEnded;

    Page(QueryChecker.Query query, Posting after) {
      this.query = query;
      this.after = after;
    }

    void sendRequest() {
      var request =
          new PostingRequest(
              hasher.hashKey(query.key),
              List.of(PostingRequest.ScopeRange.ALL),
              after,
              root.random.nextInt(1, 2 + root.random.nextInt(MAX_LIMIT)));
      root.events.schedule(PAGE_TIMEOUT_NANOS, this::repeatPage);
      new PageQuery(QueryClient.this, List.of(query.key), request, this).start();
    }

    @Override
    public boolean tryAddRecord(Outcome.Found record) {
      return records.add(record);
    }

    @Override
    public void onFinished(@Nullable Posting next) {
      if (hasEnded) {
        return;
      }
      records.forEach(query::checkRecord);
      if (next == null) {
        query.checkCompleteness().forEach(this::checkOmittedRecord);
        completedCount++;
        continueWith(QueryClient.this::startQuery);
      } else {
        continueWith(() -> new Page(query, next).sendRequest());
      }
    }

    private void checkOmittedRecord(String id) {
      RecordTag tag = locator.computeTag(id.getBytes(StandardCharsets.UTF_8));
      fetchRecord(
          new Operation.Fetch(tag, Precondition.NONE, true),
          outcome -> {
            if (outcome instanceof Outcome.Metadata metadata) {
              query.checkLaterVersion(id, metadata.version());
            }
          });
    }

    @Override
    public void onRefused(Outcome.RefusalCause cause) {
      repeatPage();
    }

    private void repeatPage() {
      if (!hasEnded) {
        continueWith(() -> new Page(query, after).sendRequest());
      }
    }

    private void continueWith(Runnable action) {
      hasEnded = true;
      root.events.schedule(
          root.random.nextLong(MAX_PAGE_DELAY_NANOS),
          () -> {
            if (generation == startGeneration) {
              action.run();
            }
          });
    }
  }
}
