package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.cli.transfer.Exporter;
import com.vadelma.vault.cli.transfer.Importer;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgedBackupTest {
  private static final byte[] PARTITION =
      " {\"id\":\"Basic/1\",\"body_base64\":\"e30=\"}\n {\"end\":true,\"count\":1}".getBytes(UTF_8);

  @Test
  @ExpectedFailure(issue = "H12", message = "records stored from a forged backup")
  void backupWrittenWithOnlyThePublicKeyIsRejected(@TempDir Path directory) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    var exporter = new Exporter(_ -> new ByteArrayInputStream(PARTITION), 1, 1, false, System.err);
    exporter.setPublicKey(keys.getPublic());
    exporter.exportToDirectory(directory, false, "invalid token");
    var storedCount = new AtomicInteger();
    var importer =
        new Importer(
            _ -> CompletableFuture.completedFuture(storedCount.incrementAndGet()),
            "token",
            1,
            System.err);
    importer.setPrivateKey(keys.getPrivate());

    importer.importFiles(List.of(directory), null);

    assertThat(storedCount.get()).as("records stored from a forged backup").isZero();
  }
}
