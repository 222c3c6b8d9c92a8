package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.RecoveryCopy;
import com.vadelma.vault.gateway.documents.BundleFiles;
import com.vadelma.vault.gateway.documents.ShardMapFile;
import com.vadelma.vault.gateway.endpoints.KeyRoutes.KeyringCopy;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.routing.ShardMap;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "recovery-copy",
    description = "Save and check the files that 'vadelma recover' needs.")
final class RecoveryCopyCommand {
  @Command(
      name = "save",
      description = {
        "Copy DIR with the cluster's current keyring, membership and shard map, and check the"
            + " copy.",
        "The copy has neither the passphrase nor the admin token."
      })
  int saveCopy(
      @Parameters(paramLabel = "COPY", description = "A new directory.") Path target,
      @Mixin DirectoryOption directory)
      throws IOException {
    Deployment deployment = directory.openDeployment();
    ClientConfig keyConfig = ClientConfig.readClusterFile(deployment.getClusterFile());
    try (var observer =
        new ClusterObserver(ClientConfig.readClusterFile(deployment.getClusterFile()))) {
      ClusterReport report = observer.fetchReport();
      Membership membership = report.membership();
      ApiResponse keyring =
          KeysCommand.callKeyApi(keyConfig, ApiRequest.of("GET", "/v1/admin/keys/copy"));
      ShardMap map = fetchShardMap(observer, report, deployment);
      RecoveryCopy copy =
          RecoveryCopy.createDurably(
              deployment,
              target,
              membership,
              Json.fromBytes(keyring.getBody(), KeyringCopy.class).savedKeyring(),
              RevocationPublisher.fetchList(observer.getClient()),
              bundle -> {
                if (map != null) {
                  ShardMapFile.writeDurably(map, bundle.resolve(ShardMapFile.FILE_NAME));
                }
              });
      System.out.println(
          "Saved "
              + target
              + ". It holds TLS keys; keep it secret, and apart from the passphrase.");
      return reportProblems(copy, observer, keyConfig);
    }
  }

  @Command(
      name = "check",
      description = {
        "Check that a copy can recover the running cluster. It changes nothing.",
        "Exit code: 0 if it can, 1 if not."
      })
  int checkCopy(
      @Parameters(paramLabel = "COPY", description = "The directory that 'save' wrote.")
          Path copyDirectory,
      @Mixin ClusterOption cluster)
      throws IOException {
    RecoveryCopy copy = RecoveryCopy.open(copyDirectory);
    try (var observer = new ClusterObserver(cluster.readClientConfig())) {
      return reportProblems(copy, observer, cluster.readClientConfig());
    }
  }

  /** Returns null if the cluster has never split a shard. Throws if the gateways lost the map. */
  private static @Nullable ShardMap fetchShardMap(
      ClusterObserver observer, ClusterReport report, Deployment deployment) throws IOException {
    if (report.shards().size() == deployment.readInitialShardCount()) {
      return null;
    }
    ShardMap map =
        Json.fromBytes(
            observer.getClient().call(ApiRequest.of("GET", "/v1/admin/shards")).getBody(),
            ShardMap.class);
    if (map.countShards() < report.shards().size()) {
      throw new IOException(
          "the gateways' shards.json has %d of %d shards; run 'vadelma status'"
              .formatted(map.countShards(), report.shards().size()));
    }
    return map;
  }

  private static int reportProblems(
      RecoveryCopy copy, ClusterObserver observer, ClientConfig keyConfig) throws IOException {
    ClusterReport report = observer.fetchReport();
    Membership membership = report.membership();
    var problems =
        new ArrayList<>(
            copy.listProblems(membership, RevocationPublisher.fetchList(observer.getClient())));
    for (Path file : copy.listKeyringFiles(membership)) {
      try {
        KeysCommand.callKeyApi(
            keyConfig,
            ApiRequest.of("POST", "/v1/admin/keys/check")
                .withBody(KeysCommand.encodeKeyringFile(file)));
      } catch (VaultException e) {
        if (e.getStatus() != HttpURLConnection.HTTP_BAD_REQUEST
            && e.getStatus() != HttpURLConnection.HTTP_CONFLICT) {
          throw e;
        }
        problems.add(file + ": " + e.getMessage());
      }
    }
    ShardMap map =
        problems.isEmpty() ? fetchShardMap(observer, report, copy.getDeployment()) : null;
    for (Path bundle : copy.listBundles(membership)) {
      Path file = bundle.resolve(ShardMapFile.FILE_NAME);
      try {
        new BundleFiles(GatewayConfig.load(bundle)).checkDocuments();
        if (map != null && !ShardMapFile.read(file).equals(map)) {
          problems.add(file + " differs from the cluster's shard map");
        }
      } catch (ConfigException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
    problems.stream().distinct().forEach(problem -> System.out.println("Problem: " + problem));
    System.out.println(
        problems.isEmpty()
            ? "The copy, with the gateways' passphrase or key service, can recover the cluster."
            : "The copy does not fit the cluster. Run 'vadelma recovery-copy save' again.");
    return problems.isEmpty() ? ExitCode.OK : ExitCode.FAILURE;
  }
}
