package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.endpoints.KeyRoutes;
import com.vadelma.vault.gateway.routing.CallHandlers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One gateway's bundle is damaged, unwritable, outdated or of another cluster. */
class BundleFaultTest extends FakeClusterTestBase {
  private final SecureRandom random = new SecureRandom();

  @Test
  void keyringOfAnotherClusterIsRefusedAtStart() throws IOException {
    GatewayConfig config = cluster.getConfig(2);
    byte[] foreign = config.keyWrapping().wrapSecret(Keyring.generate(random).toBytes());
    assertStartIsRefused(config.keyringFile(), foreign, "keyring of another cluster");
  }

  @Test
  void documentsOfAnotherClusterAreRefusedAtStart(@TempDir Path directory) throws IOException {
    Path foreign =
        LocalCluster.open(directory, new LocalClusterOptions()).getNode("g2").bundleDirectory();
    for (String name : List.of("credentials.json", "membership.json")) {
      assertStartIsRefused(
          getFile(name), Files.readAllBytes(foreign.resolve(name)), "belongs to cluster");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "credentials.json, version",
    "membership.json, version",
    "shards.json, version",
    "credentials.json.ballot, promised_ballot"
  })
  void changedNumberIsRefusedAtStart(String name, String key) throws IOException {
    assertThat(revokeCredential("absent")).isEqualTo(404);
    String damaged = Files.readString(getFile(name)).replaceFirst("(\"" + key + "\" ?: ?)", "$17");
    assertStartIsRefused(getFile(name), damaged.getBytes(UTF_8), "fails its checksum");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void divergedKeyringNeitherServesNorSpreads(boolean hasHigherVersion) throws IOException {
    Keyring diverged = cluster.readKeyring(2).addGeneration(random);
    assertThat(cluster.send(createPost(0, "keys/rotate", "")).statusCode()).isEqualTo(200);
    assertThat(cluster.activateKeys(0, cluster.readKeyringFile(0)).statusCode()).isEqualTo(200);
    byte[] expected = cluster.readKeyringFile(0);
    cluster.stopGateway(2);
    cluster
        .getConfig(2)
        .keyWrapping()
        .writeSecretDurably(
            getFile("keyring"),
            (hasHigherVersion ? diverged.addGeneration(random) : diverged).toBytes());
    cluster.startGateway(2);
    try {
      FakeCluster.waitUntil(
          () ->
              parseJson(cluster.send(cluster.createRequest(2, "/v1/status")))
                      .get("key_warnings")
                      .size()
                  == 2);

      assertThatThrownBy(cluster.getFrontEnd(2).getDocuments()::checkKeyring)
          .hasMessageContaining("[g0, g1]");
      assertProblem(cluster.send(cluster.createPut(2, "id", BODY)), 503, "no_quorum");
      byte[] body = Json.toBytes(new KeyRoutes.KeyringCopy(expected));
      assertThat(cluster.send(createPost(0, "keys/check", new String(body, UTF_8))).statusCode())
          .isEqualTo(204);
      assertThat(cluster.readKeyringFile(0)).isEqualTo(expected);
    } finally {
      cluster.stopGateway(2);
      Files.write(getFile("keyring"), expected);
    }
  }

  @Test
  void restoredBundleAdmitsNoRevokedToken() throws IOException {
    String token = issueToken("{'name': 'restored', 'rights': ['READ']}");
    byte[] outdated = Files.readAllBytes(getFile("credentials.json"));
    cluster.stopGateway(1);
    assertThat(revokeCredential("restored")).isEqualTo(204);
    cluster.stopGateway(0);
    cluster.stopGateway(2);
    Files.write(getFile("credentials.json"), outdated);
    Files.delete(getFile("credentials.json.ballot"));
    cluster.startGateway(1);
    cluster.startGateway(2);
    cluster.electLeader(2);

    assertThat(Polling.waitUntil(Duration.ofSeconds(3), () -> fetchStatus(token) != 503)).isFalse();

    cluster.startGateway(0);
    FakeCluster.waitUntil(() -> fetchStatus(token) == 401);
  }

  @Test
  void revocationAppliesAtAGatewayThatCannotStoreIt() throws IOException {
    String token = issueToken("{'name': 'unwritable', 'rights': ['READ']}");
    Path file = getFile("credentials.json");
    Files.delete(file);
    Files.createDirectory(file);
    try {
      assertThat(revokeCredential("unwritable")).isEqualTo(204);
      assertThat(fetchStatus(token)).isEqualTo(401);
      assertThat(cluster.send(cluster.createRequest(2, "/readyz")).body())
          .asString(UTF_8)
          .contains("cannot write credentials.json");
    } finally {
      Files.delete(file);
      cluster.getFrontEnd(2).getDocuments().restoreLostFiles();
    }
    assertThat(Credentials.read(file))
        .isEqualTo(Credentials.read(cluster.getConfig(0).credentialsFile()));
  }

  @Test
  void gatewayWarnsWhileThePassphraseDoesNotOpenItsKeyring() throws IOException {
    ClusterDocuments documents = cluster.getFrontEnd(2).getDocuments();
    Path file = cluster.getDeployment().getPassphraseFile();
    Path original = Files.move(file, file.resolveSibling("original"));
    try {
      Files.writeString(file, "another passphrase");
      documents.checkKeyring();
      assertThat(documents.listKeyWarnings())
          .anyMatch(warning -> warning.startsWith(ClusterDocuments.PASSPHRASE_MISMATCH));
    } finally {
      Files.move(original, file, StandardCopyOption.ATOMIC_MOVE);
    }
    documents.checkKeyring();
    assertThat(documents.listKeyWarnings()).noneMatch(warning -> warning.contains("passphrase"));
  }

  @Test
  void temporaryKeyringsAreDeleted() throws IOException {
    cluster.stopGateway(2);
    Path numbered = Files.copy(getFile("keyring"), getFile(".123.tmp"));
    Path named = Files.copy(getFile("keyring"), getFile(".keyring.tmp"));
    cluster.startGateway(2);
    assertThat(numbered).doesNotExist();

    cluster.getConfig(2).keyWrapping().rewrapSecretDurably(getFile("keyring"));
    assertThat(named).doesNotExist();
  }

  @Test
  void bundleOfAnEarlierReleaseGetsFingerprintAndChecksums() throws IOException {
    cluster.stopGateway(2);
    Path file = getFile("credentials.json");
    ObjectNode expected = Json.readFile(file, ObjectNode.class);
    Json.writeFileDurably(
        file, expected.deepCopy().put("format_version", 1).remove(List.of("sha256", "cluster_id")));
    Files.deleteIfExists(getFile("key-fingerprint"));
    cluster.startGateway(2);
    cluster.waitUntilVoting();

    assertThat(getFile("key-fingerprint"))
        .exists()
        .hasSameTextualContentAs(cluster.getBundle("g0").resolve("key-fingerprint"));
    assertThat(file).content().contains("\"sha256\"", cluster.getConfig(2).clusterId());
    assertThat(Credentials.read(file).version()).isEqualTo(expected.get("version").asLong());
  }

  private void assertStartIsRefused(Path file, byte[] content, String message) throws IOException {
    cluster.stopGateway(2);
    byte[] original = Files.readAllBytes(file);
    Files.write(file, content);
    try {
      assertThatThrownBy(
              () -> new ClusterDocuments(cluster.getConfig(2), new CallHandlers()).close())
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining(message);
    } finally {
      Files.write(file, original);
      cluster.startGateway(2);
    }
  }

  private Path getFile(String name) {
    return cluster.getBundle("g2").resolve(name);
  }

  private int revokeCredential(String name) throws IOException {
    return cluster
        .send(cluster.createRequest(0, "/v1/admin/credentials/" + name).DELETE())
        .statusCode();
  }

  private int fetchStatus(String token) throws IOException {
    return cluster
        .send(
            cluster
                .createRequest(2, "/v1/records/absent")
                .setHeader("Authorization", "Bearer " + token))
        .statusCode();
  }
}
