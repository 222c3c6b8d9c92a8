package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.RecoveryCopy;
import com.vadelma.vault.gateway.endpoints.KeyRoutes.KeyringCopy;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.ArrayList;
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
        "Copy DIR with the cluster's current keyring and membership, and check the copy.",
        "The copy has neither the passphrase nor the admin token."
      })
  int saveCopy(
      @Parameters(paramLabel = "COPY", description = "A new directory.") Path target,
      @Mixin DirectoryOption directory)
      throws IOException {
    Deployment deployment = directory.openDeployment();
    try (var observer =
        new ClusterObserver(ClientConfig.readClusterFile(deployment.getClusterFile()))) {
      Membership membership = observer.fetchReport().membership();
      ApiResponse keyring = observer.getClient().call(ApiRequest.of("GET", "/v1/admin/keys/copy"));
      RecoveryCopy copy =
          RecoveryCopy.createDurably(
              deployment,
              target,
              membership,
              Json.fromBytes(keyring.getBody(), KeyringCopy.class).savedKeyring(),
              RevocationPublisher.fetchList(observer.getClient()));
      System.out.println(
          "Saved "
              + target
              + ". It holds TLS keys; keep it secret, and apart from the passphrase.");
      return reportProblems(copy, observer);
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
      return reportProblems(copy, observer);
    }
  }

  private static int reportProblems(RecoveryCopy copy, ClusterObserver observer)
      throws IOException {
    Membership membership = observer.fetchReport().membership();
    var problems =
        new ArrayList<>(
            copy.listProblems(membership, RevocationPublisher.fetchList(observer.getClient())));
    for (Path file : copy.listKeyringFiles(membership)) {
      try {
        observer
            .getClient()
            .call(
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
    problems.forEach(problem -> System.out.println("Problem: " + problem));
    System.out.println(
        problems.isEmpty()
            ? "The copy, with the gateways' passphrase or key service, can recover the cluster."
            : "The copy does not fit the cluster. Run 'vadelma recovery-copy save' again.");
    return problems.isEmpty() ? ExitCode.OK : ExitCode.FAILURE;
  }
}
