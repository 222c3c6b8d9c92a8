package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryCopyDamageTest {
  @TempDir Path directory;
  private Path copyDirectory;
  private RecoveryCopy copy;
  private Membership membership;

  @BeforeEach
  void saveCopy() throws IOException {
    Deployment source =
        Deployment.create(directory.resolve("cluster"), Topology.read(TopologyTest.EXAMPLE_FILE));
    membership = source.writeBundles();
    copyDirectory = directory.resolve("copy");
    byte[] keyring = Files.readAllBytes(source.getAuthorityFile(Deployment.KEYRING_FILE));
    copy =
        RecoveryCopy.createDurably(
            source, copyDirectory, membership, keyring, new byte[0], _ -> {});
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void damagedFingerprintIsAProblem() throws IOException {
    Path file = copyDirectory.resolve("bundles/g1/key-fingerprint");
    byte[] content = Files.readAllBytes(file);
    content[0] ^= 1;
    Files.write(file, content);

    assertThat(listProblems()).singleElement().asString().contains(file.toString());
  }

  @Test
  void missingKeyringOfTheAuthorityIsAProblem() throws IOException {
    Path file = copyDirectory.resolve("authority/keyring");
    Files.delete(file);

    assertThat(listProblems()).containsExactly(file + " does not exist");
  }

  @Test
  void damagedKeyringOfTheAuthorityIsListedForTheGatewaysCheck() throws IOException {
    Path file = Files.write(copyDirectory.resolve("authority/keyring"), new byte[10]);

    assertThat(copy.listKeyringFiles(membership)).contains(file);
  }

  private List<String> listProblems() {
    return copy.listProblems(membership, new byte[0]);
  }
}
