package com.vadelma.vault.postgresql;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.SocketFactory;

/**
 * Creates sockets that fail once a request has received too many bytes, or a message that {@link
 * MessageFilter} refuses. The driver keeps every notice and row of a reply in memory. It
 * instantiates this class by name, and connects the sockets itself.
 */
public class BoundedSocketFactory extends SocketFactory {
  private static final ScopedValue<AtomicLong> REMAINING_BYTES = ScopedValue.newInstance();

  /** Runs {@code request}, whose thread may read {@code maxBytes} from all these sockets. */
  static <T> T callWithLimit(long maxBytes, Supplier<T> request) {
    return ScopedValue.where(REMAINING_BYTES, new AtomicLong(maxBytes)).call(request::get);
  }

  /** Returns the bytes that the current request may still read. */
  static AtomicLong getRemainingBytes() {
    return REMAINING_BYTES.get();
  }

  /** Counts {@code byteCount} against the request's limit. Closing may read outside any request. */
  static void countBytes(int byteCount) throws IOException {
    if (REMAINING_BYTES.isBound() && REMAINING_BYTES.get().addAndGet(-byteCount) < 0) {
      throw new IOException("the server sent more bytes than the request can need");
    }
  }

  @Override
  public BoundedSocket createSocket() {
    return new BoundedSocket();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedException();
  }

  private static UnsupportedOperationException createUnsupportedException() {
    return new UnsupportedOperationException("this factory creates only unconnected sockets");
  }

  /** A subclass may change how it connects, but not what it reads. */
  public static class BoundedSocket extends Socket {
    /** The request for TLS is the only first packet of this size. */
    private static final int TLS_REQUEST_BYTES = 8;

    private long sentBytes;
    private boolean isFiltered = true;

    @Override
    public final InputStream getInputStream() throws IOException {
      var input = new BoundedInputStream(super.getInputStream());
      return isFiltered ? new MessageFilter(input, () -> sentBytes == TLS_REQUEST_BYTES) : input;
    }

    @Override
    public final OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] buffer, int offset, int length) throws IOException {
          sentBytes += length;
          out.write(buffer, offset, length);
        }
      };
    }

    /** Leaves later input streams unfiltered, because they carry TLS records. */
    final void removeFilter() {
      isFiltered = false;
    }
  }

  private static final class BoundedInputStream extends FilterInputStream {
    BoundedInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read() throws IOException {
      countBytes(1);
      return in.read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int byteCount = in.read(buffer, offset, length);
      countBytes(Math.max(0, byteCount));
      return byteCount;
    }
  }
}
