package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.endpoints.DamageRoutes;
import com.vadelma.vault.gateway.membership.ShardSplitter;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "shards",
    description = "Add shards to a running cluster, or give up a shard's lost data.")
final class ShardsCommand {
  @Command(
      name = "split",
      description = {
        "Split shards until there are COUNT. It is safe to repeat, and cannot be undone.",
        "Exit code: 0 when all records have moved, 7 while they still move, 5 if the split is"
            + " refused."
      })
  int splitShards(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "COUNT",
              description = "The number of shards after the split.")
          int shardCount,
      @Mixin WaitOption waitOption)
      throws IOException, InterruptedException {
    try (var observer = new ClusterObserver(cluster.readClientConfig())) {
      observer
          .getClient()
          .call(
              ApiRequest.of("PUT", "/v1/admin/shards")
                  .withBody(Json.toBytes(new ShardSplitter.Target(shardCount))));
      List<String> steps =
          observer.waitUntilClear(
              waitOption.getTimeout(),
              report ->
                  report.shards().size() < shardCount
                      ? List.of("a gateway lacks the new shard map")
                      : report.splitSteps());
      System.out.println(
          steps.isEmpty()
              ? "The cluster has " + shardCount + " shards."
              : "Still splitting: " + String.join("; ", steps) + ". Repeat with --wait SECONDS.");
      return steps.isEmpty() ? ExitCode.OK : ExitCode.DEGRADED;
    }
  }

  @Command(
      name = "abandon-slots",
      description = {
        "Give up the slots that providers have lost, so that their extents can be deleted.",
        "Records that need one stay unreadable, even if the provider restores its data."
      })
  int abandonSlots(
      @Mixin ClusterOption cluster,
      @Option(names = "--shard", required = true, paramLabel = "INDEX", description = "The shard.")
          int shard,
      @Option(names = "--accept-data-loss", required = true, description = "Confirm the loss.")
          boolean acceptsDataLoss)
      throws IOException {
    if (!acceptsDataLoss) {
      throw new IllegalArgumentException("--accept-data-loss is false, so nothing was given up");
    }
    try (var client = cluster.openClient()) {
      ApiRequest request =
          ApiRequest.of("POST", "/v1/admin/shards/abandon-slots")
              .withBody(Json.toBytes(new DamageRoutes.Target(shard)));
      var result = Json.fromBytes(client.call(request).getBody(), DamageRoutes.Abandoned.class);
      System.out.printf("Shard %d gave up %d slots.%n", shard, result.slotCount());
      return ExitCode.OK;
    }
  }
}
