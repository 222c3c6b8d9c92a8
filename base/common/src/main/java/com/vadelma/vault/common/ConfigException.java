package com.vadelma.vault.common;

import java.nio.file.Path;

/** An operator's mistake. The message names the cause and the fix, and holds no secret. */
public sealed class ConfigException extends RuntimeException permits KeyUnwrapException {
  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Reports the value of {@code key} in {@code file}; {@code fix} says what to write instead. */
  public ConfigException(Path file, String key, String fix) {
    super(file + ": key '" + key + "': " + fix);
  }
}
