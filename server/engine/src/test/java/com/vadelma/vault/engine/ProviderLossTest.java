package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A provider has lost more slots than the damage table can list. */
class ProviderLossTest {
  /** Exceeds the cache, so that the overwrites need jobs. */
  private static final int RECORD_COUNT = 2000;

  @Test
  void lostRecordsAreRefusedAndNeverAbsent() {
    ShardFixture fixture = createShardWithEmptyProvider();

    List<Outcome> outcomes =
        fixture.executeAll(IntStream.range(0, 200).mapToObj(id -> createFetch(id)).toList());

    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Refused.class);
  }

  @Test
  @ExpectedFailure(issue = "N-provider-loss-stops-shard", message = "the refused overwrites")
  void lostRecordsCanBeOverwritten() {
    ShardFixture fixture = createShardWithEmptyProvider();

    List<Outcome> outcomes =
        fixture.executeAll(
            IntStream.range(0, RECORD_COUNT)
                .mapToObj(id -> createStore(id, generateBody(id, 3000)))
                .toList());

    assertThat(outcomes.stream().filter(outcome -> !(outcome instanceof Outcome.Stored)).count())
        .as("the refused overwrites")
        .isZero();
  }

  private static ShardFixture createShardWithEmptyProvider() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.storeRecords(0, RECORD_COUNT, 1);
    for (var member : fixture.membership.listActiveNodes(1)) {
      fixture.providers.getNode(member.id()).restart(false);
    }
    fixture.restartFromCheckpoint();
    return fixture;
  }
}
