package com.vadelma.vault.client;

/** An acknowledged store: the new version's ETag, and whether the record was absent before. */
public record StoreResult(String etag, boolean created) {}
