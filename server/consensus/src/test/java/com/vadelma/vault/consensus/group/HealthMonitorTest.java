package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.ratis.MemberState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The member g0 of a group of three. A second has 25 ticks. */
class HealthMonitorTest implements ReplicaHost {
  private static final List<String> MEMBERS = List.of("g0", "g1", "g2");
  private static final MemberState STATE =
      new MemberState(
          true, Role.LEADER, 1, 1, 5, 5, 5, "g0", MEMBERS, List.of(), true, false, 0, -1);

  private final HealthMonitor monitor = new HealthMonitor("g0", this, () -> true);
  private final Map<String, PeerReport> reports = new HashMap<>();

  HealthMonitorTest() {
    setReport("g1", Set.of());
    setReport("g2", Set.of());
  }

  @Test
  void repeatedStallsUnderThreeSecondsCauseNoHandover() {
    for (int stall = 0; stall < 5; stall++) {
      assertThat(runTicks(74, false)).isEqualTo(MemberHealth.FAULTY);
      assertThat(monitor.requiresHandover()).isFalse();
      assertThat(runTicks(1, true)).isEqualTo(MemberHealth.HEALTHY);
    }
  }

  @Test
  void memberIsHealthyTwentySecondsAfterTheFaultThatCausedItsHandover() {
    runTicks(75, false);
    assertThat(monitor.requiresHandover()).isTrue();
    monitor.recordHandover();
    assertThat(runTicks(1000, false)).isEqualTo(MemberHealth.FAULTY);
    assertThat(runTicks(499, true)).isEqualTo(MemberHealth.RECOVERING);
    assertThat(runTicks(1, true)).isEqualTo(MemberHealth.HEALTHY);
  }

  @Test
  void memberThatReachesNoMajorityIsFaulty() {
    reports.remove("g1");
    assertThat(runTicks(100, true)).isEqualTo(MemberHealth.HEALTHY);
    reports.remove("g2");
    assertThat(runTicks(25, true)).isEqualTo(MemberHealth.FAULTY);
  }

  @Test
  void memberIsFaultyOnlyIfNoPeerCanForwardToIt() {
    setReport("g1", Set.of("g0"));
    assertThat(runTicks(100, true)).isEqualTo(MemberHealth.HEALTHY);
    setReport("g2", Set.of("g0"));
    assertThat(runTicks(25, true)).isEqualTo(MemberHealth.FAULTY);
  }

  private void setReport(String peer, Set<String> unroutableGateways) {
    var service = new ServiceReport(Map.of(), Map.of(), Map.of(), unroutableGateways);
    reports.put(peer, new PeerReport(1, false, Set.of(), Map.of(), Set.of(), false, service, null));
  }

  private MemberHealth runTicks(int tickCount, boolean hasProgress) {
    for (int tick = 0; tick < tickCount; tick++) {
      monitor.recordTick(STATE, reports, hasProgress);
    }
    return monitor.getHealth();
  }

  @Override
  public LogStateMachine openReplica(int shard) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void closeReplica(int shard) {}

  @Override
  public void onFatalError(Throwable cause) {}
}
