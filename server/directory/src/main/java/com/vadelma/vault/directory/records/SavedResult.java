package com.vadelma.vault.directory.records;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Result;

/** The first result of a store or delete with {@code key}, as a split copies it. */
public record SavedResult(IdempotencyKey key, Result.Status status, long version) {}
