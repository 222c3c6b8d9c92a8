package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.simulation.controls.Mechanism;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All nodes of one provider try to shorten the pool's delays, under a {@link DelayChecker}. */
class PoolDelayLeakageTest {
  private static final int RECORD_COUNT = 3000;

  private final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
  private final RecordLocator locator = shard.createLocator();
  private final SplittableRandom random = new SplittableRandom(2);
  private final CountingMetrics metrics = new CountingMetrics();
  private final Set<Label> logExtents = new HashSet<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private Set<Lie> lies = Set.of();
  private ShardReplica leader;

  enum Lie {
    OMITTED_LOG_EXTENTS,
    /** One node lists no extent, and blames the sources of each repair. */
    FORGED_SHARES,
    LOW_SPACE,
    /** Rejects gets for longer than a fetch waits, and then serves them. */
    WITHHELD_SHARES,
    REJECTED_LOG_BATCHES
  }

  @ParameterizedTest
  @EnumSource
  void lieShortensNoDelayAndLosesNoRecord(Lie lie) {
    loadShard(Set.of());
    lies = Set.of(lie);
    runOperations(12);
    lies = Set.of();
    shard.runFor(SECONDS.toNanos(3));

    shard.startLeading(leader);
    shard.runFor(SECONDS.toNanos(3));
    outcomes.clear();
    for (int record = 0; record < RECORD_COUNT; record++) {
      submitOperation(record, false);
    }
    shard.runFor(SECONDS.toNanos(1));

    assertThat(outcomes).hasSize(RECORD_COUNT).allMatch(Outcome.Found.class::isInstance);
  }

  @Test
  void checkerFailsIfOmittedLogExtentsAreFlushed() {
    loadShard(Set.of(Mechanism.LOG_REWRITES));
    lies = Set.of(Lie.OMITTED_LOG_EXTENTS);

    assertThatThrownBy(() -> runOperations(12))
        .isInstanceOfSatisfying(
            Invariant.ViolatedException.class,
            failure -> assertThat(failure.invariant).isEqualTo(Invariant.DELAYS_ARE_NOT_SHORTENED));
  }

  @Test
  void rewritesStopWithoutRequests() {
    loadShard(Set.of());
    long initialPageCount = metrics.getCount(Counter.LOG_PAGES);
    lies = Set.of(Lie.OMITTED_LOG_EXTENTS);

    shard.runFor(SECONDS.toNanos(30));
    long pageCount = metrics.getCount(Counter.LOG_PAGES);
    shard.runFor(SECONDS.toNanos(60));

    assertThat(pageCount - initialPageCount).isBetween(1L, 2200L);
    assertThat(metrics.getCount(Counter.LOG_PAGES)).isEqualTo(pageCount);
  }

  /** An idle shard's clock stands still, so the newest entries must keep nearly a whole delay. */
  @Test
  void rewritesBeforeATakeoverDoNotShortenInheritedDelays() {
    var maxDelays = new HashMap<RecordTag, Double>();
    loadShard(
        Set.of(),
        20_000,
        new ShardObserver() {
          @Override
          public void onDelayStarted(int shard, long sourceSlot, RecordTag tag, double maxDelay) {
            maxDelays.put(tag, maxDelay);
          }
        });
    runOperations(40);
    maxDelays.clear();
    for (int count = 0; count < 200; count++) {
      submitOperation(random.nextInt(RECORD_COUNT), false);
    }
    shard.runFor(SECONDS.toNanos(1));
    maxDelays.values().removeIf(maxDelay -> maxDelay < 1);
    Set<RecordTag> missedTags = Set.copyOf(maxDelays.keySet());
    long initialPageCount = metrics.getCount(Counter.LOG_PAGES);

    lies = Set.of(Lie.OMITTED_LOG_EXTENTS);
    shard.runFor(SECONDS.toNanos(30));
    lies = Set.of();
    assertThat(metrics.getCount(Counter.LOG_PAGES) - initialPageCount).isGreaterThan(2000);
    maxDelays.clear();
    shard.startLeading(leader);
    shard.runFor(SECONDS.toNanos(10));

    assertThat(missedTags).hasSizeGreaterThan(10);
    assertThat(missedTags.stream().map(maxDelays::get)).allMatch(maxDelay -> maxDelay > 0.97);
  }

  private void loadShard(Set<Mechanism> disabledMechanisms) {
    loadShard(disabledMechanisms, 1000, new DelayChecker(() -> false));
  }

  private void loadShard(
      Set<Mechanism> disabledMechanisms, int minShufflePoolSize, ShardObserver observer) {
    leader =
        shard.startLeader(
            new ShardSettings(512, 2, 6000, 86_400, 60, 1024, minShufflePoolSize),
            0,
            disabledMechanisms,
            metrics,
            observer,
            transport ->
                (node, request, timeoutNanos, callback) ->
                    transport.send(
                        node,
                        request,
                        timeoutNanos,
                        response ->
                            callback.accept(
                                node.provider() == 0
                                    ? falsifyReply(node.id(), request, (Response.Reply) response)
                                    : response)));
    for (int record = 0; record < RECORD_COUNT; record++) {
      submitOperation(record, true);
    }
    runOperations(1);
    shard.runFor(SECONDS.toNanos(3));
  }

  private Response falsifyReply(int nodeId, Request request, Response.Reply reply) {
    boolean isLogPut =
        request instanceof Request.Put put
            && (put.stream() == Request.Put.Stream.LOG
                || put.stream() == Request.Put.Stream.LOG_PADS);
    if (isLogPut) {
      logExtents.add(((Request.Put) request).extent());
    }
    boolean isEpisode = NANOSECONDS.toSeconds(shard.getNowNanos()) % 6 < 3;
    var state =
        new Response.NodeState(
            reply.state().incarnation(), isEpisode && lies.contains(Lie.LOW_SPACE));
    if (lies.contains(Lie.FORGED_SHARES)
        && (request instanceof Request.Repair || request instanceof Request.RepairStripes)) {
      return new Response.Rejected(state, Request.Repair.SOURCES_DISAGREE);
    }
    if (isEpisode
        && ((lies.contains(Lie.WITHHELD_SHARES) && request instanceof Request.Get)
            || (lies.contains(Lie.REJECTED_LOG_BATCHES) && isLogPut))) {
      return new Response.Rejected(state, "overloaded");
    }
    return switch (reply) {
      case Response.Extents listing ->
          new Response.Extents(
              state,
              listing.extents().stream()
                  .filter(summary -> isListed(nodeId, summary.extent()))
                  .toList());
      case Response.Shares shares -> new Response.Shares(state, shares.shares());
      case Response.Done _ -> new Response.Done(state);
      default -> reply;
    };
  }

  private boolean isListed(int nodeId, Label extent) {
    return !(lies.contains(Lie.OMITTED_LOG_EXTENTS) && logExtents.contains(extent))
        && !(lies.contains(Lie.FORGED_SHARES) && nodeId == 1);
  }

  private void runOperations(int seconds) {
    long endNanos = shard.getNowNanos() + SECONDS.toNanos(seconds);
    while (shard.getNowNanos() < endNanos) {
      submitOperation(random.nextInt(RECORD_COUNT), random.nextInt(4) == 0);
    }
  }

  private void submitOperation(int record, boolean isStore) {
    byte[] id = ("r" + record).getBytes(UTF_8);
    leader.submit(
        isStore
            ? new Operation.Store(
                locator.computeTag(id), Precondition.NONE, null, id, new byte[300])
            : new Operation.Fetch(locator.computeTag(id), Precondition.NONE, false),
        outcomes::add);
    shard.runFor(MILLISECONDS.toNanos(1));
  }
}
