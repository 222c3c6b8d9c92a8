package com.vadelma.vault.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CRLException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest {@link RevocationList} that a node has seen. Thread-safe. */
public final class RevocationStore {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationStore.class);

  private final X509Certificate authority;
  private final @Nullable Path file;
  private volatile RevocationList list;
  private boolean isSaved = true;

  /**
   * Starts from the newer of the lists in {@code bundleFile} and {@code file}.
   *
   * @param file receives each newer list; with null, lists are kept only in memory
   */
  RevocationStore(X509Certificate authority, Path bundleFile, @Nullable Path file) {
    this.authority = authority;
    this.file = file;
    list = file == null ? RevocationList.EMPTY : RevocationList.read(file, authority);
    adoptIfNewer(RevocationList.read(bundleFile, authority));
  }

  public RevocationList getList() {
    return list;
  }

  /**
   * Enforces and saves the list {@code der} if it is newer than the current one. One that conflicts
   * with it is enforced too, but not saved.
   *
   * @return whether the current list now has every revocation of {@code der}
   * @throws CRLException if the cluster's authority did not sign {@code der}
   */
  public boolean offerList(byte[] der) throws CRLException {
    RevocationList current = list;
    return adoptIfNewer(current.hasEncoding(der) ? current : RevocationList.parse(der, authority));
  }

  /** Throws if {@code certificate} is revoked. */
  public void checkNotRevoked(NodeCertificate certificate) throws CertificateException {
    if (list.isRevoked(certificate)) {
      throw new CertificateException(
          "the certificate of " + certificate.identity().name() + " is revoked");
    }
  }

  private synchronized boolean adoptIfNewer(RevocationList offered) {
    RevocationList combined = list.combineWith(offered);
    if (!combined.equals(list)) {
      list = combined;
      isSaved = false;
      LOG.info("Enforcing a list of {} certificate revocations", list.getRevocations().size());
      if (!list.getConflictingLists().isEmpty()) {
        LOG.warn("Members have conflicting revocation lists; run 'vadelma certificates publish'");
      }
    }
    if (file != null && (!isSaved || (!list.getRevocations().isEmpty() && Files.notExists(file)))) {
      try {
        list.writeDurably(file);
        isSaved = true;
      } catch (IOException e) {
        // Only logs the failure. A node with a full disk must keep its connections, or nothing
        // could free space on it.
        LOG.error("Cannot write {}; the next connection retries: {}", file, e.toString());
      }
    }
    return list.containsAll(offered);
  }
}
