package com.vadelma.vault.cli.transfer;

/** A command with many writes stopped after some of them took effect, or may have. */
public final class IncompleteRunException extends RuntimeException {
  public IncompleteRunException(String message, Throwable cause) {
    super(message, cause);
  }
}
