package com.vadelma.vault.network;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.cert.CRLException;
import java.security.cert.X509CRLEntry;

/** What nodes and clients both read from the cluster's certificate revocation list. */
public final class RevocationFormat {
  public static final String FILE_NAME = "revocations.crl";

  /** The entry extension with the node's name. The last arc is the format version. */
  public static final String NODE_NAME_OID = "2.25.90953597824463302699742288481983326744.1";

  /** The low bits of a serial number, which follow its key generation. */
  public static final int RANDOM_BITS = 127;

  /** The DER tags and lengths of the extension's OCTET STRING and UTF8String. */
  private static final int NAME_OFFSET = 4;

  private RevocationFormat() {}

  public static long getKeyGeneration(BigInteger serialNumber) {
    return serialNumber.shiftRight(RANDOM_BITS).longValue();
  }

  public static String parseNodeName(X509CRLEntry entry) throws CRLException {
    byte[] extension = entry.getExtensionValue(NODE_NAME_OID);
    if (extension == null || extension.length <= NAME_OFFSET) {
      throw new CRLException(
          "a revocation in the list lacks the extension %s; run the same release on all nodes"
              .formatted(NODE_NAME_OID));
    }
    return new String(
        extension, NAME_OFFSET, extension.length - NAME_OFFSET, StandardCharsets.UTF_8);
  }
}
