package com.vadelma.vault.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Throws if a response ends before its Content-Length, which the stream of Java 17 does not. */
final class LengthCheckingInputStream extends InputStream {
  private final InputStream input;
  private final long expectedBytes;
  private long receivedBytes;

  /** A negative {@code expectedBytes} accepts any length. */
  LengthCheckingInputStream(InputStream input, long expectedBytes) {
    this.input = input;
    this.expectedBytes = expectedBytes;
  }

  @Override
  public int read() throws IOException {
    int value = input.read();
    countBytes(value < 0 ? -1 : 1);
    return value;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = input.read(buffer, offset, length);
    countBytes(byteCount);
    return byteCount;
  }

  private void countBytes(int byteCount) throws EOFException {
    if (byteCount >= 0) {
      receivedBytes += byteCount;
    } else if (receivedBytes < expectedBytes) {
      throw new EOFException(
          "the response ended after " + receivedBytes + " of " + expectedBytes + " bytes");
    }
  }

  @Override
  public int available() throws IOException {
    return input.available();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
