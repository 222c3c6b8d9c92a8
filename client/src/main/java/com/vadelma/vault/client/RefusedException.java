package com.vadelma.vault.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The operation had no effect and never will, so it is safe to repeat. */
public sealed class RefusedException extends VaultException permits PreconditionFailedException {
  private final @Nullable String recordId;

  RefusedException(int status, String message) {
    this(status, message, null);
  }

  RefusedException(int status, String message, @Nullable String recordId) {
    super(status, message);
    this.recordId = recordId;
  }

  /**
   * Returns the id whose refusal failed {@link VaultClient#getAll}. The message has only its index,
   * so that ids stay out of logs.
   */
  public Optional<String> getRecordId() {
    return Optional.ofNullable(recordId);
  }
}
