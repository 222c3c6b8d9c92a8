package com.vadelma.vault.client;

import java.util.List;

/**
 * One version of a record.
 *
 * @param etag includes its double quotes
 * @param mediaType the one that its store gave, or {@link #DEFAULT_MEDIA_TYPE}
 */
public record StoredRecord(byte[] body, String etag, String mediaType, List<String> indexKeys) {
  public static final String DEFAULT_MEDIA_TYPE = "application/octet-stream";

  public StoredRecord(byte[] body, String etag, String mediaType) {
    this(body, etag, mediaType, List.of());
  }

  public StoredRecord(byte[] body, String etag) {
    this(body, etag, DEFAULT_MEDIA_TYPE);
  }

  /** Omits the media type and index keys, which are as secret as the body. */
  @Override
  public String toString() {
    return "StoredRecord[etag=" + etag + "]";
  }
}
