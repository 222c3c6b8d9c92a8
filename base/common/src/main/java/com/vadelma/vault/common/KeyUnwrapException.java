package com.vadelma.vault.common;

/** A wrapped file did not open, because of the passphrase or the {@code unwrap_command}. */
final class KeyUnwrapException extends ConfigException {
  KeyUnwrapException(Exception cause) {
    super(String.valueOf(cause.getMessage()), cause);
  }
}
