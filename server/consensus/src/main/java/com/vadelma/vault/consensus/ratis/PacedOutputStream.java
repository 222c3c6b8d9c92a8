package com.vadelma.vault.consensus.ratis;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes a large file beside the logs. A log's fsync waits for whatever the disk has queued, so
 * this stream syncs in small steps, and after each leaves the disk idle for as long as it took. The
 * caller syncs the last step and closes the channel.
 */
final class PacedOutputStream extends OutputStream {
  static final int STEP_BYTES = 512 << 10;

  private final FileChannel channel;
  private int unsyncedBytes;

  PacedOutputStream(FileChannel channel) {
    this.channel = channel;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int writtenBytes = 0; writtenBytes < length; ) {
      if (unsyncedBytes == STEP_BYTES) {
        syncStep();
      }
      int stepBytes = Math.min(length - writtenBytes, STEP_BYTES - unsyncedBytes);
      int byteCount = channel.write(ByteBuffer.wrap(bytes, offset + writtenBytes, stepBytes));
      writtenBytes += byteCount;
      unsyncedBytes += byteCount;
    }
  }

  private void syncStep() throws IOException {
    long startNanos = System.nanoTime();
    channel.force(false);
    unsyncedBytes = 0;
    LockSupport.parkNanos(System.nanoTime() - startNanos);
  }
}
