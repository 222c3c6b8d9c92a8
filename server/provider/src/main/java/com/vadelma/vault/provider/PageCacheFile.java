package com.vadelma.vault.provider;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.vadelma.vault.common.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * The control over a file's cached pages that the JDK does not offer: Linux's {@code
 * preadv2(RWF_NOWAIT)}, {@code posix_fadvise} and {@code sync_file_range}. Thread-safe.
 *
 * <p>A {@code FileChannel} hides its descriptor, so the first call opens a second one.
 */
@SuppressWarnings("restricted") // Calls the C library.
final class PageCacheFile implements AutoCloseable {
  private static final boolean IS_SUPPORTED =
      Linker.nativeLinker().defaultLookup().find("preadv2").isPresent();
  private static final int RWF_NOWAIT = 8;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;

  /** A {@code struct iovec}, of an address and a length. */
  private static final ThreadLocal<MemorySegment> IOVECS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

  private final Path path;
  private final int readFlags;

  // Guarded by this. The lock is not held during a read, so a bulk read delays no small one.
  private int descriptor = -1;
  private int userCount;
  private boolean isClosed;

  /** Linked on first use. */
  private static final class Linux {
    private static final int SC_OPEN_MAX = 4;

    static final MethodHandle PREADV2 =
        Libc.linkFunction(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
    static final MethodHandle FADVISE =
        Libc.linkFunction(
            "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle SYNC_FILE_RANGE =
        Libc.linkFunction(
            "sync_file_range", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    /** A quarter of the process's descriptors. Reads of further files report a miss. */
    static final Semaphore DESCRIPTOR_PERMITS = new Semaphore(getDescriptorLimit() / 4);

    private static int getDescriptorLimit() {
      MethodHandle sysconf =
          Libc.linkFunction("sysconf", FunctionDescriptor.of(JAVA_LONG, JAVA_INT));
      try {
        return Math.clamp((long) sysconf.invokeExact(SC_OPEN_MAX), 0, Integer.MAX_VALUE);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call sysconf", e);
      }
    }
  }

  /** {@code isTmpfs} names a file system that is the page cache, and refuses {@code RWF_NOWAIT}. */
  PageCacheFile(Path path, boolean isTmpfs) {
    this.path = path;
    readFlags = isTmpfs ? 0 : RWF_NOWAIT;
  }

  /** Fills the direct {@code buffer} from {@code position}; returns false after a miss or error. */
  boolean tryRead(ByteBuffer buffer, long position) {
    if (!buffer.isDirect()) {
      throw new IllegalArgumentException("buffer is not direct");
    }
    int openDescriptor = acquireDescriptor();
    if (openDescriptor < 0) {
      return false;
    }
    try {
      MemorySegment iovec = IOVECS.get();
      iovec.setAtIndex(JAVA_LONG, 0, MemorySegment.ofBuffer(buffer).address());
      iovec.setAtIndex(JAVA_LONG, 1, buffer.remaining());
      return (long) Linux.PREADV2.invokeExact(openDescriptor, iovec, 1, position, readFlags)
          == buffer.remaining();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call preadv2", e);
    } finally {
      Reference.reachabilityFence(buffer);
      releaseDescriptor();
    }
  }

  /** Starts reading the pages of the range that the page cache lacks, and no others. */
  void prefetch(long position, int byteCount) {
    int openDescriptor = acquireDescriptor();
    if (openDescriptor >= 0) {
      try {
        advise(openDescriptor, position, byteCount, POSIX_FADV_WILLNEED);
      } finally {
        releaseDescriptor();
      }
    }
  }

  /**
   * Waits until the device has taken the dirty pages of the range, which does not make them
   * durable. Linux reports a failure once to each open descriptor, so the next sync of the channel
   * still fails.
   */
  void writeBack(long position, int byteCount) {
    int openDescriptor = acquireDescriptor();
    if (openDescriptor >= 0) {
      try {
        Linux.SYNC_FILE_RANGE.invokeExact(
            openDescriptor, position, (long) byteCount, SYNC_FILE_RANGE_WRITE_AND_WAIT);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call sync_file_range", e);
      } finally {
        releaseDescriptor();
      }
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeDescriptorIfUnused();
  }

  /** Returns a descriptor that stays open until {@link #releaseDescriptor}, or -1. */
  private synchronized int acquireDescriptor() {
    if (isClosed || !IS_SUPPORTED) {
      return -1;
    }
    if (descriptor < 0 && Linux.DESCRIPTOR_PERMITS.tryAcquire()) {
      openDescriptor();
    }
    userCount += descriptor < 0 ? 0 : 1;
    return descriptor;
  }

  private synchronized void releaseDescriptor() {
    userCount--;
    closeDescriptorIfUnused();
  }

  private void openDescriptor() {
    try (var arena = Arena.ofConfined()) {
      descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(path.toString()), Libc.O_RDONLY);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call open", e);
    }
    if (descriptor < 0) {
      Linux.DESCRIPTOR_PERMITS.release();
    } else {
      // On recent kernels a miss starts the read, which must not include read-ahead.
      advise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    }
  }

  private void closeDescriptorIfUnused() {
    if (isClosed && userCount == 0 && descriptor >= 0) {
      try {
        Libc.CLOSE.invokeExact(descriptor);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call close", e);
      }
      descriptor = -1;
      Linux.DESCRIPTOR_PERMITS.release();
    }
  }

  private static void advise(int descriptor, long position, long byteCount, int advice) {
    try {
      Linux.FADVISE.invokeExact(descriptor, position, byteCount, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call posix_fadvise", e);
    }
  }
}
