package com.vadelma.vault.directory;

import org.jspecify.annotations.Nullable;

/**
 * Identifies a store or delete that is applied at most once.
 *
 * @param high with {@code low}, a 96-bit keyed hash of the caller, the record id and the header
 * @param fingerprint a keyed hash of the method, the precondition, the body, its media type and its
 *     index keys
 */
public record IdempotencyKey(long high, int low, long fingerprint) {
  /** How long the first result is kept, at least. */
  public static final long RETENTION_MILLIS = 300_000;

  /** Returns a value that is equal for all keys with this hash. */
  public IdempotencyKey withoutFingerprint() {
    return new IdempotencyKey(high, low, 0);
  }

  /** Returns whether {@code other} is the same key, whatever its fingerprint. */
  public boolean hasSameHash(@Nullable IdempotencyKey other) {
    return other != null && high == other.high && low == other.low;
  }
}
