package com.vadelma.vault.crypto;

/**
 * One record version, or one fragment of it, inside a page.
 *
 * @param version the write id, which is also the record's ETag
 * @param fragmentIndex the position among the record's fragments, or negative for a whole record
 * @param mediaType this entry's substring of the record's media type
 */
public record PageEntry(
    byte[] id, long version, int fragmentIndex, byte[] data, MediaType mediaType) {
  public static final int HEADER_BYTES = 16;

  public PageEntry(byte[] id, long version, int fragmentIndex, byte[] data) {
    this(id, version, fragmentIndex, data, MediaType.NONE);
  }

  /** Returns the bytes that this entry takes in a page. */
  public int getEncodedSize() {
    return HEADER_BYTES + id.length + data.length + mediaType.getEncodedSize();
  }

  @Override
  public String toString() {
    return "PageEntry[redacted]";
  }
}
