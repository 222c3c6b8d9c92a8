package com.vadelma.vault.protocol;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import io.netty.channel.EventLoopGroup;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Reaches {@code vadelma provider} nodes over mutual TLS, with one pipelined connection per node.
 * Callbacks run on an event loop and must not block.
 */
public final class NettyStorageTransport implements StorageTransport, AutoCloseable {
  private final EventLoopGroup eventLoops;
  private final NodeTls tls;
  private final Map<Endpoint, NodeClient> clients = new ConcurrentHashMap<>();

  private record Endpoint(int provider, String name, String host, int port) {}

  /**
   * Creates a transport that connects on first use.
   *
   * @param eventLoops from {@code EventLoops.createGroup}; each node is assigned the next loop. The
   *     caller shuts the group down, after {@link #close}.
   */
  public NettyStorageTransport(EventLoopGroup eventLoops, NodeTls tls) {
    this.eventLoops = eventLoops;
    this.tls = tls;
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    var endpoint = new Endpoint(node.provider(), node.name(), node.host(), node.port());
    clients.computeIfAbsent(endpoint, this::createClient).send(request, timeoutNanos, callback);
  }

  /** Closes the connections. Outstanding requests are answered as unreachable. */
  @Override
  public void close() {
    clients.values().forEach(NodeClient::close);
  }

  private NodeClient createClient(Endpoint endpoint) {
    var identity = NodeIdentity.ofProviderNode(endpoint.provider(), endpoint.name());
    return new NodeClient(eventLoops.next(), tls, identity, endpoint.host(), endpoint.port());
  }
}
