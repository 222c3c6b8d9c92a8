package com.vadelma.vault.shard.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.RecordTag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PageQueryTest implements PageQuery.Cluster, PageQuery.Receiver {
  private static final IndexKeys KEYS = IndexKeys.of(List.of("a"));

  private final List<Long> versions = new ArrayList<>();
  private LongFunction<Outcome> createOutcome;
  private int postingCount;
  private int fetchCount;
  private int listingCount;
  private long readBytes;
  private boolean isOverdue;
  private Posting next = Posting.START;

  @Test
  void pageEndsAfterTheLimitOfSkippedPostingsAndTheNextOneContinues() {
    postingCount = 2 * PageQuery.MAX_SKIPPED_POSTINGS + 10;
    createOutcome =
        number -> number == postingCount ? createRecord(number, 0) : new Outcome.NotFound();
    runPage(1);
    assertThat(versions).isEmpty();
    assertThat(fetchCount).isLessThanOrEqualTo(PageQuery.MAX_SKIPPED_POSTINGS + 64);
    assertThat(listingCount).isLessThan(20);
    runPage(1);
    runPage(2);
    assertThat(versions).containsExactly((long) postingCount);
    assertThat(next).isNull();
  }

  @Test
  void pageEndsWithTheRecordThatFillsIt() {
    postingCount = 5;
    createOutcome = number -> createRecord(number, PageQuery.FULL_PAGE_BYTES / 3 + 1);
    runPage(100);
    assertThat(versions).containsExactly(1L, 2L, 3L);
    assertThat(readBytes).isLessThan(PageQuery.FULL_PAGE_BYTES * 3L / 2);
    runPage(100);
    assertThat(versions).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(next).isNull();
  }

  @Test
  void pageFetchesNoRecordBeyondItsLimit() {
    postingCount = 500;
    createOutcome = number -> createRecord(number, 0);
    runPage(100);
    assertThat(versions).hasSize(100);
    assertThat(fetchCount).isEqualTo(100);
    assertThat(listingCount).isEqualTo(1);
  }

  @Test
  void overduePageStillAdvances() {
    postingCount = 2;
    createOutcome = number -> createRecord(number, 0);
    isOverdue = true;
    runPage(100);
    assertThat(versions).containsExactly(1L);
    runPage(100);
    assertThat(versions).containsExactly(1L, 2L);
  }

  private static Outcome createRecord(long version, int bodyBytes) {
    return new Outcome.Found(version, new byte[1], new byte[bodyBytes], MediaType.NONE, KEYS);
  }

  private void runPage(int limit) {
    new PageQuery(this, List.of("a"), new PostingRequest(1, List.of(), next, limit), this).start();
  }

  @Override
  public void listPostings(PostingRequest request, Consumer<PostingListing> callback) {
    listingCount++;
    List<Posting> postings =
        LongStream.rangeClosed(request.after().tag().high() + 1, postingCount)
            .limit(request.limit())
            .mapToObj(number -> new Posting(0, new RecordTag(number, 0)))
            .toList();
    callback.accept(new PostingListing(postings, List.of(), null));
  }

  @Override
  public void fetchRecord(Operation.Fetch fetch, Consumer<Outcome> callback) {
    fetchCount++;
    Outcome outcome = createOutcome.apply(fetch.tag().high());
    int size = outcome instanceof Outcome.Found found ? found.body().length : 0;
    readBytes += size > fetch.maxBodyBytes() ? 0 : size;
    callback.accept(size > fetch.maxBodyBytes() ? new Outcome.Metadata(1, size, null) : outcome);
  }

  @Override
  public int getShardCount() {
    return 1;
  }

  @Override
  public boolean isOverdue() {
    return isOverdue;
  }

  @Override
  public boolean tryAddRecord(Outcome.Found record) {
    return versions.add(record.version());
  }

  @Override
  public void onFinished(Posting nextPosition) {
    next = nextPosition;
  }

  @Override
  public void onRefused(Outcome.RefusalCause cause) {
    throw new AssertionError(cause);
  }
}
