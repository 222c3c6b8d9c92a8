package com.vadelma.vault.consensus.transport;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Idle connections to one gateway. A change of leader needs three connections in turn, and each
 * handshake would cost clients two round trips. Thread-safe.
 */
final class SpareConnections {
  /** One for a candidate's vote request, and one for its appender. */
  private static final int MAX_COUNT = 2;

  /** Well below the time after which the other gateway closes an idle connection. */
  private static final long MAX_AGE_NANOS = PeerNetwork.IDLE_TIMEOUT.dividedBy(2).toNanos();

  private record Spare(PeerConnection connection, long addedNanos) {}

  private final Deque<Spare> spares = new ArrayDeque<>();

  /** Keeps {@code connection} and returns true, unless enough recent ones are kept. */
  synchronized boolean offerConnection(PeerConnection connection) {
    if (!spares.isEmpty() && System.nanoTime() - spares.element().addedNanos() > MAX_AGE_NANOS) {
      spares.remove().connection().close();
    }
    if (spares.size() >= MAX_COUNT) {
      return false;
    }
    connection.setTimeout(PeerNetwork.IDLE_TIMEOUT);
    return spares.add(new Spare(connection, System.nanoTime()));
  }

  /** Removes a connection to {@code address}. Closes those that expired or lead elsewhere. */
  synchronized @Nullable PeerConnection takeConnection(InetSocketAddress address) {
    while (!spares.isEmpty()) {
      PeerConnection connection = spares.remove().connection();
      if (!connection.isExpired() && connection.isConnectedTo(address)) {
        return connection;
      }
      connection.close();
    }
    return null;
  }

  synchronized void closeConnections() {
    spares.forEach(spare -> spare.connection().close());
    spares.clear();
  }
}
