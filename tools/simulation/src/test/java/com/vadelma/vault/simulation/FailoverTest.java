package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.bench.MixedTraffic;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.ShardObserver.BackgroundRequest;
import com.vadelma.vault.simulation.FailoverFixture.Results;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "pages of {0} bytes")
@ValueSource(ints = {3072, 4608})
class FailoverTest {
  private static final long MAX_WAIT_MILLIS = 3000;

  private final FailoverFixture shard;

  FailoverTest(int pageBytes) {

    var options = FailoverFixture.describeUniformRecords(10_000, 512, 200);
    shard = new FailoverFixture(options, FailoverFixture.DEFAULT_NODE_COUNT);
    shard.link.pageBytes = pageBytes;
    shard.sendOperations(3000, 3);
  }

  /**
   * The requests are those of {@link #refillOverACongestedLinkFailsNoOperation}. Only a record that
   * was retired after the successor's last update must wait for the refill.
   */
  @Test
  void refillDoesNotDelayFetches() throws IOException {
    shard.addSuccessor(ShardObserver.NONE);
    IntPredicate wasPooled = shard.scheduleSnapshotOfPool(900);
    shard.sendOperations(3000, 1);
    shard.link.inbound.bytesPerSecond = 15e6;
    shard.promoteSuccessor();
    Set<Integer> uncopied = shard.findUncopiedRecords();
    assertThat(IntStream.range(0, 10_000).filter(wasPooled)).as("pooled records").isNotEmpty();
    assertThat(uncopied).as("records that were pooled 0.1 s earlier").noneMatch(wasPooled::test);
    var results = new Results();
    var uncopiedResults = new Results();
    shard.sendOperations(
        30,
        1,
        MixedTraffic.FETCH_SHARE,
        (index, isFetch) ->
            shard.sendOperation(
                index, isFetch, isFetch && uncopied.contains(index) ? uncopiedResults : results));
    shard.sendOperations(30, 2);

    assertThat(uncopied).as("records of the last 0.1 s").hasSizeLessThan(300);
    assertThat(results.successCount + uncopiedResults.successCount).isEqualTo(30);
    if (uncopiedResults.successCount > 0) {
      assertThat(uncopiedResults.getLatencyMillis(1)).isLessThan(MAX_WAIT_MILLIS);
    }
    assertThat(results.getLatencyMillis(1)).isLessThan(750);
  }

  /** The refill alone needs the link for over a second. */
  @Test
  void refillDelaysNoOperationOnOtherPages() throws IOException {
    shard.link.inbound.bytesPerSecond = 15e6;
    shard.replaceLeader(ShardObserver.NONE);

    var results = new Results();
    for (int index : IntStream.range(0, 100).filter(shard::isInUnreadPage).limit(30).toArray()) {
      shard.runFor(33);
      shard.sendOperation(index, index % 4 != 0, results);
    }
    shard.sendOperations(30, 2);

    assertThat(results.successCount).isEqualTo(30);
    assertThat(results.getLatencyMillis(1)).isLessThan(750);
  }

  @Test
  void refillOverACongestedLinkFailsNoOperation() throws IOException {
    shard.link.inbound.bytesPerSecond = 15e6;
    shard.replaceLeader(ShardObserver.NONE);
    Results results = shard.sendOperations(30, 1);
    shard.sendOperations(30, 9);

    assertThat(results.successCount).isEqualTo(30);
    assertThat(results.getLatencyMillis(0.5)).isLessThan(750);
    assertThat(results.getLatencyMillis(1)).isLessThan(MAX_WAIT_MILLIS);
  }

  /** See journal/write-ahead-log.md for the limit. */
  @Test
  void longestWaitForARefillOverACongestedLinkIsBounded() throws IOException {
    shard.link.inbound.bytesPerSecond = 15e6;
    shard.replaceLeader(ShardObserver.NONE);

    var results = new Results();
    IntStream.range(0, 10_000)
        .filter(index -> !shard.isInUnreadPage(index))
        .limit(100)
        .forEach(index -> shard.sendFetch(index, results));
    shard.sendOperations(30, 4);

    assertThat(results.successCount).isEqualTo(100);
    assertThat(results.getLatencyMillis(1)).isLessThanOrEqualTo(MAX_WAIT_MILLIS);
  }

  @Test
  void fetchThatWaitsForASlowRefillDoesNotTimeOut() throws IOException {
    shard.link.oneWayNanos = 40_000_000;
    shard.replaceLeader(ShardObserver.NONE);

    Results results = shard.sendOperations(200, 1, 1);
    shard.sendOperations(10, 6, 1);

    assertThat(results.successCount).isEqualTo(200);
    assertThat(results.getLatencyMillis(1)).isLessThan(MAX_WAIT_MILLIS);
  }

  @Test
  void refillReadsEachPageOnceAndDoesNotCountAsCover() throws IOException {
    Set<Long> retiredPages = new LongOpenHashSet(shard.getRecentlyRetiredPages());
    var rounds = new ArrayList<List<Long>>();
    var backgroundPages = new ArrayList<Long>();
    shard.replaceLeader(
        new ShardObserver() {
          private List<Long> requestPages = backgroundPages;

          @Override
          public void onRoundStarted(int shardIndex, long round) {
            requestPages = new ArrayList<>();
            rounds.add(requestPages);
          }

          @Override
          public void onBackgroundRequestStarted(int shardIndex, BackgroundRequest kind) {
            requestPages = backgroundPages;
          }

          @Override
          public void onPageRead(int shardIndex, long slot, List<RecordTag> tags, boolean swept) {
            requestPages.add(slot);
          }
        });
    shard.sendOperations(50, 2);

    assertThat(retiredPages).hasSizeGreaterThan(500);
    assertThat(backgroundPages.stream().filter(retiredPages::contains).sorted())
        .isEqualTo(retiredPages.stream().sorted().toList());
    assertThat(rounds)
        .filteredOn(pages -> !pages.isEmpty())
        .allMatch(pages -> pages.size() >= 8 && pages.stream().noneMatch(retiredPages::contains));
  }

  @Test
  void refillOrderIgnoresFetchesAndTheOrderOfRetirement() throws IOException {
    List<Long> retiredPages = LongList.of(shard.getRecentlyRetiredPages());
    var retirementIndexes = new ArrayList<Integer>();
    shard.replaceLeader(
        new ShardObserver() {
          @Override
          public void onPageRead(int shardIndex, long slot, List<RecordTag> tags, boolean swept) {
            if (retiredPages.contains(slot)) {
              retirementIndexes.add(retiredPages.indexOf(slot));
            }
          }
        });
    shard.sendOperations(3000, 1);

    assertThat(retirementIndexes).hasSameSizeAs(retiredPages);
    long neighborCount =
        IntStream.range(1, retirementIndexes.size())
            .filter(
                index ->
                    Math.abs(retirementIndexes.get(index) - retirementIndexes.get(index - 1)) == 1)
            .count();
    assertThat(neighborCount).as("neighbors read in turn; chance gives 2").isLessThan(12);
  }
}
