package com.vadelma.vault.acceptance;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;

/** A loopback port that drops SYNs like a host without power, because its accept queue is full. */
final class UnresponsivePort implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 200;

  private final ServerSocket listener;
  private final List<Socket> queuedSockets = new ArrayList<>();

  UnresponsivePort(int port) throws IOException {
    listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    try {
      while (true) {
        queuedSockets.add(new Socket());
        queuedSockets.getLast().connect(listener.getLocalSocketAddress(), CONNECT_TIMEOUT_MILLIS);
      }
    } catch (SocketTimeoutException _) {
      // The accept queue is full.
    }
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : queuedSockets) {
      socket.close();
    }
    listener.close();
  }
}
