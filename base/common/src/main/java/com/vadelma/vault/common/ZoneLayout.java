package com.vadelma.vault.common;

import com.vadelma.vault.common.Membership.GatewayMember;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The zones of the gateways. A zone is a set of gateways that can fail together, such as those of
 * one data centre. A group of voters survives that if each zone holds less than half of it.
 * journal/zones.md has the design.
 */
public record ZoneLayout(List<GatewayMember> gateways) {
  /** Returns whether every gateway that is not draining has a zone. */
  public boolean hasZones() {
    return gateways.stream().anyMatch(gateway -> gateway.zone() != null)
        && gateways.stream().allMatch(gateway -> gateway.zone() != null || gateway.draining());
  }

  /** Returns the names of the gateways by zone, without those that have none. */
  public Map<String, List<String>> groupGatewaysByZone() {
    return groupByZone(gateways.stream().map(GatewayMember::name).toList());
  }

  /** Returns those of {@code gatewayNames} that have a zone, by zone. */
  public Map<String, List<String>> groupByZone(Collection<String> gatewayNames) {
    Set<String> names = Set.copyOf(gatewayNames);
    Map<String, List<String>> namesByZone = new TreeMap<>();
    for (GatewayMember gateway : gateways) {
      if (gateway.zone() != null && names.contains(gateway.name())) {
        namesByZone.computeIfAbsent(gateway.zone(), _ -> new ArrayList<>()).add(gateway.name());
      }
    }
    return namesByZone;
  }

  /** Returns the most of {@code gatewayNames} that share a zone, and at least 1. */
  public int countLargestZone(Collection<String> gatewayNames) {
    return groupByZone(gatewayNames).values().stream().mapToInt(List::size).max().orElse(1);
  }

  public boolean areInSameZone(String firstName, String secondName) {
    return countLargestZone(List.of(firstName, secondName)) > 1;
  }

  /** Returns why some zone would have to hold a majority of {@code replicaCount} replicas. */
  public Optional<String> findShortage(int replicaCount) {
    int maxPerZone = replicaCount / 2;
    Map<String, List<String>> zones = groupByZone(listActiveNames());
    int placeableCount =
        zones.values().stream().mapToInt(names -> Math.min(names.size(), maxPerZone)).sum();
    return !hasZones() || placeableCount >= replicaCount
        ? Optional.empty()
        : Optional.of(
            ("a zone may hold at most %d of a shard's %d replicas, so the zones %s have room for"
                    + " only %d; add gateways in another zone, or remove all zones")
                .formatted(maxPerZone, replicaCount, zones.keySet(), placeableCount));
  }

  /**
   * Returns the gateways that should vote on the cluster's documents: those that are not draining,
   * except that the largest zone gets fewer votes than the others together. Call only if {@link
   * #hasZones}.
   *
   * @param currentVoters are preferred within that zone
   */
  public List<String> selectVoters(Collection<String> currentVoters) {
    List<String> active = listActiveNames();
    List<String> largestZone =
        groupByZone(active).values().stream()
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
    int maxVoteCount = Math.max(1, active.size() - largestZone.size() - 1);
    List<String> learners =
        largestZone.stream()
            .sorted(Comparator.comparing(name -> !currentVoters.contains(name)))
            .skip(maxVoteCount)
            .toList();
    return active.stream().filter(name -> !learners.contains(name)).toList();
  }

  private List<String> listActiveNames() {
    return gateways.stream().filter(each -> !each.draining()).map(GatewayMember::name).toList();
  }
}
