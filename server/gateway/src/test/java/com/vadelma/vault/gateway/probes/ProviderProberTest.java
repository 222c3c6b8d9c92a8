package com.vadelma.vault.gateway.probes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.comparison.Delay;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Two gateways and four providers of ten nodes with 4+2 stripes, in virtual time. Node 23 is node 3
 * of provider 2.
 */
class ProviderProberTest implements Scheduler {
  private static final int INTERVAL_MILLIS = 400;
  private static final int LARGEST_PUT_BYTES = 513 << 10;

  private record Event(long nanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private Membership membership =
      new Membership(
          1,
          List.of(),
          IntStream.range(0, 40)
              .mapToObj(
                  id ->
                      new StorageMember(
                          id, "n" + id, id / 10, "o", StorageKind.NATIVE, "m" + id, "", 1, false))
              .toList());
  private long nowNanos;
  private long eventCount;
  private final Gateway leader = new Gateway();
  private final Gateway follower = new Gateway();

  /** The gateway whose shard writes to provider 2, or null if the shard is idle. */
  private Gateway writer;

  private final class Gateway implements StorageTransport {
    final PutProber puts = new PutProber(ProviderProberTest.this, this, () -> membership);
    final ProviderProber prober =
        new ProviderProber(ProviderProberTest.this, this, () -> membership, puts);
    final Set<Integer> probedIds = new HashSet<>();
    BiPredicate<Integer, Request> isLost = (_, _) -> false;
    IntUnaryOperator roundTripMillis = _ -> 3;
    Delay delay = Delay.NONE;
    int putCount;
    int putMillis;

    Gateway() {
      prober.start();
    }

    @Override
    public void send(
        StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
      probedIds.add(node.id());
      putCount += request instanceof Request.Put ? 1 : 0;
      if (isLost.test(node.id(), request)) {
        schedule(timeoutNanos, () -> callback.accept(new Response.Unreachable("timeout")));
      } else {
        schedule(
            MILLISECONDS.toNanos(
                roundTripMillis.applyAsInt(node.id())
                    + (request instanceof Request.Put ? putMillis : 0)),
            () -> callback.accept(new Response.Done(new Response.NodeState(1, false))));
      }
    }
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, task));
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  private void runMillis(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += INTERVAL_MILLIS) {
      if (writer != null) {
        sendShardPuts();
      }
      long endNanos = nowNanos + MILLISECONDS.toNanos(INTERVAL_MILLIS);
      while (events.element().nanos() <= endNanos) {
        nowNanos = events.element().nanos();
        events.remove().task().run();
      }
      nowNanos = endNanos;
      leader.prober.setMemberReports(List.of(follower.prober.getPutReport()));
      follower.prober.setMemberReports(List.of(leader.prober.getPutReport()));
      leader.delay = leader.prober.pollDelay();
      follower.delay = follower.prober.pollDelay();
    }
  }

  /** Writes to nodes of which the small probes reach only two. */
  private void sendShardPuts() {
    var put =
        Request.Put.createWriteProbe(
            0, 1, LARGEST_PUT_BYTES, Request.Put.Stream.DATA, new SplittableRandom(1));
    for (StorageMember node : membership.nodes().subList(24, 30)) {
      writer.puts.observePuts(writer).send(node, put, MILLISECONDS.toNanos(10_000), _ -> {});
    }
  }

  private static boolean isLargestPut(int nodeId, Request request) {
    return nodeId / 10 == 2
        && request instanceof Request.Put put
        && put.shares().length >= LARGEST_PUT_BYTES;
  }

  @Test
  void delayIsThatOfAWriteQuorumOfTheSlowestProvider() {
    leader.roundTripMillis = id -> id == 20 ? 300 : 3;
    runMillis(2000);
    assertThat(leader.delay.millis()).as("with one slow node").isEqualTo(3);

    leader.roundTripMillis = id -> id == 20 || id == 21 ? 300 : 3;
    runMillis(2000);
    assertThat(leader.delay).isEqualTo(new Delay("a round trip to provider 2 takes 300 ms", 300));
  }

  @Test
  void allGatewaysProbeTheSameNodesAndWriteNothing() {
    leader.roundTripMillis = id -> 50 - id;
    runMillis(60_000);
    assertThat(leader.probedIds).hasSize(24).isEqualTo(follower.probedIds);
    assertThat(leader.putCount + follower.putCount).isZero();
  }

  @Test
  void fiveOfElevenMachinesAreAWriteQuorum() {
    membership = MemoryProviders.createMembership(11);
    leader.isLost = (id, _) -> id <= 6;
    runMillis(6000);
    assertThat(leader.prober.getUnreachableProviders()).isEmpty();
  }

  @Test
  void otherNodesReplaceDeadOnes() {
    leader.isLost = (id, _) -> id >= 20 && id < 24;
    runMillis(2400);
    assertThat(leader.delay.millis()).isEqualTo(3);
    assertThat(leader.prober.getUnreachableProviders()).isEmpty();
  }

  @Test
  void cutFromAProviderIsAFaultUntilItEnds() {
    runMillis(2000);
    leader.isLost = (id, _) -> id / 10 == 2;
    runMillis(1600);
    assertThat(leader.delay).isEqualTo(Delay.ofFault("it reaches too few nodes of provider 2"));
    assertThat(leader.prober.getUnreachableProviders()).containsExactly(2);

    runMillis(10_000);
    leader.isLost = (_, _) -> false;
    runMillis(2000);
    assertThat(leader.delay.millis()).isEqualTo(3);
  }

  @Test
  void pathThatDropsOnlyTheLargestPutsIsAFaultOfItsGatewayAlone() {
    leader.isLost = ProviderProberTest::isLargestPut;
    writer = leader;
    runMillis(2400);
    assertThat(leader.delay).isEqualTo(Delay.ofFault("its large puts to provider 2 are lost"));
    assertThat(follower.delay.millis()).isEqualTo(3);

    writer = follower;
    runMillis(60_000);
    assertThat(leader.delay.millis()).as("after the handover").isEqualTo(Delay.FAULT_MILLIS);

    leader.isLost = (_, _) -> false;
    runMillis(2400);
    assertThat(leader.delay.millis()).isEqualTo(3);
  }

  @Test
  void providerThatDropsEveryGatewaysPutsIsNoGatewaysFault() {
    leader.isLost = ProviderProberTest::isLargestPut;
    follower.isLost = leader.isLost;
    writer = leader;
    for (int count = 0; count < 50; count++) {
      runMillis(INTERVAL_MILLIS);
      assertThat(List.of(leader.delay.millis(), follower.delay.millis())).containsOnly(3);
    }
    assertThat(follower.putCount).isPositive();
  }

  @Test
  void putsThatAreLateOnAStarvedHostCauseNoWriteProbe() {
    leader.roundTripMillis = _ -> 150;
    runMillis(800);
    leader.putMillis = 2500;
    writer = leader;
    runMillis(10_000);
    assertThat(follower.putCount).isZero();
    assertThat(leader.delay.millis()).isEqualTo(150);
  }

  @Test
  void writeProbesEndWhenTheShardIsIdle() {
    leader.isLost = ProviderProberTest::isLargestPut;
    writer = leader;
    runMillis(5000);
    writer = null;
    runMillis(20_000);

    int putCount = leader.putCount + follower.putCount;
    runMillis(60_000);
    assertThat(leader.putCount + follower.putCount).isEqualTo(putCount);
  }
}
