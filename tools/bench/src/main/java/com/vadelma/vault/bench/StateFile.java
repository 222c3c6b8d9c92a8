package com.vadelma.vault.bench;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Holds the expected state of a partition's records between runs, and is locked while open.
 *
 * <pre>
 * "VVBS" | u32 format version | u64 owner id | u64 run number | u64 body seed | gzip of the checker
 * </pre>
 *
 * <p>The file has only its header while a generator runs, so a crash leaves no outdated versions.
 */
final class StateFile implements Closeable {
  private static final int MAGIC = 0x56564253;
  private static final int FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 32;

  private final Path path;
  private final RandomAccessFile file;

  /** {@code ownerId} is drawn for each new file, and {@code bodySeed} for each load. */
  record Header(long ownerId, long runNumber, long bodySeed) {}

  /** Opens or creates {@code path}. Throws if another process has it open. */
  StateFile(Path path) throws IOException {
    this.path = path;
    try {
      file = new RandomAccessFile(path.toFile(), "rw");
    } catch (FileNotFoundException e) {
      throw new IOException("cannot write " + e.getMessage() + "; give another --state-dir", e);
    }
    if (file.getChannel().tryLock() == null) {
      file.close();
      throw new IOException(
          "another generator has locked " + path + "; stop it, or give another --partition");
    }
  }

  /** Returns null if the file is new. */
  @Nullable Header readHeader() throws IOException {
    if (file.length() == 0) {
      return null;
    }
    file.seek(0);
    if (file.length() < HEADER_BYTES
        || file.readInt() != MAGIC
        || file.readInt() != FORMAT_VERSION) {
      throw new IOException(
          path + " is not a state file of format version " + FORMAT_VERSION + "; move it away");
    }
    return new Header(file.readLong(), file.readLong(), file.readLong());
  }

  FreshnessChecker readChecker() throws IOException {
    file.seek(HEADER_BYTES);
    try {
      // Leaves the stream open, because closing it would close the file and release its lock.
      var input =
          new DataInputStream(
              new BufferedInputStream(new GZIPInputStream(new FileInputStream(file.getFD()))));
      FreshnessChecker checker = FreshnessChecker.readFrom(input);
      // Reading to the end verifies the checksum.
      if (input.read() != -1) {
        throw new ZipException("bytes follow the last record");
      }
      return checker;
    } catch (EOFException | ZipException e) {
      throw new IOException(
          path
              + " is stale: its last generator crashed, or it is corrupt; run without --reuse to"
              + " load the records again",
          e);
    }
  }

  /** Replaces the header and discards the saved checker. */
  void writeHeaderDurably(Header header) throws IOException {
    // Truncating first keeps a crash from leaving the old checker under a new body seed.
    file.setLength(Math.min(file.length(), HEADER_BYTES));
    file.seek(0);
    file.write(
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(MAGIC)
            .putInt(FORMAT_VERSION)
            .putLong(header.ownerId())
            .putLong(header.runNumber())
            .putLong(header.bodySeed())
            .array());
    file.getFD().sync();
  }

  void writeCheckerDurably(FreshnessChecker checker) throws IOException {
    file.seek(HEADER_BYTES);
    var compressed = new GZIPOutputStream(new FileOutputStream(file.getFD()), 1 << 16);
    var output = new DataOutputStream(new BufferedOutputStream(compressed));
    checker.writeTo(output);
    output.flush();
    compressed.finish();
    file.getFD().sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
