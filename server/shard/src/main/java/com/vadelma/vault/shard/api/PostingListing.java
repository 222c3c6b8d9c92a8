package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer of one or more shards to a {@link PostingRequest}.
 *
 * @param postings ascending. They may include records that the shards no longer own.
 * @param children the shards that own, or are about to own, other records of these shards
 * @param refusal null unless a shard could not answer; the lists are then empty
 */
public record PostingListing(
    List<Posting> postings, List<Integer> children, Outcome.@Nullable RefusalCause refusal) {
  public static final PostingListing EMPTY = new PostingListing(List.of(), List.of(), null);

  public static PostingListing ofRefusal(Outcome.RefusalCause cause) {
    return new PostingListing(List.of(), List.of(), cause);
  }

  /**
   * Returns the first {@code limit} distinct postings of {@code listings}, or their first refusal.
   */
  public static PostingListing mergeListings(List<PostingListing> listings, int limit) {
    var postings = new ArrayList<Posting>();
    var children = new ArrayList<Integer>();
    for (PostingListing listing : listings) {
      if (listing.refusal != null) {
        return listing;
      }
      postings.addAll(listing.postings);
      children.addAll(listing.children);
    }
    return new PostingListing(
        postings.stream().sorted().distinct().limit(limit).toList(), children, null);
  }
}
