package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ChecksummedFiles;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.crypto.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks that the replicated files of a gateway's bundle are intact and belong to its cluster. */
public record BundleFiles(GatewayConfig config) {
  private static final Logger LOG = LoggerFactory.getLogger(BundleFiles.class);

  /** Throws ConfigException if a JSON document or its ballot is damaged or of another cluster. */
  public void checkDocuments() {
    listJsonFiles().forEach(file -> ChecksummedFiles.checkClusterId(file, config.clusterId()));
    LegacyVersionCheck.checkVersions(config);
  }

  /** Throws ConfigException if the bundle has the fingerprint of another keyring. */
  public void checkKeyring(Keyring keyring) {
    Path file = getFingerprintFile();
    if (Files.exists(file)
        && !ConfigFiles.readText(file).strip().equals(keyring.computeFingerprint())) {
      throw new ConfigException(
          "%s does not match %s, so it is the keyring of another cluster; replace both with the files of another gateway of this cluster, or of its recovery copy"
              .formatted(config.keyringFile(), file));
    }
  }

  /**
   * Writes the fingerprint file if the bundle lacks it.
   *
   * @param confirmed a keyring that agrees with those of a majority of the gateways
   */
  void recordFingerprint(Keyring confirmed) {
    try {
      if (!Files.exists(getFingerprintFile())) {
        DurableFiles.writeAtomically(getFingerprintFile(), confirmed.computeFingerprint() + "\n");
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", getFingerprintFile(), e.toString());
    }
  }

  /** Like {@link #checkDocuments}, and adds the cluster id and checksum where they are missing. */
  void upgradeDocuments() {
    checkDocuments();
    for (Path file : listJsonFiles()) {
      try {
        if (!ChecksummedFiles.checkClusterId(file, config.clusterId())) {
          ChecksummedFiles.writeFileDurably(
              file, ChecksummedFiles.readTree(file), config.clusterId());
        }
      } catch (IOException e) {
        LOG.warn("Cannot add a checksum to {}: {}", file, e.toString());
      }
    }
  }

  /** Deletes the temporary files of interrupted writes, which may hold keys. */
  void deleteTemporaryFiles() throws IOException {
    // The pattern excludes the files of KeyWrapping, which another process may be writing.
    try (var files =
        Files.newDirectoryStream(
            config.keyringFile().resolveSibling(""), ".[0-9]*" + DurableFiles.TEMPORARY_SUFFIX)) {
      for (Path file : files) {
        DurableFiles.deleteRecursively(file);
      }
    }
  }

  private List<Path> listJsonFiles() {
    return Stream.of(
            config.membershipFile(),
            config.credentialsFile(),
            config.membershipFile().resolveSibling(ShardMapFile.FILE_NAME))
        .flatMap(file -> Stream.of(file, Path.of(file + GatewayConfig.BALLOT_SUFFIX)))
        .filter(Files::exists)
        .toList();
  }

  private Path getFingerprintFile() {
    return config.keyringFile().resolveSibling(GatewayConfig.FINGERPRINT_FILE_NAME);
  }
}
