package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.simulation.RequestRecorder.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One provider answers some gets wrongly while reads are staggered. No provider's request log may
 * then show a cover read that is retried at other times than the real reads of its get.
 */
class ReadRetryLeakageTest {
  private static final int FAULTY_PROVIDER = 0;

  /** Not a divisor of the leader's retry period, so faults occur in every phase of that period. */
  private static final long FAULT_PERIOD_NANOS = MILLISECONDS.toNanos(190);

  private final RequestRecorder recorder = new RequestRecorder();
  private final Map<Label, Entry> faultyGets = new HashMap<>();
  private long nextFaultNanos;

  /** A fault of 600 ms also fails the first retry. A rejection would fail all labels of that. */
  enum Fault {
    REJECTED_AT_ALL_REPLICAS(20),
    MISSING_AT_ALL_REPLICAS(600),
    CORRUPT_AT_ALL_REPLICAS(600),
    CORRUPT_AT_ONE_REPLICA(600);

    final long durationNanos;

    Fault(long durationMillis) {
      durationNanos = MILLISECONDS.toNanos(durationMillis);
    }
  }

  @ParameterizedTest
  @EnumSource
  void retriesDoNotDistinguishCoverReads(Fault fault) {
    var load = new LoadedCluster(1, 3, recorder::attachTo);
    load.runLoad(200);
    recorder.responseFilter =
        (entry, response, callback) -> callback.accept(injectFault(fault, entry, response));
    load.runLoad(2000);
    nextFaultNanos = Long.MAX_VALUE;
    load.runLoad(1200);

    assertThat(faultyGets.keySet())
        .anyMatch(recorder.realReadLabels::contains)
        .anyMatch(label -> !recorder.realReadLabels.contains(label))
        .hasSizeGreaterThan(80);
    assertThat(
            IntStream.range(0, Membership.PROVIDER_COUNT).mapToLong(this::countExposedCoverReads))
        .as(
            "cover reads that each provider identifies, after faults on %d labels",
            faultyGets.size())
        .containsOnly(0L);
    if (fault == Fault.CORRUPT_AT_ONE_REPLICA || fault == Fault.REJECTED_AT_ALL_REPLICAS) {
      assertThat(load.takeAnswers()).noneMatch(LoadedCluster.Answer::isFailure);
    }
    assertThat(load.cluster.getCommittedDirectory().getPages().getQuarantinedPageCount()).isZero();
  }

  private Response injectFault(Fault fault, Entry entry, Response response) {
    if (entry.node().provider() != FAULTY_PROVIDER
        || !(entry.request() instanceof Request.Get get)
        || !(response instanceof Response.Shares reply)) {
      return response;
    }
    if (entry.timeNanos() >= nextFaultNanos
        && get.labels().stream().noneMatch(faultyGets::containsKey)) {
      nextFaultNanos = entry.timeNanos() + FAULT_PERIOD_NANOS;
      get.labels().forEach(label -> faultyGets.put(label, entry));
    }
    var shares = new ArrayList<byte @Nullable []>(reply.shares());
    for (int index = 0; index < shares.size(); index++) {
      Entry firstGet = faultyGets.get(get.labels().get(index));
      byte[] share = shares.get(index);
      if (firstGet == null
          || share == null
          || entry.timeNanos() - firstGet.timeNanos() > fault.durationNanos
          || (fault == Fault.CORRUPT_AT_ONE_REPLICA && !entry.node().equals(firstGet.node()))) {
        continue;
      }
      switch (fault) {
        case REJECTED_AT_ALL_REPLICAS -> {
          return new Response.Rejected(reply.state(), "injected fault");
        }
        case MISSING_AT_ALL_REPLICAS -> shares.set(index, null);
        case CORRUPT_AT_ALL_REPLICAS, CORRUPT_AT_ONE_REPLICA -> share[0] ^= 1;
      }
    }
    return new Response.Shares(reply.state(), shares);
  }

  /** Counts the labels whose request times differ from those of every real read of their get. */
  private long countExposedCoverReads(int provider) {
    Map<Label, List<Long>> requestTimes = recorder.collectGetTimes(provider);
    Map<Long, Set<List<Long>>> realTimesByFirstRequest =
        requestTimes.entrySet().stream()
            .filter(entry -> recorder.realReadLabels.contains(entry.getKey()))
            .map(Map.Entry::getValue)
            .collect(Collectors.groupingBy(List::getFirst, Collectors.toSet()));
    return requestTimes.values().stream()
        .filter(
            times -> {
              Set<List<Long>> realTimes = realTimesByFirstRequest.get(times.getFirst());
              return realTimes != null && !realTimes.contains(times);
            })
        .count();
  }
}
