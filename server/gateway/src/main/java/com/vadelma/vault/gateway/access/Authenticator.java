package com.vadelma.vault.gateway.access;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps bearer tokens to callers. Thread-safe. */
public final class Authenticator implements AutoCloseable {
  private static final String SCHEME = "Bearer ";

  private final TrustedIssuers issuers = new TrustedIssuers();
  private volatile Map<String, Caller> callersByTokenHash = Map.of();

  /** Replaces the credentials. Those that did not change keep the state of their rate limits. */
  public synchronized void setCredentials(Credentials credentials) {
    var callers = new HashMap<String, Caller>();
    for (Credential credential : credentials.credentials()) {
      Caller previous = callersByTokenHash.get(credential.tokenSha256());
      boolean unchanged = previous != null && credential.equals(previous.getCredential());
      callers.put(credential.tokenSha256(), unchanged ? previous : new Caller(credential));
    }
    callersByTokenHash = callers;
    issuers.setIssuers(credentials.listIssuers());
  }

  public TrustedIssuers getIssuers() {
    return issuers;
  }

  /**
   * Returns the caller of an {@code Authorization} header, or null. The lookup's timing depends
   * only on the token's hash, which does not help to guess a token.
   */
  public @Nullable Caller findCaller(@Nullable String authorization, String peerAddress)
      throws TokenRefusedException {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return null;
    }
    String token = authorization.substring(SCHEME.length()).strip();
    String tokenHash = Credentials.hashToken(token);
    Caller caller = callersByTokenHash.get(tokenHash);
    if (caller == null) {
      return issuers.findCaller(token, tokenHash, peerAddress);
    }
    return caller.isExpired() ? null : caller;
  }

  /** Returns whether the token of {@code caller} is neither revoked nor expired. */
  public boolean isValid(Caller caller) {
    Credential credential = caller.getCredential();
    return !caller.isExpired()
        && (credential == null
            ? issuers.isValid(caller)
            : callersByTokenHash.containsKey(credential.tokenSha256()));
  }

  @Override
  public void close() {
    issuers.close();
  }
}
