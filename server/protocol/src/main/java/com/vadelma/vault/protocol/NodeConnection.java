package com.vadelma.vault.protocol;

import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.common.RevocationStore;
import com.vadelma.vault.network.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.security.cert.CRLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a node and its outstanding requests. Only its event loop may call it.
 *
 * <pre>
 * connecting --TLS handshake, {@link ReleaseHandshake}--&gt; ready
 * connecting, ready --error, close, invalid reply or silence--&gt; failed (final)
 * </pre>
 */
final class NodeConnection {

  static final int MAX_OUTSTANDING_REQUESTS = 4096;

  /** Above this many bytes that the socket has not taken, requests fail at once. */
  static final int MAX_UNSENT_BYTES = 16 << 20;

  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  // The time without a reply after which the connection is closed. A machine that lost power or its
  // link sends no reset, and TCP retries for minutes.
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final EventLoop eventLoop;
  private final TrafficClass trafficClass;
  private final Channel channel;
  private final RevocationStore revocations;
  private final Map<Long, Call> calls = new LinkedHashMap<>();

  // Starts at a random value, so that two providers cannot match their requests by id.
  private long nextRequestId = RANDOM.nextLong();
  private RevocationList sentList = RevocationList.EMPTY;
  private long unsentBytes;

  /** The state in the latest reply; null until the connection is ready. */
  private Response.@Nullable NodeState nodeState;

  private boolean isAwaitingReply;
  private long awaitingSinceNanos;
  private Response.@Nullable Unreachable failure;
  private long failedAtNanos;

  private static final class Call {
    final Request request;
    final int frameBytes;
    private final Consumer<Response> callback;
    private final Future<?> timeout;

    /** The bytes of a {@link BufferPut}, until the channel takes them over. */
    private @Nullable ByteBuf items;

    Call(
        Request request,
        @Nullable ByteBuf items,
        int frameBytes,
        Consumer<Response> callback,
        Future<?> timeout) {
      this.request = request;
      this.items = items;
      this.frameBytes = frameBytes;
      this.callback = callback;
      this.timeout = timeout;
    }

    @Nullable ByteBuf takeItems() {
      ByteBuf result = items;
      items = null;
      return result;
    }

    void complete(Response response) {
      timeout.cancel(false);
      ReferenceCountUtil.release(takeItems());
      callback.accept(response);
    }
  }

  NodeConnection(
      EventLoop eventLoop,
      TrafficClass trafficClass,
      NodeTls tls,
      SslContext context,
      String host,
      int port) {
    revocations = tls.getRevocations();
    this.eventLoop = eventLoop;
    this.trafficClass = trafficClass;
    ChannelFuture connect =
        EventLoops.createBootstrap(eventLoop, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(tls.createHandler(context, channel));
                    WireFormat.addFraming(channel);
                    channel.pipeline().addLast(new ReplyHandler());
                  }
                })
            .connect(host, port);
    channel = connect.channel();
    connect.addListener(this::failOnError);
  }

  boolean hasFailedBefore(long ageNanos) {
    return failure != null && System.nanoTime() - failedAtNanos > ageNanos;
  }

  /**
   * Returns null and takes over {@code items} if the request is accepted, and otherwise the
   * failure. Runs no callback before it returns.
   */
  Response.@Nullable Unreachable trySend(
      Request request, @Nullable ByteBuf items, long timeoutNanos, Consumer<Response> callback) {
    int frameBytes =
        RequestCodec.estimateFrameBytes(request) + (items == null ? 0 : items.readableBytes());
    if (failure != null) {
      return failure;
    }
    if (frameBytes > WireFormat.MAX_FRAME_BYTES) {
      return new Response.Unreachable("a request of " + frameBytes + " bytes is too big");
    }
    if (calls.size() >= MAX_OUTSTANDING_REQUESTS || unsentBytes >= MAX_UNSENT_BYTES) {
      eventLoop.execute(this::failIfSilent);
      return new Response.Unreachable("the send queue is full");
    }
    long requestId = nextRequestId++;
    Future<?> timeout =
        eventLoop.schedule(() -> expireCall(requestId), timeoutNanos, TimeUnit.NANOSECONDS);
    var call = new Call(request, items, frameBytes, callback, timeout);
    calls.put(requestId, call);
    unsentBytes += frameBytes;
    if (nodeState != null) {
      writeRequest(requestId, call);
    }
    return null;
  }

  /** Closes the connection and answers every outstanding request as unreachable. */
  void failConnection(String reason) {
    if (failure != null) {
      return;
    }
    var unreachable = new Response.Unreachable(reason);
    failure = unreachable;
    failedAtNanos = System.nanoTime();
    List<Call> failedCalls = List.copyOf(calls.values());
    calls.clear();
    if (channel.isRegistered()) {
      channel.close();
    }
    failedCalls.forEach(call -> call.complete(unreachable));
  }

  /** Sends the revocation list if this connection has not carried it yet. */
  private void writeNewRevocations() {
    RevocationList list = revocations.getList();
    if (!list.equals(sentList)) {
      sentList = list;
      channel.write(RevocationFrame.encode(channel.alloc(), list)).addListener(this::failOnError);
    }
  }

  private void writeRequest(long requestId, Call call) {
    String incompatibility = findIncompatibility(call.request);
    if (incompatibility != null) {
      unsentBytes -= call.frameBytes;
      calls.remove(requestId);
      var rejection = new Response.Rejected(Objects.requireNonNull(nodeState), incompatibility);
      eventLoop.execute(() -> call.complete(rejection));
      return;
    }
    writeNewRevocations();
    startAwaitingReply();
    ByteBuf items = call.takeItems();
    ByteBuf frame =
        items == null
            ? RequestCodec.encode(channel.alloc(), requestId, call.request)
            : RequestCodec.encodePut(channel.alloc(), requestId, (Request.Put) call.request, items);
    channel
        .writeAndFlush(frame)
        .addListener(
            write -> {
              unsentBytes -= call.frameBytes;
              failOnError(write);
            });
  }

  /** Returns why the node's release cannot serve {@code request}, or null if it can. */
  private @Nullable String findIncompatibility(Request request) {
    String release = Objects.requireNonNull(nodeState).release();
    // The checks before a conversion probe such nodes, and read their documents.
    return Release.VERSIONS_BEFORE_0_5.contains(release)
            && !(request instanceof Request.Probe
                || request instanceof Request.Get
                || request instanceof Request.ListExtents)
        ? "the node runs release %s, which cannot store the data of release %s; upgrade the node"
            .formatted(release, Release.VERSION)
        : null;
  }

  private void startAwaitingReply() {
    if (!isAwaitingReply) {
      isAwaitingReply = true;
      awaitingSinceNanos = System.nanoTime();
    }
  }

  private void finishHandshake(long requestId, ByteBuf frame) {
    if (requestId != ReleaseHandshake.getRequestId(trafficClass)) {
      throw new CorruptedFrameException("the first reply does not answer the release handshake");
    }
    nodeState = ReleaseHandshake.decodeReply(frame);
    isAwaitingReply = false;
    for (long id : List.copyOf(calls.keySet())) {
      Call call = calls.get(id);
      if (call != null) {
        writeRequest(id, call);
      }
    }
  }

  private void expireCall(long requestId) {
    Call call = calls.remove(requestId);
    if (call != null) {
      if (nodeState == null) {
        unsentBytes -= call.frameBytes;
      }
      call.complete(new Response.Unreachable("timeout"));
      failIfSilent();
    }
  }

  private void failIfSilent() {
    if (isAwaitingReply && System.nanoTime() - awaitingSinceNanos > MAX_SILENCE_NANOS) {
      failConnection("the node stopped replying");
    }
  }

  private void failOnError(Future<?> operation) {
    if (!operation.isSuccess()) {
      // A write can fail inside trySend, which runs no callback.
      eventLoop.execute(() -> failConnection(String.valueOf(operation.cause())));
    }
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws CRLException {
      long requestId = WireFormat.readRequestId(frame);
      if (nodeState == null) {
        finishHandshake(requestId, frame);
        return;
      }
      Call call = calls.get(requestId);
      if (call == null && RevocationFrame.isRevocationFrame(frame)) {
        revocations.offerList(RevocationFrame.decode(frame));
        return;
      }
      Response.Reply reply =
          call == null ? null : ReplyCodec.decode(frame, call.request, nodeState.release());
      calls.remove(requestId);
      isAwaitingReply = !calls.isEmpty();
      awaitingSinceNanos = System.nanoTime();
      if (call != null && reply != null) {
        nodeState = reply.state();
        call.complete(reply);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake) {
        if (handshake.isSuccess()) {
          startAwaitingReply();
          context
              .writeAndFlush(ReleaseHandshake.encodeRequest(context.alloc(), trafficClass))
              .addListener(NodeConnection.this::failOnError);
        } else {
          failConnection("TLS handshake failed: " + handshake.cause());
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failConnection("the node closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failConnection(cause.toString());
    }
  }
}
