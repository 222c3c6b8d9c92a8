package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.consensus.group.GroupSeeder;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.migration.converter.ConversionListener.ShardStep;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * One process's part in the conversion of a stopped cluster. Every gateway takes part, and holds
 * the lock of its data directory throughout. Blocks.
 *
 * <pre>
 * exchange the logs' ends -> convert the own shards -> barrier -> commit the format -> barrier
 *   -> write the tombstones -> seed the groups -> update the bundles -> barrier
 * </pre>
 *
 * No gateway commits before all shards are converted. So if one has committed, a repetition only
 * commits the others, and otherwise it converts all shards again. No gateway can start with the new
 * format while another can still start with the old one.
 */
public final class ClusterConversion {
  /** A node that has just started refuses deletions until two gateways have probed it. */
  private static final int MAX_DELETION_ATTEMPTS = 5;

  private static final Duration DELETION_RETRY_DELAY = Duration.ofSeconds(5);

  private final ConversionCluster cluster;
  private final List<GatewayFiles> gateways;
  private final ReportExchange exchange;
  private final ConversionListener listener;

  public ClusterConversion(
      ConversionCluster cluster,
      List<GatewayFiles> gateways,
      ReportExchange exchange,
      ConversionListener listener) {
    this.cluster = cluster;
    this.gateways = gateways;
    this.exchange = exchange;
    this.listener = listener;
  }

  /** Returns the plan that all gateways have committed. */
  public ConversionPlan convertCluster(ConversionOptions options)
      throws IOException, InterruptedException {
    List<GatewayReport> localReports = createReports(options.toString());
    List<GatewayReport> reports = exchangeReports(localReports);
    ConversionPlan plan = findCommittedPlan(reports);
    if (plan == null) {
      plan =
          ConversionPlan.createPlan(
              cluster.membership(), cluster.shardCount(), cluster.replicaCount(), options, reports);
      convertShards(plan, options);
    } else {
      if (cluster.getTombstones().isConversionCommitted()) {
        // A disk without the commit is an old copy, whose leaders have served nothing since.
        for (GatewayFiles gateway : gateways) {
          if (!gateway.isCommitted()) {
            gateway.discardAttempt();
          }
        }
      } else {
        plan.checkLogsAreConverted(reports);
      }
      listener.onNotice("An earlier run has converted all shards, and began to commit them.");
    }
    exchange.exchangeReports(localReports);
    for (GatewayFiles gateway : gateways) {
      gateway.commitFormat(plan, listener);
    }
    exchange.exchangeReports(localReports);
    cluster.getTombstones().writeDurably(cluster.shardCount());
    for (GatewayFiles gateway : gateways) {
      gateway.installShards(plan, listener);
    }
    exchange.exchangeReports(localReports);
    return plan;
  }

  /** Deletes all that uncommitted attempts have written, which no erasure would reach. */
  public void abortConversion() throws IOException, InterruptedException {
    List<GatewayReport> localReports = createReports("abort");
    if (findCommittedPlan(exchangeReports(localReports)) != null) {
      throw new IOException(
          "a gateway has committed the conversion, so it cannot be aborted; repeat the conversion");
    }
    // One process deletes, since another's listings would meet its deletions.
    String deleterName = cluster.membership().listGatewayNames().getFirst();
    if (findGateway(deleterName) != null) {
      for (int shard = 0; shard < cluster.shardCount(); shard++) {
        ShardConverter.readEarlierAttempt(cluster, shard);
      }
      for (int shard = 0; shard < cluster.shardCount(); shard++) {
        deleteNewExtents(shard);
      }
    }
    exchange.exchangeReports(localReports);
    for (GatewayFiles gateway : gateways) {
      gateway.discardAttempt();
    }
  }

  private void deleteNewExtents(int shard) throws IOException, InterruptedException {
    for (StorageMember node : cluster.membership().nodes()) {
      long owner = new ArrayLabels(cluster.keyring(), shard, node.provider()).getOwner();
      int failureCount = 0;
      while (!OwnerExtents.deleteExtents(cluster.transport(), node, owner, Set.of()).join()) {
        if (++failureCount == MAX_DELETION_ATTEMPTS) {
          throw new IOException(
              "node %s has not deleted the new extents; start it, and repeat the command"
                  .formatted(node.name()));
        }
        Thread.sleep(DELETION_RETRY_DELAY);
      }
    }
  }

  private List<GatewayReport> createReports(String options) throws IOException {
    String inputs =
        "release %s, keyring %s with the generations %s, membership version %d, %d shards, %s"
            .formatted(
                Release.VERSION,
                cluster.keyring().computeFingerprint(),
                new TreeSet<>(cluster.keyring().getGenerations()),
                cluster.membership().version(),
                cluster.shardCount(),
                options);
    var reports = new ArrayList<GatewayReport>();
    for (GatewayFiles gateway : gateways) {
      reports.add(gateway.createReport(inputs, cluster.shardCount()));
    }
    return reports;
  }

  private List<GatewayReport> exchangeReports(List<GatewayReport> localReports) throws IOException {
    List<GatewayReport> reports = exchange.exchangeReports(localReports);
    GatewayReport first = reports.getFirst();
    for (GatewayReport report : reports) {
      if (!report.inputs().equals(first.inputs())) {
        throw new IOException(
            "gateway %s has %s, but %s has %s; give all gateways the same options and the newest keyring"
                .formatted(report.name(), report.inputs(), first.name(), first.inputs()));
      }
    }
    List<String> names = reports.stream().map(GatewayReport::name).sorted().toList();
    List<String> expectedNames = cluster.membership().listGatewayNames().stream().sorted().toList();
    if (!names.equals(expectedNames)) {
      throw new IOException(
          "the bundles are those of %s, but the gateways are %s; give each gateway's bundle once"
              .formatted(names, expectedNames));
    }
    return reports;
  }

  private static @Nullable ConversionPlan findCommittedPlan(List<GatewayReport> reports)
      throws IOException {
    List<ConversionPlan> plans =
        reports.stream().map(GatewayReport::committedPlan).filter(Objects::nonNull).toList();
    if (plans.stream().distinct().count() > 1) {
      throw new IOException(
          "the gateways have committed different conversions, so a disk is an old copy; mount the"
              + " current disks");
    }
    return plans.isEmpty() ? null : plans.getFirst();
  }

  private @Nullable GatewayFiles findGateway(String name) {
    return gateways.stream()
        .filter(gateway -> gateway.getConfig().name().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** The first failure interrupts the other shards. */
  private void convertShards(ConversionPlan plan, ConversionOptions options)
      throws IOException, InterruptedException {
    for (GatewayFiles gateway : gateways) {
      gateway.beginAttempt();
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(cluster.shardThreadCount())) {
      var completions = new ExecutorCompletionService<Integer>(executor);
      int startedCount = 0;
      for (ConversionPlan.ShardPlan shard : plan.shards()) {
        GatewayFiles gateway = findGateway(shard.members().getFirst());
        if (gateway != null) {
          completions.submit(() -> convertShard(shard, gateway, options));
          startedCount++;
        }
      }
      try {
        for (; startedCount > 0; startedCount--) {
          int shard = completions.take().get();
          listener.onShardProgress(shard, ShardStep.DONE, 0, 0);
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException cause) {
          throw cause;
        }
        throw new IllegalStateException("the conversion of a shard failed", e);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private int convertShard(
      ConversionPlan.ShardPlan plan, GatewayFiles gateway, ConversionOptions options)
      throws IOException, InterruptedException {
    GroupSeeder.Seed seed =
        new ShardConverter(cluster, gateway.readPagedFormat(), options, listener, plan.shard())
            .convertShard(gateway.findLog(plan.shard()), plan.hasLogMajority());
    gateway.writeSeedDurably(plan.shard(), seed);
    return plan.shard();
  }
}
