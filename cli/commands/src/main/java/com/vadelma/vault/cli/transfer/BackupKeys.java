package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The keys with which an export is read. With a {@code verificationKey}, only the files that a
 * signed manifest lists are read. A {@code privateKey} needs one, unless {@code acceptsUnsigned}.
 */
public record BackupKeys(
    @Nullable PrivateKey privateKey, @Nullable PublicKey verificationKey, boolean acceptsUnsigned) {
  public static final BackupKeys NONE = new BackupKeys(null, null, false);

  public BackupKeys {
    if (verificationKey != null && acceptsUnsigned) {
      throw new ConfigException("--signed-by and --accept-unsigned exclude each other; remove one");
    }
    if (privateKey != null && verificationKey == null && !acceptsUnsigned) {
      throw new ConfigException(
          "--private-key needs --signed-by, since anyone with the public key can write an encrypted"
              + " export; for one that was made without --sign-with, as before release 0.4.0, check"
              + " its origin and add --accept-unsigned");
    }
  }

  /** Throws ConfigException if {@code manifest} needs a signature and has no valid one. */
  void checkManifest(Path directory, ExportManifest manifest) throws IOException {
    if (verificationKey != null
        && !ManifestSignature.isSignedBy(directory, manifest, verificationKey)) {
      throw new ConfigException(
          "the export in %s has no valid %s for --signed-by, so it may be forged; check the key, or use another copy"
              .formatted(directory, ManifestSignature.FILE_NAME));
    }
  }

  /** Throws ConfigException if {@code file} needs a signed digest and has none. */
  void checkFile(InputFile file) {
    if (verificationKey != null && file.sha256() == null) {
      throw new ConfigException(
          "%s has no digest in a signed %s, so it may be forged; move it away, or use another copy"
              .formatted(file, ExportManifest.FILE_NAME));
    }
  }

  @Override
  public String toString() {
    return "BackupKeys[redacted]";
  }
}
