package com.vadelma.vault.protocol;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import io.netty.channel.EventLoopGroup;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Reaches {@code vadelma provider} nodes over mutual TLS, with one pipelined connection per node
 * and {@link TrafficClass}. Callbacks run on an event loop and must not block.
 *
 * <p>If the transport is created with one event loop, that loop owns its sockets. A request from
 * that loop is then sent and answered without a change of thread, and its callback never runs
 * before the call has returned.
 */
public final class NettyStorageTransport implements StorageTransport, AutoCloseable {
  private final StorageEventLoops eventLoops;
  private final NodeTls tls;
  private final Map<Endpoint, NodeClient> clients = new ConcurrentHashMap<>();

  private record Endpoint(
      int provider, String name, String host, int port, TrafficClass trafficClass) {}

  /** Creates a transport whose traffic classes share {@code eventLoops}. */
  public NettyStorageTransport(EventLoopGroup eventLoops, NodeTls tls) {
    this(new StorageEventLoops(eventLoops, eventLoops), tls);
  }

  /**
   * Creates a transport that connects on first use. The caller shuts {@code eventLoops} down, after
   * {@link #close}.
   */
  public NettyStorageTransport(StorageEventLoops eventLoops, NodeTls tls) {
    this.eventLoops = eventLoops;
    this.tls = tls;
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    getClient(node, TrafficClass.of(request)).send(request, null, timeoutNanos, callback);
  }

  @Override
  public void sendPut(
      StorageMember node, BufferPut put, long timeoutNanos, Consumer<Response> callback) {
    getClient(node, TrafficClass.of(put.stream()))
        .send(put.createEmptyPut(), put.items().retainedSlice(), timeoutNanos, callback);
  }

  /** Probes {@code node} on both connections, so that later requests need no handshake. */
  public void openConnections(StorageMember node, long timeoutNanos) {
    for (TrafficClass trafficClass : TrafficClass.values()) {
      getClient(node, trafficClass).send(new Request.Probe(), null, timeoutNanos, _ -> {});
    }
  }

  /** Closes the connections. Outstanding requests are answered as unreachable. */
  @Override
  public void close() {
    clients.values().forEach(NodeClient::close);
  }

  private NodeClient getClient(StorageMember node, TrafficClass trafficClass) {
    var endpoint =
        new Endpoint(node.provider(), node.name(), node.host(), node.port(), trafficClass);
    return clients.computeIfAbsent(endpoint, this::createClient);
  }

  private NodeClient createClient(Endpoint endpoint) {
    var identity = NodeIdentity.ofProviderNode(endpoint.provider(), endpoint.name());
    return new NodeClient(
        eventLoops.selectLoop(endpoint.trafficClass()),
        endpoint.trafficClass(),
        tls,
        identity,
        endpoint.host(),
        endpoint.port());
  }
}
