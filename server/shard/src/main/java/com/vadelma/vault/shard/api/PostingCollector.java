package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.PostingRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Lists the postings of a whole cluster. It asks the settled shards, and then each child that an
 * answer names. A parent names its child before the child can serve, and keeps a record until then.
 * So each record is listed by a shard that owned it when it answered, whatever the caller knows of
 * splits. Confined to one thread.
 */
public final class PostingCollector {
  /** Reaches the shards' leaders. */
  public interface Transport {
    /** Calls {@code callback} once, with the merged listings of all {@code shards} or a refusal. */
    void listPostings(
        List<Integer> shards, PostingRequest request, Consumer<PostingListing> callback);
  }

  private final Transport transport;
  private final PostingRequest request;
  private final Consumer<PostingListing> callback;
  private final Set<Integer> askedShards = new HashSet<>();
  private PostingListing merged = PostingListing.EMPTY;

  private PostingCollector(
      Transport transport, PostingRequest request, Consumer<PostingListing> callback) {
    this.transport = transport;
    this.request = request;
    this.callback = callback;
  }

  public static void collectPostings(
      Transport transport,
      int settledShardCount,
      PostingRequest request,
      Consumer<PostingListing> callback) {
    new PostingCollector(transport, request, callback)
        .askShards(IntStream.range(0, settledShardCount).boxed().toList());
  }

  private void askShards(List<Integer> shards) {
    askedShards.addAll(shards);
    transport.listPostings(shards, request, this::addListing);
  }

  private void addListing(PostingListing listing) {
    merged = PostingListing.mergeListings(List.of(merged, listing), request.limit());
    List<Integer> children =
        merged.children().stream()
            .distinct()
            .filter(child -> !askedShards.contains(child))
            .toList();
    if (children.isEmpty()) {
      callback.accept(merged);
    } else {
      askShards(children);
    }
  }
}
