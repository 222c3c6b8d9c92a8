package com.vadelma.vault.common;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * How many nodes of one provider hold an extent, and how many of them suffice to read it.
 *
 * @param width the data pieces of a stripe, or 1 for whole copies
 */
public record Redundancy(int width, int nodeCount) {
  /** Wider stripes would double the gets of a round. */
  public static final int MAX_WIDTH = 4;

  public static final int PARITY_PIECES = 2;

  /**
   * The stripe width by least number of machines. The step to width 2 leaves a spare machine; see
   * journal/stripes.md.
   */
  private static final NavigableMap<Long, Integer> WIDTHS =
      new TreeMap<>(Map.of(0L, 1, 5L, 2, 6L, MAX_WIDTH));

  /** Returns the redundancy of whole copies on nodes of {@code kind}. */
  public static Redundancy forCopies(StorageKind kind) {
    return new Redundancy(1, kind.getReplicaCount(1));
  }

  /**
   * Returns the redundancy of a new striped extent at a provider with the {@code activeNodes}. An
   * extent stays within one {@link PeerGroup}, so the eligible one with the fewest machines
   * decides.
   */
  public static Redundancy forStripes(List<StorageMember> activeNodes) {
    List<PeerGroup> groups = PeerGroup.listEligibleGroups(activeNodes);
    StorageKind kind = groups.isEmpty() ? StorageKind.NATIVE : groups.getFirst().getKind();
    long machineCount =
        groups.stream().mapToInt(group -> PeerGroup.countMachines(group.nodes())).min().orElse(0);
    boolean isNative = groups.stream().allMatch(group -> group.getKind() == StorageKind.NATIVE);
    int width = isNative ? WIDTHS.floorEntry(machineCount).getValue() : 1;
    return new Redundancy(width, kind.getReplicaCount(width));
  }

  /** Returns whether an extent on {@code activeNodes} has several copies on one machine. */
  public static boolean sharesMachines(List<StorageMember> activeNodes) {
    return PeerGroup.listCompleteGroups(activeNodes).stream()
        .anyMatch(group -> group.countMissingMachines(1) > 0);
  }

  /**
   * Returns the sums of {@code bytes} over the units that each hold at most one piece of an extent:
   * the machines of {@code nodes}, or the nodes themselves if there are too few machines.
   */
  public long[] sumByFailureDomain(List<StorageMember> nodes, ToLongFunction<StorageMember> bytes) {
    Function<StorageMember, String> getDomain =
        PeerGroup.countMachines(nodes) < nodeCount ? StorageMember::name : StorageMember::machine;
    return nodes.stream()
        .collect(Collectors.groupingBy(getDomain, Collectors.summingDouble(bytes::applyAsLong)))
        .values()
        .stream()
        .mapToLong(Double::longValue)
        .toArray();
  }

  /** Returns how many nodes must sync a write, so that it survives the loss of any one. */
  public int getWriteQuorum() {
    return width > 1 ? width + 1 : nodeCount / 2 + 1;
  }

  /** Returns the name for operators, such as "4+2" or "3 copies". */
  @Override
  public String toString() {
    if (width > 1) {
      return width + "+" + (nodeCount - width);
    }
    return nodeCount + (nodeCount == 1 ? " copy" : " copies");
  }
}
