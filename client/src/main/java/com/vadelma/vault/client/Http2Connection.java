package com.vadelma.vault.client;

import com.vadelma.vault.network.CoalescedTask;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.util.Locale;

/** An HTTP/2 connection. Requests sent in one turn of the event loop share one flush. */
final class Http2Connection extends Http2EventAdapter implements Connection {
  private static final int MAX_STREAMS = 256;
  private static final int WINDOW_BYTES = 16 << 20;
  private static final int LAST_STREAM_ID = Integer.MAX_VALUE - 2;

  private final ConnectionPool pool;
  private final Channel channel;
  private final Http2ConnectionHandler handler;
  private final ChannelHandlerContext context;
  private final IntObjectHashMap<Exchange> exchanges = new IntObjectHashMap<>();
  private int capacity;
  private boolean isClosing;
  private final CoalescedTask flushTask;

  private Http2Connection(ConnectionPool pool, Channel channel) {
    this.pool = pool;
    this.channel = channel;
    flushTask = new CoalescedTask(channel.eventLoop(), channel::flush);
    handler =
        new Http2ConnectionHandlerBuilder()
            .server(false)
            .initialSettings(
                Http2Settings.defaultSettings()
                    .pushEnabled(false)
                    .initialWindowSize(WINDOW_BYTES)
                    .maxHeaderListSize(RecordLimits.MAX_RESPONSE_HEADER_BYTES))
            .gracefulShutdownTimeoutMillis(0)
            .frameListener(this)
            .build();
    handler.connection().addListener(this);
    channel.pipeline().addLast(handler, new CloseOnError());
    context = channel.pipeline().context(handler);
  }

  /** Starts HTTP/2. The connection joins {@code pool} when the gateway's settings arrive. */
  static void installOn(ConnectionPool pool, Channel channel) {
    new Http2Connection(pool, channel).flushTask.requestRun();
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext unused, Http2Settings settings)
      throws Http2Exception {
    if (capacity == 0) {
      var connection = handler.connection();
      connection
          .local()
          .flowController()
          .incrementWindowSize(connection.connectionStream(), WINDOW_BYTES);
      capacity = Math.max(1, Math.min(connection.local().maxActiveStreams(), MAX_STREAMS));
      pool.addConnection(channel, this);
    }
  }

  @Override
  public int getCapacity() {
    return capacity;
  }

  @Override
  public boolean isUsable() {
    return !isClosing && channel.isActive();
  }

  @Override
  public void sendRequest(Exchange exchange) {
    int streamId = handler.connection().local().incrementAndGetNextStreamId();
    isClosing |= streamId >= LAST_STREAM_ID;
    exchanges.put(streamId, exchange);
    exchange.abortAction =
        () -> {
          cancelStream(streamId);
          // Also stops using the connection, which may itself be dead.
          closeWhenIdle();
        };
    ApiRequest request = exchange.request;
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method(request.method())
            .scheme("https")
            .authority(pool.gateway.authority)
            .path(new AsciiString(request.path()))
            .add(HttpHeaderNames.AUTHORIZATION, pool.gateway.authorization);
    request.headers().forEach((name, value) -> headers.set(name.toLowerCase(Locale.ROOT), value));
    boolean hasBody = request.body().length > 0;
    if (hasBody) {
      headers.addInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
    }
    handler.encoder().writeHeaders(context, streamId, headers, 0, !hasBody, context.newPromise());
    if (hasBody) {
      ByteBuf body = Unpooled.wrappedBuffer(request.body());
      handler.encoder().writeData(context, streamId, body, 0, true, context.newPromise());
    }
    flushTask.requestRun();
  }

  @Override
  public void closeWhenIdle() {
    isClosing = true;
    if (exchanges.isEmpty()) {
      channel.eventLoop().execute(channel::close);
    }
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext unused, int streamId, Http2Headers headers, int padding, boolean end) {
    Exchange exchange = exchanges.get(streamId);
    if (exchange != null && headers.status() != null) {
      int status = AsciiString.of(headers.status()).parseInt();
      if (status >= 200) {
        exchange.receiveHeaders(status, headers::get);
      }
    }
    if (exchange != null && end) {
      completeExchange(streamId, exchange);
    }
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext unused,
      int streamId,
      Http2Headers headers,
      int streamDependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean end) {
    onHeadersRead(unused, streamId, headers, padding, end);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext unused, int streamId, ByteBuf data, int padding, boolean end) {
    Exchange exchange = exchanges.get(streamId);
    if (exchange != null) {
      exchange.receiveContent(data);
      if (end) {
        completeExchange(streamId, exchange);
      }
    }
    return data.readableBytes() + padding;
  }

  /**
   * Completes the exchange, and cancels an unfinished upload, since an early response is a refusal.
   */
  private void completeExchange(int streamId, Exchange exchange) {
    exchange.completeAttempt();
    Http2Stream stream = handler.connection().stream(streamId);
    if (stream != null && handler.encoder().flowController().hasFlowControlled(stream)) {
      channel.eventLoop().execute(() -> cancelStream(streamId));
    }
  }

  private void cancelStream(int streamId) {
    handler.resetStream(context, streamId, Http2Error.CANCEL.code(), context.newPromise());
    flushTask.requestRun();
  }

  @Override
  public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
    closeWhenIdle();
  }

  @Override
  public void onStreamClosed(Http2Stream stream) {
    Exchange exchange = exchanges.remove(stream.id());
    if (exchange == null) {
      return;
    }
    if (isClosing) {
      closeWhenIdle();
    }
    // Deferred, because the codec is iterating over its streams when the connection closes.
    channel
        .eventLoop()
        .execute(
            () -> {
              pool.failExchange(exchange, "the stream was closed before the response");
              pool.releaseSlot(this);
            });
  }

  private static final class CloseOnError extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
