package com.vadelma.vault.deployment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
  private final Topology topology = Topology.read(TopologyTest.EXAMPLE_FILE);
  @TempDir Path directory;
  private Deployment deployment;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = Deployment.create(directory.resolve("cluster"), topology);
  }

  @Test
  void simultaneousRevocationsAllTakeEffect() throws Exception {
    List<String> names = List.of("p0-n0", "p1-n0", "p2-n0", "p3-n0");
    var revocations = new ArrayList<Callable<Membership>>();
    for (String name : names) {
      revocations.add(
          () -> {
            Deployment opened = Deployment.open(deployment.getDirectory());
            opened.getRevocations().revokeCertificates(List.of(name));
            return opened.writeBundles();
          });
    }
    try (var executor = Executors.newFixedThreadPool(names.size())) {
      for (var result : executor.invokeAll(revocations)) {
        result.get();
      }
    }
    assertThat(deployment.getRevocations().readList().getRevocations())
        .map(revocation -> revocation.nodeName())
        .containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void providerBundleHoldsOnlyItsConfigurationAndTlsFiles() throws IOException {
    Path bundle = deployment.getBundleDirectory("p2-n1");
    try (var files = Files.walk(bundle).filter(Files::isRegularFile)) {
      assertThat(files.map(file -> bundle.relativize(file).toString()))
          .containsExactlyInAnyOrder(
              "provider.json",
              "tls/node.key",
              "tls/node.pem",
              "tls/gateway-ca.pem",
              "tls/provider-ca.pem");
    }
    assertThat(ProviderConfig.load(bundle).provider()).isEqualTo(2);
  }

  @Test
  void cacheFollowsTheShardsUnlessItsSizeWasChosen() throws IOException {
    assertThat(GatewayConfig.load(deployment.getBundleDirectory("g0")).cacheMib()).isNull();
    assertThat(loadCacheMib(2, 256)).as("the default of release 0.2.0").isNull();
    assertThat(loadCacheMib(2, 100)).isEqualTo(100);
    assertThat(loadCacheMib(GatewayConfig.FORMAT_VERSION, 256)).isEqualTo(256);
  }

  private Integer loadCacheMib(int formatVersion, int storedMib) throws IOException {
    Path file = deployment.getBundleDirectory("g0").resolve(GatewayConfig.FILE_NAME);
    ObjectNode config = Json.readFile(file, ObjectNode.class);
    Json.writeFileDurably(
        file, config.put("format_version", formatVersion).put("cache_mib", storedMib));
    return GatewayConfig.load(file.getParent()).cacheMib();
  }

  @Test
  void passphraseIsInNoDirectoryThatHoldsAKeyring() throws IOException {
    GatewayConfig config = GatewayConfig.load(deployment.getBundleDirectory("g0"));
    String passphrase = Files.readString(config.keyWrapping().passphraseFile()).strip();

    for (Path root : List.of(deployment.getBundleDirectory(""), deployment.getAuthorityFile(""))) {
      try (var files = Files.walk(root)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          assertThat(Files.readString(file, ISO_8859_1).contains(passphrase))
              .as("%s holds the passphrase", file)
              .isFalse();
        }
      }
    }
  }

  @Test
  void passphraseOfTheFirstReleaseIsMovedOutOfTheBundles() throws IOException {
    Path oldFile = deployment.getAuthorityFile(Deployment.PASSPHRASE_FILE);
    Files.move(deployment.getPassphraseFile(), oldFile);
    Files.copy(oldFile, deployment.getBundleDirectory("g0").resolve(Deployment.PASSPHRASE_FILE));

    deployment.writeBundles();

    passphraseIsInNoDirectoryThatHoldsAKeyring();
    gatewayBundleWorksAfterItIsMovedAndGetsThePassphrase();
  }

  @Test
  void gatewayBundleWorksAfterItIsMovedAndGetsThePassphrase() throws IOException {
    Path parent = Files.createDirectories(directory.resolve("etc/vadelma"));
    Path bundle = Files.move(deployment.getBundleDirectory("g1"), parent.resolve("g1"));
    GatewayConfig config = GatewayConfig.load(bundle);
    assertThatThrownBy(() -> config.keyWrapping().readSecret(config.keyringFile()))
        .hasMessageContaining("etc/vadelma-secrets/keyring.passphrase")
        .hasMessageContaining("docs/operations/keys.md");
    Files.move(
        deployment.getPassphraseFile().getParent(), directory.resolve("etc/vadelma-secrets"));

    byte[] keyring = config.keyWrapping().readSecret(config.keyringFile());
    assertThat(Keyring.fromBytes(keyring).getCurrentGeneration()).isEqualTo(1);
    assertThat(NodeTls.load(config.tlsDirectory()).getCertificateExpiry()).isInTheFuture();
  }

  @Test
  void existingKeysAreNeverOverwritten() throws IOException {
    byte[] keyring = Files.readAllBytes(deployment.getAuthorityFile("keyring"));
    assertThatThrownBy(() -> Deployment.create(deployment.getDirectory(), topology))
        .hasMessageContaining("is not empty");
    assertThat(deployment.getAuthorityFile("keyring")).hasBinaryContent(keyring);
  }

  @Test
  void nodeIdIsNeverGivenToAnotherNode() throws IOException {
    assertThat(addNode("first").nodes().getLast().id()).isEqualTo(29);
    Membership membership = addNode("second");
    assertThat(membership.nodes().getLast().id()).isEqualTo(30);
    assertThat(membership.nodes().getFirst().id()).isEqualTo(1);
  }

  @Test
  void nodeThatTakesARemovedNodesNameGetsANewId() throws IOException {
    Membership full = addNode("first");
    deployment.recordMembership(new Membership(2, full.gateways(), full.nodes()));
    deployment.recordMembership(new Membership(3, full.gateways(), full.nodes().subList(0, 28)));

    assertThat(addNode("first").nodes().getLast().id()).isEqualTo(30);
  }

  @Test
  void nodeGetsANewIdAfterARemovalThatTheDirectoryMissed() throws IOException {
    Membership full = addNode("first");
    deployment.recordMembership(new Membership(2, full.gateways(), full.nodes()));

    Membership target =
        deployment.planMembership(new Membership(4, full.gateways(), full.nodes().subList(0, 28)));

    assertThat(target.findNode("first").orElseThrow().id()).isEqualTo(30);
  }

  /** The cluster has added and removed "first" with id 29, and added "second" with id 30. */
  @Test
  void oldDirectoryAdoptsTheClustersIdsAndSkipsLowerOnes() throws IOException {
    Membership initial = deployment.writeBundles();
    var members = new ArrayList<>(initial.nodes());
    members.add(LocalTopology.createNode("second", 3, 7101).toMember(30));
    var nodes = new ArrayList<>(topology.nodes());
    nodes.add(LocalTopology.createNode("first", 3, 7100));
    nodes.add(LocalTopology.createNode("third", 3, 7102));
    nodes.add(LocalTopology.createNode("second", 3, 7101));
    deployment.replaceTopology(topology.withMembers(topology.gateways(), nodes));

    Membership target = deployment.planMembership(new Membership(5, initial.gateways(), members));

    assertThat(target.nodes()).containsAll(members);
    assertThat(target.nodes().subList(28, 31)).map(StorageMember::id).containsExactly(32, 33, 30);
  }

  /** The cluster has added and removed "first" with id 29, and no later node. */
  @Test
  @ExpectedFailure(issue = "N-member-name-reuse", message = "the id of the new node")
  void oldDirectorySkipsTheHighestIdThatItNeverSaw() throws IOException {
    Membership full = addNode("first");

    Membership target =
        deployment.planMembership(new Membership(4, full.gateways(), full.nodes().subList(0, 28)));

    assertThat(target.nodes().getLast().id()).as("the id of the new node").isGreaterThan(29);
  }

  @Test
  void memberCannotLeaveTheTopologyUndrained() throws IOException {
    deployment.recordMembership(addNode("first"));
    assertThatThrownBy(() -> deployment.replaceTopology(topology))
        .hasMessageContaining("[first] must be drained");
  }

  @Test
  void bundlesFollowTheCommittedMembership() throws IOException {
    Membership target = addNode("first");
    Path file = GatewayConfig.load(deployment.getBundleDirectory("g0")).membershipFile();
    assertThat(MembershipFile.read(file).findNode("first")).isEmpty();
    var committed = new Membership(2, target.gateways(), target.nodes());
    deployment.recordMembership(committed);
    assertThat(MembershipFile.read(file)).isEqualTo(committed);
  }

  @Test
  void passphraseChangeKeepsOtherKeyringsOfThePassphraseFileReadable() throws IOException {
    GatewayConfig config = GatewayConfig.load(deployment.getBundleDirectory("g0"));
    KeyWrapping wrapping = config.keyWrapping();
    byte[] expected = wrapping.readSecret(config.keyringFile());
    Path installed = Files.createDirectories(directory.resolve("installed/g0"));
    Path keyring = Files.copy(config.keyringFile(), installed.resolve("keyring"));
    ObjectNode installedConfig = Json.MAPPER.valueToTree(config);
    Json.writeFileDurably(
        installed.resolve(GatewayConfig.FILE_NAME), installedConfig.put("keyring_file", "keyring"));
    Path newFile = Files.writeString(directory.resolve("new"), "the second passphrase");

    PassphraseChange.changePassphrase(deployment.getDirectory(), newFile);
    assertThat(wrapping.readSecret(keyring)).isEqualTo(expected);

    PassphraseChange.changePassphrase(installed, newFile);
    assertThat(KeyWrapping.withPassphraseFile(newFile).readSecret(keyring)).isEqualTo(expected);
  }

  /**
   * The test plays a run that has replaced the passphrase, and has yet to wrap the keyrings under
   * it. A run that went on beside it could overwrite the only copy of either passphrase.
   */
  @Test
  void passphraseChangeWaitsForAnotherRun() throws Exception {
    GatewayConfig config = GatewayConfig.load(deployment.getBundleDirectory("g0"));
    byte[] expected = config.keyWrapping().readSecret(config.keyringFile());
    Path passphraseFile = Objects.requireNonNull(config.keyWrapping().passphraseFile());
    Path newFile = Files.writeString(directory.resolve("new"), "the third passphrase");
    Process process;
    try (var _ = KeyWrapping.lockFile(passphraseFile)) {
      Files.copy(passphraseFile, KeyWrapping.getPreviousFile(passphraseFile));
      Files.writeString(passphraseFile, "the second passphrase");
      process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  PassphraseChangeMain.class.getName(),
                  deployment.getDirectory().toString(),
                  newFile.toString())
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      // Linux lists a blocked request as "1: -> POSIX ADVISORY WRITE PID ...".
      var waiter = Pattern.compile("-> POSIX +ADVISORY +WRITE +" + process.pid() + " ");
      while (!process.waitFor(20, TimeUnit.MILLISECONDS)) {
        if (waiter.matcher(Files.readString(Path.of("/proc/locks"))).find()) {
          break;
        }
      }
      assertThat(passphraseFile).hasContent("the second passphrase");
    }
    assertThat(process.waitFor()).isZero();
    assertThat(KeyWrapping.withPassphraseFile(newFile).readSecret(config.keyringFile()))
        .isEqualTo(expected);
  }

  /** File locks exclude only other processes. */
  static final class PassphraseChangeMain {
    public static void main(String[] arguments) throws IOException {
      PassphraseChange.changePassphrase(Path.of(arguments[0]), Path.of(arguments[1]));
    }
  }

  @Test
  void fixedKeyCannotChange() throws IOException {
    Path file = deployment.getTopologyFile();
    Files.writeString(file, "shards = 7\n" + Files.readString(file));
    assertThatThrownBy(deployment::writeBundles).hasMessageContainingAll("'shards'", "set it to 3");
  }

  @Test
  void upgradedDeploymentKeepsTheFixedSettingsThatItsTopologyOmits() throws IOException {
    Path stateFile = deployment.getAuthorityFile("deployment.json");
    Json.writeFileDurably(
        stateFile,
        Json.readFile(stateFile, ObjectNode.class)
            .put("format_version", 1)
            .put("page_bytes", 4608)
            .put("pad_seed_bytes", 32)
            .put("data_pieces", 4)
            .without("pad_format"));
    Files.delete(deployment.getDirectory().resolve(Release.FILE_NAME));

    addNode("added");

    Path configFile = deployment.getBundleDirectory("g0").resolve(GatewayConfig.FILE_NAME);
    var settings = Json.readFile(configFile, ObjectNode.class).path("shard_settings");
    assertThat(List.of("page_bytes", "pad_seed_bytes", "data_pieces"))
        .extracting(key -> settings.path(key).asInt())
        .containsExactly(4608, 32, 4);
    assertThat(Json.readFile(stateFile, DeploymentState.class).formatVersion()).isEqualTo(2);
    assertThat(deployment.getDirectory().resolve(Release.FILE_NAME)).hasContent(Release.VERSION);
  }

  @Test
  void deploymentOfALaterReleaseIsRefused() throws IOException {
    Files.writeString(deployment.getDirectory().resolve(Release.FILE_NAME), "99.0.0");
    assertThatThrownBy(() -> Deployment.open(deployment.getDirectory()))
        .hasMessageContainingAll("release 99.0.0", "release " + Release.VERSION);
  }

  private Membership addNode(String name) throws IOException {
    var nodes = new ArrayList<>(topology.nodes());
    nodes.add(LocalTopology.createNode(name, 3, 7100));
    return deployment.replaceTopology(topology.withMembers(topology.gateways(), nodes));
  }
}
