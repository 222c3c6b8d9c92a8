package com.vadelma.vault.cli.transfer;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a restore does with one record.
 *
 * @param etag the record's version when the step was planned, or null if it was absent
 */
public record RestoreStep(Action action, String id, @Nullable String etag, String reason) {
  /** The first two write, and only if the record still has {@link #etag}. */
  public enum Action {
    RESTORE,
    DELETE,
    KEEP,
    UNRESTORABLE;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Override
  public String toString() {
    return "RestoreStep[" + action + ": " + reason + "]";
  }
}
