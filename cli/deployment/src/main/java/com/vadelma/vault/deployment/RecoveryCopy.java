package com.vadelma.vault.deployment;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.RevocationList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * A copy of a {@link Deployment} with the running cluster's keyring, membership and shard map in
 * every gateway's bundle. It has neither the passphrase nor the admin token.
 */
public final class RecoveryCopy {
  /** Adds files to one gateway's bundle before the copy appears. */
  @FunctionalInterface
  public interface BundleUpdater {
    void updateBundleDurably(Path bundle) throws IOException;
  }

  private final Deployment copy;

  private RecoveryCopy(Deployment copy) {
    this.copy = copy;
  }

  public static RecoveryCopy open(Path directory) {
    if (!Deployment.exists(directory)) {
      throw new ConfigException(
          directory
              + " is not a complete recovery copy; create one with 'vadelma recovery-copy save'");
    }
    return new RecoveryCopy(Deployment.open(directory));
  }

  /** Writes a copy of {@code source} into the new directory {@code target}, which appears whole. */
  public static RecoveryCopy createDurably(
      Deployment source,
      Path target,
      Membership membership,
      byte[] wrappedKeyring,
      byte[] revocationList,
      BundleUpdater updater)
      throws IOException {
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    List<Path> files = listFiles(source);
    Path parent = target.toAbsolutePath().normalize().resolveSibling("");
    DurableFiles.createDirectories(parent);
    try (var stagingDirectory = StagingDirectory.create(parent)) {
      Path staging = stagingDirectory.createContentDirectory();
      for (Path file : files) {
        Path staged = staging.resolve(source.getDirectory().relativize(file));
        DurableFiles.createDirectories(staged.resolveSibling(""));
        DurableFiles.writeAtomically(
            staged,
            file.endsWith(Deployment.KEYRING_FILE) ? wrappedKeyring : Files.readAllBytes(file));
      }
      Deployment staged = Deployment.open(staging);
      staged.getRevocations().mergeList(revocationList);
      staged.recordMembership(membership);
      RevocationList revocations = staged.getRevocations().readList();
      for (Path bundle : new RecoveryCopy(staged).listBundles(membership)) {
        if (!revocations.isEmpty()) {
          revocations.writeDurably(
              bundle.resolve(BundleWriter.TLS_DIRECTORY).resolve(RevocationList.FILE_NAME));
        }
        updater.updateBundleDurably(bundle);
      }
      Files.move(staging, target, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncDirectory(parent);
    }
    return open(target);
  }

  public Deployment getDeployment() {
    return copy;
  }

  /** Returns the bundles that the copy has of the gateways of {@code current}. */
  public List<Path> listBundles(Membership current) {
    return current.listGatewayNames().stream()
        .map(copy::getBundleDirectory)
        .filter(Files::isDirectory)
        .toList();
  }

  private static List<Path> listFiles(Deployment source) throws IOException {
    var files =
        new ArrayList<>(
            List.of(source.getTopologyFile(), source.getClusterFile(), source.getCaFile()));
    for (Path root : List.of(source.getAuthorityFile(""), source.getBundleDirectory(""))) {
      try (var paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
        paths.filter(Files::isRegularFile).forEach(files::add);
      }
    }
    Path passphraseFile = source.readKeyWrapping().passphraseFile();
    if (passphraseFile != null) {
      files.removeAll(List.of(passphraseFile, KeyWrapping.getPreviousFile(passphraseFile)));
      files.removeAll(KeyWrapping.listArchivedFiles(passphraseFile));
    }
    files.removeIf(
        file ->
            Stream.of(
                    Deployment.PASSPHRASE_FILE,
                    GatewayConfig.BALLOT_SUFFIX,
                    KeyWrapping.LOCK_SUFFIX,
                    DurableFiles.TEMPORARY_SUFFIX)
                .anyMatch(file.toString()::endsWith));
    return files;
  }

  /**
   * Returns one file for each distinct keyring of the authority and the gateways of {@code
   * current}.
   */
  public Collection<Path> listKeyringFiles(Membership current) throws IOException {
    var filesByContent = new LinkedHashMap<ByteBuffer, Path>();
    for (Path file : listKeyFiles(current, Deployment.KEYRING_FILE)) {
      filesByContent.putIfAbsent(ByteBuffer.wrap(Files.readAllBytes(file)), file);
    }
    return filesByContent.values();
  }

  /**
   * Returns the existing files named {@code fileName} of the gateways' bundles and the authority.
   */
  private List<Path> listKeyFiles(Membership current, String fileName) {
    return Stream.concat(
            listBundles(current).stream().map(bundle -> bundle.resolve(fileName)),
            Stream.of(copy.getAuthorityFile(fileName)))
        .filter(Files::isRegularFile)
        .toList();
  }

  /** The command cannot unwrap a keyring, so it compares the fingerprints with each other. */
  private void checkKeyFiles(Membership current) {
    Path keyringFile = copy.getAuthorityFile(Deployment.KEYRING_FILE);
    if (!Files.isRegularFile(keyringFile)) {
      throw new ConfigException(keyringFile + " does not exist");
    }
    List<Path> files = listKeyFiles(current, GatewayConfig.FINGERPRINT_FILE_NAME);
    for (Path file : files) {
      if (!ConfigFiles.readText(file)
          .strip()
          .equals(ConfigFiles.readText(files.getLast()).strip())) {
        throw new ConfigException(file + " differs from " + files.getLast());
      }
    }
  }

  /** Returns why the copy does not fit the running cluster, apart from the keyrings' contents. */
  public List<String> listProblems(Membership current, byte[] revocationList) {
    var problems = new ArrayList<String>();
    try {
      copy.readTopology();
      copy.readState();
      for (String name : List.of(NodeTls.GATEWAY_AUTHORITY_FILE, NodeTls.PROVIDER_AUTHORITY_FILE)) {
        var _ = new CertificateAuthority(copy.getAuthorityFile(name));
      }
      checkKeyFiles(current);
    } catch (ConfigException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
    for (String name : current.listGatewayNames()) {
      try {
        checkBundle(copy.getBundleDirectory(name), current, revocationList);
      } catch (ConfigException | GeneralSecurityException e) {
        problems.add("gateway " + name + ": " + e.getMessage());
      }
    }
    Stream.concat(
            Stream.of(copy.getPassphraseFile()).filter(Files::exists),
            copy.listMisplacedPassphrases().stream())
        .forEach(file -> problems.add(file + " opens the keyring beside it; keep it elsewhere"));
    return problems;
  }

  private static void checkBundle(Path bundle, Membership current, byte[] revocationList)
      throws GeneralSecurityException {
    GatewayConfig config = GatewayConfig.load(bundle);
    Credentials.read(config.credentialsFile());
    if (!Files.isRegularFile(config.keyringFile())) {
      throw new ConfigException(config.keyringFile() + " does not exist");
    }
    Membership saved = MembershipFile.read(config.membershipFile());
    if (!saved.equals(current)) {
      throw new ConfigException(
          "its membership (version %d) differs from the cluster's (version %d)"
              .formatted(saved.version(), current.version()));
    }
    for (Membership.StorageMember node : current.nodes()) {
      if (node.kind() == Membership.StorageKind.POSTGRESQL) {
        config.readPostgresqlConnection(node.name());
      }
    }
    NodeTls tls = NodeTls.load(config.tlsDirectory());
    RevocationList savedList = tls.getRevocations().getList();
    boolean isContained =
        tls.getRevocations().offerList(revocationList)
            && savedList.containsAll(tls.getRevocations().getList());
    tls.checkOwnCertificate();
    if (!isContained) {
      throw new ConfigException("its revocation list lacks revocations that are in effect");
    }
  }
}
