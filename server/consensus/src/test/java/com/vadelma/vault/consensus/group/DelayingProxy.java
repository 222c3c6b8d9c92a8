package com.vadelma.vault.consensus.group;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/**
 * A loopback TCP proxy that delays each read by itself, as a network does. Bytes keep their order
 * within a connection, so random delays reorder the messages of different connections.
 */
final class DelayingProxy implements AutoCloseable {
  /** Empty {@code bytes} mark the end of the stream. */
  private record Chunk(byte[] bytes, long dueNanos) {}

  volatile Supplier<Duration> oneWayDelay = () -> Duration.ZERO;
  volatile boolean holdsReplies;
  volatile boolean ignoresNewConnections;
  private final ServerSocket listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
  private final int targetPort;

  DelayingProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Closes the clients' side. Delayed requests still arrive, after those of a reconnection. */
  void dropConnections() {
    clients.forEach(this::closeSocket);
  }

  @Override
  public void close() {
    holdsReplies = false;
    closeSocket(listener);
    dropConnections();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        connectClient(listener.accept());
      } catch (IOException listenerIsClosed) {
        return;
      }
    }
  }

  private void connectClient(Socket client) {
    clients.add(client);
    if (ignoresNewConnections) {
      return;
    }
    try {
      var server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
      startForwarding(client, server, false);
      startForwarding(server, client, true);
    } catch (IOException targetIsStopped) {
      closeSocket(client);
    }
  }

  private void startForwarding(Socket source, Socket destination, boolean isReply) {
    var chunks = new LinkedBlockingQueue<Chunk>();
    Thread.ofPlatform().daemon().start(() -> readChunks(source, chunks));
    Thread.ofPlatform().daemon().start(() -> writeChunks(chunks, destination, isReply));
  }

  private void readChunks(Socket source, BlockingQueue<Chunk> chunks) {
    byte[] buffer = new byte[64 << 10];
    try {
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        long dueNanos = System.nanoTime() + oneWayDelay.get().toNanos();
        chunks.add(new Chunk(Arrays.copyOf(buffer, count), dueNanos));
      }
    } catch (IOException socketIsClosed) {
      closeSocket(source);
    }
    chunks.add(new Chunk(new byte[0], 0));
  }

  private void writeChunks(BlockingQueue<Chunk> chunks, Socket destination, boolean isReply) {
    try {
      destination.setTcpNoDelay(true);
      for (Chunk chunk = chunks.take(); chunk.bytes().length > 0; chunk = chunks.take()) {
        Thread.sleep(Duration.ofNanos(chunk.dueNanos() - System.nanoTime()));
        while (isReply && holdsReplies) {
          Thread.sleep(1);
        }
        destination.getOutputStream().write(chunk.bytes());
      }
      destination.shutdownOutput();
      if (isReply) {
        closeSocket(destination);
      }
    } catch (IOException | InterruptedException socketIsClosed) {
      closeSocket(destination);
    }
  }

  private void closeSocket(Closeable socket) {
    try {
      socket.close();
      clients.removeIf(Socket::isClosed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
