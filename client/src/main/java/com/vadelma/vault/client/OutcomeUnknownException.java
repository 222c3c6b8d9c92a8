package com.vadelma.vault.client;

/**
 * A store or delete may have taken effect, or may take effect later. Repeating it is safe only with
 * the same {@link WriteOptions#idempotencyKey}.
 */
public final class OutcomeUnknownException extends VaultException {
  OutcomeUnknownException(int status, String message) {
    super(status, message);
  }

  /** Returns a copy whose message starts with {@code context}. */
  public OutcomeUnknownException withContext(String context) {
    return new OutcomeUnknownException(
        getStatus(), context + " (last attempt: " + getMessage() + ")");
  }
}
