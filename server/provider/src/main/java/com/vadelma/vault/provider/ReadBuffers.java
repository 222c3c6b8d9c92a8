package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.WireFormat;
import java.nio.ByteBuffer;

/** One direct buffer for each thread that reads shares. */
final class ReadBuffers {
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(WireFormat.MAX_SHARE_BYTES));

  private ReadBuffers() {}

  /** Returns this thread's buffer with the limit {@code byteCount}, valid until the next call. */
  static ByteBuffer getBuffer(int byteCount) {
    return BUFFERS.get().clear().limit(byteCount);
  }
}
