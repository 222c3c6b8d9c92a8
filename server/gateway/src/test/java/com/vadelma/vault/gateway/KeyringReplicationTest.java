package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.documents.ReplicatedDocument;
import com.vadelma.vault.gateway.http.ProblemException;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes the keyring while gateways are outdated or restored from an old bundle. */
class KeyringReplicationTest extends FakeClusterTestBase {
  @Test
  void generationIsActivatedOnlyWithASavedKeyringThatHoldsIt() throws IOException {
    byte[] outdated = cluster.readKeyringFile(0);
    int generation = cluster.readKeyring(0).getCurrentGeneration();
    assertThat(rotateKeys(0).statusCode()).isEqualTo(200);
    byte[] saved = cluster.readKeyringFile(1);
    assertThat(rotateKeys(1).statusCode()).isEqualTo(200);

    assertProblem(cluster.activateKeys(2, outdated), 409, "conflict");
    assertProblem(cluster.activateKeys(2, new byte[100]), 400, "invalid_argument");
    assertThat(cluster.readKeyring(2).getCurrentGeneration()).isEqualTo(generation);
    assertThat(cluster.activateKeys(2, saved).statusCode()).isEqualTo(200);
    assertThat(cluster.readKeyring(0).getCurrentGeneration()).isEqualTo(generation + 1);
  }

  @Test
  void keyIsKeptWhileAParentNamesAChildThatTheShardMapLacks() throws IOException {
    assertThat(rotateKeys(0).statusCode()).isEqualTo(200);
    assertThat(cluster.activateKeys(0, cluster.readKeyringFile(0)).statusCode()).isEqualTo(200);
    int previousGeneration = cluster.store.oldestKeyGeneration;
    cluster.store.oldestKeyGeneration = cluster.readKeyring(0).getCurrentGeneration();
    cluster.store.children = List.of(1);
    try {
      var response = sendToKeys(0, "POST", "/retire");
      assertProblem(response, 409, "conflict");
      assertThat(parseJson(response).get("detail").asText()).contains("shards.json lacks shard 1");
    } finally {
      cluster.store.children = List.of();
      cluster.store.oldestKeyGeneration = previousGeneration;
    }
  }

  @Test
  void gatewayThatMissedARotationReportsTheNewGeneration() throws Exception {
    int generation = cluster.readKeyring(2).getCurrentGeneration();
    // No file can replace a directory, so the gateway cannot commit the rotation.
    Path file = cluster.getConfig(2).keyringFile();
    byte[] oldKeyring = cluster.readKeyringFile(2);
    Files.delete(file);
    Files.createDirectory(file);
    try {
      assertThat(rotateKeys(0).statusCode()).isEqualTo(200);

      assertThat(parseJson(sendToKeys(2, "GET", "")).path("generations"))
          .anyMatch(each -> each.asInt() == generation + 1);
    } finally {
      Files.delete(file);
      Files.write(file, oldKeyring);
    }
    assertThat(cluster.activateKeys(0, cluster.readKeyringFile(0)).statusCode()).isEqualTo(200);
  }

  @Test
  void rolledBackGatewayDoesNotHelpToChooseASecondKeyForAGeneration() throws IOException {
    byte[] oldKeyring = cluster.readKeyringFile(1);
    cluster.stopGateway(2);
    assertThat(rotateKeys(0).statusCode()).isEqualTo(200);
    assertThat(cluster.activateKeys(0, cluster.readKeyringFile(0)).statusCode()).isEqualTo(200);
    Keyring acknowledged = cluster.readKeyring(0);
    cluster.stopGateway(0);
    rollBackGateway(1, oldKeyring);
    cluster.startGateway(2);
    cluster.electLeader(1);
    FakeCluster.waitUntil(() -> isMajorityReachable(1));

    assertProblem(rotateKeys(1), 503, "no_quorum");
    assertThatThrownBy(
            () ->
                getDocument(1)
                    .updateValue(keyring -> keyring.addPendingGeneration(new SecureRandom())))
        .isInstanceOf(ProblemException.class);

    cluster.startGateway(0);
    FakeCluster.waitUntil(() -> rotateKeys(1).statusCode() == 200);
    assertThat(cluster.readKeyring(1).containsSecretsOf(acknowledged)).isTrue();
    assertThat(cluster.activateKeys(1, cluster.readKeyringFile(1)).statusCode()).isEqualTo(200);
  }

  @Test
  void rolledBackGatewayVotesAgainAfterItHasHeardFromBothPeers() throws IOException {
    byte[] oldKeyring = cluster.readKeyringFile(1);
    assertThat(rotateKeys(0).statusCode()).isEqualTo(200);
    byte[] saved = cluster.readKeyringFile(0);
    rollBackGateway(1, oldKeyring);
    FakeCluster.waitUntil(() -> Files.exists(getBallotFile(1)));
    cluster.waitUntilReady();
    cluster.stopGateway(0);

    assertThat(cluster.activateKeys(2, saved).statusCode()).isEqualTo(200);
  }

  @Test
  void overrideLetsARestartedGatewayVoteWithoutALostPeer() throws IOException {
    cluster.stopGateway(2);
    cluster.stopGateway(1);
    cluster.startGateway(1);
    FakeCluster.waitUntil(() -> sendToKeys(0, "GET", "").statusCode() == 200);
    assertProblem(rotateKeys(0), 503, "no_quorum");

    cluster.getFrontEnd(1).getDocuments().overrideVoteThreshold();

    FakeCluster.waitUntil(() -> rotateKeys(0).statusCode() == 200);
    assertThat(cluster.activateKeys(0, cluster.readKeyringFile(0)).statusCode()).isEqualTo(200);
  }

  private ReplicatedDocument<Keyring> getDocument(int gateway) {
    return cluster.getFrontEnd(gateway).getDocuments().getKeyring();
  }

  private boolean isMajorityReachable(int gateway) {
    return catchThrowable(getDocument(gateway)::readCommittedValues) == null;
  }

  private void rollBackGateway(int gateway, byte[] keyringFile) throws IOException {
    cluster.stopGateway(gateway);
    Files.write(cluster.getConfig(gateway).keyringFile(), keyringFile);
    Files.delete(getBallotFile(gateway));
    cluster.startGateway(gateway);
  }

  private Path getBallotFile(int gateway) {
    return cluster.getBundle("g" + gateway).resolve("keyring.ballot");
  }

  private HttpResponse<byte[]> rotateKeys(int gateway) throws IOException {
    return sendToKeys(gateway, "POST", "/rotate");
  }

  private HttpResponse<byte[]> sendToKeys(int gateway, String method, String subpath)
      throws IOException {
    return cluster.send(
        cluster
            .createRequest(gateway, "/v1/admin/keys" + subpath)
            .method(method, BodyPublishers.noBody()));
  }
}
