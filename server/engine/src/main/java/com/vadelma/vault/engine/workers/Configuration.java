package com.vadelma.vault.engine.workers;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.Keyring;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * Identifies the documents with which a process would run a job. With other keys than its leader's,
 * a job would write arrays that nobody can open. With an older membership, it would take the slots
 * on new nodes for missing.
 *
 * @param keyringDigest the first 8 bytes of the keyring's SHA-256
 */
record Configuration(long membershipVersion, long keyringDigest) {
  static Configuration of(Membership membership, Keyring keyring) {
    byte[] secrets = keyring.toBytes();
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(secrets);
      return new Configuration(membership.version(), ByteBuffer.wrap(digest).getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    } finally {
      Arrays.fill(secrets, (byte) 0);
    }
  }

  boolean canRunJobsOf(Configuration leader) {
    return keyringDigest == leader.keyringDigest && membershipVersion >= leader.membershipVersion;
  }
}
