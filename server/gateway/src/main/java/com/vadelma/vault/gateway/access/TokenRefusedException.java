package com.vadelma.vault.gateway.access;

/** A JWT is not accepted. The message is for the client, and quotes nothing of the token. */
public final class TokenRefusedException extends Exception {
  private static final long serialVersionUID = 1;

  /** Whether the same token can succeed later. */
  public enum Kind {
    INVALID,
    /** The issuer's keys are being fetched, or cannot be. */
    KEYS_UNAVAILABLE,
    /** The client's address has sent too many invalid tokens. */
    TOO_MANY_FAILURES
  }

  private final Kind kind;

  TokenRefusedException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
