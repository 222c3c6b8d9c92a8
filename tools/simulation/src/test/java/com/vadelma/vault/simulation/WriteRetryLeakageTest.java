package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import com.vadelma.vault.simulation.RequestRecorder.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Providers delay or reject puts, which causes repeated rounds and fallback batches of the backup.
 * Neither may show what the first put carried. {@link TrafficChecker} checks each put for its item
 * size, for identifiers of another provider, and for labels and shares that were sent before.
 */
class WriteRetryLeakageTest {
  private static final int RECORD_BYTES = 100;
  private static final long TRIAL_NANOS = SECONDS.toNanos(2);

  private RequestRecorder recorder;
  private LoadedCluster load;
  private EventQueue events;

  enum Fault {
    DELAYED_ONCE(0),
    REJECTED_REPEATEDLY(300);

    final long durationNanos;

    Fault(long durationMillis) {
      durationNanos = MILLISECONDS.toNanos(durationMillis);
    }
  }

  private record ObservedPut(long elapsedNanos, int labelCount) {}

  @Test
  void resentPagesAndFallbackBatchesReuseNoShareAndAreSorted() {
    startCluster();
    recorder.clearEntries();
    load.submitOperation(load.createStore(0, RECORD_BYTES));
    events.runUntil(TRIAL_NANOS, () -> recorder.firstLogProvider >= 0);
    load.cluster
        .getProviderNodes(recorder.firstLogProvider)
        .subList(1, 5)
        .forEach(node -> load.pauseNode(node, 300));
    load.runLoad(400);
    load.cluster.getProviderNodes(1).forEach(node -> load.pauseNode(node, 300));
    load.runLoad(400);

    assertThat(load.cluster.metrics.getCount(Counter.RESENT_PAGES)).isPositive();
    assertThat(load.cluster.metrics.getCount(Counter.BACKUP_FALLBACK_BATCHES)).isGreaterThan(1);
    assertThat(recorder.pageLabels.size() - Set.copyOf(recorder.pageLabels).size())
        .as("shares that belong to two pages")
        .isZero();
    for (Entry entry : recorder.entries) {
      if (entry.request() instanceof Request.Put put) {
        assertThat(put.labels()).isSorted();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void quietRoundIsRepeatedWhateverItCarried(Fault fault) {
    IntSupplier closingProvider = () -> recorder.firstLogProvider;
    IntSupplier padProvider = () -> (recorder.firstLogProvider + 1) % Membership.PROVIDER_COUNT;

    assertThat(countRounds(fault, true, closingProvider))
        .as("rounds for a store and for a miss, with a faulty closing provider")
        .isGreaterThan(1)
        .isEqualTo(countRounds(fault, false, closingProvider));
    assertThat(countRounds(fault, true, padProvider))
        .as("rounds for a store and for a miss, with a faulty pad provider")
        .isEqualTo(countRounds(fault, false, padProvider));
  }

  /**
   * The longer delay outlasts the time for which a silent provider counts as recently contacted.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 420})
  void fallbackBatchesDoNotShowThatADeleteWaits(long putDelayMillis) {
    List<ObservedPut> cacheHitPuts = observeOutage(false, putDelayMillis);
    List<ObservedPut> deletePuts = observeOutage(true, putDelayMillis);

    assertThat(load.cluster.metrics.getCount(Counter.BACKUP_FALLBACK_BATCHES)).isPositive();
    assertThat(deletePuts).as("puts for a delete and for a cache hit").isEqualTo(cacheHitPuts);
  }

  @Test
  void noStoreIsAnsweredWhileAProviderIsSilent() {
    startCluster();
    long pauseMillis = 100;
    long endNanos = events.getNowNanos() + MILLISECONDS.toNanos(pauseMillis);
    load.cluster.getProviderNodes(0).forEach(node -> load.pauseNode(node, pauseMillis));
    load.runLoad(50);

    assertThat(load.takeAnswers())
        .noneMatch(Answer::isFailure)
        .filteredOn(answer -> answer.operation() instanceof Operation.Store)
        .hasSizeGreaterThan(20)
        .extracting(answer -> answer.startNanos() + answer.latencyNanos())
        .as("answer times of stores")
        .allMatch(answerNanos -> answerNanos > endNanos);
  }

  /** Each call repeats the same run, so two trials differ only in their operation. */
  private void startCluster() {
    recorder = new RequestRecorder();
    load =
        new LoadedCluster(
            1,
            5,
            cluster -> {
              cluster.limitMachineCount(4);
              recorder.attachTo(cluster);
            });
    events = load.cluster.events;
  }

  private void startQuietCluster() {
    startCluster();
    for (int count = 0; count < 50; count++) {
      load.submitOperation(load.createStore(0, RECORD_BYTES));
      load.takeAnswers();
    }
    events.runFor(TRIAL_NANOS);
  }

  /** Returns in how many rounds the faulty provider receives gets after one store or miss. */
  private long countRounds(Fault fault, boolean isStore, IntSupplier faultyProvider) {
    startQuietCluster();
    long endNanos = events.getNowNanos() + fault.durationNanos;
    recorder.clearEntries();
    recorder.responseFilter =
        (entry, response, callback) -> {
          if (!(entry.request() instanceof Request.Put && response instanceof Response.Done done)
              || entry.timeNanos() > endNanos
              || entry.node().provider() != faultyProvider.getAsInt()) {
            callback.accept(response);
          } else if (fault == Fault.DELAYED_ONCE) {
            events.schedule(MILLISECONDS.toNanos(300), () -> callback.accept(response));
          } else {
            callback.accept(new Response.Rejected(done.state(), "injected fault"));
          }
        };
    load.submitOperation(isStore ? load.createStore(0, RECORD_BYTES) : load.createFetch(1000));
    events.runFor(TRIAL_NANOS);
    return recorder.collectGetTimes(faultyProvider.getAsInt()).values().stream()
        .map(List::getFirst)
        .distinct()
        .count();
  }

  /** Returns the puts to the other providers while provider 0 is silent after the barrier. */
  private List<ObservedPut> observeOutage(boolean isDelete, long putDelayMillis) {
    startQuietCluster();
    long startNanos = events.getNowNanos();
    recorder.clearEntries();
    recorder.responseFilter =
        (entry, response, callback) -> {
          long delayNanos = 0;
          if (entry.node().provider() == 0 && entry.timeNanos() > startNanos) {
            delayNanos = 2 * TRIAL_NANOS;
          } else if (entry.request() instanceof Request.Put) {
            delayNanos = MILLISECONDS.toNanos(putDelayMillis);
          }
          events.schedule(delayNanos, () -> callback.accept(response));
        };
    load.submitOperation(isDelete ? load.createDelete(0) : load.createFetch(0));
    events.runFor(TRIAL_NANOS);
    var puts = new ArrayList<ObservedPut>();
    for (Entry entry : recorder.entries) {
      if (entry.node().provider() != 0 && entry.request() instanceof Request.Put put) {
        puts.add(new ObservedPut(entry.timeNanos() - startNanos, put.labels().size()));
      }
    }
    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
    return puts;
  }
}
