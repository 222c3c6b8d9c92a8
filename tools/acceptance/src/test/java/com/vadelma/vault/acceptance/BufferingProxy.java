package com.vadelma.vault.acceptance;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;

/** Forwards TCP connections, and can hold what clients send until after they have disconnected. */
final class BufferingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final Map<Socket, ByteArrayOutputStream> buffers = new HashMap<>();
  private boolean isBuffering;

  private interface Transfer {
    void copyBytes() throws IOException;
  }

  BufferingProxy(URI target) throws IOException {
    startTransfer(
        () -> {
          while (!listener.isClosed()) {
            Socket client = listener.accept();
            var server = new Socket(target.getHost(), target.getPort());
            startTransfer(() -> server.getInputStream().transferTo(client.getOutputStream()));
            startTransfer(() -> forwardRequests(client.getInputStream(), server));
          }
        });
  }

  private static void startTransfer(Transfer transfer) {
    Thread.startVirtualThread(
        () -> {
          try {
            transfer.copyBytes();
          } catch (IOException _) {
            // A socket was closed.
          }
        });
  }

  private void forwardRequests(InputStream input, Socket server) throws IOException {
    byte[] bytes = new byte[1 << 14];
    for (int count = input.read(bytes); count >= 0; count = input.read(bytes)) {
      synchronized (this) {
        buffers.computeIfAbsent(server, _ -> new ByteArrayOutputStream()).write(bytes, 0, count);
        if (!isBuffering) {
          flushBuffers();
        }
      }
    }
  }

  URI getUrl() {
    return URI.create("https://127.0.0.1:" + listener.getLocalPort());
  }

  synchronized void startBuffering() {
    isBuffering = true;
  }

  synchronized int countBufferedBytes() {
    return buffers.values().stream().mapToInt(ByteArrayOutputStream::size).sum();
  }

  /** Discards the bytes of connections that the server has closed. */
  synchronized void flushBuffers() {
    buffers.forEach(
        (server, buffer) -> {
          try {
            buffer.writeTo(server.getOutputStream());
          } catch (IOException _) {
            // The test detects a request that never arrives.
          }
          buffer.reset();
        });
  }

  @Override
  public synchronized void close() throws IOException {
    listener.close();
    for (Socket server : buffers.keySet()) {
      server.close();
    }
  }
}
