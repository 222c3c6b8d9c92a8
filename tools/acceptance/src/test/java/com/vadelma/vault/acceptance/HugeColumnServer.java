package com.vadelma.vault.acceptance;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A mock PostgreSQL server on loopback that answers the first query with a column of 2 GB. */
final class HugeColumnServer implements AutoCloseable {
  private final ServerSocket listener;

  HugeColumnServer(int port) throws IOException {
    listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(this::serveConnections);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serveConnections() {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        var output = new DataOutputStream(socket.getOutputStream());
        writeMessage(output, 'R', "\0\0\0\0");
        writeMessage(output, 'S', "server_version\0" + "17.0\0");
        writeMessage(output, 'Z', "I");
        writeMessage(output, 'D', "\0\1" + "\177\0\0\0");
        socket.shutdownOutput();
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException _) {
        // The gateway or the test has closed the socket.
      }
    }
  }

  private static void writeMessage(DataOutputStream output, char type, String fields)
      throws IOException {
    output.write(type);
    output.writeInt(Integer.BYTES + fields.length());
    output.writeBytes(fields);
  }
}
