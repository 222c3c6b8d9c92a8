package com.vadelma.vault.gateway;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.gateway.http.AcceptedConnection;
import com.vadelma.vault.gateway.http.ConnectionLimiter;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.network.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Consumer;

/** Opens the listening sockets of a gateway or worker. */
final class Ports {
  private static final int ACCEPT_BACKLOG = 16_384;

  private Ports() {}

  /** Throws a ConfigException that names the setting {@code key} if the port is unavailable. */
  static Channel bindPort(
      EventLoopGroup loops,
      String host,
      String key,
      int port,
      ConnectionLimiter limiter,
      Consumer<Channel> acceptor) {
    ChannelFuture bound =
        EventLoops.createServerBootstrap(loops, acceptor)
            .handler(limiter)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new ConfigException(
          "cannot listen on %s:%d (%s); free the port, or change %s"
              .formatted(host, port, bound.cause().getMessage(), key),
          bound.cause());
    }
    return bound.channel();
  }

  /** Passes another member's connection to {@code router}, which must have its event loop. */
  static void acceptPeer(Channel channel, Router router) {
    router.acceptPeer(channel);
    channel
        .pipeline()
        .get(SslHandler.class)
        .handshakeFuture()
        .addListener(result -> AcceptedConnection.of(channel).setAnonymous(!result.isSuccess()));
  }
}
