package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.endpoints.KeyRoutes.KeyStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "keys", description = "Rotate and retire the keys of a running cluster.")
final class KeysCommand {
  private static final String PATH = "/v1/admin/keys";
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Command(name = "status", description = "Show the key generations and what still needs old ones.")
  void showStatus(@Mixin ClusterOption cluster) throws IOException {
    printStatus(requestStatus(cluster, "GET", PATH));
  }

  @Command(name = "rotate", description = "Add a key generation. The sweep moves all data to it.")
  void rotateKeys(@Mixin ClusterOption cluster) throws IOException {
    printStatus(requestStatus(cluster, "POST", PATH + "/rotate"));
    System.out.println("Back up a gateway's keyring file now: recovery needs the new generation.");
  }

  @Command(name = "retire", description = "Destroy the old key generations that nothing needs.")
  void retireKeys(
      @Option(names = "--wait", description = "First wait until no old generation is needed.")
          boolean shouldWait,
      @Mixin ClusterOption cluster)
      throws IOException, InterruptedException {
    if (shouldWait) {
      waitForSweep(cluster);
    }
    printStatus(requestStatus(cluster, "POST", PATH + "/retire"));
  }

  private static void waitForSweep(ClusterOption cluster) throws IOException, InterruptedException {
    List<String> reported = List.of();
    List<String> obstacles = requestStatus(cluster, "GET", PATH).obstacles();
    while (!obstacles.isEmpty()) {
      if (!obstacles.equals(reported)) {
        System.err.println("Waiting: " + String.join("; ", obstacles));
        reported = obstacles;
      }
      Thread.sleep(POLL_INTERVAL);
      obstacles = requestStatus(cluster, "GET", PATH).obstacles();
    }
  }

  private static KeyStatus requestStatus(ClusterOption cluster, String method, String path)
      throws IOException {
    return Json.fromBytes(cluster.callApi(ApiRequest.of(method, path)).getBody(), KeyStatus.class);
  }

  private static void printStatus(KeyStatus status) {
    System.out.println("Key generations: " + status.generations());
    System.out.println("Oldest generation still needed: " + status.oldestNeededGeneration());
    status.obstacles().forEach(obstacle -> System.out.println("  " + obstacle));
  }
}
