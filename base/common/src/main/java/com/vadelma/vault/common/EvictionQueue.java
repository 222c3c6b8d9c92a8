package com.vadelma.vault.common;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * Orders connections for eviction: first the oldest of the source that has most. So a flood from
 * one source displaces only itself, and a new connection goes last. A source is an IPv4 address or
 * an IPv6 /64 network. Not thread-safe.
 */
public final class EvictionQueue<T> {
  private static final int IPV6_NETWORK_BYTES = 8;

  private final Map<ByteBuffer, Source> sourcesByNetwork = new HashMap<>();
  private final Map<T, Source> sourcesByConnection = new HashMap<>();

  /** A source leaves this set while its connections change, since they decide its position. */
  private final NavigableSet<Source> sources =
      new TreeSet<>(
          Comparator.comparingInt((Source source) -> -source.sequenceNumbers.size())
              .thenComparingLong(source -> source.sequenceNumbers.firstEntry().getValue()));

  private long nextSequenceNumber;

  private final class Source {
    final ByteBuffer network;
    final SequencedMap<T, Long> sequenceNumbers = new LinkedHashMap<>();

    Source(ByteBuffer network) {
      this.network = network;
    }
  }

  /** {@code connection} must not be in the queue. */
  public void add(T connection, InetAddress address) {
    var network = ByteBuffer.wrap(address.getAddress());
    if (address instanceof Inet6Address) {
      network.limit(IPV6_NETWORK_BYTES);
    }
    Source source = sourcesByNetwork.computeIfAbsent(network, Source::new);
    if (!source.sequenceNumbers.isEmpty()) {
      sources.remove(source);
    }
    source.sequenceNumbers.put(connection, nextSequenceNumber++);
    sources.add(source);
    sourcesByConnection.put(connection, source);
  }

  /** Does nothing if {@code connection} is not in the queue. */
  public void remove(T connection) {
    Source source = sourcesByConnection.remove(connection);
    if (source == null) {
      return;
    }
    sources.remove(source);
    source.sequenceNumbers.remove(connection);
    if (source.sequenceNumbers.isEmpty()) {
      sourcesByNetwork.remove(source.network);
    } else {
      sources.add(source);
    }
  }

  public T removeFirst() {
    T connection = sources.first().sequenceNumbers.firstEntry().getKey();
    remove(connection);
    return connection;
  }

  public int size() {
    return sourcesByConnection.size();
  }
}
