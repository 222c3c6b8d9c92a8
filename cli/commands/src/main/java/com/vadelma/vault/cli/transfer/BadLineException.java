package com.vadelma.vault.cli.transfer;

/** A line that holds no valid record. The message never quotes the line. */
final class BadLineException extends Exception {
  BadLineException(String message) {
    super(message);
  }

  static BadLineException ofWholeInput(Exception cause) {
    return new BadLineException("nothing from it is stored: " + cause.getMessage());
  }
}
