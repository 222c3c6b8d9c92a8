package com.vadelma.vault.acceptance;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import javax.net.SocketFactory;

/**
 * Creates unconnected sockets for the JDBC driver that time out as if the host were 4 ms away. On
 * loopback, a connect succeeds within any timeout.
 */
public final class RemoteSocketFactory extends SocketFactory {
  private static final int ROUND_TRIP_MILLIS = 4;

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress address, int timeoutMillis) throws IOException {
        if (timeoutMillis > 0 && timeoutMillis < ROUND_TRIP_MILLIS) {
          throw new SocketTimeoutException("no connection within " + timeoutMillis + " ms");
        }
        super.connect(address, timeoutMillis);
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException("the driver connects its sockets itself");
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException("the driver connects its sockets itself");
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("the driver connects its sockets itself");
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("the driver connects its sockets itself");
  }
}
