package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.formatId;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordApiTest {
  private static final byte[] BODY = generateBody(1, 3000);
  private static final byte[] OTHER_BODY = generateBody(2, 100);

  @ParameterizedTest
  @EnumSource
  void shardGrowsFromEmptyBeyondItsCacheAndReturnsEveryByte(PadFormat format) {
    var fixture = new ShardFixture(format);

    fixture.storeRecords(0, 12_000, 1);
    fixture.checkAllRecords();

    assertThat(fixture.getCount(Counter.CACHE_MISSES)).isGreaterThan(9000);
  }

  @ParameterizedTest
  @EnumSource
  void largestRecordFitsTheSmallestShard(PadFormat format) {
    var fixture = new ShardFixture(format);
    byte[] body = generateBody(3, Operation.MAX_BODY_BYTES);

    assertThat(fixture.execute(createStore(1, body))).isInstanceOf(Outcome.Stored.class);
    fixture.restartFromCheckpoint();

    checkBody(fixture.execute(createFetch(1)), body);
  }

  @Test
  void bodiesAroundTheBlockAndUploadBoundariesAreExact() {
    var fixture = new ShardFixture(PadFormat.SEED);
    int[] lengths =
        IntStream.concat(
                IntStream.of(0, 1),
                IntStream.concat(IntStream.range(960, 1020), IntStream.range(257_740, 257_790)))
            .toArray();
    for (int length : lengths) {
      fixture.expectedBodies.put(length, generateBody(length, length));
      assertThat(fixture.execute(createStore(length, fixture.expectedBodies.get(length))))
          .isInstanceOf(Outcome.Stored.class);
    }

    fixture.restartFromCheckpoint();

    fixture.checkAllRecords();
  }

  @Test
  void fetchReturnsTheIdAndMediaTypeOfItsStore() {
    var fixture = new ShardFixture(PadFormat.SEED);
    MediaType type = MediaType.fromText("text/x-custom; charset=latin1");
    fixture.execute(
        new Operation.Store(computeTag(1), Precondition.NONE, null, formatId(1), BODY, type));

    var found = (Outcome.Found) fixture.execute(createFetch(1));
    Outcome head = fixture.execute(new Operation.Fetch(computeTag(1), Precondition.NONE, true));

    assertThat(found.id()).isEqualTo(formatId(1));
    assertThat(found.mediaType()).isEqualTo(type);
    assertThat(head).isEqualTo(new Outcome.Metadata(found.version(), BODY.length, type));
  }

  @Test
  void onlyOneOfConcurrentConditionalStoresApplies() {
    var fixture = new ShardFixture(PadFormat.SEED);
    long version = ((Outcome.Stored) fixture.execute(createStore(1, BODY))).version();
    var ifMatch = new Precondition(new long[] {version}, null);

    List<Outcome> outcomes =
        fixture.executeAll(
            List.of(createStore(1, OTHER_BODY, ifMatch), createStore(1, BODY, ifMatch)));

    assertThat(outcomes.get(0)).isInstanceOf(Outcome.Stored.class);
    assertThat(outcomes.get(1)).isEqualTo(new Outcome.PreconditionFailed());
    checkBody(fixture.execute(createFetch(1)), OTHER_BODY);
  }

  @Test
  void failedConditionOfAnUploadFreesItsBlocks() {
    var fixture = new ShardFixture(PadFormat.SEED);
    var ifMatch = new Precondition(new long[] {7}, null);

    Outcome outcome = fixture.execute(createStore(1, generateBody(4, 1 << 20), ifMatch));

    assertThat(outcome).isEqualTo(new Outcome.PreconditionFailed());
    assertThat(fixture.shard.getDirectory().getBlockCount()).isZero();
  }

  @Test
  void repeatedKeyReturnsTheFirstResultAfterAChangeOfLeader() {
    var fixture = new ShardFixture(PadFormat.SEED);
    var key = new IdempotencyKey(1, 2, 3);
    var store = new Operation.Store(computeTag(1), Precondition.NONE, key, formatId(1), BODY);
    long version = ((Outcome.Stored) fixture.execute(store)).version();
    fixture.execute(createStore(1, OTHER_BODY));
    fixture.restartFromCheckpoint();

    var repeated = (Outcome.Stored) fixture.execute(store);

    assertThat(repeated.version()).isEqualTo(version);
    checkBody(fixture.execute(createFetch(1)), OTHER_BODY);
  }

  @Test
  void deleteOfAnAbsentRecordInvalidatesItsAbsenceVersion() {
    var fixture = new ShardFixture(PadFormat.SEED);
    var watch = new Operation.Fetch(computeTag(1), Precondition.NONE, true, 0, true);
    long absenceVersion = ((Outcome.NotFound) fixture.execute(watch)).absenceVersion();

    fixture.execute(new Operation.Delete(computeTag(1), Precondition.NONE, null));

    assertThat(
            fixture.execute(
                createStore(1, BODY, new Precondition(new long[] {absenceVersion}, null))))
        .isEqualTo(new Outcome.PreconditionFailed());
  }

  @Test
  void fetchThatWaitsForARoundSeesAWriteThatIsAppliedMeanwhile() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.execute(createStore(-1, generateBody(5, 8 << 20)));
    fixture.execute(createStore(-2, generateBody(6, 8 << 20)));
    List<Outcome> first = fixture.submit(createFetch(-1));
    List<Outcome> second = fixture.submit(createFetch(-2));
    fixture.scheduler.advanceTime(Duration.ofMillis(20));
    assertThat(first).isEmpty();

    fixture.execute(createStore(-1, BODY));
    fixture.execute(new Operation.Delete(computeTag(-2), Precondition.NONE, null));
    fixture.runUntil(() -> !first.isEmpty() && !second.isEmpty());

    checkBody(first.getFirst(), BODY);
    assertThat(second).containsExactly(new Outcome.NotFound());
  }

  @Test
  void largeFetchIsAnsweredByTheFirstOverwrite() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.execute(createStore(1, generateBody(1, 6 << 20)));
    byte[] body = generateBody(2, 6 << 20);
    var outcomes = new ArrayList<Outcome>();
    // The fetch arrives with the store's last part, when the first parts have left the cache.
    fixture.proposalListener =
        command -> {
          if (command instanceof Command.AppendLog append
              && append.writes().stream().anyMatch(LoggedWrite.Store.class::isInstance)) {
            fixture.submit(createFetch(1), outcomes::add);
          }
        };

    fixture.execute(createStore(1, body));
    fixture.commitsEntries = false;
    fixture.runUntil(() -> !outcomes.isEmpty());

    checkBody(outcomes.getFirst(), body);
  }

  @Test
  void burstOfStoresWithTheLongestConditionsFitsTheRaftLog() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.entrySizeListener =
        size -> assertThat(size).isLessThanOrEqualTo(ReplicatedLog.MAX_ENTRY_BYTES);
    var random = new SplittableRandom(1);
    var outcomes = new ArrayList<Outcome>();
    for (int id = 0; id < 4000; id++) {
      var precondition = new Precondition(random.longs(64).toArray(), random.longs(64).toArray());
      fixture.submit(createStore(id, new byte[1], precondition), outcomes::add);
    }
    fixture.runUntil(() -> outcomes.size() == 4000);

    assertThat(outcomes).hasOnlyElementsOfType(Outcome.PreconditionFailed.class);
  }
}
