package com.vadelma.vault.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/**
 * A connection that a {@link ConnectionLimiter} counts. Confined to its event loop.
 *
 * <pre>
 * anonymous -> authenticated   a request has a valid token, or a peer has shown its certificate
 * authenticated -> anonymous   a request has none, and no request with one is unanswered
 * </pre>
 */
public final class AcceptedConnection {
  private static final AttributeKey<AcceptedConnection> KEY =
      AttributeKey.valueOf(AcceptedConnection.class, "connection");

  private final Channel channel;
  private final ConnectionLimiter limiter;
  private final String peerAddress;
  private boolean anonymous = true;
  private int authenticatedRequestCount;

  private AcceptedConnection(Channel channel, ConnectionLimiter limiter) {
    this.channel = channel;
    this.limiter = limiter;
    peerAddress =
        channel.remoteAddress() instanceof InetSocketAddress peer
            ? NetUtil.toAddressString(peer.getAddress())
            : "";
  }

  static void attachTo(Channel channel, ConnectionLimiter limiter) {
    channel.attr(KEY).set(new AcceptedConnection(channel, limiter));
  }

  public static AcceptedConnection of(Channel channel) {
    return channel.attr(KEY).get();
  }

  String getPeerAddress() {
    return peerAddress;
  }

  boolean isAnonymous() {
    return anonymous;
  }

  public void setAnonymous(boolean value) {
    if (anonymous != value) {
      anonymous = value;
      limiter.setEvictable(channel, value);
    }
  }

  void startRequest(boolean anonymousRequest) {
    authenticatedRequestCount += anonymousRequest ? 0 : 1;
    setAnonymous(authenticatedRequestCount == 0);
  }

  void finishRequest(boolean anonymousRequest) {
    authenticatedRequestCount -= anonymousRequest ? 0 : 1;
  }

  /** Closes the socket past the TLS handler, which would wait for a client that does not read. */
  void closeImmediately() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    (first == null ? channel : first).close();
  }
}
