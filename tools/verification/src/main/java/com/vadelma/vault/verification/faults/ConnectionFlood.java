package com.vadelma.vault.verification.faults;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Opens more idle connections to a gateway than it has file descriptors. */
final class ConnectionFlood {
  private static final int DESCRIPTOR_LIMIT = 1024;
  private static final int PROBE_COUNT = 4;
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Less than the 30 s after which a gateway closes a connection without a handshake. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  private ConnectionFlood() {}

  /** Fails unless new clients are served meanwhile. The gateway keeps the limit until it exits. */
  static void floodGateway(FaultyCluster cluster, String name)
      throws IOException, InterruptedException {
    int index = cluster.getGatewayNames().indexOf(name);
    ClientConfig config =
        ClientConfig.readClusterFile(cluster.getClusterFile())
            .disableRetries()
            .setThreadCount(1)
            .setAttemptTimeout(PROBE_TIMEOUT);
    URI url = config.getGatewayUrls().get(index);
    cluster.limitDescriptors(name, DESCRIPTOR_LIMIT);
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 2 * DESCRIPTOR_LIMIT) {
        sockets.add(new Socket(url.getHost(), url.getPort()));
      }
      for (int count = 0; count < PROBE_COUNT; count++) {
        Thread.sleep(PROBE_INTERVAL);
        checkNewClientIsServed(config, index);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** The request needs the audit log, but no shard. */
  private static void checkNewClientIsServed(ClientConfig config, int index) throws IOException {
    try (var client = new VaultClient(config)) {
      ApiResponse response = client.send(index, ApiRequest.of("GET", "/v1/admin/credentials"));
      if (response.getStatus() != 200) {
        throw new CheckFailedException("SERVICE_CONTINUES: " + response.describeProblem());
      }
    } catch (VaultException e) {
      throw new CheckFailedException("SERVICE_CONTINUES: " + e.getMessage());
    }
  }
}
