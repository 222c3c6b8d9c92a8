package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.Credentials;

/**
 * Names a token in a file without revealing it. A token belongs to one cluster and has fixed id
 * prefixes, so work that is resumed with the same token covers the same records.
 */
final class TokenFingerprint {
  private TokenFingerprint() {}

  /** Returns a hash that differs from the one that gateways store. */
  static String computeFingerprint(String token) {
    return Credentials.hashToken("fingerprint/" + token);
  }
}
