package com.vadelma.vault.common;

import com.vadelma.vault.network.RevocationFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRLException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The cluster's X.509 certificate revocation list, verified against the gateways' authority, which
 * signs it for all nodes. Immutable.
 *
 * <p>A revocation has a serial number and, in the extension {@link #NODE_NAME_OID}, a node's name
 * as a UTF8String. It revokes every certificate of that node up to the serial number's {@linkplain
 * NodeCertificate key generation}. Revocations are never removed, so a list is newer than another
 * if it has all of the other's revocations and more. The list does not expire.
 */
public final class RevocationList {
  public static final String FILE_NAME = RevocationFormat.FILE_NAME;

  public static final String NODE_NAME_OID = RevocationFormat.NODE_NAME_OID;

  /** The list of a cluster that has revoked nothing. Its encoding has zero bytes. */
  public static final RevocationList EMPTY = new RevocationList(new byte[0], Set.of(), List.of());

  /** Enough for 7,000 revocations. */
  private static final int MAX_BYTES = 1 << 20;

  /** One revocation of the node {@code nodeName}. */
  public record Revocation(String nodeName, BigInteger serialNumber, Instant revocationTime) {}

  private final byte[] encoded;
  private final Set<Revocation> revocations;
  private final List<RevocationList> conflictingLists;
  private final Map<String, Long> validGenerations = new HashMap<>();

  private RevocationList(
      byte[] encoded, Set<Revocation> revocations, List<RevocationList> conflictingLists) {
    this.conflictingLists = conflictingLists;
    for (RevocationList other : conflictingLists) {
      other.validGenerations.forEach(
          (name, generation) -> validGenerations.merge(name, generation, Math::max));
    }
    this.encoded = encoded;
    this.revocations = Set.copyOf(revocations);
    for (Revocation revocation : revocations) {
      long generation = NodeCertificate.getKeyGeneration(revocation.serialNumber());
      validGenerations.merge(revocation.nodeName(), generation + 1, Math::max);
    }
  }

  /** Parses {@code der}, and throws unless {@code authority} signed it. */
  public static RevocationList parse(byte[] der, X509Certificate authority) throws CRLException {
    if (der.length == 0) {
      return EMPTY;
    }
    if (der.length > MAX_BYTES) {
      throw new CRLException(
          "the revocation list has %d bytes, more than %d".formatted(der.length, MAX_BYTES));
    }
    X509CRL list;
    try {
      list =
          (X509CRL)
              CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(der));
      list.verify(authority.getPublicKey());
    } catch (GeneralSecurityException | RuntimeException e) {
      throw new CRLException(
          "the revocation list is damaged, or this cluster's authority did not sign it", e);
    }
    var revocations = new HashSet<Revocation>();
    for (X509CRLEntry crlEntry :
        Objects.requireNonNullElse(list.getRevokedCertificates(), Set.<X509CRLEntry>of())) {
      revocations.add(parseRevocation(crlEntry));
    }
    return new RevocationList(list.getEncoded(), revocations, List.of());
  }

  /** Reads the PEM {@code file}, or returns {@link #EMPTY} if it does not exist. */
  public static RevocationList read(Path file, X509Certificate authority) {
    if (Files.notExists(file)) {
      return EMPTY;
    }
    try {
      byte[] der = PemFiles.readBlock(file);
      if (der.length == 0) {
        throw new CRLException("the file is empty");
      }
      return parse(der, authority);
    } catch (CRLException | IllegalArgumentException e) {
      throw new ConfigException(
          "%s: %s; replace it with the %s of another node"
              .formatted(file, e.getMessage(), FILE_NAME),
          e);
    }
  }

  public void writeDurably(Path file) throws IOException {
    PemFiles.writeDurably(file, "X509 CRL", encoded);
  }

  public boolean isRevoked(NodeCertificate certificate) {
    return certificate.keyGeneration() < getValidGeneration(certificate.identity().name());
  }

  /** Returns the lowest key generation of {@code nodeName} that is not revoked. */
  public long getValidGeneration(String nodeName) {
    return validGenerations.getOrDefault(nodeName, 0L);
  }

  /** Returns whether this list has every revocation of {@code other}. */
  public boolean containsAll(RevocationList other) {
    return revocations.containsAll(other.revocations);
  }

  /**
   * Returns the lists that a node has seen with revocations that this one lacks. {@link #isRevoked}
   * covers them, but the encoding does not: only the authority can sign the union.
   */
  public List<RevocationList> getConflictingLists() {
    return conflictingLists;
  }

  /** Returns the list that also enforces {@code offered}; this instance if that adds nothing. */
  RevocationList combineWith(RevocationList offered) {
    if (containsAll(offered)) {
      return this;
    }
    if (offered.containsAll(this)) {
      return new RevocationList(
          offered.encoded, offered.revocations, listConflictsOutside(offered).toList());
    }
    return conflictingLists.stream().anyMatch(other -> other.containsAll(offered))
        ? this
        : new RevocationList(
            encoded,
            revocations,
            Stream.concat(listConflictsOutside(offered), Stream.of(offered)).toList());
  }

  private Stream<RevocationList> listConflictsOutside(RevocationList other) {
    return conflictingLists.stream().filter(conflict -> !other.containsAll(conflict));
  }

  public boolean isEmpty() {
    return revocations.isEmpty();
  }

  public Set<Revocation> getRevocations() {
    return revocations;
  }

  /** Returns the DER encoding. */
  public byte[] getEncoded() {
    return encoded.clone();
  }

  boolean hasEncoding(byte[] der) {
    return Arrays.equals(encoded, der);
  }

  private static Revocation parseRevocation(X509CRLEntry crlEntry) throws CRLException {
    return new Revocation(
        RevocationFormat.parseNodeName(crlEntry),
        crlEntry.getSerialNumber(),
        crlEntry.getRevocationDate().toInstant());
  }
}
