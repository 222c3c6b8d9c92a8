package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts between entries and the plaintext of a page, which {@link PageCipher} seals.
 *
 * <pre>
 * plaintext: format version (1) | entry count (2) | entries | zeros
 * entry:     media type code (7 bits), id length (9 bits) | data length (2) | version (8)
 *            | fragment index (4) | id | data | literal, if the code is 127
 * literal:   length (2) | ASCII text
 * </pre>
 *
 * <p>Format 2, of release 0.1.0, is the same with every code 0, so its entries keep their size.
 */
public final class PageCodec {
  private static final byte FORMAT_VERSION = 3;
  private static final byte MIN_FORMAT_VERSION = 2;
  private static final int ID_LENGTH_BITS = 9;
  private static final int ID_LENGTH_MASK = (1 << ID_LENGTH_BITS) - 1;
  private static final int HEADER_BYTES = 3;

  private PageCodec() {}

  /**
   * Returns the bytes of a page that entries, with their headers, may fill. A page of records is
   * sealed without the bytes that {@link ShareAuthenticator} adds to its shares.
   */
  public static int getCapacity(int pageBytes) {
    return pageBytes - HEADER_BYTES - PageCipher.TAG_BYTES - ShareAuthenticator.MAC_BYTES;
  }

  /** Returns the most data that one entry holds; a larger record is split into fragments. */
  public static int getFragmentCapacity(int pageBytes, int idLength) {
    return getCapacity(pageBytes) - PageEntry.HEADER_BYTES - idLength;
  }

  /** Returns the plaintext with {@code entries} for a sealed page of {@code sealedBytes}. */
  public static byte[] encodeEntries(List<PageEntry> entries, int sealedBytes) {
    var plaintext = ByteBuffer.allocate(sealedBytes - PageCipher.TAG_BYTES);
    plaintext.put(FORMAT_VERSION).putChar((char) entries.size());
    for (PageEntry entry : entries) {
      MediaType mediaType = entry.mediaType();
      plaintext.putChar((char) (mediaType.getCode() << ID_LENGTH_BITS | entry.id().length));
      plaintext.putChar((char) entry.data().length);
      plaintext.putLong(entry.version()).putInt(entry.fragmentIndex());
      plaintext.put(entry.id()).put(entry.data());
      if (mediaType.isLiteral()) {
        byte[] literal = mediaType.getText().getBytes(StandardCharsets.US_ASCII);
        plaintext.putChar((char) literal.length).put(literal);
      }
    }
    return plaintext.array();
  }

  /** Returns the entries of a page that has authenticated. */
  public static List<PageEntry> decodeEntries(byte[] bytes) {
    var plaintext = ByteBuffer.wrap(bytes);
    byte formatVersion = plaintext.get();
    if (formatVersion < MIN_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new IllegalStateException("page format version " + formatVersion + " is unsupported");
    }
    int count = plaintext.getChar();
    var entries = new ArrayList<PageEntry>(count);
    for (int index = 0; index < count; index++) {
      int codeAndIdLength = plaintext.getChar();
      int dataLength = plaintext.getChar();
      long version = plaintext.getLong();
      int fragmentIndex = plaintext.getInt();
      byte[] id = readBytes(plaintext, codeAndIdLength & ID_LENGTH_MASK);
      byte[] data = readBytes(plaintext, dataLength);
      MediaType mediaType = readMediaType(plaintext, codeAndIdLength >>> ID_LENGTH_BITS);
      entries.add(new PageEntry(id, version, fragmentIndex, data, mediaType));
    }
    return entries;
  }

  private static MediaType readMediaType(ByteBuffer input, int code) {
    if (code != MediaType.LITERAL_CODE) {
      return MediaType.fromCode(code);
    }
    byte[] literal = readBytes(input, input.getChar());
    return MediaType.fromText(new String(literal, StandardCharsets.US_ASCII));
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }
}
