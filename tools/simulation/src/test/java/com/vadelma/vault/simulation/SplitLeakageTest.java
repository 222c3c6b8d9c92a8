package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardObserver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * A provider knows which read of the parent fetched a record for the copy, and names the child's
 * write that holds it. It learns the most frequent distance, in writes, from half of the records.
 * No client is active, which is the provider's best case.
 */
class SplitLeakageTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(600);
  private static final int RECORD_COUNT = 12_000;
  private static final double MAX_SUCCESS_RATE = 0.15;

  private final WriteSequence flushes = new WriteSequence();
  private final WriteSequence logBatches = new WriteSequence();

  /** One kind of the child's writes. */
  private static final class WriteSequence {
    final Map<RecordTag, Integer> countsAtRead = new HashMap<>();
    final Map<RecordTag, Integer> distances = new LinkedHashMap<>();
    int writeCount;

    void onRecordWritten(RecordTag tag) {
      Integer countAtRead = countsAtRead.get(tag);
      if (countAtRead != null) {
        distances.putIfAbsent(tag, writeCount - countAtRead);
      }
    }

    double computeSuccessRate() {
      var training = new ArrayList<Integer>();
      var scored = new ArrayList<Integer>();
      distances.forEach((tag, distance) -> (tag.high() % 2 == 0 ? training : scored).add(distance));
      assertThat(scored).hasSizeGreaterThan(1000);
      Map<Integer, Long> frequencies =
          training.stream().collect(Collectors.groupingBy(key -> key, Collectors.counting()));
      int guess = Collections.max(frequencies.entrySet(), Map.Entry.comparingByValue()).getKey();
      return (double) Collections.frequency(scored, guess) / scored.size();
    }
  }

  private final class ParentObserver implements ShardObserver {
    @Override
    public void onPageRead(int shard, long slot, List<RecordTag> requestedTags, boolean swept) {
      for (RecordTag tag : requestedTags) {
        flushes.countsAtRead.put(tag, flushes.writeCount);
        logBatches.countsAtRead.put(tag, logBatches.writeCount);
      }
    }
  }

  private final class ChildObserver implements ShardObserver {
    @Override
    public void onRoundStarted(int shard, long round) {
      logBatches.writeCount++;
    }

    @Override
    public void onBackgroundRequestStarted(int shard, BackgroundRequest kind) {
      flushes.writeCount += kind == BackgroundRequest.FLUSH ? 1 : 0;
    }

    @Override
    public void onPageWritten(int shard, PagePlacement page, List<EntryTruth> entries) {
      WriteSequence sequence = page.isLogPage() ? logBatches : flushes;
      entries.stream()
          .filter(entry -> entry.fragmentIndex() == 0)
          .forEach(entry -> sequence.onRecordWritten(entry.tag()));
    }
  }

  @Test
  void readOfTheParentDoesNotNameTheFlushOfTheChild() {
    var root = new SimulatedCluster(1, _ -> createScenario());
    root.observer = new ParentObserver();
    var cluster = new SplitCluster(root, UnaryOperator.identity());
    cluster.shards.get(1).observer = new ChildObserver();
    var recorder = new HistoryRecorder(1, root.events::getNowNanos);
    assertThat(new SimulatedClients(root, recorder, "r").storeAllRecords(TIMEOUT_NANOS)).isTrue();

    cluster.startSplit();
    assertThat(root.events.runUntil(TIMEOUT_NANOS, () -> cluster.countCommittedSteps() > 0))
        .isTrue();

    System.out.printf(
        "Named: %.3f of the flushes of %d records, among %d; %.3f of the log batches%n",
        flushes.computeSuccessRate(),
        flushes.distances.size(),
        flushes.writeCount,
        logBatches.computeSuccessRate());
    assertThat(flushes.computeSuccessRate()).isLessThan(MAX_SUCCESS_RATE);
    assertThat(logBatches.computeSuccessRate())
        .as("the control: log batches, which no fetch reads, have no random delay")
        .isGreaterThan(MAX_SUCCESS_RATE);
  }

  private static Scenario createScenario() {
    return new Scenario(
        Scenario.Kind.NO_FAULTS,
        new ShardSettings(512, 2, 6000, 86_400, 60, 1024, 1000),
        3,
        3,
        RECORD_COUNT,
        64,
        0,
        MILLISECONDS.toNanos(3),
        0);
  }
}
