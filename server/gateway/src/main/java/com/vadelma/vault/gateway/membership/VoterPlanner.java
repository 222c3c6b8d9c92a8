package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.ZoneLayout;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Turns one learner into a voter or back, until each zone holds less than half of the votes. */
final class VoterPlanner {
  private VoterPlanner() {}

  /**
   * Returns the next membership, or empty if {@code current} has the voters that it should have. It
   * takes the step that leaves the largest zone the smallest share. That is at most half, if it was
   * less than half before the first step.
   */
  static Optional<Membership> planStep(Membership current) {
    List<String> voters = current.listVoterNames();
    ZoneLayout zones = current.getZoneLayout();
    List<String> desired =
        zones.hasZones()
            ? zones.selectVoters(voters)
            : current.gateways().stream()
                .filter(gateway -> !gateway.draining() || voters.contains(gateway.name()))
                .map(GatewayMember::name)
                .toList();
    return current.listUndrainedNames().stream()
        .filter(name -> voters.contains(name) != desired.contains(name))
        .map(name -> toggleLearner(current, name))
        .filter(next -> !next.listVoterNames().isEmpty())
        .min(
            Comparator.comparingDouble(VoterPlanner::computeLargestShare)
                .thenComparingInt(next -> next.learnerGateways().size()));
  }

  /** Returns the share of the votes that the largest zone holds. */
  static double computeLargestShare(Membership membership) {
    List<String> voters = membership.listVoterNames();
    return (double) membership.getZoneLayout().countLargestZone(voters) / voters.size();
  }

  private static Membership toggleLearner(Membership current, String gatewayName) {
    return new Membership(
        current.version() + 1,
        current.gateways(),
        current.nodes(),
        current.nonVotingGateways(),
        current.listGatewayNames().stream()
            .filter(name -> current.learnerGateways().contains(name) != name.equals(gatewayName))
            .toList(),
        current.workers());
  }
}
