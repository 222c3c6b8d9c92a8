package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Bursts of the largest commands. {@link Invariant#LOG_ENTRY_FITS_THE_LOG} checks each proposal.
 */
class LogEntrySizeTest {
  private static final int BURST_SIZE = 3000;

  private final LoadedCluster load = new LoadedCluster(1, 3);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void burstOfDeletesWithTheLongestConditionsIsAnsweredAndRecovered() throws IOException {
    // The deletes wait for this provider, and pass the barrier together.
    load.cluster.getProviderNodes(0).forEach(node -> load.pauseNode(node, 100));
    for (int index = 0; index < BURST_SIZE; index++) {
      var delete = (Operation.Delete) load.createDelete(index);
      Precondition precondition = drawLongestPrecondition();
      precondition.ifMatch()[0] = Precondition.ANY_VERSION;
      load.submitOperation(
          new Operation.Delete(delete.tag(), precondition, delete.idempotencyKey()));
    }

    assertThat(load.takeAnswers())
        .extracting(Answer::outcome)
        .hasSize(BURST_SIZE)
        .hasOnlyElementsOfType(Outcome.Deleted.class);
    load.cluster.gateways.forEach(SimulatedGateway::crash);
    load.cluster.recoverGateways();
    assertThat(load.cluster.getCommittedDirectory().getRecords().getRecordCount()).isZero();
  }

  /** Stores that are expected to fail are attached to one page, whose commands share an entry. */
  @Test
  void burstOfFailingStoresWithTheLongestConditionsIsDecidedOrRefused() {
    // The second burst shows that the first returned its share of the limit.
    for (int burst = 0; burst < 2; burst++) {
      // A round leaves for this store, so the burst waits for the next one.
      load.submitOperation(load.createStore(0, 1));
      load.cluster.events.runFor(1);
      for (int index = 0; index < BURST_SIZE; index++) {
        var store = (Operation.Store) load.createStore(index, 1);
        load.submitOperation(
            new Operation.Store(
                store.tag(),
                drawLongestPrecondition(),
                store.idempotencyKey(),
                store.id(),
                store.body()));
      }

      assertThat(load.takeAnswers())
          .extracting(Answer::outcome)
          .filteredOn(outcome -> !(outcome instanceof Outcome.Stored))
          .hasSize(BURST_SIZE)
          .containsOnly(
              new Outcome.PreconditionFailed(),
              new Outcome.Refused(Outcome.RefusalCause.OVERLOADED));
      load.cluster.events.runFor(SECONDS.toNanos(1));
    }
  }

  private Precondition drawLongestPrecondition() {
    return new Precondition(
        random.longs(Precondition.MAX_VERSIONS).toArray(),
        random.longs(Precondition.MAX_VERSIONS).toArray());
  }
}
