package com.vadelma.vault.postgresql;

import java.io.IOException;
import java.net.Socket;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.util.PSQLException;

/** The driver's own TLS, with the filter above it. The driver instantiates this class by name. */
public final class BoundedSslSocketFactory extends LibPQFactory {
  public BoundedSslSocketFactory(Properties properties) throws PSQLException {
    super(properties);
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    ((BoundedSocketFactory.BoundedSocket) socket).removeFilter();
    return new FilteredSslSocket((SSLSocket) super.createSocket(socket, host, port, autoClose));
  }
}
