package com.vadelma.vault.verification.faults;

/** The cluster broke a promise. */
final class CheckFailedException extends RuntimeException {
  CheckFailedException(String message) {
    super(message);
  }
}
