package com.vadelma.vault.common;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Adds an {@link SslHandler} in front of itself, and closes the connection at the first read or
 * write after the peer's certificate is revoked. The trust manager alone would miss open
 * connections and resumed sessions.
 */
final class RevocationHandler extends ChannelDuplexHandler {
  private final SslHandler tls;
  private final RevocationStore revocations;
  private @Nullable NodeCertificate peer;

  RevocationHandler(SslHandler tls, RevocationStore revocations) {
    this.tls = tls;
    this.revocations = revocations;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addBefore(context.name(), null, tls);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      peer = NodeCertificate.fromSession(tls.engine().getSession());
    }
    if (!closeIfRevoked(context)) {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closeIfRevoked(context)) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (closeIfRevoked(context)) {
      ReferenceCountUtil.release(message);
      promise.setFailure(new SSLPeerUnverifiedException("the peer's certificate is revoked"));
    } else {
      context.write(message, promise);
    }
  }

  private boolean closeIfRevoked(ChannelHandlerContext context) {
    boolean isRevoked = peer != null && revocations.getList().isRevoked(peer);
    if (isRevoked) {
      // Closes the socket directly, which discards the pending writes that the SslHandler would
      // flush.
      ChannelHandlerContext tlsContext = context.pipeline().context(tls);
      if (tlsContext != null) {
        tlsContext.close();
      }
    }
    return isRevoked;
  }
}
