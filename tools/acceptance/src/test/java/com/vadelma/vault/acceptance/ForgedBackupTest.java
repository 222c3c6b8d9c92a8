package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.cli.transfer.BackupKeys;
import com.vadelma.vault.cli.transfer.Exporter;
import com.vadelma.vault.cli.transfer.Importer;
import com.vadelma.vault.common.ConfigException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgedBackupTest {
  private static final String PARTITION =
      " {\"id\":\"%s\",\"body_base64\":\"e30=\"}\n {\"end\":true,\"count\":1}";
  private static final String MANIFEST = "vadelma-export.json";
  private static final String PART = "part-00000.ndjson.cms";
  private static final KeyPair KEYS = generateKeyPair("RSA");
  private static final KeyPair SIGNER = generateKeyPair("Ed25519");
  private static final BackupKeys VERIFYING_KEYS =
      new BackupKeys(KEYS.getPrivate(), SIGNER.getPublic(), false);

  @TempDir Path directory;
  private final List<String> storedIds = new ArrayList<>();

  private static KeyPair generateKeyPair(String algorithm) {
    try {
      return KeyPairGenerator.getInstance(algorithm).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Exports, or resumes, one record with the id {@code name} to a directory of that name. */
  private Path exportBackup(String name, @Nullable PrivateKey signingKey) throws Exception {
    byte[] partition = PARTITION.formatted(name).getBytes(UTF_8);
    var exporter = new Exporter(_ -> new ByteArrayInputStream(partition), 1, 1, false, System.err);
    exporter.setPublicKey(KEYS.getPublic());
    if (signingKey != null) {
      exporter.setSigningKey(signingKey);
    }
    exporter.exportToDirectory(directory.resolve(name), true, "token");
    return directory.resolve(name);
  }

  private long importBackup(Path backup, BackupKeys keys) throws IOException {
    var importer =
        new Importer(
            record -> CompletableFuture.completedFuture(storedIds.add(record.id())),
            "token",
            1,
            System.err);
    importer.setBackupKeys(keys);
    return importer.importFiles(List.of(backup), null);
  }

  private void assertRefused(Path backup) {
    assertThatThrownBy(() -> importBackup(backup, VERIFYING_KEYS))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("may be forged");
    assertThat(storedIds).as("records stored from a forged backup").isEmpty();
  }

  @Test
  void backupWrittenWithOnlyThePublicKeyIsRejected() throws Exception {
    Path forged = exportBackup("forged", null);

    assertThatThrownBy(() -> importBackup(forged, new BackupKeys(KEYS.getPrivate(), null, false)))
        .hasMessageContaining("--signed-by");
    assertRefused(forged);
    assertRefused(exportBackup("other-signer", generateKeyPair("Ed25519").getPrivate()));
  }

  @Test
  void signedBackupAndAcceptedUnsignedBackupAreImported() throws Exception {
    exportBackup("signed", SIGNER.getPrivate());

    assertThat(importBackup(exportBackup("signed", SIGNER.getPrivate()), VERIFYING_KEYS)).isZero();
    assertThat(
            importBackup(
                exportBackup("unsigned", null), new BackupKeys(KEYS.getPrivate(), null, true)))
        .isZero();
    assertThat(storedIds).containsExactly("signed", "unsigned");
  }

  @Test
  void replacedPartOrManifestIsRejectedAndNotSignedByAResumedExport() throws Exception {
    Path backup = exportBackup("signed", SIGNER.getPrivate());
    Path forged = exportBackup("forged", null);

    Files.copy(forged.resolve(PART), backup.resolve(PART), REPLACE_EXISTING);
    assertThat(importBackup(backup, VERIFYING_KEYS)).isOne();
    Files.copy(forged.resolve(MANIFEST), backup.resolve(MANIFEST), REPLACE_EXISTING);
    assertThatThrownBy(() -> exportBackup("signed", SIGNER.getPrivate()))
        .hasMessageContaining("is not signed");
    assertRefused(backup);
  }

  @Test
  void fileThatTheManifestDoesNotListIsRejected() throws Exception {
    Path backup = exportBackup("signed", SIGNER.getPrivate());
    Path extraFile =
        Files.writeString(backup.resolve("extra.ndjson"), "{\"id\":\"a\",\"body_base64\":\"\"}");
    assertRefused(backup);

    Files.delete(extraFile);
    Files.delete(backup.resolve(MANIFEST));
    assertRefused(backup);
  }
}
