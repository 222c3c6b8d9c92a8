package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.documents.BundleFiles;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.documents.RecoveredKeyMarker;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** g2 returns with documents that g0 and g1 have never had. */
class LateGatewayTest extends FakeClusterTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void revocationAfterAnOverrideOutlivesLostChanges(int lostChangeCount) throws IOException {
    String token = issueToken("{'name': 'revoked', 'rights': ['READ']}");
    stopGateways();
    GatewayConfig config = cluster.getConfig(2);
    Credentials known = Credentials.read(config.credentialsFile());
    new Credentials(known.version() + lostChangeCount, known.credentials())
        .writeDurably(config.credentialsFile(), config.clusterId());
    startMajorityWithOverride();
    var revocation = cluster.createRequest(0, "/v1/admin/credentials/revoked").DELETE();
    assertThat(cluster.send(revocation).statusCode()).isEqualTo(204);

    cluster.startGateway(2);
    cluster.waitUntilVoting();

    assertThat(getDocuments(2).getCredentials().get().credentials())
        .noneMatch(credential -> credential.tokenSha256().equals(Credentials.hashToken(token)));
  }

  @Test
  void revocationAtAGatewayWithoutTheOverrideOutlivesLostChanges() throws IOException {
    String token = issueToken("{'name': 'lab', 'rights': ['READ']}");
    List.of(0, 2).forEach(cluster::stopGateway);
    GatewayConfig config = cluster.getConfig(2);
    Credentials known = Credentials.read(config.credentialsFile());
    new Credentials(known.version() + 2, known.credentials())
        .writeDurably(config.credentialsFile(), config.clusterId());
    cluster.startGateway(0);
    getDocuments(0).overrideVoteThreshold();
    FakeCluster.waitUntil(() -> getDocuments(0).isCurrent() && getDocuments(1).isCurrent());
    var revocation = cluster.createRequest(1, "/v1/admin/credentials/lab").DELETE();
    assertThat(cluster.send(revocation).statusCode()).isEqualTo(204);

    cluster.startGateway(2);
    cluster.waitUntilVoting();

    assertThat(getDocuments(2).getCredentials().get().credentials())
        .noneMatch(credential -> credential.tokenSha256().equals(Credentials.hashToken(token)));

    // A change with the promises of all gateways ends the skipping of versions.
    long version = getDocuments(2).getCredentials().get().version();
    issueToken("{'name': 'all-gateways', 'rights': ['READ']}");
    cluster.stopGateway(2);
    issueToken("{'name': 'two-gateways', 'rights': ['READ']}");
    cluster.startGateway(2);
    cluster.waitUntilVoting();
    assertThat(getDocuments(2).getCredentials().get().version()).isEqualTo(version + 2);
  }

  @Test
  void documentThatWasDamagedWithoutAChecksumIsReplaced() throws IOException {
    issueToken("{'name': 'damaged', 'rights': ['READ'], 'id_prefixes': ['Patient/1']}");
    cluster.stopGateway(2);
    Path file = cluster.getConfig(2).credentialsFile();
    Credentials expected = Credentials.read(file);
    ObjectNode oldFormat = Json.readFile(file, ObjectNode.class).put("format_version", 1);
    oldFormat.remove(List.of("cluster_id", "sha256"));
    Files.writeString(file, oldFormat.toString().replace("Patient/1", "Patient/3"));

    cluster.startGateway(2);
    cluster.waitUntilVoting();

    assertThat(getDocuments(2).getCredentials().get()).isEqualTo(expected);
    assertThat(Credentials.read(file)).isEqualTo(expected);
  }

  @Test
  void versionThatWasDamagedWithoutAChecksumPreventsTheStart() throws IOException {
    String token = revokeTokenWithoutLastGateway("outdated");
    Path file = cluster.getConfig(2).credentialsFile();
    raiseVersionWithoutChecksum(file);

    // The second start shows that the first one has not added a checksum.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.startGateway(2))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("credentials.json.ballot has the same content with version");
    }
    assertThatThrownBy(new BundleFiles(cluster.getConfig(2))::checkDocuments)
        .isInstanceOf(ConfigException.class);

    Files.write(file, Files.readAllBytes(cluster.getConfig(0).credentialsFile()));
    assertTokenIsRevokedAfterStart(token);
  }

  /** A recovery of release 0.3.0 updates the file of an old bundle, and leaves its ballot file. */
  @Test
  void fileWithoutAChecksumThatIsNewerThanItsBallotFileIsAccepted() throws IOException {
    String token = revokeTokenWithoutLastGateway("recovered");
    Path file = cluster.getConfig(2).credentialsFile();
    Files.writeString(file, readInOldFormat(cluster.getConfig(0).credentialsFile()).toString());

    assertTokenIsRevokedAfterStart(token);
  }

  @Test
  @ExpectedFailure(
      issue = "N-document-damaged-before-upgrade",
      message = "a revoked token's status")
  void versionThatWasDamagedWithoutAChecksumOrABallotFileIsNoChange() throws IOException {
    String token = revokeTokenWithoutLastGateway("no-ballot");
    Path file = cluster.getConfig(2).credentialsFile();
    raiseVersionWithoutChecksum(file);
    Files.delete(Path.of(file + GatewayConfig.BALLOT_SUFFIX));

    assertTokenIsRevokedAfterStart(token);
  }

  /** Issues a token, stops g2, and revokes the token. Returns the token. */
  private String revokeTokenWithoutLastGateway(String name) throws IOException {
    String token = issueToken("{'name': '" + name + "', 'rights': ['READ']}");
    cluster.stopGateway(2);
    var revocation = cluster.createRequest(0, "/v1/admin/credentials/" + name).DELETE();
    assertThat(cluster.send(revocation).statusCode()).isEqualTo(204);
    return token;
  }

  private static ObjectNode readInOldFormat(Path file) {
    return Json.readFile(file, ObjectNode.class)
        .put("format_version", 1)
        .remove(List.of("cluster_id", "sha256"));
  }

  private static void raiseVersionWithoutChecksum(Path file) throws IOException {
    ObjectNode oldFormat = readInOldFormat(file);
    Files.writeString(
        file, oldFormat.put("version", oldFormat.get("version").asLong() + 4).toString());
  }

  private void assertTokenIsRevokedAfterStart(String token) throws IOException {
    cluster.startGateway(2);
    cluster.waitUntilReady();

    var fetch =
        cluster.createRequest(2, "/v1/routing").setHeader("Authorization", "Bearer " + token);
    assertThat(cluster.send(fetch).statusCode()).as("a revoked token's status").isEqualTo(401);
  }

  @Test
  void keyringThatLacksTheRecoveredGenerationNeitherServesNorSpreads() throws IOException {
    stopGateways();
    Keyring recovered = cluster.readKeyring(0);
    byte[] recoveredFile = cluster.readKeyringFile(0);
    Keyring late =
        recovered.addGeneration(new SecureRandom()).retireGenerationsBefore(Integer.MAX_VALUE);
    GatewayConfig config = cluster.getConfig(2);
    config.keyWrapping().writeSecretDurably(config.keyringFile(), late.toBytes());
    RecoveredKeyMarker.writeDurably(cluster.getConfig(0), recovered);
    RecoveredKeyMarker.writeDurably(cluster.getConfig(1), recovered);
    startMajorityWithOverride();

    cluster.startGateway(2);
    try {
      FakeCluster.waitUntil(
          () ->
              catchThrowable(getDocuments(2)::checkKeyring) != null
                  || getDocuments(0).getKeyring().get().containsSecretsOf(late));

      assertThat(cluster.readKeyring(0).getGenerations()).isEqualTo(recovered.getGenerations());
      assertProblem(cluster.send(cluster.createPut(2, "id", BODY)), 503, "no_quorum");
    } finally {
      cluster.stopGateway(2);
      Files.write(config.keyringFile(), recoveredFile);
    }
  }

  private void stopGateways() {
    List.of(0, 1, 2).forEach(cluster::stopGateway);
  }

  private void startMajorityWithOverride() throws IOException {
    for (int gateway : List.of(0, 1)) {
      cluster.startGateway(gateway);
      getDocuments(gateway).overrideVoteThreshold();
    }
    FakeCluster.waitUntil(() -> getDocuments(0).isCurrent() && getDocuments(1).isCurrent());
  }

  private ClusterDocuments getDocuments(int gateway) {
    return cluster.getFrontEnd(gateway).getDocuments();
  }
}
