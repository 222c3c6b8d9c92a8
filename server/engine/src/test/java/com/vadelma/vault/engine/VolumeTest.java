package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** The exact tests that what providers see follows from volumes. */
class VolumeTest {
  private static final int RECORD_COUNT = 5000;

  private static ShardFixture createLoadedShard(long secretSeed) {
    var fixture = new ShardFixture(ShardSettings.DEFAULT.withPads(PadFormat.SEED), 6, secretSeed);
    fixture.storeRecords(0, RECORD_COUNT, 1);
    return fixture;
  }

  @Test
  void equalRequestsUnderOtherSecretsGiveEqualRounds() {
    List<String> rounds = recordRounds(1);

    assertThat(rounds).hasSizeGreaterThan(500);
    checkEqual(recordRounds(2), rounds);
  }

  private static void checkEqual(List<String> actual, List<String> expected) {
    for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
      assertThat(actual.get(index)).as("event %d", index).isEqualTo(expected.get(index));
    }
    assertThat(actual.size()).isEqualTo(expected.size());
  }

  private static List<String> recordRounds(long secretSeed) {
    ShardFixture fixture = createLoadedShard(secretSeed);
    var rounds = new ArrayList<String>();
    fixture.proposalListener =
        command -> {
          if (command instanceof Command.Round round) {
            rounds.add(
                "%d %d %d %s"
                    .formatted(
                        fixture.scheduler.nanoTime(),
                        round.readingStepCount(),
                        round.stepCount(),
                        Arrays.toString(round.blocks())));
          }
        };
    runMixedTraffic(fixture);
    return rounds;
  }

  private static void runMixedTraffic(ShardFixture fixture) {
    var random = new SplittableRandom(7);
    for (int count = 0; count < 8000; count++) {
      int id = random.nextInt(RECORD_COUNT);
      fixture.submit(
          count % 4 == 0
              ? createStore(id, generateBody(count, random.nextInt(4000)))
              : createFetch(id));
      fixture.scheduler.advanceTime(Duration.ofNanos(500_000));
    }
  }

  /** A job reads what was unread at its plan, so a later round may read one of its slots too. */
  @Test
  void noSlotIsReadByTwoRoundsOrTwoJobs() {
    ShardFixture fixture = createLoadedShard(1);
    var readMasks = new HashMap<String, Short>();
    var repeatedLabels = new ArrayList<String>();
    fixture.providers.setRequestListener(
        (_, request) -> {
          if (request instanceof Request.GetSlots get) {
            for (int index = 0; index < get.getItemCount(); index++) {
              String label = get.trafficClass() + " " + get.getLabel(index);
              short earlierMask = readMasks.getOrDefault(label, (short) 0);
              if ((earlierMask & get.masks()[index]) != 0) {
                repeatedLabels.add(label);
              }
              readMasks.put(label, (short) (earlierMask | get.masks()[index]));
            }
          }
        });

    runMixedTraffic(fixture);

    assertThat(readMasks).hasSizeGreaterThan(1000);
    assertThat(repeatedLabels.size()).isZero();
  }

  @Test
  void hitsMissesAndAbsentRecordsCauseTheSameRoundsAndProbes() {
    List<String> ofHits = recordVolumes(_ -> RECORD_COUNT - 1, false);

    checkEqual(recordVolumes(count -> RECORD_COUNT / 2 + count, true), ofHits);
    checkEqual(recordVolumes(_ -> -1, false), ofHits);
  }

  /** Returns the times and sizes of the rounds and probes of 100 fetches in two seconds. */
  private static List<String> recordVolumes(IntUnaryOperator selectId, boolean expectsMisses) {
    ShardFixture fixture = createLoadedShard(1);
    // While write-only steps run, their count shows the sum of misses and write-backs.
    fixture.scheduler.advanceTime(Duration.ofSeconds(2));
    var volumes = new ArrayList<String>();
    fixture.proposalListener =
        command -> {
          if (command instanceof Command.Round round) {
            volumes.add(fixture.scheduler.nanoTime() + " round " + round.stepCount());
          }
        };
    fixture.providers.setRequestListener(
        (node, request) -> {
          if (request instanceof Request.Probe) {
            volumes.add(fixture.scheduler.nanoTime() + " probe " + node.provider());
          }
        });
    for (int count = 0; count < 100; count++) {
      fixture.submit(createFetch(selectId.applyAsInt(count)));
      fixture.scheduler.advanceTime(Duration.ofMillis(20));
    }
    assertThat(fixture.getCount(Counter.CACHE_MISSES) > 50).isEqualTo(expectsMisses);

    return volumes;
  }
}
