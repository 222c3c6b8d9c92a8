package com.vadelma.vault.verification.faults;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loopback TCP proxies between the nodes, for partitions without root. A blocked direction holds
 * its bytes and delivers them when it is unblocked, as TCP does. Thread-safe.
 */
final class ProxyNetwork implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProxyNetwork.class);
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final SocketOwners owners;
  private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();

  /** From the node that opens a connection to the node that accepts it. */
  private final Set<Direction> blockedConnections = ConcurrentHashMap.newKeySet();

  private final Map<Direction, IntUnaryOperator> delays = new ConcurrentHashMap<>();

  /** Incremented to close the connections whose bytes are being held. */
  private final AtomicInteger closeRequestCount = new AtomicInteger();

  /** Virtual threads, because interrupting one closes the socket on which it blocks. */
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  private record Direction(String sender, String receiver) {
    boolean hasEndpoint(String name) {
      return sender.equals(name) || receiver.equals(name);
    }
  }

  /** Takes a supplier of the running nodes' process ids. */
  ProxyNetwork(Supplier<Map<String, Long>> pidsByName) {
    owners = new SocketOwners(pidsByName);
  }

  /** Starts a proxy for {@code targetPort} of the node {@code serverName}, and returns its port. */
  int addProxy(String serverName, int targetPort) {
    try {
      var listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
      threads.execute(() -> acceptConnections(listener, serverName, targetPort));
      return listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Holds all bytes from {@code senders} to {@code receivers}, whichever side connected. */
  void blockTraffic(Collection<String> senders, Collection<String> receivers) {
    addDirections(blockedDirections, senders, receivers);
  }

  /** Holds all bytes of the connections that {@code clients} open to {@code servers}. */
  void blockConnections(Collection<String> clients, Collection<String> servers) {
    addDirections(blockedConnections, clients, servers);
  }

  /**
   * Holds each read from {@code client} to {@code servers} for the milliseconds that {@code
   * delayMillis} returns for its byte count, repeatedly until that is 0.
   */
  void delayTraffic(String client, Collection<String> servers, IntUnaryOperator delayMillis) {
    owners.refreshOwners();
    servers.forEach(server -> delays.put(new Direction(client, server), delayMillis));
  }

  /** Closes each connection whose bytes are being held, so that they are never delivered. */
  void closeBlockedConnections() {
    closeRequestCount.incrementAndGet();
  }

  private void addDirections(
      Set<Direction> directions, Collection<String> senders, Collection<String> receivers) {
    // Scans first, because a connection of unknown origin waits for the scan even if it is not to
    // be blocked.
    if (directions.isEmpty()) {
      owners.refreshOwners();
    }
    for (String sender : senders) {
      receivers.forEach(receiver -> directions.add(new Direction(sender, receiver)));
    }
  }

  void unblockAllTraffic() {
    blockedDirections.clear();
    blockedConnections.clear();
    delays.clear();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void acceptConnections(ServerSocket listener, String serverName, int targetPort) {
    try (listener) {
      while (true) {
        Socket socket = listener.accept();
        threads.execute(new Connection(socket, serverName, targetPort));
      }
    } catch (IOException e) {
      LOGGER.debug("The proxy for {} stopped", serverName, e);
    }
  }

  private final class Connection implements Runnable {
    private final Socket client;
    private final String serverName;
    private final int targetPort;
    private final long acceptNanos = System.nanoTime();
    private volatile @Nullable String clientName;

    Connection(Socket client, String serverName, int targetPort) {
      this.client = client;
      this.serverName = serverName;
      this.targetPort = targetPort;
    }

    @Override
    public void run() {
      try (client;
          var server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
        threads.execute(() -> copyBytes(server, client, false));
        copyBytes(client, server, true);
      } catch (IOException e) {
        LOGGER.debug("No connection to {}", serverName, e);
      }
    }

    private void copyBytes(Socket source, Socket destination, boolean toServer) {
      byte[] buffer = new byte[BUFFER_BYTES];
      try (source;
          destination) {
        destination.setTcpNoDelay(true);
        InputStream input = source.getInputStream();
        while (true) {
          int count = input.read(buffer);
          int initialCloseRequestCount = closeRequestCount.get();
          while (isBlocked(toServer)) {
            Thread.sleep(POLL_INTERVAL);
            if (closeRequestCount.get() != initialCloseRequestCount) {
              return;
            }
          }
          if (count < 0) {
            return;
          }
          if (toServer) {
            delayRequest(count);
          }
          destination.getOutputStream().write(buffer, 0, count);
        }
      } catch (IOException | InterruptedException e) {
        LOGGER.debug("A connection to {} ended", serverName, e);
      }
    }

    private void delayRequest(int byteCount) throws IOException, InterruptedException {
      while (delays.keySet().stream().anyMatch(direction -> direction.hasEndpoint(serverName))) {
        int millis =
            delays
                .getOrDefault(new Direction(findClientName(), serverName), _ -> 0)
                .applyAsInt(byteCount);
        if (millis == 0) {
          return;
        }
        Thread.sleep(millis);
      }
    }

    private String findClientName() throws IOException {
      String name = clientName;
      if (name == null) {
        // Dropping a connection of unknown origin keeps the partition complete.
        name =
            owners
                .findOwner(client.getPort(), client.getLocalPort(), acceptNanos)
                .orElseThrow(() -> new IOException("no running node owns the connection"));
        clientName = name;
      }
      return name;
    }

    private boolean isBlocked(boolean toServer) throws IOException {
      if (Stream.concat(blockedDirections.stream(), blockedConnections.stream())
          .noneMatch(direction -> direction.hasEndpoint(serverName))) {
        return false;
      }
      String name = findClientName();
      return blockedConnections.contains(new Direction(name, serverName))
          || blockedDirections.contains(
              toServer ? new Direction(name, serverName) : new Direction(serverName, name));
    }
  }
}
