package com.vadelma.vault.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PageQuery;
import com.vadelma.vault.shard.api.PostingCollector;
import com.vadelma.vault.shard.api.PostingListing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs queries on the shards of a {@link SplitFixture}, as a gateway that knows of no split. */
final class SplitQueries {
  private final SplitFixture fixture;

  SplitQueries(SplitFixture fixture) {
    this.fixture = fixture;
  }

  PostingRequest createRequest(String key, List<ScopeRange> scopes, Posting after, int limit) {
    return new PostingRequest(new IndexHasher(fixture.keyring).hashKey(key), scopes, after, limit);
  }

  Page fetchPage(String key, List<ScopeRange> scopes, Posting after, int limit) {
    var page = new Page();
    new PageQuery(page, List.of(key), createRequest(key, scopes, after, limit), page).start();
    fixture.runUntil(() -> page.hasEnded);
    return page;
  }

  List<Integer> queryIds(String key) {
    var ids = new ArrayList<Integer>();
    for (Posting position = Posting.START; position != null; ) {
      Page page = fetchPage(key, List.of(ScopeRange.ALL), position, 100);
      assertThat(page.refusal).isNull();
      ids.addAll(page.ids);
      position = page.next;
    }
    return ids;
  }

  final class Page implements PageQuery.Cluster, PageQuery.Receiver {
    final List<Integer> ids = new ArrayList<>();
    final List<Integer> fetchedIds = new ArrayList<>();
    Posting next;
    Outcome.RefusalCause refusal;
    private final Map<String, Integer> numbersById = new HashMap<>();
    private boolean hasEnded;

    @Override
    public void listPostings(PostingRequest request, Consumer<PostingListing> callback) {
      PostingCollector.collectPostings(this::listShards, 1, request, callback);
    }

    private void listShards(
        List<Integer> shards, PostingRequest request, Consumer<PostingListing> callback) {
      CompletableFuture<PostingListing> merged =
          CompletableFuture.completedFuture(PostingListing.EMPTY);
      for (int shard : shards) {
        merged =
            merged.thenCombine(
                fixture.shards.get(shard).shard.listPostings(request),
                (left, right) ->
                    PostingListing.mergeListings(List.of(left, right), request.limit()));
      }
      var _ = merged.thenAccept(callback);
    }

    @Override
    public void fetchRecord(Operation.Fetch fetch, Consumer<Outcome> callback) {
      fetchedIds.add(fetch.tag().low());
      fixture.submit(
          fetch,
          outcome -> {
            if (outcome instanceof Outcome.Found found) {
              numbersById.put(Arrays.toString(found.id()), fetch.tag().low());
            }
            callback.accept(outcome);
          });
    }

    @Override
    public int getShardCount() {
      return fixture.shards.size();
    }

    @Override
    public boolean tryAddRecord(Outcome.Found record) {
      return ids.add(numbersById.get(Arrays.toString(record.id())));
    }

    @Override
    public void onFinished(Posting nextPosition) {
      next = nextPosition;
      hasEnded = true;
    }

    @Override
    public void onRefused(Outcome.RefusalCause cause) {
      refusal = cause;
      hasEnded = true;
    }
  }
}
