package com.vadelma.vault.postgresql;

import com.vadelma.vault.protocol.WireFormat;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.postgresql.core.Oid;

/**
 * Passes on a server's messages only when they are complete, well-formed and within the limits.
 *
 * <p>The driver allocates whatever length a column declares, and keeps notifications, parameters
 * and types for the life of the connection. It also ignores the length of most messages and reads
 * their fields instead. So the fields must fill a message exactly, or the driver would take the
 * rest for a message that this class has not checked.
 *
 * <pre>
 * message: type (1) | length, without the type (4) | fields
 * </pre>
 */
final class MessageFilter extends InputStream {
  /** Holds the largest share, as hexadecimal text, and the rest of its row. */
  private static final int MAX_MESSAGE_BYTES = 2 * WireFormat.MAX_SHARE_BYTES + (1 << 10);

  /** For the whole connection. A server reports about 400 bytes at the login. */
  private static final int MAX_PARAMETER_BYTES = 16 << 10;

  /** What the driver's exception for an error or a notice takes, with its stack trace. */
  private static final int EXCEPTION_BYTES = 4 << 10;

  /** The least that a row, and each of its columns, counts for: the header of an array. */
  private static final int ARRAY_BYTES = 16;

  /** The types that {@link Statements} return. The driver would look up and cache any other. */
  private static final Set<Integer> COLUMN_TYPES =
      Set.of(Oid.BYTEA, Oid.INT8, Oid.NUMERIC, Oid.TEXT, Oid.UUID);

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final DataInputStream input;
  private final BooleanSupplier isTlsAnswerNext;
  private ByteBuffer message = ByteBuffer.allocate(0);
  private int parameterBytes;

  /**
   * While {@code isTlsAnswerNext} is true, a message is the one byte that accepts or refuses TLS.
   */
  MessageFilter(InputStream input, BooleanSupplier isTlsAnswerNext) {
    this.input = new DataInputStream(new BufferedInputStream(input));
    this.isTlsAnswerNext = isTlsAnswerNext;
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? Byte.toUnsignedInt(message.get()) : -1;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (!fillBuffer()) {
      return -1;
    }
    int byteCount = Math.min(length, message.remaining());
    message.get(buffer, offset, byteCount);
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Reads the next message if the last one is consumed. Returns false at the end of the stream. */
  private boolean fillBuffer() throws IOException {
    if (!message.hasRemaining()) {
      int type = input.read();
      if (type < 0) {
        return false;
      }
      message =
          isTlsAnswerNext.getAsBoolean()
              ? ByteBuffer.wrap(new byte[] {(byte) type})
              : readMessage((char) type);
    }
    return true;
  }

  private ByteBuffer readMessage(char type) throws IOException {
    int length = input.readInt();
    if (length < Integer.BYTES || length > MAX_MESSAGE_BYTES) {
      throw new IOException(
          "the server's message has length %d; the limit is %d"
              .formatted(length, MAX_MESSAGE_BYTES));
    }
    ByteBuffer next = ByteBuffer.allocate(1 + length).put((byte) type).putInt(length);
    input.readFully(next.array(), HEADER_BYTES, next.remaining());
    try {
      checkFields(type, next);
      if (!next.hasRemaining()) {
        return next.rewind();
      }
    } catch (BufferUnderflowException _) {
      // A field extends beyond the message.
    }
    throw new IOException("the server's message of type '" + type + "' is malformed");
  }

  /** Consumes the fields that the driver reads for a message of {@code type}. */
  private void checkFields(char type, ByteBuffer fields) throws IOException {
    switch (type) {
      case '1', '2', '3', 'I', 'n', 's' -> {}
      case 'Z' -> fields.get();
      case 'C' -> skipString(fields);
      case 'K' -> skipBytes(fields, Math.max(Integer.BYTES, fields.remaining()));
      case 't' -> skipBytes(fields, Short.toUnsignedInt(fields.getShort()) * Integer.BYTES);
      case 'R' -> checkAuthentication(fields);
      case 'S' -> checkParameter(fields);
      case 'T' -> checkRowDescription(fields);
      case 'D' -> checkRow(fields);
      case 'E', 'N' -> {
        BoundedSocketFactory.countBytes(EXCEPTION_BYTES);
        skipStrings(fields);
      }
      default ->
          throw new IOException("the server sent an unrequested message of type '" + type + "'");
    }
  }

  private static void checkAuthentication(ByteBuffer fields) {
    switch (fields.getInt()) {
      case 5 -> skipBytes(fields, Integer.BYTES); // The salt for MD5
      case 10 -> skipStrings(fields); // The SASL mechanisms
      case 8, 11, 12 -> skipBytes(fields, fields.remaining()); // GSSAPI or SASL data
      default -> {}
    }
  }

  private void checkParameter(ByteBuffer fields) throws IOException {
    parameterBytes += fields.capacity();
    if (parameterBytes > MAX_PARAMETER_BYTES) {
      throw new IOException(
          "the server reported over " + MAX_PARAMETER_BYTES + " bytes of parameters");
    }
    skipString(fields);
    skipString(fields);
  }

  private static void checkRowDescription(ByteBuffer fields) throws IOException {
    for (int count = Short.toUnsignedInt(fields.getShort()); count > 0; count--) {
      skipString(fields);
      skipBytes(fields, Integer.BYTES + Short.BYTES); // The table and the column's number in it
      int typeOid = fields.getInt();
      if (!COLUMN_TYPES.contains(typeOid)) {
        throw new IOException("the server's result has the unexpected column type " + typeOid);
      }
      skipBytes(fields, Short.BYTES + Integer.BYTES + Short.BYTES); // Size, modifier and format
    }
  }

  private static void checkRow(ByteBuffer fields) throws IOException {
    int columnCount = Short.toUnsignedInt(fields.getShort());
    BoundedSocketFactory.countBytes(
        Math.max(0, (1 + columnCount) * ARRAY_BYTES - fields.capacity()));
    for (int index = 0; index < columnCount; index++) {
      int length = fields.getInt();
      skipBytes(fields, length == -1 ? 0 : length);
    }
  }

  /** Skips one or more strings, and the zero byte after them. */
  private static void skipStrings(ByteBuffer fields) {
    skipString(fields);
    while (fields.get() != 0) {
      skipString(fields);
    }
  }

  private static void skipString(ByteBuffer fields) {
    byte value;
    do {
      value = fields.get();
    } while (value != 0);
  }

  private static void skipBytes(ByteBuffer fields, int byteCount) {
    if (byteCount < 0 || byteCount > fields.remaining()) {
      throw new BufferUnderflowException();
    }
    fields.position(fields.position() + byteCount);
  }
}
