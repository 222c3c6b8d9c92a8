package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientRevocationTest extends FakeClusterTestBase {
  private static final ApiRequest REQUEST = ApiRequest.of("GET", "/livez");

  @Test
  void runningClientLearnsOfARevocationFromAnotherGateway(@TempDir Path directory)
      throws Exception {
    ClientConfig files = cluster.clientConfig;
    Path caFile = Files.copy(files.getCaFile(), directory.resolve("ca.pem"));
    try (var client =
        new VaultClient(new ClientConfig(files.getGatewayUrls(), caFile, files.getToken()))) {
      assertThat(client.send(0, REQUEST).getStatus()).isEqualTo(200);
      var authority = cluster.getDeployment().getRevocations();
      authority.revokeCertificates(List.of("g0"));
      for (int gateway : List.of(1, 2)) {
        cluster
            .getFrontEnd(gateway)
            .getTls()
            .getRevocations()
            .offerList(authority.readList().getEncoded());
      }

      FakeCluster.waitUntil(() -> catchThrowable(() -> client.send(0, REQUEST)) != null);

      assertThatThrownBy(() -> client.send(0, REQUEST)).hasMessageContaining("is revoked");
      assertThat(client.send(1, REQUEST).getStatus()).isEqualTo(200);
      authority.readList().writeDurably(directory.resolve("revocations.crl"));
      try (var streamClient =
          new VaultClient(
              new ClientConfig(files.getGatewayUrls().subList(0, 1), caFile, files.getToken()))) {
        assertThatIOException()
            .isThrownBy(() -> streamClient.openStream(REQUEST))
            .withMessageContaining("is revoked");
      }

      cluster.getDeployment().writeBundles();
      FakeCluster.waitUntil(() -> catchThrowable(() -> client.send(0, REQUEST)) == null);
    }
  }

  @Test
  void damagedListIsRefused(@TempDir Path directory) throws IOException {
    ClientConfig files = cluster.clientConfig;
    Path caFile = Files.copy(files.getCaFile(), directory.resolve("ca.pem"));
    Files.writeString(directory.resolve("revocations.crl"), "damaged");
    assertThatIOException()
        .isThrownBy(
            () ->
                new VaultClient(new ClientConfig(files.getGatewayUrls(), caFile, "token")).close())
        .withMessageContaining("revocations.crl");
  }
}
