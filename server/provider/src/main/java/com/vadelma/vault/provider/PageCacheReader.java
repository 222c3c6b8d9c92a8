package com.vadelma.vault.provider;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.vadelma.vault.common.Libc;
import com.vadelma.vault.protocol.WireFormat;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * Reads a file only as far as the page cache holds it, with Linux's {@code preadv2(RWF_NOWAIT)},
 * which the JDK does not offer. Thread-safe.
 *
 * <p>A {@code FileChannel} hides its descriptor, so the first read opens a second one.
 */
@SuppressWarnings("restricted") // Calls the C library.
final class PageCacheReader implements AutoCloseable {
  /** Covers 64 GiB of segments. Reads of further files report a miss. */
  private static final Semaphore DESCRIPTOR_PERMITS = new Semaphore(4096);

  private static final Linker LINKER = Linker.nativeLinker();
  private static final boolean IS_SUPPORTED = LINKER.defaultLookup().find("preadv2").isPresent();
  private static final int RWF_NOWAIT = 8;

  /** A {@code struct iovec}, of an address and a length. */
  private static final int IOVEC_BYTES = 2 * Long.BYTES;

  /** An iovec, followed by the buffer that it describes. */
  private static final ThreadLocal<MemorySegment> BUFFER =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(IOVEC_BYTES + WireFormat.MAX_SHARE_BYTES, Long.BYTES));

  private final Path path;
  private final int readFlags;
  private int descriptor = -1;
  private boolean isClosed;

  /** Linked on first use. */
  private static final class Preadv2 {
    static final MethodHandle HANDLE =
        Libc.linkFunction(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
  }

  /** {@code isTmpfs} names a file system that is the page cache, and refuses {@code RWF_NOWAIT}. */
  PageCacheReader(Path path, boolean isTmpfs) {
    this.path = path;
    readFlags = isTmpfs ? 0 : RWF_NOWAIT;
  }

  /** Fills {@code share} from {@code position}; returns false after a miss or any error. */
  synchronized boolean tryRead(byte[] share, long position) {
    if (!IS_SUPPORTED || isClosed || share.length > WireFormat.MAX_SHARE_BYTES) {
      return false;
    }
    MemorySegment buffer = BUFFER.get();
    buffer.set(JAVA_LONG, 0, buffer.address() + IOVEC_BYTES);
    buffer.set(JAVA_LONG, Long.BYTES, share.length);
    try {
      if (!ensureOpen()
          || (long) Preadv2.HANDLE.invokeExact(descriptor, buffer, 1, position, readFlags)
              != share.length) {
        return false;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call open or preadv2", e);
    }
    MemorySegment.copy(buffer, JAVA_BYTE, IOVEC_BYTES, share, 0, share.length);
    return true;
  }

  @Override
  public synchronized void close() {
    boolean wasOpen = !isClosed && descriptor >= 0;
    isClosed = true;
    if (wasOpen) {
      DESCRIPTOR_PERMITS.release();
      try {
        Libc.CLOSE.invokeExact(descriptor);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call close", e);
      }
    }
  }

  private boolean ensureOpen() throws Throwable {
    if (descriptor < 0 && DESCRIPTOR_PERMITS.tryAcquire()) {
      try (var arena = Arena.ofConfined()) {
        descriptor =
            (int) Libc.OPEN.invokeExact(arena.allocateFrom(path.toString()), Libc.O_RDONLY);
      }
      if (descriptor < 0) {
        DESCRIPTOR_PERMITS.release();
      }
    }
    return descriptor >= 0;
  }
}
