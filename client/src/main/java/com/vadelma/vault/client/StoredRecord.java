package com.vadelma.vault.client;

/** One version of a record. {@code etag} includes its double quotes. */
public record StoredRecord(byte[] body, String etag) {}
