package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.Precondition;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes one page of a query: it lists postings, fetches their records, and keeps those whose
 * fetched version has one of the keys. Each page continues after the last posting of the one
 * before, so no record is returned twice, and none that keeps a key is missed. Confined to one
 * thread.
 *
 * <p>A full page always has a next position. Otherwise that would show whether records follow that
 * the caller may not read.
 */
public final class PageQuery {
  public static final int MAX_LIMIT = PostingRequest.MAX_LIMIT;

  /** A page ends with the record that takes its bodies to this size. */
  public static final int FULL_PAGE_BYTES = 4 << 20;

  /** A page ends after this many postings without a result, so its work is bounded. */
  public static final int MAX_SKIPPED_POSTINGS = 4096;

  /** Keeps the misses of one shard below a burst, which would show their count. */
  private static final int FETCHES_PER_SHARD = 16;

  private static final int MIN_RUNNING_FETCHES = 64;
  private static final int MAX_RUNNING_FETCHES = 256;

  /** A larger record is read only once its size is known, which bounds the memory. */
  private static final int FIRST_FETCH_MAX_BYTES = 32 << 10;

  /** The cluster. Each callback runs once, on the query's thread, and possibly at once. */
  public interface Cluster {
    void listPostings(PostingRequest request, Consumer<PostingListing> callback);

    void fetchRecord(Operation.Fetch fetch, Consumer<Outcome> callback);

    int getShardCount();
  }

  /** Decides on the records that have the key, in order, and gets the end of the page. */
  public interface Receiver {
    /**
     * Tells {@code callback}, on the query's thread and possibly at once, whether {@code record}
     * belongs to the result. Without that call, the query is abandoned.
     */
    default void filterRecord(Outcome.Found record, Consumer<Boolean> callback) {
      callback.accept(true);
    }

    /** Returns false if {@code record}, a match, must be left to the next page. */
    boolean tryAddRecord(Outcome.Found record);

    /**
     * Returns whether the page should end after its next record, so that its caller does not time
     * out.
     */
    default boolean isOverdue() {
      return false;
    }

    /** {@code next} is null for the last page. */
    void onFinished(@Nullable Posting next);

    void onRefused(Outcome.RefusalCause cause);
  }

  private static final class Candidate {
    final Posting posting;

    /** Null during a fetch and during the filter. */
    @Nullable Outcome outcome;

    boolean isMatch;

    Candidate(Posting posting) {
      this.posting = posting;
    }
  }

  private final Cluster cluster;
  private final List<String> indexKeys;
  private final PostingRequest request;
  private final Receiver receiver;
  private final int maxRunningFetches;
  private final ArrayDeque<Posting> unfetchedPostings = new ArrayDeque<>();
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();

  /** All postings up to this one are done. */
  private Posting position;

  private int recordCount;
  private int bodyBytes;
  private int skippedCount;

  /** The sizes of the large records that were read before their turn. */
  private int prefetchedBytes;

  private boolean isListing;
  private boolean hasListedAll;
  private boolean isAdvancing;
  private boolean hasEnded;

  /**
   * The limit of {@code request} is that of the page, and its hashes those of {@code indexKeys}.
   */
  public PageQuery(
      Cluster cluster, List<String> indexKeys, PostingRequest request, Receiver receiver) {
    this.cluster = cluster;
    this.indexKeys = indexKeys;
    this.request = request;
    this.receiver = receiver;
    position = request.after();
    maxRunningFetches =
        Math.clamp(
            (long) FETCHES_PER_SHARD * cluster.getShardCount(),
            MIN_RUNNING_FETCHES,
            MAX_RUNNING_FETCHES);
  }

  public void start() {
    advanceQuery();
  }

  private void advanceQuery() {
    if (!isAdvancing) {
      isAdvancing = true;
      boolean hasAdvanced = true;
      while (hasAdvanced && !hasEnded) {
        hasAdvanced = tryTakeStep();
      }
      isAdvancing = false;
    }
  }

  private boolean tryTakeStep() {
    Candidate first = candidates.peek();
    if (first != null && first.outcome != null) {
      handleOutcome(first, first.outcome);
    } else if (!unfetchedPostings.isEmpty()
        && candidates.size() < Math.min(maxRunningFetches, countNeededPostings())) {
      var candidate = new Candidate(unfetchedPostings.remove());
      candidates.add(candidate);
      fetchRecord(candidate, FIRST_FETCH_MAX_BYTES);
    } else if (first != null || isListing) {
      return false;
    } else if (hasListedAll) {
      finishPage(null);
    } else {
      listPostings();
    }
    return true;
  }

  /** Grows with the skipped postings, so that a selective filter needs few round trips. */
  private int countNeededPostings() {
    return request.limit() - recordCount + skippedCount;
  }

  private void listPostings() {
    int limit = Math.min(PostingRequest.MAX_LIMIT, countNeededPostings());
    isListing = true;
    cluster.listPostings(
        new PostingRequest(request.keyHashes(), request.scopes(), position, limit, false),
        listing -> {
          isListing = false;
          if (listing.refusal() != null) {
            refuseQuery(listing.refusal());
            return;
          }
          unfetchedPostings.addAll(listing.postings());
          hasListedAll = listing.postings().size() < limit;
          advanceQuery();
        });
  }

  private void fetchRecord(Candidate candidate, int maxBodyBytes) {
    candidate.outcome = null;
    cluster.fetchRecord(
        new Operation.Fetch(candidate.posting.tag(), Precondition.NONE, false, maxBodyBytes),
        outcome -> {
          if (!hasEnded
              && outcome instanceof Outcome.Metadata metadata
              && metadata.size() <= FULL_PAGE_BYTES - prefetchedBytes) {
            prefetchedBytes += metadata.size();
            fetchRecord(candidate, metadata.size());
          } else {
            candidate.outcome = outcome;
            advanceQuery();
          }
        });
  }

  private void handleOutcome(Candidate candidate, Outcome outcome) {
    switch (outcome) {
      case Outcome.Found record when candidate.isMatch -> addRecord(record);
      case Outcome.Found record when indexKeys.stream().anyMatch(record.indexKeys()::containsKey) ->
          filterRecord(candidate, record);
      case Outcome.Found _, Outcome.NotFound _ -> {
        skippedCount++;
        completeCandidate();
      }
      case Outcome.Metadata _ -> fetchRecord(candidate, Operation.MAX_BODY_BYTES);
      case Outcome.Refused(var cause) -> refuseQuery(cause);
      default ->
          throw new IllegalStateException(
              "an unconditional fetch ended as " + outcome.getClass().getSimpleName());
    }
  }

  private void filterRecord(Candidate candidate, Outcome.Found record) {
    candidate.outcome = null;
    receiver.filterRecord(
        record,
        isMatch -> {
          candidate.isMatch = isMatch;
          candidate.outcome = isMatch ? record : new Outcome.NotFound();
          advanceQuery();
        });
  }

  private void addRecord(Outcome.Found record) {
    if (receiver.tryAddRecord(record)) {
      recordCount++;
      bodyBytes += record.body().length;
      completeCandidate();
    } else if (recordCount == 0) {
      refuseQuery(Outcome.RefusalCause.OVERLOADED);
    } else {
      finishPage(position);
    }
  }

  private void completeCandidate() {
    position = candidates.remove().posting;
    if (recordCount == request.limit()
        || bodyBytes >= FULL_PAGE_BYTES
        || skippedCount == MAX_SKIPPED_POSTINGS
        || receiver.isOverdue()) {
      finishPage(position);
    }
  }

  private void finishPage(@Nullable Posting next) {
    hasEnded = true;
    receiver.onFinished(next);
  }

  private void refuseQuery(Outcome.RefusalCause cause) {
    hasEnded = true;
    receiver.onRefused(cause);
  }
}
