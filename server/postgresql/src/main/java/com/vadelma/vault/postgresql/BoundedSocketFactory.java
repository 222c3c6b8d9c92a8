package com.vadelma.vault.postgresql;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.SocketFactory;

/**
 * Creates sockets that fail once a request has received too many bytes. The driver keeps every
 * notice and row of a reply in memory, and its {@code maxResultBuffer} counts only column values.
 * The driver instantiates this class by name, and connects the sockets itself.
 */
public final class BoundedSocketFactory extends SocketFactory {
  private static final ScopedValue<AtomicLong> REMAINING_BYTES = ScopedValue.newInstance();

  /** Runs {@code request}, whose thread may read {@code maxBytes} from all these sockets. */
  static <T> T callWithLimit(long maxBytes, Supplier<T> request) {
    return ScopedValue.where(REMAINING_BYTES, new AtomicLong(maxBytes)).call(request::get);
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return new BoundedInputStream(super.getInputStream());
      }
    };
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

    /** Closing a connection may read outside any request. */
    private static void countBytes(int byteCount) throws IOException {
      if (REMAINING_BYTES.isBound() && REMAINING_BYTES.get().addAndGet(-byteCount) < 0) {
        throw new IOException("the server sent more bytes than the request can need");
      }
    }
  }
}
