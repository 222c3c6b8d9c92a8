package com.vadelma.vault.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/** Encodes backend messages of the PostgreSQL protocol. */
final class Messages {
  static final int TEXT_OID = 25;

  /** Accepts the login, and then the driver's statement that sets the application name. */
  static final byte[] STARTUP =
      encodeFields(
          encodeMessage('R', 0),
          encodeMessage('S', "server_version", "17.0"),
          encodeMessage('K', 1, 2),
          encodeMessage('Z', 'I'),
          encodeMessage('C', "SET"),
          encodeMessage('Z', 'I'));

  private Messages() {}

  static byte[] encodeMessage(char type, Object... fields) {
    byte[] body = encodeFields(fields);
    return encodeFields(type, Integer.BYTES + body.length, body);
  }

  /** Encodes the messages that precede the rows of a new statement with one column. */
  static byte[] encodeResultHeader(int typeOid) {
    return encodeFields(
        encodeMessage('1'),
        encodeMessage('2'),
        encodeMessage('T', (short) 1, "column", 0, (short) 0, typeOid, (short) -1, -1, (short) 0));
  }

  static byte[] encodeSequence(int count, IntFunction<byte[]> encodeElement) {
    var output = new ByteArrayOutputStream();
    for (int index = 0; index < count; index++) {
      output.writeBytes(encodeElement.apply(index));
    }
    return output.toByteArray();
  }

  /** A character takes one byte, and a string ends with a zero byte. */
  static byte[] encodeFields(Object... fields) {
    return encodeSequence(
        fields.length,
        index ->
            switch (fields[index]) {
              case Character character -> new byte[] {(byte) character.charValue()};
              case Short number -> ByteBuffer.allocate(Short.BYTES).putShort(number).array();
              case Integer number -> ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
              case String text -> (text + '\0').getBytes(UTF_8);
              default -> (byte[]) fields[index];
            });
  }
}
