package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.endpoints.KeyRoutes.KeyStatus;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "keys", description = "Rotate and retire the keys of a running cluster.")
final class KeysCommand {
  private static final String PATH = "/v1/admin/keys";
  private static final String RETIRE_PATH = PATH + "/retire";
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
      @Option(names = "--wait", description = "Repeat until no old generation is left.")
          boolean shouldWait,
      @Mixin ClusterOption cluster)
      throws IOException, InterruptedException {
    printStatus(
        shouldWait ? retireAfterSweep(cluster) : requestStatus(cluster, "POST", RETIRE_PATH));
  }

  /**
   * Repeats the retirement itself, because an obstacle can arise just after a status shows none.
   */
  private static KeyStatus retireAfterSweep(ClusterOption cluster)
      throws IOException, InterruptedException {
    List<String> reported = List.of();
    while (true) {
      try {
        requestStatus(cluster, "POST", RETIRE_PATH);
      } catch (VaultException e) {
        // A conflict counts as an unknown outcome if an earlier attempt of the call had no answer.
        if (e.getStatus() != HttpURLConnection.HTTP_CONFLICT) {
          throw e;
        }
      }
      KeyStatus status = requestStatus(cluster, "GET", PATH);
      if (status.generations().size() == 1) {
        return status;
      }
      if (!status.obstacles().isEmpty() && !status.obstacles().equals(reported)) {
        reported = status.obstacles();
        System.err.println("Waiting: " + String.join("; ", reported));
      }
      Thread.sleep(POLL_INTERVAL);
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
