package com.vadelma.vault.shard.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StoreQueueTest {
  private static final int STORE_COUNT = 100;

  /** No two bodies of this length fit in one page. */
  private static final int BODY_LENGTH = 400;

  private static final Precondition CREATE_ONLY =
      new Precondition(null, new long[] {Precondition.ANY_VERSION});

  private ShardFixture fixture;
  private long initialPageCount;

  @BeforeEach
  void storeFirstRecord() throws Exception {
    fixture = new ShardFixture(1);
    fixture.storeRecord(0, "first");
    initialPageCount = countPages();
  }

  @Test
  void supersededStoresGetTheirOwnVersionsAndNoPage() throws Exception {
    var stores = new ArrayList<Operation.Store>();
    IntStream.range(0, STORE_COUNT)
        .forEach(_ -> stores.add(createStore(1, "a", Precondition.NONE, null)));
    stores.add(createStore(1, "end", Precondition.NONE, null));

    List<Outcome> outcomes = submitTogether(stores);

    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Stored.class).doesNotHaveDuplicates();
    assertThat(outcomes)
        .filteredOn(outcome -> ((Outcome.Stored) outcome).created())
        .containsExactly(outcomes.getFirst());
    assertThat(countPages() - initialPageCount).isLessThan(STORE_COUNT / 2);
    fixture.startReplica(fixture.replica.captureCheckpoint());
    assertThat(fixture.fetchRecord(1)).isEqualTo("end".repeat(BODY_LENGTH));
  }

  @Test
  void failingStoresTakeNoPage() {
    var stores = new ArrayList<>(List.of(createStore(1, "a", Precondition.NONE, null)));
    IntStream.range(0, STORE_COUNT)
        .forEach(_ -> stores.add(createStore(0, "b", CREATE_ONLY, null)));

    assertThat(submitTogether(stores).subList(1, stores.size()))
        .containsOnly(new Outcome.PreconditionFailed());
    assertThat(countPages() - initialPageCount).isLessThan(STORE_COUNT / 2);
    assertThat(fixture.fetchRecord(0)).isEqualTo("first");
  }

  @Test
  void storeIsWrittenIfTheSupersedingStoreOnlyRepeatsAnEarlierOne() throws Exception {
    Operation.Store repeated = createStore(1, "a", Precondition.NONE, new IdempotencyKey(1, 2, 3));
    Outcome firstOutcome = submitTogether(List.of(repeated)).getFirst();

    assertThat(submitTogether(List.of(createStore(1, "b", Precondition.NONE, null), repeated)))
        .hasOnlyElementsOfType(Outcome.Stored.class)
        .endsWith(ShardFixture.toRepetition(firstOutcome));
    fixture.startReplica(fixture.replica.captureCheckpoint());
    assertThat(fixture.fetchRecord(1)).isEqualTo("b".repeat(BODY_LENGTH));
  }

  @Test
  void concurrentRepetitionIsNotLeftUnknownByAnOutage() {
    var outcomes = new ArrayList<Outcome>();
    for (int index = 0; index < STORE_COUNT; index++) {
      int id = index / 2;
      fixture.replica.submit(
          createStore(id, "a", Precondition.NONE, new IdempotencyKey(id, 2, 3)), outcomes::add);
    }
    runOutageAfterOneRound();

    assertThat(outcomes).hasSize(STORE_COUNT).doesNotContain(new Outcome.Unknown());
  }

  @Test
  void repetitionOfACompletedStoreLeavesNoOtherUnknownInAnOutage() {
    List<Operation.Store> completedStores =
        IntStream.range(0, STORE_COUNT / 2)
            .mapToObj(id -> createStore(id, "a", Precondition.NONE, new IdempotencyKey(id, 2, 3)))
            .toList();
    submitTogether(completedStores);
    var outcomes = new ArrayList<Outcome>();
    for (int id = 0; id < completedStores.size(); id++) {
      fixture.replica.submit(createStore(id, "b", Precondition.NONE, null), outcomes::add);
      fixture.replica.submit(completedStores.get(id), outcomes::add);
    }
    runOutageAfterOneRound();

    assertThat(outcomes).hasSize(STORE_COUNT).doesNotContain(new Outcome.Unknown());
  }

  @Test
  void repetitionAfterAnotherStoreIsNotLeftUnknownByAnOutage() {
    var outcomes = new ArrayList<Outcome>();
    int recordCount = STORE_COUNT / 2;
    for (int id = 0; id < recordCount; id++) {
      Operation.Store repeated =
          createStore(id, "a", Precondition.NONE, new IdempotencyKey(id, 2, 3));
      fixture.replica.submit(repeated, outcomes::add);
      fixture.replica.submit(createStore(id, "b", Precondition.NONE, null), outcomes::add);
      fixture.replica.submit(repeated, outcomes::add);
    }
    runOutageAfterOneRound();

    assertThat(outcomes).hasSize(3 * recordCount).doesNotContain(new Outcome.Unknown());
  }

  private void runOutageAfterOneRound() {
    fixture.runFor(Duration.ofMillis(2));
    fixture.hangingProvider = 0;
    fixture.runFor(Duration.ofSeconds(4));
  }

  private Operation.Store createStore(
      int id, String pattern, Precondition precondition, IdempotencyKey key) {
    return new Operation.Store(
        fixture.toTag(id),
        precondition,
        key,
        ("id" + id).getBytes(UTF_8),
        pattern.repeat(BODY_LENGTH).getBytes(UTF_8));
  }

  private List<Outcome> submitTogether(List<Operation.Store> stores) {
    var outcomes = new Outcome[stores.size()];
    IntStream.range(0, outcomes.length)
        .forEach(
            index ->
                fixture.replica.submit(stores.get(index), outcome -> outcomes[index] = outcome));
    fixture.runFor(Duration.ofMillis(200));
    return List.of(outcomes);
  }

  private long countPages() {
    return fixture.replica.getDirectory().getPages().getPageCount();
  }
}
