package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.BackupEncryption;
import com.vadelma.vault.cli.transfer.BackupKeys;
import com.vadelma.vault.cli.transfer.ManifestSignature;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that read an encrypted or signed export. */
final class PrivateKeyOption {
  @Option(
      names = "--private-key",
      paramLabel = "FILE",
      description = "The PEM private key that decrypts an export made with --encrypt-to.")
  private @Nullable Path keyFile;

  @Option(
      names = "--signed-by",
      paramLabel = "FILE",
      description = "Read only an export whose --sign-with key has this PEM public key.")
  private @Nullable Path verificationKeyFile;

  @Option(
      names = "--accept-unsigned",
      description =
          "Read an encrypted export without a signature, which anyone could have written.")
  private boolean acceptsUnsigned;

  BackupKeys readKeys() throws IOException {
    return new BackupKeys(
        keyFile == null ? null : BackupEncryption.readPrivateKey(keyFile),
        verificationKeyFile == null
            ? null
            : ManifestSignature.readVerificationKey(verificationKeyFile),
        acceptsUnsigned);
  }
}
