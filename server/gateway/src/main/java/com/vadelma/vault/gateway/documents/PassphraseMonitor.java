package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.KeyWrapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects that the passphrase file does not open the keyring file. One thread may check. */
final class PassphraseMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PassphraseMonitor.class);

  private final KeyWrapping wrapping;
  private final Path keyringFile;

  /** The modification times at the last check. A check costs a key derivation. */
  private @Nullable FileTime passphraseTime;

  private @Nullable FileTime keyringTime;
  private volatile @Nullable String warning;

  /** The caller must read {@code keyringFile} next, which replaces the first check. */
  PassphraseMonitor(KeyWrapping wrapping, Path keyringFile) throws IOException {
    this.wrapping = wrapping;
    this.keyringFile = keyringFile;
    Path file = wrapping.passphraseFile();
    if (file != null
        && Files.exists(file)
        && !Files.exists(KeyWrapping.getPreviousFile(file))
        && KeyWrapping.listArchivedFiles(file).isEmpty()) {
      passphraseTime = Files.getLastModifiedTime(file);
    }
  }

  void checkPassphrase() {
    Path file = wrapping.passphraseFile();
    if (file == null) {
      return;
    }
    try {
      FileTime newPassphraseTime = Files.getLastModifiedTime(file);
      FileTime newKeyringTime = Files.getLastModifiedTime(keyringFile);
      boolean hasChanged =
          !newPassphraseTime.equals(passphraseTime)
              || (warning != null && !newKeyringTime.equals(keyringTime));
      if (hasChanged
          && Files.isReadable(file)
          && !Files.exists(KeyWrapping.getPreviousFile(file))) {
        warning = describeMismatch(file);
        passphraseTime = newPassphraseTime;
        keyringTime = newKeyringTime;
      }
    } catch (IOException e) {
      LOG.debug("Cannot check {}: {}", file, e.toString());
    }
  }

  private @Nullable String describeMismatch(Path passphraseFile) throws IOException {
    try {
      wrapping.unwrapSecret(Files.readAllBytes(keyringFile), keyringFile.toString());
      return null;
    } catch (ConfigException e) {
      return ClusterDocuments.PASSPHRASE_MISMATCH
          + "; run 'vadelma keys change-passphrase' for its bundle, or restore "
          + passphraseFile;
    }
  }

  Optional<String> findWarning() {
    return Optional.ofNullable(warning);
  }
}
