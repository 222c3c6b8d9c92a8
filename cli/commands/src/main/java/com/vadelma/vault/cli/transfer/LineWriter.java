package com.vadelma.vault.cli.transfer;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/**
 * Writes JSON objects as lines, plain or gzip. Thread-safe.
 *
 * <p>Until {@link #finishOutput}, the output lacks the closing brace of its last line and the gzip
 * trailer. So what a failed or killed export leaves is not a valid file.
 */
final class LineWriter {
  private static final int BUFFER_BYTES = 1 << 16;

  private final OutputStream output;
  private byte[] withheldBytes = new byte[0];

  /** The caller closes {@code target}. */
  LineWriter(OutputStream target, boolean gzip) throws IOException {
    OutputStream shielded = CloseShieldOutputStream.wrap(target);
    output =
        new BufferedOutputStream(
            gzip ? new GZIPOutputStream(shielded, BUFFER_BYTES) : shielded, BUFFER_BYTES);
  }

  /** Writes {@code line}, which is one JSON object without a line ending. */
  synchronized void writeLine(byte[] line) throws IOException {
    int braceIndex = line.length - 1;
    while (line[braceIndex] != '}') {
      braceIndex--;
    }
    // Writes the withheld end of the previous line and the start of this one in one call. The
    // buffer is flushed only between calls, so the output never ends with a complete line.
    byte[] bytes = Arrays.copyOf(withheldBytes, withheldBytes.length + braceIndex);
    System.arraycopy(line, 0, bytes, withheldBytes.length, braceIndex);
    output.write(bytes);
    withheldBytes = Arrays.copyOfRange(line, braceIndex, line.length + 1);
    withheldBytes[withheldBytes.length - 1] = '\n';
  }

  synchronized void finishOutput() throws IOException {
    output.write(withheldBytes);
    output.close();
  }
}
