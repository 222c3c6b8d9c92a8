package com.vadelma.vault.cli;

import com.vadelma.vault.client.WriteOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code put} and {@code delete} share. */
final class ConditionOptions {
  @Option(
      names = "--if-match",
      paramLabel = "ETAG",
      description = "Only if the record has this ETag; otherwise exit with code 4.")
  private @Nullable String ifMatch;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Repeating the command with this key within 5 minutes applies it at most once.")
  private @Nullable String idempotencyKey;

  WriteOptions toWriteOptions(boolean ifAbsent) {
    // Adds the quotes that a shell removes from an ETag that is pasted as printed.
    String etag =
        ifMatch == null || ifMatch.equals("*") || ifMatch.contains("\"")
            ? ifMatch
            : '"' + ifMatch + '"';
    return new WriteOptions(etag, ifAbsent, idempotencyKey);
  }
}
