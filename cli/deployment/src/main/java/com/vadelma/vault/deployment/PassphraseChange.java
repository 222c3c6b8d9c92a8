package com.vadelma.vault.deployment;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.KeyWrapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Changes the passphrase of the keyrings on one machine, while their gateways run.
 *
 * <p>The old passphrase stays in {@link KeyWrapping#getPreviousFile} until every file is wrapped
 * under the new one, so all files open after a crash at any step, and a repetition finishes. It is
 * then archived, because keyrings in other directories may share the passphrase file.
 */
public final class PassphraseChange {
  private static final int MIN_PASSPHRASE_CHARS = 16;

  private PassphraseChange() {}

  /**
   * Applies the passphrase in {@code newPassphraseFile}, and returns the files wrapped under it.
   *
   * @param directory a deployment, a gateway's bundle, or the directory of bundles. A bundle stands
   *     for its siblings and its deployment too, because they share the passphrase file.
   */
  public static List<Path> changePassphrase(Path directory, Path newPassphraseFile)
      throws IOException {
    char[] newPassphrase = KeyWrapping.readPassphrase(newPassphraseFile);
    if (newPassphrase.length < MIN_PASSPHRASE_CHARS) {
      throw new ConfigException(
          "the passphrase in %s has %d characters; use at least %d, such as the output of 'openssl rand -base64 32'"
              .formatted(newPassphraseFile, newPassphrase.length, MIN_PASSPHRASE_CHARS));
    }
    Map<Path, List<Path>> filesByPassphrase =
        findWrappedFiles(directory.toAbsolutePath().normalize());
    if (filesByPassphrase.isEmpty()) {
      throw new ConfigException(
          directory
              + " holds no gateway's bundle that uses a passphrase_file; give a bundle or the"
              + " directory of 'init'");
    }
    for (var entry : filesByPassphrase.entrySet()) {
      checkFiles(entry.getKey(), entry.getValue());
    }
    for (var entry : filesByPassphrase.entrySet()) {
      Path passphraseFile = entry.getKey();
      Path previousFile = KeyWrapping.getPreviousFile(passphraseFile);
      // A simultaneous run could overwrite previousFile while a keyring still needs it.
      try (var _ = KeyWrapping.lockFile(passphraseFile)) {
        if (Files.exists(previousFile)) {
          finishChange(passphraseFile, entry.getValue());
        }
        if (!Arrays.equals(KeyWrapping.readPassphrase(passphraseFile), newPassphrase)) {
          DurableFiles.writeAtomically(previousFile, Files.readAllBytes(passphraseFile));
          DurableFiles.writeAtomically(passphraseFile, new String(newPassphrase) + "\n");
        }
        finishChange(passphraseFile, entry.getValue());
      }
    }
    return filesByPassphrase.values().stream().flatMap(List::stream).toList();
  }

  private static void checkFiles(Path passphraseFile, List<Path> files) throws IOException {
    UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
    for (Path file : files) {
      KeyWrapping.withPassphraseFile(passphraseFile).readSecret(file);
      // A replaced file belongs to this process's user, and only that user can read it.
      if (!Files.getOwner(file).equals(user)) {
        throw new ConfigException(
            "%s belongs to the user %s; run the command as that user"
                .formatted(file, Files.getOwner(file)));
      }
    }
  }

  private static void finishChange(Path passphraseFile, List<Path> files) throws IOException {
    for (Path file : files) {
      KeyWrapping.withPassphraseFile(passphraseFile).rewrapSecretDurably(file);
    }
    Path previousFile = KeyWrapping.getPreviousFile(passphraseFile);
    for (int number = 1; Files.exists(previousFile); number++) {
      Path archivedFile = Path.of(passphraseFile + KeyWrapping.ARCHIVE_INFIX + number);
      if (!Files.exists(archivedFile)) {
        Files.move(previousFile, archivedFile);
        DurableFiles.syncDirectory(passphraseFile.resolveSibling(""));
      }
    }
  }

  private static Map<Path, List<Path>> findWrappedFiles(Path directory) throws IOException {
    Path bundlesDirectory =
        Deployment.exists(directory)
            ? Deployment.open(directory).getBundleDirectory("")
            : isGatewayBundle(directory) ? directory.resolveSibling("") : directory;
    var wrappingsByFile = new TreeMap<Path, KeyWrapping>();
    try (var bundles =
        Files.newDirectoryStream(bundlesDirectory, PassphraseChange::isGatewayBundle)) {
      for (Path bundle : bundles) {
        GatewayConfig config = GatewayConfig.load(bundle);
        wrappingsByFile.put(config.keyringFile(), config.keyWrapping());
        wrappingsByFile.put(
            Path.of(config.keyringFile() + GatewayConfig.BALLOT_SUFFIX), config.keyWrapping());
      }
    }
    if (Deployment.exists(bundlesDirectory.resolveSibling(""))) {
      Deployment deployment = Deployment.open(bundlesDirectory.resolveSibling(""));
      wrappingsByFile.put(
          deployment.getAuthorityFile(Deployment.KEYRING_FILE), deployment.readKeyWrapping());
    }
    var filesByPassphrase = new TreeMap<Path, List<Path>>();
    wrappingsByFile.forEach(
        (file, wrapping) -> {
          if (wrapping.passphraseFile() != null && Files.exists(file)) {
            filesByPassphrase
                .computeIfAbsent(wrapping.passphraseFile(), _ -> new ArrayList<>())
                .add(file);
          }
        });
    return filesByPassphrase;
  }

  private static boolean isGatewayBundle(Path directory) {
    return Files.exists(directory.resolve(GatewayConfig.FILE_NAME));
  }
}
