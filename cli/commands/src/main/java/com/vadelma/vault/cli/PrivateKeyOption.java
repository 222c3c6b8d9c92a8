package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.BackupEncryption;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that read an encrypted export. */
final class PrivateKeyOption {
  @Option(
      names = "--private-key",
      paramLabel = "FILE",
      description = "The PEM private key that decrypts an export made with --encrypt-to.")
  private @Nullable Path keyFile;

  @Nullable PrivateKey readKey() throws IOException {
    return keyFile == null ? null : BackupEncryption.readPrivateKey(keyFile);
  }
}
