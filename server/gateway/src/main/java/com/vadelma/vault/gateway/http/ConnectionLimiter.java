package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.DescriptorBudget;
import com.vadelma.vault.common.EvictionQueue;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The handler of a listening socket that bounds its connections. At a limit, a new connection
 * displaces an {@linkplain AcceptedConnection anonymous} one. Connections beyond the limit of
 * authenticated ones count as anonymous, so no client can lock out an administrator. Thread-safe.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  /** Four times what a connection holds while its largest possible request head is incomplete. */
  private static final int HEAP_BYTES_PER_ANONYMOUS_CLIENT = 256 << 10;

  /** Accepting pauses at this many evicted connections that their busy loops have yet to close. */
  private static final int MAX_CLOSING_CONNECTIONS = 32;

  private final LongSupplier maxConnections;
  private final LongSupplier maxAnonymousConnections;
  private final LongSupplier maxAuthenticatedConnections;
  private final Map<Channel, InetAddress> connections = new HashMap<>();
  private final EvictionQueue<Channel> anonymousConnections = new EvictionQueue<>();
  private final Set<Channel> closingConnections = new HashSet<>();

  ConnectionLimiter(
      LongSupplier maxConnections,
      LongSupplier maxAnonymousConnections,
      LongSupplier maxAuthenticatedConnections) {
    this.maxConnections = maxConnections;
    this.maxAnonymousConnections = maxAnonymousConnections;
    this.maxAuthenticatedConnections = maxAuthenticatedConnections;
  }

  public static ConnectionLimiter forClients() {
    long maxAnonymousCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ANONYMOUS_CLIENT;
    return new ConnectionLimiter(
        DescriptorBudget::getMaxClientConnections,
        () -> maxAnonymousCount,
        () -> maxAnonymousCount);
  }

  /** Limits only handshakes, since the membership bounds the connections of other gateways. */
  public static ConnectionLimiter forPeers() {
    return new ConnectionLimiter(
        () -> Long.MAX_VALUE, DescriptorBudget::getMaxPeerHandshakes, () -> Long.MAX_VALUE);
  }

  @Override
  public synchronized void channelRead(ChannelHandlerContext listener, Object message) {
    var channel = (Channel) message;
    if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
      // The client has already reset the connection.
      channel.unsafe().closeForcibly();
      return;
    }
    AcceptedConnection.attachTo(channel, this);
    connections.put(channel, remote.getAddress());
    anonymousConnections.add(channel, remote.getAddress());
    listener.fireChannelRead(channel);
    channel.closeFuture().addListener(_ -> removeConnection(channel, listener.channel()));
    while (anonymousConnections.size() > 0
        && (anonymousConnections.size() > maxAnonymousConnections.getAsLong()
            || connections.size() > maxConnections.getAsLong())) {
      evictConnection(anonymousConnections.removeFirst());
    }
    if (closingConnections.size() >= MAX_CLOSING_CONNECTIONS) {
      listener.channel().config().setAutoRead(false);
    }
  }

  private void evictConnection(Channel channel) {
    connections.remove(channel);
    closingConnections.add(channel);
    channel.eventLoop().execute(AcceptedConnection.of(channel)::closeImmediately);
  }

  private synchronized void removeConnection(Channel channel, Channel listener) {
    connections.remove(channel);
    anonymousConnections.remove(channel);
    if (closingConnections.remove(channel) && closingConnections.isEmpty()) {
      listener.config().setAutoRead(true);
    }
  }

  synchronized void setEvictable(Channel channel, boolean evictable) {
    InetAddress address = connections.get(channel);
    anonymousConnections.remove(channel);
    if (address != null && (evictable || exceedsAuthenticatedLimit())) {
      anonymousConnections.add(channel, address);
    }
  }

  private boolean exceedsAuthenticatedLimit() {
    long maxCount = maxConnections.getAsLong();
    return connections.size() - anonymousConnections.size()
        > Math.min(maxAuthenticatedConnections.getAsLong(), maxCount - maxCount / 16);
  }

  public synchronized int getConnectionCount() {
    return connections.size();
  }
}
