package com.vadelma.vault.provider;

import com.vadelma.vault.common.NodeCertificate;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.common.RevocationStore;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.ReleaseHandshake;
import com.vadelma.vault.protocol.ReplyCodec;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.RequestCodec;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.Reply;
import com.vadelma.vault.protocol.RevocationFrame;
import com.vadelma.vault.protocol.StorageEventLoops;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.protocol.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.security.cert.CRLException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Serves one connection: a gateway may do everything, and a node of this provider may only read.
 */
final class ConnectionHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);

  /** Stopping the reads is not enough, since one read can hold many gets with large replies. */
  private static final int MAX_UNSENT_REPLY_BYTES = 32 << 20;

  private final StorageService service;
  private final @Nullable RequestLog requestLog;
  private final RevocationStore revocations;
  private final StartupGate gate;
  private final StorageEventLoops eventLoops;

  /** The requests that wait for the gate. Reading stops meanwhile, which bounds the queue. */
  private final Queue<Runnable> delayedRequests = new ArrayDeque<>();

  private @Nullable NodeCertificate peerCertificate;

  /** The last of this node's lists that the peer is known to have seen. */
  private RevocationList peerList = RevocationList.EMPTY;

  ConnectionHandler(
      StorageService service,
      @Nullable RequestLog requestLog,
      RevocationStore revocations,
      StartupGate gate,
      StorageEventLoops eventLoops) {
    this.service = service;
    this.requestLog = requestLog;
    this.revocations = revocations;
    this.gate = gate;
    this.eventLoops = eventLoops;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws SSLPeerUnverifiedException, CRLException {
    boolean isFirstFrame = peerCertificate == null;
    if (peerCertificate == null) {
      peerCertificate =
          NodeCertificate.fromSession(
              context.pipeline().get(SslHandler.class).engine().getSession());
    }
    NodeCertificate peer = peerCertificate;
    long requestId = WireFormat.readRequestId(frame);
    if (RevocationFrame.isRevocationFrame(frame)) {
      byte[] der = RevocationFrame.decode(frame);
      revocations.offerList(der);
      RevocationList list = revocations.getList();
      if (Arrays.equals(der, list.getEncoded())) {
        peerList = list;
      }
      return;
    }
    TrafficClass trafficClass = ReleaseHandshake.findTrafficClass(requestId);
    if (isFirstFrame
        && trafficClass != null
        && RequestCodec.decode(frame.duplicate()) instanceof Request.Probe) {
      answerHandshake(context.channel(), trafficClass);
      return;
    }
    gate.recordRequest(peer.identity());
    if (gate.isOpen() && delayedRequests.isEmpty()) {
      serveFrame(context, peer, requestId, frame);
    } else {
      frame.retain();
      delayedRequests.add(() -> serveDelayedFrame(context, peer, requestId, frame));
      context.channel().config().setAutoRead(false);
      gate.executeWhenOpen(
          context.executor(),
          () -> {
            context.channel().config().setAutoRead(true);
            delayedRequests.remove().run();
          });
    }
  }

  /** Moves {@code channel} to the loop of its class. The peer sends nothing until the reply. */
  private void answerHandshake(Channel channel, TrafficClass trafficClass) {
    ChannelFutureListener onRegistered =
        registration -> {
          if (registration.isSuccess()) {
            channel.writeAndFlush(
                ReleaseHandshake.encodeReply(channel.alloc(), trafficClass, service.getState()));
          }
        };
    channel
        .deregister()
        .addListener(
            _ -> eventLoops.selectLoop(trafficClass).register(channel).addListener(onRegistered));
  }

  private void serveDelayedFrame(
      ChannelHandlerContext context, NodeCertificate certificate, long requestId, ByteBuf frame) {
    try {
      serveFrame(context, certificate, requestId, frame);
    } catch (RuntimeException e) {
      exceptionCaught(context, e);
    } finally {
      frame.release();
    }
  }

  private void serveFrame(
      ChannelHandlerContext context, NodeCertificate certificate, long requestId, ByteBuf frame) {
    if (revocations.getList().isRevoked(certificate)) {
      context.close();
    } else if (RequestCodec.isPut(frame)) {
      servePut(context, certificate.identity(), requestId, RequestCodec.decodePut(frame));
    } else {
      Request request;
      try {
        request = RequestCodec.decode(frame);
      } catch (IllegalArgumentException e) {
        sendReply(context, requestId, service.createReply("invalid request: " + e.getMessage()));
        return;
      }
      serveRequest(context, certificate.identity(), requestId, request);
    }
  }

  private void servePut(
      ChannelHandlerContext context, NodeIdentity peer, long requestId, BufferPut put) {
    logRequest(context, peer, requestId, put::copyToHeap);
    service.handlePut(put, reply -> sendReply(context, requestId, reply));
  }

  private void logRequest(
      ChannelHandlerContext context, NodeIdentity peer, long requestId, Supplier<Request> request) {
    if (requestLog != null) {
      String address = String.valueOf(context.channel().remoteAddress());
      requestLog.appendRequest(peer.name(), address, requestId, request.get());
    }
  }

  private void serveRequest(
      ChannelHandlerContext context, NodeIdentity peer, long requestId, Request request) {
    logRequest(context, peer, requestId, () -> request);
    if (request instanceof Request.Delete delete && !gate.allowsDelete(delete)) {
      sendReply(
          context,
          requestId,
          service.createReply("a delete needs contact with two gateways since the node's start"));
    } else if (request instanceof Request.GetSlots
        && context.channel().bytesBeforeWritable() > MAX_UNSENT_REPLY_BYTES) {
      sendReply(context, requestId, service.createReply("too many replies are unsent"));
    } else {
      service.handleRequest(request, reply -> sendReply(context, requestId, reply));
    }
  }

  /** Stops reading from a peer that does not read its replies. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .log(
            "Closing the connection from {}: {}",
            context.channel().remoteAddress(),
            cause.toString());
    context.close();
  }

  private void sendReply(ChannelHandlerContext context, long requestId, Reply reply) {
    // Encodes on the event loop, so that the buffer comes from that thread's own pool.
    if (context.executor().inEventLoop()) {
      // A gateway that was recovered from an old copy learns of revocations only in this way.
      RevocationList list = revocations.getList();
      if (!list.equals(peerList)) {
        peerList = list;
        context.write(RevocationFrame.encode(context.alloc(), list));
      }
      context.writeAndFlush(ReplyCodec.encode(context.alloc(), requestId, reply));
    } else {
      ByteBuf slots = reply instanceof Response.Slots found ? found.slots().retain() : null;
      context
          .executor()
          .execute(
              () -> {
                sendReply(context, requestId, reply);
                ReferenceCountUtil.release(slots);
              });
    }
  }
}
