package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.ShareCode;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Lets a second source confirm a piece without sending it.
 *
 * <pre>
 * first byte of the piece, which gives its row (1) | SHA-256 of the piece (32)
 * </pre>
 */
final class PieceDigest {
  private PieceDigest() {}

  static byte[] computeDigest(byte[] piece) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(piece);
      return ByteBuffer.allocate(1 + hash.length).put(piece[0]).put(hash).array();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  /** Returns whether {@code digest} belongs to a piece of {@code share}. */
  static boolean matchesShare(byte[] digest, byte[] share, ShareCode code) {
    return Arrays.equals(digest, computeDigest(code.encodePieces(share, 1, code.getRow(digest))));
  }
}
