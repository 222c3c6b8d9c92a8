package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.network.ChildShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Estimates from the nodes' reports whether a provider can hold its shares after a drain or a
 * change of machines, or during a split, without its nodes' reserves. PostgreSQL members report no
 * space, so they are checked against their configured capacity.
 */
record SpaceCheck(ClusterReport report) {
  /** A node with less than this fraction of the fullest node's bytes is new, or already drained. */
  private static final double MIN_LOADED_FRACTION = 0.125;

  private static final int BYTES_PER_MIB = 1 << 20;

  /** What a shard without records needs at a provider, before parity. */
  private static final long EMPTY_SHARD_BYTES = 100L * BYTES_PER_MIB;

  /** Oblivious shards refuse to grow beyond this fraction, which their jobs need as a margin. */
  private static final double MAX_USED_FRACTION = 0.8;

  /** Returns why the providers cannot hold a second copy of the records that {@code plan} moves. */
  List<String> listSplitObstacles(
      ShardMap plan, Function<String, PostgresqlConnection> settingsReader) {
    var obstacles = new ArrayList<String>();
    Membership membership = report.membership();
    for (int index = 0; index < Membership.PROVIDER_COUNT; index++) {
      int provider = index;
      double growthFactor = computeSplitGrowthFactor(plan, provider);
      findObstacle(membership, provider, growthFactor)
          .or(() -> findPostgresqlObstacle(membership, provider, growthFactor, settingsReader))
          .or(() -> findUnknownCapacity(provider, settingsReader))
          .ifPresent(obstacles::add);
    }
    return obstacles;
  }

  private double computeSplitGrowthFactor(ShardMap plan, int provider) {
    List<ChildShard> children = plan.listUnsettledChildren();
    double movingFraction = children.stream().mapToDouble(child -> 1.0 / child.modulus()).sum();
    double presentBytes = sumLeaderEstimates(provider).orElse(0.0);
    if (presentBytes == 0) {
      return 1 + movingFraction;
    }
    // The closing role rotates, so a child may need here what its parent needs at any provider.
    double maxBytes =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToDouble(each -> sumLeaderEstimates(each).orElse(0.0))
            .max()
            .orElseThrow();
    double childBytes = movingFraction * maxBytes + (double) children.size() * EMPTY_SHARD_BYTES;
    return (1 + childBytes / presentBytes) / MAX_USED_FRACTION;
  }

  /** A split cannot be cancelled, and a shard stops when its jobs find no space. */
  private Optional<String> findUnknownCapacity(
      int provider, Function<String, PostgresqlConnection> settingsReader) {
    return report.membership().listActiveNodes(provider).stream()
        .filter(
            node ->
                node.kind() == StorageKind.POSTGRESQL
                    && settingsReader.apply(node.name()).capacityMib() == null)
        .map(node -> "the free space of " + node.name() + " is unknown; set its capacity_mib first")
        .findFirst();
  }

  /**
   * Returns why the active nodes of {@code provider} in {@code membership} cannot hold {@code
   * growthFactor} times the present shares.
   */
  Optional<String> findObstacle(Membership membership, int provider, double growthFactor) {
    List<StorageMember> nodes = PeerGroup.listEligibleNodes(membership.listActiveNodes(provider));
    Optional<Long> minCapacityBytes =
        nodes.stream().flatMap(node -> findCapacityBytes(node).stream()).min(Long::compare);
    if (minCapacityBytes.isEmpty()) {
      return Optional.empty();
    }
    Redundancy redundancy = Redundancy.forStripes(nodes);
    double columnBytes = growthFactor * estimateRequiredBytes(provider) / redundancy.width();
    // An unreachable node counts like the smallest of the others.
    long[] capacities =
        redundancy.sumByFailureDomain(
            nodes, node -> findCapacityBytes(node).orElse(minCapacityBytes.get()));
    double requiredBytes = columnBytes * redundancy.nodeCount();
    Optional<String> shortage =
        describeShortage(
            provider,
            "the layout " + redundancy,
            requiredBytes,
            redundancy.nodeCount(),
            capacities);
    // An extent moves by being rewritten in the new layout.
    if (shortage.isPresent() || sumLeaderEstimates(provider).isPresent()) {
      return shortage;
    }
    // Without a leader's estimate, assumes that the shares keep their present, narrower layout.
    double presentBytes =
        report.membership().nodes().stream()
            .filter(node -> nodes.stream().anyMatch(node::isPeerOf))
            .mapToDouble(this::getUsedBytes)
            .sum();
    int presentNodeCount =
        Math.min(redundancy.nodeCount(), estimatePresentLayout(provider).nodeCount());
    return describeShortage(
        provider,
        "the present layout",
        presentBytes + requiredBytes * (1 - 1 / growthFactor),
        presentNodeCount,
        capacities);
  }

  /** Each of the failure domains' {@code capacities} holds at most one of the columns. */
  private static Optional<String> describeShortage(
      int provider, String layout, double requiredBytes, int columnCount, long[] capacities) {
    double columnBytes = Math.ceil(requiredBytes / columnCount);
    double usableBytes =
        Arrays.stream(capacities).mapToDouble(bytes -> Math.min((double) bytes, columnBytes)).sum();
    if (usableBytes >= requiredBytes) {
      return Optional.empty();
    }
    return Optional.of(
        "provider %d would need %d MiB in %s, but its machines can hold only %d MiB of it; add space or delete records first"
            .formatted(
                provider,
                (long) Math.ceil(requiredBytes / BYTES_PER_MIB),
                layout,
                (long) (usableBytes / BYTES_PER_MIB)));
  }

  /** Returns why the PostgreSQL members that a drain in {@code next} leaves are too small. */
  List<String> listPostgresqlObstacles(
      Membership next, Function<String, PostgresqlConnection> settingsReader) {
    var obstacles = new ArrayList<String>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      boolean startsDrain =
          report.membership().listActiveNodes(provider).stream()
              .anyMatch(
                  node -> next.findNode(node.name()).filter(StorageMember::draining).isPresent());
      if (startsDrain) {
        findPostgresqlObstacle(next, provider, 1, settingsReader).ifPresent(obstacles::add);
      }
    }
    return obstacles;
  }

  /** Like {@link #findObstacle}, for a provider that has only PostgreSQL members. */
  private Optional<String> findPostgresqlObstacle(
      Membership membership,
      int provider,
      double growthFactor,
      Function<String, PostgresqlConnection> settingsReader) {
    List<StorageMember> nodes = PeerGroup.listEligibleNodes(membership.listActiveNodes(provider));
    if (!nodes.stream().allMatch(node -> node.kind() == StorageKind.POSTGRESQL)) {
      return Optional.empty();
    }
    // The live bytes are a lower bound, for a cluster in which no node reports its space.
    double requiredBytes =
        growthFactor
            * sumLeaderEstimates(provider)
                .orElseGet(
                    () ->
                        Math.max(
                            estimateShareBytes(),
                            report.shards().stream()
                                .mapToDouble(ClusterReport.ShardReport::liveBytes)
                                .sum()));
    double maxBytes =
        nodes.stream()
            .mapToDouble(node -> settingsReader.apply(node.name()).computeMaxShareBytes())
            .sum();
    if (maxBytes > requiredBytes) {
      return Optional.empty();
    }
    return Optional.of(
        "provider %d would need %d MiB for shares, but its capacity_mib allows only %d MiB; add space or delete records first"
            .formatted(
                provider,
                (long) Math.ceil(requiredBytes / BYTES_PER_MIB),
                (long) (maxBytes / BYTES_PER_MIB)));
  }

  /** Returns the bytes of the shares at {@code provider}, without copies or parity. */
  private double estimateRequiredBytes(int provider) {
    return sumLeaderEstimates(provider).orElseGet(this::estimateShareBytes);
  }

  /**
   * Returns empty if no leader has an estimate. A shard stores different amounts at each provider,
   * and its arrays grow for a while after its records. A shard without a leader counts like the
   * mean of the others.
   */
  private Optional<Double> sumLeaderEstimates(int provider) {
    OptionalDouble meanBytes =
        report.shards().stream()
            .flatMap(shard -> Stream.ofNullable(shard.engine()))
            .mapToLong(engine -> engine.requiredBytes().get(provider))
            .average();
    return meanBytes.stream().map(bytes -> bytes * report.shards().size()).boxed().findAny();
  }

  /**
   * Returns the bytes of one provider's slots without copies or parity. All providers hold the same
   * amount, so the median tolerates one false or incomplete report.
   */
  private double estimateShareBytes() {
    double[] estimates =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToDouble(this::estimateShareBytes)
            .filter(bytes -> bytes > 0)
            .sorted()
            .toArray();
    return estimates.length == 0 ? 0 : estimates[estimates.length / 2];
  }

  private double estimateShareBytes(int provider) {
    Redundancy redundancy = estimatePresentLayout(provider);
    return listNodes(provider).stream().mapToDouble(this::getUsedBytes).sum()
        * redundancy.width()
        / redundancy.nodeCount();
  }

  private Redundancy estimatePresentLayout(int provider) {
    List<StorageMember> nodes = listNodes(provider);
    double minBytes =
        MIN_LOADED_FRACTION * nodes.stream().mapToLong(this::getUsedBytes).max().orElse(0);
    return Redundancy.forStripes(
        nodes.stream().filter(node -> getUsedBytes(node) >= minBytes).toList());
  }

  private List<StorageMember> listNodes(int provider) {
    return report.membership().nodes().stream()
        .filter(node -> node.provider() == provider)
        .toList();
  }

  private long getUsedBytes(StorageMember node) {
    return findNativeReport(node)
        .map(each -> Objects.requireNonNullElseGet(each.usedBytes(), () -> estimateUsedBytes(each)))
        .orElse(0L);
  }

  /** Assumes that an unreachable node's extents have the mean size of its provider's others. */
  private long estimateUsedBytes(NodeReport unreachable) {
    double usedBytes = 0;
    long extentCount = 0;
    for (NodeReport node : report.nodes()) {
      if (node.provider() == unreachable.provider() && node.usedBytes() != null) {
        usedBytes += node.usedBytes();
        extentCount += node.extentCount();
      }
    }
    return extentCount == 0 ? 0 : (long) (usedBytes * unreachable.extentCount() / extentCount);
  }

  private Optional<Long> findCapacityBytes(StorageMember node) {
    return findNativeReport(node)
        .map(NodeReport::spareBytes)
        .map(spareBytes -> (long) (spareBytes.doubleValue() + getUsedBytes(node)));
  }

  private Optional<NodeReport> findNativeReport(StorageMember node) {
    return report.findNode(node.name()).filter(_ -> node.kind() == StorageKind.NATIVE);
  }
}
