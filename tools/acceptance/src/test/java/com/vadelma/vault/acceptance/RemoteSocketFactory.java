package com.vadelma.vault.acceptance;

import com.vadelma.vault.postgresql.BoundedSocketFactory;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;

/**
 * Creates unconnected sockets for the JDBC driver that time out as if the host were 4 ms away. On
 * loopback, a connect succeeds within any timeout.
 */
public final class RemoteSocketFactory extends BoundedSocketFactory {
  private static final int ROUND_TRIP_MILLIS = 4;

  @Override
  public BoundedSocket createSocket() {
    return new BoundedSocket() {
      @Override
      public void connect(SocketAddress address, int timeoutMillis) throws IOException {
        if (timeoutMillis > 0 && timeoutMillis < ROUND_TRIP_MILLIS) {
          throw new SocketTimeoutException("no connection within " + timeoutMillis + " ms");
        }
        super.connect(address, timeoutMillis);
      }
    };
  }
}
