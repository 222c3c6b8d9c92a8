package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Outcome;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.HashMap;
import java.util.SplittableRandom;
import java.util.function.ToLongBiFunction;

/** Measures latencies of a {@link ScaledShard} whose round trips take 3 to 5 ms. */
final class LatencyFixture {
  static final long STALL_NANOS = MILLISECONDS.toNanos(200);
  static final long NO_REPLY_NANOS = MILLISECONDS.toNanos(3_600_000);

  final ScaledShard shard;
  final Latencies fetches = new Latencies();
  final Latencies stores = new Latencies();

  /** The operations that were refused, or whose outcome is unknown. */
  int failureCount;

  private final SplittableRandom random = new SplittableRandom(1);

  /** Gives the nanoseconds that a fault adds to a request. */
  interface Fault extends ToLongBiFunction<StorageMember, Request> {}

  static final class Latencies {
    private final DoubleArrayList millis = new DoubleArrayList();

    private void addLatency(long nanos) {
      millis.add(nanos / 1e6);
    }

    double computeQuantileMillis(double quantile) {
      millis.unstableSort(null);
      return millis.getDouble((int) Math.ceil(quantile * millis.size()) - 1);
    }
  }

  LatencyFixture(int recordCount, int nodesPerProvider) {
    shard = ScaledShard.createInSteadyState(recordCount, nodesPerProvider);
    shard.commitNanos = MILLISECONDS.toNanos(5);
    setFault((_, _) -> 0);
    shard.runHospitalLoad(3000, 2);
    shard.outcomeListener =
        (outcome, nanos) -> {
          if (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown) {
            failureCount++;
          }
          (outcome instanceof Outcome.Found ? fetches : stores).addLatency(nanos);
        };
  }

  void setFault(Fault fault) {
    shard.providers.extraDelay =
        (node, request) ->
            random.nextLong(MILLISECONDS.toNanos(2), MILLISECONDS.toNanos(4))
                + fault.applyAsLong(node, request);
  }

  /** Pauses each node for 200 ms, 1% of the time. */
  Fault createPauses() {
    return (node, _) -> {
      long nodeNanos =
          shard.events.getNowNanos() + new SplittableRandom(node.id()).nextLong(1L << 60);
      boolean isPaused = new SplittableRandom(nodeNanos / STALL_NANOS).nextInt(100) == 0;
      return isPaused ? STALL_NANOS - nodeNanos % STALL_NANOS : 0;
    };
  }

  /** Delays 1% of the requests by 200 ms. */
  Fault createLateRequests() {
    return (_, _) -> random.nextInt(100) == 0 ? STALL_NANOS : 0;
  }

  /**
   * Models TCP with 2% packet loss each way: 4% of the requests wait 12 ms for a fast retransmit,
   * and {@code timeoutFraction} of them wait for a retransmission timeout. Both delay the later
   * requests to their node.
   */
  Fault createPacketLoss(double timeoutFraction) {
    var blockedUntilNanos = new HashMap<Integer, Long>();
    return (node, _) -> {
      double draw = random.nextDouble();
      long delayNanos =
          draw < timeoutFraction ? STALL_NANOS : draw < 0.04 ? MILLISECONDS.toNanos(12) : 0;
      long nowNanos = shard.events.getNowNanos();
      return blockedUntilNanos.merge(node.id(), nowNanos + delayNanos, Math::max) - nowNanos;
    };
  }
}
