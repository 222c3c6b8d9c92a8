package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ProviderAccess;
import com.vadelma.vault.consensus.WriteAccess;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four providers of ten nodes each, in virtual time. Node 23 is node 3 of provider 2. */
class ProviderMonitorTest implements Scheduler {
  private final List<Runnable> timers = new ArrayList<>();
  private final Set<Integer> probedIds = new HashSet<>();
  private final ProviderMonitor monitor;
  private Membership membership;
  private IntPredicate isSilent = _ -> false;
  private IntUnaryOperator roundTripMillis = _ -> 3;
  private long nowNanos;

  ProviderMonitorTest() {
    List<StorageMember> nodes =
        IntStream.range(0, 40)
            .mapToObj(
                id ->
                    new StorageMember(
                        id, "n" + id, id / 10, "o", StorageKind.NATIVE, "m", "host", 1, false))
            .toList();
    membership = new Membership(1, List.of(), nodes);
    monitor = new ProviderMonitor(this, this::answerProbe, () -> membership);
    monitor.start();
    runTicks(30);
  }

  private void answerProbe(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    probedIds.add(node.id());
    nowNanos += TimeUnit.MILLISECONDS.toNanos(roundTripMillis.applyAsInt(node.id()));
    if (!isSilent.test(node.id())) {
      callback.accept(new Response.Done(new Response.NodeState(1, false, 0, 0)));
    } else {
      timers.add(() -> callback.accept(new Response.Unreachable("timeout")));
    }
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(task);
  }

  /** Returns the access after each tick. */
  private List<ProviderAccess> runTicks(int tickCount) {
    var states = new ArrayList<ProviderAccess>();
    for (int tick = 0; tick < tickCount; tick++) {
      List<Runnable> dueTimers = List.copyOf(timers);
      timers.clear();
      dueTimers.forEach(Runnable::run);
      states.add(monitor.getAccess());
    }
    return states;
  }

  @Test
  void healthyProviderIsProbedAtOneReplicaSet() {
    assertThat(runTicks(100)).containsOnly(ProviderAccess.CONNECTED);
    assertThat(probedIds).hasSize(4 * 3);
  }

  @Test
  void roundTripRisesOnlyWhenAllNodesOfAProviderStaySlow() {
    assertThat(monitor.getRoundTripMillis()).isZero();
    roundTripMillis = id -> id == 20 ? 200 : 3;
    runTicks(120);
    assertThat(monitor.getRoundTripMillis()).isEqualTo(3);

    roundTripMillis = id -> id / 10 == 2 ? 200 : 3;
    runTicks(80);
    assertThat(monitor.getRoundTripMillis()).isEqualTo(3);
    runTicks(40);
    assertThat(monitor.getRoundTripMillis()).isEqualTo(200);
  }

  @Test
  void writeProberProbesASuspectedProviderUntilItIsWritable() {
    monitor.close();
    probedIds.clear();
    var suspectedProviders = new HashSet<Integer>();
    var prober =
        new WriteProber(this, this::answerProbe, () -> membership, 3072, () -> suspectedProviders);
    prober.scheduleRound();
    runTicks(5);
    assertThat(probedIds).isEmpty();

    suspectedProviders.add(2);
    isSilent = id -> id != 20;
    runTicks(2);
    suspectedProviders.clear();
    runTicks(10);
    assertThat(prober.getAccess()).isEqualTo(new WriteAccess(Set.of(2), Set.of()));
    assertThat(probedIds).allMatch(id -> id / 10 == 2);

    suspectedProviders.add(2);
    isSilent = _ -> false;
    runTicks(3);
    assertThat(prober.getAccess()).isEqualTo(WriteAccess.UNKNOWN);
    runTicks(1);
    assertThat(prober.getAccess()).isEqualTo(new WriteAccess(Set.of(), Set.of(2)));

    suspectedProviders.clear();
    probedIds.clear();
    runTicks(5);
    assertThat(probedIds).isEmpty();
  }

  @Test
  void writeProberDetectsAPathThatCarriesOnlyOneShare() {
    assertPathIsUnwritable(1);
  }

  /** A log batch has up to 64 shares, and a flush up to 256. */
  @Test
  @ExpectedFailure(issue = "N-leader-behind-mtu-black-hole", message = "puts of up to 64 shares")
  void writeProberDetectsAPathThatCarriesALogBatchButNoFlush() {
    assertPathIsUnwritable(64);
  }

  /** A leader that cannot write hands over only to a gateway that reports the provider writable. */
  @Test
  @ExpectedFailure(issue = "N-slow-write-fault-handover", message = "access after 3 s")
  void successorProvesItsWriteAccessWithinTheHandoverTime() {
    monitor.close();
    var prober = new WriteProber(this, this::answerProbe, () -> membership, 512, () -> Set.of(2));
    prober.scheduleRound();

    // Each tick runs one round, which follows a delay of 1 s.
    runTicks(3);

    assertThat(prober.getAccess())
        .as("access after 3 s")
        .isEqualTo(new WriteAccess(Set.of(), Set.of(2)));
  }

  private void assertPathIsUnwritable(int maxShareCount) {
    monitor.close();
    var prober =
        new WriteProber(
            this,
            (node, request, timeoutNanos, callback) -> {
              isSilent =
                  _ -> request instanceof Request.Put put && put.labels().size() > maxShareCount;
              answerProbe(node, request, timeoutNanos, callback);
            },
            () -> membership,
            512,
            () -> Set.of(2));
    prober.scheduleRound();

    runTicks(10);

    assertThat(prober.getAccess())
        .as("access with puts of up to %d shares", maxShareCount)
        .isEqualTo(new WriteAccess(Set.of(2), Set.of()));
  }

  @Test
  void newNodesDoNotCountAsSilent() {
    List<StorageMember> nodes =
        IntStream.range(0, 24)
            .mapToObj(
                index ->
                    new StorageMember(
                        100 + index,
                        "new" + index,
                        index / 6,
                        "o",
                        StorageKind.NATIVE,
                        "m" + index,
                        "host",
                        1,
                        false))
            .toList();
    membership = new Membership(2, List.of(), nodes);

    assertThat(runTicks(20)).containsOnly(ProviderAccess.CONNECTED);
  }

  @Test
  void lossOfTheProbedNodesIsNoFaultWhileOthersReply() {
    isSilent = id -> id % 10 < 3;

    assertThat(runTicks(100)).containsOnly(ProviderAccess.CONNECTED);
  }

  @Test
  void providerWithoutAWriteQuorumIsUnstableBeforeAndAfterItIsCutOff() {
    isSilent = id -> id / 10 == 2 && id != 20;
    assertThat(runTicks(14))
        .endsWith(ProviderAccess.CUT_OFF)
        .filteredOn(ProviderAccess.UNSTABLE::equals)
        .hasSize(7);
    assertThat(monitor.getUnreachableProviders()).containsExactly(2);

    isSilent = _ -> false;
    assertThat(runTicks(29)).doesNotContain(ProviderAccess.CONNECTED);
    assertThat(monitor.getUnreachableProviders()).isEmpty();
    assertThat(runTicks(5)).endsWith(ProviderAccess.CONNECTED);
  }
}
