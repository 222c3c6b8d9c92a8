package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.cli.VadelmaCommand;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.PemFiles;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.deployment.RevocationAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saves a recovery copy, outdates it in each way, and recovers from a current one alone. */
class RecoveryCopyTest {
  private static final String NEW_PASSPHRASE = "a second passphrase of enough length";

  @TempDir Path directory;

  @Test
  void checkNamesWhatIsOutdatedAndCurrentCopyRecoversTheCluster() throws IOException {
    try (var cluster = TestCluster.start(TestCluster.createOptions().setShardCount(1))) {
      Map<String, byte[]> records = TestCluster.generateRecords("old", 50, 2000, 1);
      cluster.storeRecords(records);
      Path damaged = saveCopy(cluster, "damaged");
      Path mapFile = Files.writeString(damaged.resolve("bundles/g0/shards.json"), "{");
      assertThat(checkOutdatedCopy(cluster, damaged)).contains(mapFile.toString());
      Path first = saveCopy(cluster, "first");
      Path passphraseFile = cluster.nodes.getDeployment().getPassphraseFile();
      Path moved = Files.move(passphraseFile, directory.resolve("moved"));
      assertThat(cluster.runCli("keys", "rotate").assertExitCode(5).errorText())
          .contains(passphraseFile + " does not exist");
      assertThat(cluster.runCli("status").getText()).contains("cannot read its passphrase file");
      Files.move(moved, passphraseFile);

      cluster.runCli("keys", "rotate").assertSuccess();
      Path bundled =
          Files.copy(
              passphraseFile, getBundle(cluster, "g1").resolve(GatewayConfig.PASSPHRASE_FILE_NAME));
      assertThat(cluster.runCli("status").getText())
          .contains("key generation 2 is pending", "g1: its bundle holds the keyring's passphrase");
      assertThat(cluster.runCliInDirectory("upgrade", "check").assertExitCode(7).getText())
          .contains("Before: key generation 2 is pending", bundled.toString(), "provider 3 uses");
      var topology = new TopologyEditor(cluster);
      topology.addNode("p0-n3", 0, "provider-0");
      topology.startNewMembers("p0-n3");
      topology.applyTopology();
      cluster.runCliInDirectory("certificates", "revoke", "g0");
      assertThat(checkOutdatedCopy(cluster, first))
          .contains("lacks a key of the generations [1, 2]", "membership (version 1) differs");

      Path second = saveCopy(cluster, "second");
      Path newFile = Files.writeString(directory.resolve("new"), NEW_PASSPHRASE + "\r\n");
      assertThat(
              VadelmaCommand.executeCommand(
                  "keys",
                  "change-passphrase",
                  getBundle(cluster, "g0").toString(),
                  "--new-passphrase-file=" + newFile))
          .isZero();
      assertThat(passphraseFile).hasContent(NEW_PASSPHRASE);
      assertThat(checkOutdatedCopy(cluster, second)).contains("cannot unwrap");
      Path third = saveCopy(cluster, "third");
      assertThat(ProviderDisks.listFiles(third.toFile()))
          .noneMatch(file -> file.getName().matches(".*(passphrase|token).*"));
      cluster
          .runCli("keys", "activate", third.resolve("authority/keyring").toString())
          .assertSuccess();
      // A delete is acknowledged once everything before it is backed up.
      cluster.client.delete("old/0");
      records.remove("old/0");
      cluster.runCliInDirectory("certificates", "revoke", "--removed", "former").assertSuccess();
      assertThat(checkOutdatedCopy(cluster, third))
          .contains("lacks revocations that are in effect");
      RevocationAuthority authority = cluster.nodes.getDeployment().getRevocations();
      var expectedRevocations = new HashSet<>(authority.readList().getRevocations());

      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      replaceGateways(cluster, third);
      Path tls = getBundle(cluster, "g0").resolve("tls");
      Path currentTls = Files.move(tls, directory.resolve("tls"));
      Files.move(first.resolve("bundles/g0/tls"), tls);
      assertThat(TestCluster.runRecover(cluster.nodes).assertExitCode(2).errorText())
          .contains("revoked");
      DurableFiles.deleteRecursively(tls);
      Files.move(currentTls, tls);
      expectedRevocations.addAll(installConflictingList(cluster, third).getRevocations());
      TestCluster.runRecover(cluster.nodes).assertSuccess();
      cluster.nodes.startAll();
      cluster.assertRecords(records);

      cluster.runCliInDirectory("certificates", "publish").assertSuccess();
      assertThat(
              RevocationList.read(
                      cluster.nodes.getDataDirectory("p1-n0").resolve(RevocationList.FILE_NAME),
                      PemFiles.readCertificate(cluster.getCaFile()))
                  .getRevocations())
          .isEqualTo(expectedRevocations);
    }
  }

  /** Only the provider nodes keep the revocations that {@code copy} lacks. */
  private static RevocationList installConflictingList(TestCluster cluster, Path copy)
      throws IOException {
    RevocationAuthority authority = cluster.nodes.getDeployment().getRevocations();
    Files.copy(
        copy.resolve("authority/revocations.crl"),
        cluster.nodes.getDeployment().getDirectory().resolve("authority/revocations.crl"),
        StandardCopyOption.REPLACE_EXISTING);
    authority.revokeCertificates(List.of("later"));
    for (String name : cluster.nodes.getGatewayNames()) {
      authority.readList().writeDurably(getBundle(cluster, name).resolve("tls/revocations.crl"));
    }

    return authority.readList();
  }

  /** Also checks that the remains of interrupted saves, of this release and 0.3.0, are deleted. */
  private Path saveCopy(TestCluster cluster, String name) throws IOException {
    for (String staging :
        List.of(".recovery-copy1234567890123", "incomplete-recovery-copy-9876543210987/copy5")) {
      Files.createFile(Files.createDirectories(directory.resolve(staging)).resolve("keyring"));
    }
    Path copy = directory.resolve(name);
    assertThat(
            cluster
                .runCliInDirectory("recovery-copy", "save", copy.toString())
                .assertSuccess()
                .getText())
        .contains("can recover the cluster");
    assertThat(directory).isDirectoryNotContaining("glob:**/*recovery-copy*");
    return copy;
  }

  private static String checkOutdatedCopy(TestCluster cluster, Path copy) throws IOException {
    return cluster.runCli("recovery-copy", "check", copy.toString()).assertExitCode(1).getText();
  }

  private static void replaceGateways(TestCluster cluster, Path copy) throws IOException {
    for (String name : cluster.nodes.getGatewayNames()) {
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name));
      DurableFiles.deleteRecursively(getBundle(cluster, name));
      Files.move(copy.resolve("bundles").resolve(name), getBundle(cluster, name));
    }
  }

  private static Path getBundle(TestCluster cluster, String name) {
    return cluster.nodes.getNode(name).bundleDirectory();
  }
}
