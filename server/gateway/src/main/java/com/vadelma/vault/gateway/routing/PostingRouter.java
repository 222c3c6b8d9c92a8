package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PostingCollector;
import com.vadelma.vault.shard.api.PostingListing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Lists the postings of all shards, with one call to each gateway that leads some. It repeats a
 * failed call for as long as a fetch would be repeated. Confined to its router's loop.
 */
public final class PostingRouter {
  private static final String METHOD = "query.postings";
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A shard refuses after 1.5 s, so only a stalled shard thread or link reaches this timeout. */
  private static final long TIMEOUT_SECONDS = 3;

  private static final PostingListing NO_LEADER =
      PostingListing.ofRefusal(Outcome.RefusalCause.NOT_LEADER);

  private final Router router;

  public PostingRouter(Router router) {
    this.router = router;
  }

  /** Serves the calls of all gateways. */
  public static void addHandler(ShardTable shards, CallHandlers handlers) {
    handlers.addBinaryHandler(
        METHOD,
        request ->
            CompletableFuture.completedFuture(request)
                .thenApply(PostingCodec::decodeRequest)
                .thenCompose(decoded -> listLocalPostings(shards, decoded))
                .thenApply(PostingCodec::encodeListing));
  }

  private static CompletableFuture<PostingListing> listLocalPostings(
      ShardTable shards, PostingCodec.ShardsRequest call) {
    var listings = new ArrayList<CompletableFuture<PostingListing>>();
    for (int shard : call.shards()) {
      HostedShard hosted = shards.getShard(shard);
      listings.add(
          hosted == null
              ? CompletableFuture.completedFuture(NO_LEADER)
              : hosted.getShard().listPostings(call.request()));
    }
    // Merges on a virtual thread, since the last listing completes on a shard thread.
    return CompletableFuture.allOf(listings.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ ->
                PostingListing.mergeListings(
                    listings.stream().map(CompletableFuture::join).toList(),
                    call.request().limit()),
            Thread::startVirtualThread)
        .completeOnTimeout(NO_LEADER, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Calls {@code callback} exactly once, on the router's loop. */
  public void listPostings(PostingRequest request, Consumer<PostingListing> callback) {
    PostingCollector.collectPostings(
        this::listShards, router.getShardMap().settledShardCount(), request, callback);
  }

  private void listShards(
      List<Integer> shards, PostingRequest request, Consumer<PostingListing> callback) {
    new RoutedListing(shards, request, callback).startAttempt();
  }

  /** An attempt asks the shards that have not answered, and ends with its last call. */
  private final class RoutedListing {
    private final Set<Integer> pendingShards;
    private final PostingRequest request;
    private final Consumer<PostingListing> callback;
    private final RetryDeadline deadline = new RetryDeadline(true, router.getLoop().nanoTime());
    private final List<PostingListing> listings = new ArrayList<>();
    private Outcome.RefusalCause refusal = Outcome.RefusalCause.NOT_LEADER;
    private int runningCallCount;

    RoutedListing(List<Integer> shards, PostingRequest request, Consumer<PostingListing> callback) {
      pendingShards = new TreeSet<>(shards);
      this.request = request;
      this.callback = callback;
    }

    void startAttempt() {
      deadline.beginAttempt(isTransferring());
      refusal = Outcome.RefusalCause.NOT_LEADER;
      Map<Integer, LeaderClaim> leaders = router.getLeaders();
      var shardsByGateway = new HashMap<String, List<Integer>>();
      for (int shard : pendingShards) {
        LeaderClaim leader = leaders.get(shard);
        if (leader != null) {
          shardsByGateway.computeIfAbsent(leader.gateway(), _ -> new ArrayList<>()).add(shard);
        }
      }
      runningCallCount = shardsByGateway.size();
      shardsByGateway.forEach(this::sendCall);
      if (shardsByGateway.isEmpty()) {
        finishAttempt();
      }
    }

    private void sendCall(String gateway, List<Integer> shards) {
      router
          .sendCall(gateway, METHOD, PostingCodec.encodeRequest(shards, request))
          .thenApply(PostingCodec::decodeListing)
          .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .whenComplete(
              (listing, _) ->
                  router
                      .getLoop()
                      .execute(() -> addListing(shards, listing == null ? NO_LEADER : listing)));
    }

    private void addListing(List<Integer> shards, PostingListing listing) {
      if (listing.refusal() == null) {
        listings.add(listing);
        shards.forEach(pendingShards::remove);
      } else {
        refusal = listing.refusal();
      }
      if (--runningCallCount == 0) {
        finishAttempt();
      }
    }

    private void finishAttempt() {
      Scheduler loop = router.getLoop();
      if (pendingShards.isEmpty()) {
        callback.accept(PostingListing.mergeListings(listings, request.limit()));
      } else if (deadline.shouldRetry(
          new Outcome.Refused(refusal), isTransferring(), loop.nanoTime())) {
        loop.schedule(RETRY_INTERVAL_NANOS, this::startAttempt);
      } else {
        callback.accept(PostingListing.ofRefusal(refusal));
      }
    }

    private boolean isTransferring() {
      return !Collections.disjoint(router.getStatus().transferringShards(), pendingShards);
    }
  }
}
