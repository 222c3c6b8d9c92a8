package com.vadelma.vault.provider;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The numbered segment files of one node. Thread-safe. */
public interface Disk {
  /** Returns the numbers of the existing files in ascending order. */
  List<Long> listFiles() throws IOException;

  File openFile(long number) throws IOException;

  /** Creates an empty file whose name survives a power loss. */
  File createFileDurably(long number) throws IOException;

  void deleteFile(long number) throws IOException;

  /** Returns how many more bytes the file system can take. */
  long getUsableBytes() throws IOException;

  /** An open file. Reads and writes may run concurrently. */
  interface File extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code buffer} from {@code position}, or less of it at the end of the file. */
    void read(ByteBuffer buffer, long position) throws IOException;

    /**
     * Fills the direct {@code buffer} from {@code position} without waiting for the disk, and
     * leaves its position unchanged.
     *
     * @return false if that is not possible, for whatever reason
     */
    boolean readIfCached(ByteBuffer buffer, long position);

    /** Starts the disk read of a range, so that the reads of several ranges overlap. */
    default void prefetch(long position, int byteCount) {}

    /** Writes all of {@code buffer}. On failure, any part of it may have been written. */
    void write(ByteBuffer buffer, long position) throws IOException;

    /** Like {@link #write}, for bytes that no client waits for. It may wait for the device. */
    default void writeBulk(ByteBuffer buffer, long position) throws IOException {
      write(buffer, position);
    }

    /**
     * Makes all earlier writes durable.
     *
     * @throws java.io.UncheckedIOException on failure. Nobody catches it: the kernel may have
     *     dropped the dirty pages, so a retry could succeed without the data, and the process must
     *     stop.
     * @throws com.vadelma.vault.common.LostFileException if the next start would not find the file
     */
    void sync();
  }
}
