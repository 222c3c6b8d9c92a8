package com.vadelma.vault.client;

/**
 * One version of a record.
 *
 * @param etag includes its double quotes
 * @param mediaType the one that its store gave, or {@link #DEFAULT_MEDIA_TYPE}
 */
public record StoredRecord(byte[] body, String etag, String mediaType) {
  public static final String DEFAULT_MEDIA_TYPE = "application/octet-stream";

  public StoredRecord(byte[] body, String etag) {
    this(body, etag, DEFAULT_MEDIA_TYPE);
  }

  /** Omits the media type, which is as secret as the body. */
  @Override
  public String toString() {
    return "StoredRecord[etag=" + etag + "]";
  }
}
