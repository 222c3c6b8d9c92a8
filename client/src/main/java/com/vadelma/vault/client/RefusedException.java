package com.vadelma.vault.client;

/** The operation had no effect and never will, so it is safe to repeat. */
public sealed class RefusedException extends VaultException permits PreconditionFailedException {
  RefusedException(int status, String message) {
    super(status, message);
  }
}
