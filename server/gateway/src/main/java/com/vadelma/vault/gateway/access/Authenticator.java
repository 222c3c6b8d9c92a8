package com.vadelma.vault.gateway.access;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps bearer tokens to callers. Thread-safe. */
public final class Authenticator {
  private static final String SCHEME = "Bearer ";

  private volatile Map<String, Caller> callersByTokenHash = Map.of();

  /** Replaces the credentials. Those that did not change keep the state of their rate limits. */
  public synchronized void setCredentials(Credentials credentials) {
    var callers = new HashMap<String, Caller>();
    for (Credential credential : credentials.credentials()) {
      Caller previous = callersByTokenHash.get(credential.tokenSha256());
      boolean unchanged = previous != null && previous.getCredential().equals(credential);
      callers.put(credential.tokenSha256(), unchanged ? previous : new Caller(credential));
    }
    callersByTokenHash = callers;
  }

  /**
   * Returns the caller of an {@code Authorization} header, or null. The lookup's timing depends
   * only on the token's hash, which does not help to guess a token.
   */
  public @Nullable Caller findCaller(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return null;
    }
    Caller caller =
        callersByTokenHash.get(
            Credentials.hashToken(authorization.substring(SCHEME.length()).strip()));
    return caller == null || caller.isExpired() ? null : caller;
  }

  /** Returns whether the credential of {@code caller} is neither revoked nor expired. */
  public boolean isValid(Caller caller) {
    return !caller.isExpired()
        && callersByTokenHash.containsKey(caller.getCredential().tokenSha256());
  }
}
