package com.vadelma.vault.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.SlotList;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rounds of all four providers every 5 ms, in virtual time, while 1% of the reads take 200 ms. */
class PausedNodesTest {
  private static final int ROUND_COUNT = 12_000;
  private static final long ROUND_NANOS = 5_000_000;
  private static final long PAUSE_NANOS = 200_000_000;
  private static final int SLOTS_PER_PROVIDER = 12;

  enum Pauses {
    /** Each node is paused for 1% of the time. */
    OF_NODES,
    /** Each request is delayed with a probability of 1%, and later ones overtake it. */
    OF_REQUESTS
  }

  private record Result(double[] sortedMillis, double readAmplification) {
    double getQuantile(double fraction) {
      return sortedMillis[(int) (fraction * sortedMillis.length)];
    }

    @Override
    public String toString() {
      return "p50 %.1f, p99 %.1f, p99.9 %.1f ms; %.2f slots requested per slot"
          .formatted(getQuantile(0.5), getQuantile(0.99), getQuantile(0.999), readAmplification);
    }
  }

  /** Drops all timers, and with them all hedges. */
  private record TimerlessScheduler(Scheduler scheduler) implements Scheduler {
    @Override
    public long nanoTime() {
      return scheduler.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      scheduler.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}
  }

  @ParameterizedTest
  @EnumSource
  void hedgesRemoveThePausesFromTheTail(Pauses pauses) {
    Result hedged = runRounds(pauses, true);
    Result unhedged = runRounds(pauses, false);
    System.out.printf("%s: hedged %s; unhedged %s%n", pauses, hedged, unhedged);

    assertThat(unhedged.getQuantile(0.99)).isGreaterThan(100);
    assertThat(hedged.getQuantile(0.99)).isLessThan(10);
    assertThat(hedged.readAmplification).isLessThan(1.25);
  }

  private static Result runRounds(Pauses pauses, boolean isHedged) {
    var fixture = new StorageFixture(7);
    for (int index = 0; index < 40; index++) {
      fixture.addArray(fixture.planArray(index % 4, 1024, StoredArray.SEED_BYTES));
    }
    fixture.storage.stop();
    Scheduler scheduler = isHedged ? fixture.scheduler : new TimerlessScheduler(fixture.scheduler);
    ArrayStore store = ShardStorage.createArrayStore(fixture.createEnvironment(scheduler));
    var faults = new Random(2);
    // A round trip has a median of 0.4 ms and a 99th percentile of 2 ms.
    fixture.providers.setLatency(
        (_, _) ->
            (long) (400_000 * Math.exp(0.69 * faults.nextGaussian()))
                + (pauses == Pauses.OF_REQUESTS && faults.nextInt(100) == 0 ? PAUSE_NANOS : 0));
    long[] requestedBytes = {0};
    fixture.providers.setRequestListener(
        (_, request) -> requestedBytes[0] += ((Request.GetSlots) request).countSelectedBytes());

    double[] millis = new double[ROUND_COUNT];
    Arrays.fill(millis, Double.POSITIVE_INFINITY);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (StorageMember member : fixture.membership.nodes()) {
        if (pauses == Pauses.OF_NODES && faults.nextLong(100 * PAUSE_NANOS / ROUND_NANOS) == 0) {
          fixture.providers.getNode(member.id()).pauseUntil(scheduler.nanoTime() + PAUSE_NANOS);
        }
      }
      startRound(fixture, store, millis, round);
      fixture.advanceMillis(ROUND_NANOS / 1_000_000);
    }
    fixture.advanceMillis(1000);
    Arrays.sort(millis);
    assertThat(millis[ROUND_COUNT - 1]).isFinite();
    return new Result(millis, requestedBytes[0] / (48.0 * ROUND_COUNT * 4 * SLOTS_PER_PROVIDER));
  }

  private static void startRound(
      StorageFixture fixture, ArrayStore store, double[] millis, int round) {
    long startNanos = fixture.scheduler.nanoTime();
    int[] pendingCount = {Membership.PROVIDER_COUNT};
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      SlotList slots = fixture.drawSlots(provider, SLOTS_PER_PROVIDER);
      store.readSlots(
          provider,
          slots,
          Priority.INTERACTIVE,
          new StorageFixture.Read(slots),
          badIndexes -> {
            if (badIndexes.length == 0 && --pendingCount[0] == 0) {
              millis[round] = (fixture.scheduler.nanoTime() - startNanos) / 1e6;
            }
          });
    }
  }
}
