package com.vadelma.vault.client;

/** The condition of a store or delete does not hold (status 412). The operation had no effect. */
public final class PreconditionFailedException extends RefusedException {
  PreconditionFailedException(String message) {
    super(412, message);
  }
}
