package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Queries against real shards in virtual time. */
class IndexQueryTest {
  private static final int RECORD_COUNT = 600;
  private static final List<ScopeRange> ALL_SCOPES = List.of(ScopeRange.ALL);

  private final SplitFixture fixture = new SplitFixture(SplitFixture.TWO_GENERATIONS);
  private final SplitQueries queries = new SplitQueries(fixture);

  private static Operation.Store createStore(int id, int serial, String... keys) {
    return SplitFixture.createStore(id, serial, 500).withIndexKeys(IndexKeys.of(List.of(keys)));
  }

  private void storeAll(Stream<Operation.Store> stores) {
    assertThat(fixture.executeAll(stores.toList())).hasOnlyElementsOfType(Outcome.Stored.class);
  }

  @Test
  void storeReplacesKeysAndDeleteRemovesThem() {
    storeAll(IntStream.range(0, 5).mapToObj(id -> createStore(id, 0, "a", "b")));
    storeAll(Stream.of(createStore(0, 1), createStore(1, 1, "b", "c")));
    fixture.execute(BackupFixture.createDelete(2));
    var failedStore =
        new Operation.Store(
            computeTag(3),
            new Precondition(new long[0], null),
            null,
            new byte[] {'x'},
            new byte[0]);
    assertThat(fixture.execute(failedStore.withIndexKeys(IndexKeys.of(List.of("c")))))
        .isEqualTo(new Outcome.PreconditionFailed());
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(queries.queryIds("a")).containsExactlyInAnyOrder(3, 4);
      assertThat(queries.queryIds("b")).containsExactlyInAnyOrder(1, 3, 4);
      assertThat(queries.queryIds("c")).containsExactly(1);
      assertThat(
              fixture
                  .getDirectory(0)
                  .listPostings(queries.createRequest("a", ALL_SCOPES, Posting.START, 9)))
          .hasSize(2);
      fixture.checkRecords(5);
      fixture.shards.getFirst().restartFromCheckpoint();
    }
  }

  @Test
  void listingOfTwoKeysHasEachRecordOnceAndInOrder() {
    storeAll(
        Stream.of(createStore(0, 0, "a"), createStore(1, 0, "b"), createStore(2, 0, "a", "b")));
    storeAll(Stream.of(createStore(3, 0, "c")));
    var hasher = new IndexHasher(fixture.keyring);
    List<Long> hashes = List.of(hasher.hashKey("a"), hasher.hashKey("b"));

    List<Posting> postings =
        fixture
            .getDirectory(0)
            .listPostings(new PostingRequest(hashes, ALL_SCOPES, Posting.START, 9, false));

    assertThat(postings)
        .isSorted()
        .extracting(Posting::tag)
        .containsExactlyInAnyOrder(computeTag(0), computeTag(1), computeTag(2));
    assertThat(
            fixture
                .getDirectory(0)
                .listPostings(
                    new PostingRequest(hashes, ALL_SCOPES, postings.getFirst(), 1, false)))
        .containsExactly(postings.get(1));
  }

  @Test
  void listingThatAwaitsTheBackupEndsOnlyWithAnEarlierDelete() {
    storeAll(Stream.of(createStore(0, 0, "a")));
    fixture.advanceMillis(2000);
    fixture.providers.setLatency(
        (_, request) ->
            request instanceof Request.Put
                ? TimeUnit.MILLISECONDS.toNanos(300)
                : MemoryProviders.getDefaultLatencyNanos(request));
    var deleteOutcomes = new ArrayList<Outcome>();
    fixture.submit(BackupFixture.createDelete(0), deleteOutcomes::add);
    fixture.runUntil(() -> fixture.getDirectory(0).findRecord(computeTag(0)) == null);
    var shard = fixture.shards.getFirst().shard;

    var plain = shard.listPostings(new PostingRequest(1, ALL_SCOPES, Posting.START, 1));
    var proven =
        shard.listPostings(new PostingRequest(List.of(), List.of(), Posting.START, 1, true));

    fixture.runUntil(plain::isDone);
    assertThat(deleteOutcomes).isEmpty();
    fixture.runUntil(proven::isDone);
    assertThat(proven.resultNow().refusal()).isNull();
    assertThat(deleteOutcomes).singleElement().isInstanceOf(Outcome.Deleted.class);
  }

  @Test
  void largestRecordWithLongestKeysMovesToAChild() {
    var keys =
        IndexKeys.of(IntStream.range(0, 16).mapToObj(index -> "%256d".formatted(index)).toList());
    storeAll(
        Stream.of(SplitFixture.createStore(1, 0, Operation.MAX_BODY_BYTES).withIndexKeys(keys)));
    fixture.requestDelayNanos =
        length -> {
          assertThat(length).isLessThanOrEqualTo(SplitEnvironment.MAX_MESSAGE_BYTES);
          return 200_000;
        };
    fixture.startSplit();
    fixture.runUntil(fixture::isSplitFinished);
    fixture.checkRecords(2);
    assertThat(queries.queryIds(keys.getKeys().getLast())).containsExactly(1);
  }

  @Test
  void queriesAreCompleteAcrossOverwritesRestartsAndSplits() {
    storeAll(
        IntStream.range(0, RECORD_COUNT).mapToObj(id -> createStore(id, 0, "group=" + id % 5)));
    List<Integer> expectedIds =
        IntStream.range(0, RECORD_COUNT).filter(id -> id % 5 == 0).boxed().toList();
    var random = new Random(1);
    Set<String> phases = new HashSet<>();
    fixture.startSplit();
    int serial = 0;
    while (!fixture.isSplitFinished()) {
      var ids = new ArrayList<Integer>();
      Posting position = Posting.START;
      while (position != null) {
        int id = expectedIds.get(random.nextInt(expectedIds.size()));
        fixture.submit(createStore(id, ++serial, "serial=" + serial, "group=0"), _ -> {});
        if (serial % 50 == 0) {
          fixture.shards.get(random.nextInt(fixture.shards.size())).restartFromCheckpoint();
        }
        SplitQueries.Page page = queries.fetchPage("group=0", ALL_SCOPES, position, 25);
        if (page.refusal == null) {
          ids.addAll(page.ids);
          position = page.next;
          phases.add(fixture.getState(1) + " " + fixture.getState(2) + " " + fixture.getState(3));
        }
        fixture.advanceMillis(10);
      }
      assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedIds);
    }
    assertThat(phases).anyMatch(phase -> phase.contains("DROPPING")).hasSizeGreaterThan(3);
    assertThat(queries.queryIds("group=0")).containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  @Test
  void queryIsRefusedIfAChildHasNoLeader() {
    storeAll(Stream.of(createStore(0, 0, "a")));
    fixture.startSplit();
    fixture.runUntil(fixture::isSplitFinished);
    fixture.shards.get(3).shard.stopLeading();
    assertThat(queries.fetchPage("a", ALL_SCOPES, Posting.START, 10).refusal)
        .isEqualTo(Outcome.RefusalCause.NOT_LEADER);
  }

  @Test
  void providersSeeTheSameRequestsForAnyListing() {
    List<String> requests = recordListingRequests("absent", 0);
    assertThat(requests).hasSizeGreaterThan(100);
    assertThat(recordListingRequests("a", 300)).isEqualTo(requests);
  }

  private static List<String> recordListingRequests(String key, int expectedCount) {
    var shards = new SplitFixture(SplitFixture.HALVES);
    shards.executeAll(IntStream.range(0, 300).mapToObj(id -> createStore(id, 0, "a")).toList());
    shards.advanceMillis(15_000);
    var requests = new ArrayList<String>();
    shards.providers.setRequestListener(
        (node, request) ->
            requests.add(
                shards.scheduler.nanoTime()
                    + " "
                    + node.id()
                    + " "
                    + request.getClass().getSimpleName()));
    var listing =
        shards
            .shards
            .getFirst()
            .shard
            .listPostings(
                new SplitQueries(shards).createRequest(key, ALL_SCOPES, Posting.START, 1000));
    shards.advanceMillis(1000);
    assertThat(listing.resultNow().postings()).hasSize(expectedCount);
    return requests;
  }

  @Test
  void recordsOutsideTheCallersPrefixesAreNotFetched() {
    List<String> ids =
        List.of(
            "east",
            "east/Patient/1",
            "east/Observation/1",
            "east/Observation/a/b",
            "eastlake/Observation/1",
            "west/Observation/1");
    storeAll(
        IntStream.range(0, ids.size())
            .mapToObj(
                index ->
                    new Operation.Store(
                            computeTag(index),
                            Precondition.NONE,
                            null,
                            ids.get(index).getBytes(StandardCharsets.UTF_8),
                            new byte[0])
                        .withIndexKeys(IndexKeys.of(List.of("a")))));
    assertThat(listFetchedIds("east/")).containsExactlyInAnyOrder(0, 1, 2, 3);
    assertThat(listFetchedIds("east/Obs")).containsExactlyInAnyOrder(0, 1, 2, 3);
    assertThat(listFetchedIds("east/Observation/")).containsExactlyInAnyOrder(2, 3);
    assertThat(listFetchedIds("east/Observation/a/")).containsExactlyInAnyOrder(2, 3);
    assertThat(listFetchedIds("east")).hasSize(ids.size());
  }

  private List<Integer> listFetchedIds(String prefix) {
    ScopeRange range =
        new IndexHasher(fixture.keyring)
            .computePrefixRange(prefix.getBytes(StandardCharsets.UTF_8));
    return queries.fetchPage("a", List.of(range), Posting.START, 100).fetchedIds;
  }
}
