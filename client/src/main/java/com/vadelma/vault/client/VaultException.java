package com.vadelma.vault.client;

/** A failed operation. Messages never contain a record's id or contents. */
public abstract sealed class VaultException extends RuntimeException
    permits RefusedException, OutcomeUnknownException {
  /** The value of {@link #getStatus} when no gateway answered. */
  public static final int NO_RESPONSE = 0;

  private final int status;

  VaultException(int status, String message) {
    super(message);
    this.status = status;
  }

  /** Returns the HTTP status of the last attempt, or {@link #NO_RESPONSE}. */
  public int getStatus() {
    return status;
  }
}
