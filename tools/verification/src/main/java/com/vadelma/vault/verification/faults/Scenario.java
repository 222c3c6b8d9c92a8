package com.vadelma.vault.verification.faults;

import java.io.IOException;
import java.util.Locale;

/** The scenarios of the fault suite, in the order in which they run. */
public enum Scenario {
  NO_FAULTS(ScenarioSteps::runWithoutFaults),
  KILL_REPLICAS(ScenarioSteps::killReplicas),
  PAUSE_REPLICAS(ScenarioSteps::pauseReplicas),
  PAUSED_LEADER(ScenarioSteps::pauseLeader),
  ISOLATED_LEADER(ScenarioSteps::isolateLeader),
  ONE_WAY_PARTITIONS(ScenarioSteps::partitionOneWay),
  PROVIDER_OUTAGE(ScenarioSteps::interruptProvider),
  GATEWAY_PROVIDER_CUT(ScenarioSteps::cutGatewaysFromProvider),
  BROKEN_GATEWAY_LINK(ScenarioSteps::breakGatewayLink),
  CLOCK_JUMPS(ScenarioSteps::jumpClocks),
  WIPED_DISKS(steps -> steps.damageReplicas(DiskDamage.WIPE)),
  ROLLED_BACK_DISKS(steps -> steps.damageReplicas(DiskDamage.ROLL_BACK)),
  FLIPPED_BITS(steps -> steps.damageReplicas(DiskDamage.FLIP_BITS)),
  TORN_TAILS(steps -> steps.damageReplicas(DiskDamage.TEAR_TAILS)),
  EVERY_DISK_IN_TURN(ScenarioSteps::wipeEveryDiskInTurn),
  OLD_DISK_ELECTION(ScenarioSteps::offerElectionToOldDisk),
  FULL_PROVIDER_DISKS(ScenarioSteps::fillProviderDisks),
  FULL_GATEWAY_DISKS(ScenarioSteps::fillGatewayDisks),
  CONNECTION_FLOOD(ScenarioSteps::floodGateway),
  CLUSTER_RESTART(ScenarioSteps::killEverything),
  TWO_WIPED_DISKS(ScenarioSteps::wipeTwoDisksOfEachProvider),
  MIXED(ScenarioSteps::mixFaults),
  ROLLED_BACK_PROVIDER(ScenarioSteps::rollBackProvider),
  ONE_WAY_CONNECTIONS(ScenarioSteps::blockConnectionsOneWay),
  LOST_UNCOMMITTED_LOG(ScenarioSteps::loseUncommittedEntries),
  REOPENED_DAMAGED_LOG(ScenarioSteps::reopenDamagedLogs),
  HALF_OF_GATEWAYS_DOWN(Layout.FOUR_GATEWAYS, ScenarioSteps::loseHalfOfGateways),
  SHARD_SPLIT(Layout.FOUR_GATEWAYS, ScenarioSteps::splitShards),
  KILLED_ZONE(Layout.ZONES, ScenarioSteps::killZone),
  ISOLATED_ZONE(Layout.ZONES, ScenarioSteps::isolateZone),
  // After a third handover, a gateway's hold-down of 320 s exceeds the limit on its shard's return.
  SLOW_GATEWAY_DISK(steps -> steps.prepareSlowGateway(2).delaySyncs()),
  THROTTLED_GATEWAY(steps -> steps.prepareSlowGateway(2).throttleProcess()),
  LOSSY_PROVIDER_PATH(steps -> steps.prepareSlowGateway(1).losePackets()),
  DROPPED_LARGE_PUTS(steps -> steps.prepareSlowGateway(1).dropLargePuts());

  private final Layout layout;

  @SuppressWarnings("ImmutableEnumChecker") // The scripts capture no state.
  private final Script script;

  private interface Script {
    void injectFaults(ScenarioSteps steps) throws IOException, InterruptedException;
  }

  Scenario(Script script) {
    this(Layout.THREE_GATEWAYS, script);
  }

  Scenario(Layout layout, Script script) {
    this.layout = layout;
    this.script = script;
  }

  Layout getLayout() {
    return layout;
  }

  /** Injects the faults. The suite ends those that remain. */
  void injectFaults(ScenarioSteps steps) throws IOException, InterruptedException {
    script.injectFaults(steps);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
