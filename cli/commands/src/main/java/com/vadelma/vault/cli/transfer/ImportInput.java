package com.vadelma.vault.cli.transfer;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Opens the input of an import. A gzip checksum comes after the data that it covers, and a line may
 * span members, so gzip input is read twice: first to verify all of it, then for its lines.
 */
final class ImportInput {
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};

  private ImportInput() {}

  /**
   * Returns the plain bytes of {@code file}.
   *
   * @throws IOException if it is gzip and any member is damaged, truncated or followed by other
   *     bytes; the message names the next step
   */
  static InputStream openVerified(Path file) throws IOException {
    var source = new PushbackInputStream(StandardStreams.openInput(file), GZIP_MAGIC.length);
    try {
      byte[] start = source.readNBytes(GZIP_MAGIC.length);
      source.unread(start);
      if (!isGzip(file, start)) {
        return source;
      }
      boolean isFile = !file.equals(StandardStreams.STANDARD_INPUT) && Files.isRegularFile(file);
      InputStream replay =
          verifyGzip(
              isFile ? ReplayableInput.ofFile(file, source) : ReplayableInput.ofPipe(source));
      source.close();
      return replay;
    } catch (IOException e) {
      source.close();
      throw e;
    }
  }

  /** Recognizes gzip also if one byte of its magic number is damaged; no JSON text has either. */
  private static boolean isGzip(Path file, byte[] start) {
    return start.length == 0
        ? file.toString().endsWith(".gz")
        : start[0] == GZIP_MAGIC[0] || (start.length > 1 && start[1] == GZIP_MAGIC[1]);
  }

  private static InputStream verifyGzip(ReplayableInput input) throws IOException {
    try (InputStream plain = decompressGzip(input.openFirstPass())) {
      plain.transferTo(OutputStream.nullOutputStream());
    } catch (IOException | IllegalArgumentException e) {
      input.close();
      throw new IOException(
          "the gzip data is damaged (%s); replace it with an intact copy"
              .formatted(e instanceof EOFException ? "it is truncated" : e.getMessage()),
          e);
    } catch (UncheckedIOException e) {
      input.close();
      throw new IOException(e.getMessage(), e);
    }
    return decompressGzip(input.openSecondPass());
  }

  private static InputStream decompressGzip(InputStream compressed) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(compressed)
        .setDecompressConcatenated(true)
        .get();
  }
}
