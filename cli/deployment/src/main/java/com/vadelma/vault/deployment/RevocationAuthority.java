package com.vadelma.vault.deployment;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.NodeCertificate;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.PemFiles;
import com.vadelma.vault.common.RevocationList;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CRLException;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Maintains {@code authority/revocations.crl}. {@link Deployment#writeBundles} then copies the list
 * into each bundle, and gives each revoked node of the topology a new key.
 */
public final class RevocationAuthority {
  private final Deployment deployment;
  private final Path listFile;
  private final Path authorityFile;

  RevocationAuthority(Deployment deployment) {
    this.deployment = deployment;
    listFile = deployment.getAuthorityFile(RevocationList.FILE_NAME);
    authorityFile = deployment.getAuthorityFile(NodeTls.GATEWAY_AUTHORITY_FILE);
  }

  public RevocationList readList() {
    return RevocationList.read(listFile, PemFiles.readCertificate(authorityFile));
  }

  /** Revokes every certificate that has been issued to {@code nodeNames}, members or not. */
  public void revokeCertificates(Collection<String> nodeNames) throws IOException {
    DeploymentLock.runLocked(
        deployment, () -> addRevocations(createRevocations(nodeNames, readList())));
  }

  private Set<RevocationList.Revocation> createRevocations(
      Collection<String> nodeNames, RevocationList current) {
    var revocations = new HashSet<RevocationList.Revocation>();
    for (String name : Set.copyOf(nodeNames)) {
      if (!NodeIdentity.NAME_PATTERN.matcher(name).matches()) {
        throw new ConfigException(
            "'" + name + "' is not a node name; use lowercase letters, digits and hyphens");
      }
      // Lists the serial number of the bundle's certificate if there is one, for other TLS
      // programs. Nodes read only its key generation.
      BigInteger serialNumber =
          findValidSerialNumber(name, current)
              .orElseGet(
                  () -> NodeCertificate.createSerialNumber(current.getValidGeneration(name)));
      revocations.add(new RevocationList.Revocation(name, serialNumber, Instant.now()));
    }
    return revocations;
  }

  /**
   * Adds the revocations of the cluster's list {@code der}, which the file lacks if the directory
   * was restored from an old backup. Nodes accept only a list that has all of their revocations.
   *
   * @return the names that it revokes once more, because the two lists have led to different keys
   *     for them
   */
  public Set<String> mergeList(byte[] der) throws IOException {
    RevocationList other;
    try {
      other = RevocationList.parse(der, PemFiles.readCertificate(authorityFile));
    } catch (CRLException e) {
      throw new IOException("a gateway sent an invalid list: " + e.getMessage(), e);
    }
    var divergedNames = new TreeSet<String>();
    DeploymentLock.runLocked(
        deployment,
        () -> {
          divergedNames.addAll(findDivergedNames(readList(), other));
          var revocations = new HashSet<>(other.getRevocations());
          revocations.addAll(createRevocations(divergedNames, other));
          return addRevocations(revocations);
        });
    return divergedNames;
  }

  /**
   * Returns the names that {@code local} revoked without knowing of a revocation in {@code other},
   * and whose key from that revocation is still valid.
   */
  private static Set<String> findDivergedNames(RevocationList local, RevocationList other) {
    Set<String> names = findNamesOfMissingRevocations(local, other);
    names.retainAll(findNamesOfMissingRevocations(other, local));
    names.removeIf(name -> local.getValidGeneration(name) > other.getValidGeneration(name));
    return names;
  }

  private static Set<String> findNamesOfMissingRevocations(
      RevocationList source, RevocationList target) {
    return source.getRevocations().stream()
        .filter(revocation -> !target.getRevocations().contains(revocation))
        .map(RevocationList.Revocation::nodeName)
        .collect(Collectors.toCollection(HashSet::new));
  }

  void revokeRemovedMembers(Membership previous, Membership next) throws IOException {
    var names = new HashSet<>(previous.listAddresses().keySet());
    names.removeAll(next.listAddresses().keySet());
    previous.nodes().stream()
        .filter(node -> node.kind() == StorageKind.POSTGRESQL)
        .forEach(node -> names.remove(node.name()));
    if (!names.isEmpty()) {
      revokeCertificates(names);
    }
  }

  /** Returns the serial number of the certificate in the node's bundle, unless it is revoked. */
  Optional<BigInteger> findValidSerialNumber(String nodeName, RevocationList list) {
    Path tlsDirectory = deployment.getBundleDirectory(nodeName).resolve(BundleWriter.TLS_DIRECTORY);
    return Optional.of(tlsDirectory.resolve(NodeTls.CERTIFICATE_FILE))
        .filter(Files::exists)
        .map(file -> PemFiles.readCertificate(file).getSerialNumber())
        .filter(
            serialNumber ->
                NodeCertificate.getKeyGeneration(serialNumber)
                    >= list.getValidGeneration(nodeName));
  }

  /** Returns whether the list has changed. The caller holds the {@link DeploymentLock}. */
  private boolean addRevocations(Collection<RevocationList.Revocation> added) throws IOException {
    var revocations = new HashSet<>(readList().getRevocations());
    boolean hasChanged = revocations.addAll(added);
    if (hasChanged) {
      new CertificateAuthority(authorityFile).signRevocations(revocations).writeDurably(listFile);
    }
    return hasChanged;
  }
}
