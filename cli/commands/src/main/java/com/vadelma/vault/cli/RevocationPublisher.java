package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.gateway.membership.RevocationRoutes.Distribution;
import com.vadelma.vault.gateway.membership.RevocationRoutes.EncodedList;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Exchanges the revocation list between a deployment's directory and its running cluster. */
final class RevocationPublisher implements AutoCloseable {
  private static final String PATH = "/v1/admin/revocations";
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_ATTEMPTS = 3;

  private final Deployment deployment;
  private final VaultClient client;

  /**
   * Connects to the gateways that are not among {@code exposedNames}, or to all if none is left.
   * The holder of an exposed key could otherwise receive the admin token.
   */
  RevocationPublisher(Deployment deployment, Collection<String> exposedNames) throws IOException {
    this.deployment = deployment;
    ClientConfig cluster = ClientConfig.readClusterFile(deployment.getClusterFile());
    List<URI> urls =
        deployment.readTopology().listServingGateways().stream()
            .filter(gateway -> !exposedNames.contains(gateway.name()))
            .map(gateway -> URI.create(gateway.formatUrl()))
            .toList();
    client =
        new VaultClient(
            new ClientConfig(
                    urls.isEmpty() ? cluster.getGatewayUrls() : urls,
                    cluster.getCaFile(),
                    cluster.getToken())
                .setThreadCount(1)
                .setRouteCacheSize(0)
                .setAttemptTimeout(RETRY_TIMEOUT)
                .setRetryTimeout(RETRY_TIMEOUT));
  }

  /** Adds the revocations of the cluster's list to the directory's. */
  void mergeClusterList() throws IOException {
    EncodedList lists = fetchLists(client);
    mergeList(lists.crl());
    for (byte[] der : Objects.requireNonNullElse(lists.conflictingCrls(), List.<byte[]>of())) {
      mergeList(der);
    }
  }

  private void mergeList(byte[] der) throws IOException {
    for (String name : deployment.getRevocations().mergeList(der)) {
      System.err.printf(
          "The cluster has a revocation of %s that this directory lacked, so its latest keys are"
              + " revoked too. If it is a member, copy the new files in %s to it, unless it runs"
              + " from this directory.%n",
          name, deployment.getBundleDirectory(name).resolve("tls"));
    }
  }

  /** Returns the cluster's list in DER. */
  static byte[] fetchList(VaultClient client) {
    return fetchLists(client).crl();
  }

  private static EncodedList fetchLists(VaultClient client) {
    return Json.fromBytes(client.call(ApiRequest.of("GET", PATH)).getBody(), EncodedList.class);
  }

  /** Sends the list to the bundles and the cluster, and returns the members that may lack it. */
  List<String> publishList() throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return mergeAndSendList();
      } catch (VaultException e) {
        // A gateway may learn of a member's conflicting list only while it distributes this one.
        if (e.getStatus() != HttpURLConnection.HTTP_CONFLICT || attempt == MAX_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private List<String> mergeAndSendList() throws IOException {
    mergeClusterList();
    deployment.writeBundles();
    var list = new EncodedList(deployment.getRevocations().readList().getEncoded(), null);
    byte[] body = client.call(ApiRequest.of("PUT", PATH).withBody(Json.toBytes(list))).getBody();
    return Json.fromBytes(body, Distribution.class).pendingMembers();
  }

  static String describeDistribution(List<String> pendingMembers) {
    return pendingMembers.isEmpty()
        ? "The revocation list is in effect."
        : ("The revocation list is in effect, but these members did not confirm it: %s. They get it"
                + " when they are reachable; 'vadelma certificates publish' checks again.")
            .formatted(String.join(", ", pendingMembers));
  }

  @Override
  public void close() {
    client.close();
  }
}
