package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.SslContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Mutual TLS between gateways. Only current members may connect. Thread-safe. */
public final class PeerTls {
  private final NodeTls tls;
  private final SslContext serverContext;
  private final Map<String, SslContext> clientContexts = new ConcurrentHashMap<>();

  public PeerTls(NodeTls tls, Supplier<Membership> membership) {
    this.tls = tls;
    serverContext =
        tls.createServerContext(
            peer -> peer.isGateway() && membership.get().hasGatewayOrWorker(peer.name()));
  }

  ChannelHandler createServerHandler(Channel channel) {
    return tls.createHandler(serverContext, channel);
  }

  ChannelHandler createClientHandler(Channel channel, String gateway) {
    SslContext context =
        clientContexts.computeIfAbsent(
            gateway, name -> tls.createClientContext(NodeIdentity.ofGateway(name)));
    return tls.createHandler(context, channel);
  }
}
