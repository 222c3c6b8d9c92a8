package com.vadelma.vault.shard.api;

/**
 * Limits the time in which a write with an idempotency key may be proposed. After it, the directory
 * may have forgotten that another attempt took effect. Thread-safe.
 */
public interface WriteDeadline {
  WriteDeadline NONE = () -> false;

  boolean hasExpired();
}
