package com.vadelma.vault.network;

import java.util.HexFormat;
import java.util.zip.CRC32;

/** The request header with which a gateway detects that a proxy has changed the id in a path. */
public final class IdChecksum {
  public static final String HEADER_NAME = "vadelma-id-crc32";

  private IdChecksum() {}

  /** Returns the CRC-32 of {@code id} as 8 lowercase hexadecimal digits. */
  public static String computeChecksum(byte[] id) {
    var checksum = new CRC32();
    checksum.update(id);
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
