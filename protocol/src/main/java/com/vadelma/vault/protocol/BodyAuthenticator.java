package com.vadelma.vault.protocol;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Lets a node check that the shares which a peer forwarded are those that the gateway sent. Without
 * it, one faulty node could alter every copy. Each key is used once and is unknown to that peer.
 *
 * <pre>
 * authenticator: AES key (16) | GMAC tag of the shares, with a nonce of zeros (16)
 * </pre>
 */
public final class BodyAuthenticator {
  private static final int KEY_BYTES = 16;
  private static final int TAG_BYTES = 16;
  private static final GCMParameterSpec PARAMETERS =
      new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);

  private BodyAuthenticator() {}

  /** Draws the key from {@code random}, which must be cryptographically secure. */
  public static byte[] createAuthenticator(byte[] shares, RandomGenerator random) {
    byte[] key = new byte[KEY_BYTES];
    random.nextBytes(key);
    return appendTag(key, shares);
  }

  public static boolean isAuthentic(byte[] shares, byte[] authenticator) {
    return MessageDigest.isEqual(
        authenticator, appendTag(Arrays.copyOf(authenticator, KEY_BYTES), shares));
  }

  private static byte[] appendTag(byte[] key, byte[] shares) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), PARAMETERS);
      cipher.updateAAD(shares);
      byte[] authenticator = Arrays.copyOf(key, KEY_BYTES + TAG_BYTES);
      cipher.doFinal(authenticator, KEY_BYTES);
      return authenticator;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not provide AES-GCM", e);
    }
  }
}
