package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.NodeCertificate;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.PemFiles;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.common.RevocationStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CRLException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationListTest {
  @TempDir Path directory;
  private Deployment deployment;
  private Path dataDirectory;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment = createDeployment("a");
    dataDirectory = Files.createDirectory(directory.resolve("data"));
  }

  @Test
  void revocationCoversEveryRenewalOfTheKeyAndNoOtherCertificate() throws Exception {
    X509Certificate first = readCertificate("g0");
    deployment.renewCertificates();
    X509Certificate renewed = readCertificate("g0");

    revokeCertificates("g0");
    deployment.renewCertificates();

    assertThat(isRevoked(first)).isTrue();
    assertThat(isRevoked(renewed)).isTrue();
    assertThat(isRevoked(readCertificate("g1"))).isFalse();
    X509Certificate successor = readCertificate("g0");
    assertThat(successor.getPublicKey()).isNotEqualTo(first.getPublicKey());
    assertThat(isRevoked(successor)).isFalse();
    revokeCertificates("g0");
    assertThat(isRevoked(successor)).isTrue();
  }

  @Test
  void standardParserFindsTheRevokedCertificate() throws Exception {
    X509Certificate certificate = readCertificate("g0");
    revokeCertificates("g0");
    try (var input = Files.newInputStream(deployment.getAuthorityFile(RevocationList.FILE_NAME))) {
      assertThat(CertificateFactory.getInstance("X.509").generateCRL(input).isRevoked(certificate))
          .isTrue();
    }
  }

  @Test
  void removalRevokesAMemberWhoseBundleIsErased() throws Exception {
    X509Certificate certificate = readCertificate("g2");
    Membership full = deployment.writeBundles();
    DurableFiles.deleteRecursively(deployment.getBundleDirectory("g2"));

    deployment.recordMembership(
        new Membership(full.version() + 1, full.gateways().subList(0, 2), full.nodes()));

    assertThat(isRevoked(certificate)).isTrue();
    assertThat(deployment.getRevocations().readList().getRevocations()).hasSize(1);
  }

  @Test
  void olderMembershipRevokesNothing() throws Exception {
    Membership full = deployment.writeBundles();
    deployment.recordMembership(new Membership(5, full.gateways(), full.nodes()));
    deployment.recordMembership(new Membership(4, full.gateways().subList(0, 2), full.nodes()));
    assertThat(deployment.getRevocations().readList().isEmpty()).isTrue();
  }

  @Test
  void olderListReplacesANewerOneNeitherOnlineNorFromTheBundle() throws Exception {
    RevocationList older = revokeCertificates("g0");
    deployment.writeBundles();
    RevocationStore store = loadStore();
    RevocationList newer = revokeCertificates("g1");

    assertThat(store.offerList(newer.getEncoded())).isTrue();
    store.offerList(older.getEncoded());
    store.offerList(RevocationList.EMPTY.getEncoded());

    assertThat(store.getList().getRevocations()).isEqualTo(newer.getRevocations());
    assertThat(loadStore().getList().getRevocations()).isEqualTo(newer.getRevocations());
  }

  @Test
  void listFromARestoredDirectoryIsAcceptedOnlyAfterAMerge() throws Exception {
    RevocationStore store = loadStore();
    RevocationList inEffect = revokeCertificates("g0");
    store.offerList(inEffect.getEncoded());
    Files.delete(deployment.getAuthorityFile(RevocationList.FILE_NAME));

    assertThat(store.offerList(revokeCertificates("g1", "g2").getEncoded())).isFalse();
    assertThat(store.getList().getRevocations()).isEqualTo(inEffect.getRevocations());

    deployment.getRevocations().mergeList(inEffect.getEncoded());
    assertThat(store.offerList(deployment.getRevocations().readList().getEncoded())).isTrue();
    assertThat(store.getList().getRevocations()).hasSize(3);
  }

  @Test
  void revocationFromARestoredDirectoryCoversALaterKeyAfterAMerge() throws Exception {
    RevocationList inEffect = revokeCertificates("g2");
    deployment.writeBundles();
    X509Certificate lostCertificate = readCertificate("g2");
    Files.delete(deployment.getAuthorityFile(RevocationList.FILE_NAME));
    DurableFiles.deleteRecursively(deployment.getBundleDirectory("g2"));

    revokeCertificates("g2");
    deployment.writeBundles();
    assertThat(deployment.getRevocations().mergeList(inEffect.getEncoded())).containsExactly("g2");

    assertThat(isRevoked(lostCertificate)).as("revocation of the generation-1 key").isTrue();
    deployment.writeBundles();
    assertThat(deployment.getRevocations().mergeList(inEffect.getEncoded())).isEmpty();
    assertThat(isRevoked(readCertificate("g2"))).isFalse();
  }

  @Test
  void conflictingListIsEnforcedUntilAMergedListReplacesBoth() throws Exception {
    RevocationStore store = loadStore();
    RevocationList inEffect = revokeCertificates("g0");
    store.offerList(inEffect.getEncoded());
    Files.delete(deployment.getAuthorityFile(RevocationList.FILE_NAME));

    store.offerList(revokeCertificates("g1").getEncoded());
    for (String name : List.of("g0", "g1")) {
      assertThat(store.getList().isRevoked(NodeCertificate.fromCertificate(readCertificate(name))))
          .as(name)
          .isTrue();
    }

    deployment.getRevocations().mergeList(inEffect.getEncoded());
    store.offerList(deployment.getRevocations().readList().getEncoded());
    assertThat(store.getList().getConflictingLists()).isEmpty();
  }

  @Test
  void listOfAnotherClusterIsRefused() throws Exception {
    RevocationStore store = loadStore();
    deployment = createDeployment("b");
    byte[] foreign = revokeCertificates("g0").getEncoded();
    assertThatThrownBy(() -> store.offerList(foreign)).hasMessageContaining("did not sign");
    assertThat(store.getList().isEmpty()).isTrue();
  }

  @Test
  void damagedListIsRefusedOrHasTheSameRevocations() throws IOException {
    RevocationList list = revokeCertificates("g0", "p1-n0");
    X509Certificate authority = PemFiles.readCertificate(deployment.getCaFile());
    var random = new Random(1);
    int refusalCount = 0;
    for (int trial = 0; trial < 500; trial++) {
      byte[] der = list.getEncoded();
      der[random.nextInt(der.length)] ^= (byte) (1 + random.nextInt(255));
      byte[] damaged = trial % 5 == 0 ? Arrays.copyOf(der, 1 + random.nextInt(der.length)) : der;
      try {
        assertThat(RevocationList.parse(damaged, authority).getRevocations())
            .isEqualTo(list.getRevocations());
      } catch (CRLException _) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(450);
  }

  @Test
  void nodeRefusesToStartWithAnEmptyListFileOrARevokedCertificate() throws IOException {
    Path savedFile = Files.createFile(dataDirectory.resolve(RevocationList.FILE_NAME));
    assertThatThrownBy(this::loadStore)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("is empty");
    revokeCertificates("p0-n0").writeDurably(savedFile);
    assertThatThrownBy(this::loadStore).hasMessageContaining("certificate of p0-n0 is revoked");
  }

  private Deployment createDeployment(String name) throws IOException {
    return LocalCluster.open(directory.resolve(name), new LocalClusterOptions()).getDeployment();
  }

  private RevocationStore loadStore() {
    return NodeTls.load(getTlsDirectory("p0-n0"), dataDirectory).getRevocations();
  }

  private RevocationList revokeCertificates(String... names) throws IOException {
    deployment.getRevocations().revokeCertificates(List.of(names));
    return deployment.getRevocations().readList();
  }

  private boolean isRevoked(X509Certificate certificate) throws CertificateException {
    return deployment
        .getRevocations()
        .readList()
        .isRevoked(NodeCertificate.fromCertificate(certificate));
  }

  private X509Certificate readCertificate(String name) {
    return PemFiles.readCertificate(getTlsDirectory(name).resolve(NodeTls.CERTIFICATE_FILE));
  }

  private Path getTlsDirectory(String name) {
    return deployment.getBundleDirectory(name).resolve(BundleWriter.TLS_DIRECTORY);
  }
}
