package com.vadelma.vault.postgresql;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import javax.net.ssl.SSLContext;

/** Accepts one connection on loopback, with TLS if asked, and answers its startup with a script. */
final class MockServer implements AutoCloseable {
  private static final int SSL_REQUEST_BYTES = 8;

  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final SSLContext context = SSLContext.getInstance("TLS");

  MockServer(byte[] script) throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=mock")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    context.init(certificate.toKeyManagerFactory().getKeyManagers(), null, null);
    Thread.ofPlatform().daemon().start(() -> serveConnection(script));
  }

  String formatUrl(String parameters) {
    return "jdbc:postgresql://127.0.0.1:" + listener.getLocalPort() + "/vault?" + parameters;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serveConnection(byte[] script) {
    try (Socket plainSocket = listener.accept()) {
      Socket socket = plainSocket;
      if (skipPacket(socket) == SSL_REQUEST_BYTES) {
        socket.getOutputStream().write('S');
        socket = context.getSocketFactory().createSocket(socket, null, true);
        skipPacket(socket);
      }
      socket.getOutputStream().write(script);
      socket.shutdownOutput();
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The client has closed the connection.
    }
  }

  /** Reads a packet without a type, and returns its length. */
  private static int skipPacket(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    int length = input.readInt();
    input.skipNBytes(length - Integer.BYTES);
    return length;
  }
}
