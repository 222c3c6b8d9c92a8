package com.vadelma.vault.provider;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * An experiment: a segment file whose commits, and optionally reads, use {@code O_DIRECT}. The JDK
 * requires whole blocks, so a read of one share transfers two or three.
 */
final class DirectFile implements Disk.File {
  private static final int BLOCK_BYTES = LogWriter.BLOCK_BYTES;
  private static final int READ_BUFFER_BYTES = 256 << 10;
  private static final ThreadLocal<ByteBuffer> READ_BUFFERS =
      ThreadLocal.withInitial(() -> allocateAligned(READ_BUFFER_BYTES));

  private final Disk.File buffered;
  private final FileChannel direct;
  private final boolean readsDirectly;

  DirectFile(Path path, Disk.File buffered, boolean readsDirectly) throws IOException {
    this.buffered = buffered;
    this.readsDirectly = readsDirectly;
    direct =
        FileChannel.open(
            path, StandardOpenOption.READ, StandardOpenOption.WRITE, findDirectOption());
  }

  /**
   * A plain reference to this supported class causes a compiler warning that cannot be suppressed.
   */
  private static OpenOption findDirectOption() throws IOException {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new IOException("this JDK has no O_DIRECT", e);
    }
  }

  /** {@code byteCount} must be a multiple of the block size. */
  static ByteBuffer allocateAligned(int byteCount) {
    return ByteBuffer.allocateDirect(byteCount + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES);
  }

  @Override
  public long getSize() throws IOException {
    return buffered.getSize();
  }

  @Override
  public void read(ByteBuffer buffer, long position) throws IOException {
    if (!readsDirectly) {
      buffered.read(buffer, position);
      return;
    }
    ByteBuffer blocks = READ_BUFFERS.get();
    long origin = position - buffer.position();
    while (buffer.hasRemaining()) {
      long start = origin + buffer.position();
      int offset = (int) (start % BLOCK_BYTES);
      int length =
          Math.min(
              READ_BUFFER_BYTES, ChunkFormat.alignUp(offset + buffer.remaining(), BLOCK_BYTES));
      int byteCount = direct.read(blocks.clear().limit(length), start - offset) - offset;
      if (byteCount <= 0) {
        return;
      }
      buffer.put(blocks.slice(offset, Math.min(byteCount, buffer.remaining())));
    }
  }

  @Override
  public void write(ByteBuffer buffer, long position) throws IOException {
    if (position % BLOCK_BYTES != 0 || buffer.remaining() % BLOCK_BYTES != 0) {
      // Only erasure writes parts of blocks.
      buffered.write(buffer, position);
      return;
    }
    long origin = position - buffer.position();
    while (buffer.hasRemaining()) {
      direct.write(buffer, origin + buffer.position());
    }
  }

  @Override
  public void sync() {
    buffered.sync();
  }

  @Override
  public void close() throws IOException {
    try (buffered) {
      direct.close();
    }
  }
}
