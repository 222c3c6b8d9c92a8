package com.vadelma.vault.gateway.http;

import com.vadelma.vault.network.CoalescedTask;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import java.nio.channels.ClosedChannelException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An HTTP/2 connection. It works on frames, without a channel per stream, and flushes the responses
 * of one event loop task together.
 */
final class Http2Session extends Http2EventAdapter implements LoopContext.Connection {
  private static final int CONNECTION_WINDOW_BYTES = 8 << 20;

  /** For all connections of one event loop. Each stream holds a head of up to 16 KiB. */
  private static final int MAX_ANONYMOUS_STREAMS = 512;

  /** Linux's largest default buffers for sending and receiving, together. */
  private static final int MAX_SOCKET_BUFFER_BYTES = 10 << 20;

  private final LoopContext context;
  private final AcceptedConnection accepted;
  private final ConnectionQuota quota;
  private final Http2ConnectionHandler handler;
  private final ChannelHandlerContext handlerContext;
  private final Map<Integer, StreamResponder> streams = new HashMap<>();
  private final CoalescedTask flushTask;
  private int idleSeconds;

  /**
   * The bytes that the slowest permitted client has yet to read. A stream closes once they are in
   * the socket buffers, but closing the connection would discard them.
   */
  private int unreadBytes;

  @SuppressWarnings("this-escape") // Frames arrive only after the constructor has returned.
  Http2Session(Channel channel, LoopContext context) throws Http2Exception {
    this.context = context;
    accepted = AcceptedConnection.of(channel);
    flushTask = new CoalescedTask(context.getLoop(), channel::flush);
    quota = new ConnectionQuota(context.getBudget());
    handler = Http2HandlerBuilder.buildHandler(this);
    handler.connection().addListener(this);
    channel.pipeline().addLast(handler, new FailureHandler());
    handlerContext = channel.pipeline().context(handler);
    handler
        .decoder()
        .flowController()
        .incrementWindowSize(handler.connection().connectionStream(), CONNECTION_WINDOW_BYTES);
    flushTask.requestRun();
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext unused,
      int streamId,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean endOfStream)
      throws Http2Exception {
    onHeadersRead(unused, streamId, headers, padding, endOfStream);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext unused,
      int streamId,
      Http2Headers headers,
      int padding,
      boolean endOfStream)
      throws Http2Exception {
    if (!handlerContext.channel().isActive()) {
      return;
    }
    StreamResponder stream = streams.get(streamId);
    if (stream == null) {
      if (headers.method() == null || headers.path() == null) {
        throw Http2Exception.streamError(
            streamId, Http2Error.PROTOCOL_ERROR, ":method or :path is missing");
      }
      long contentLength = endOfStream ? 0 : headers.getLong(HttpHeaderNames.CONTENT_LENGTH, -1);
      var head =
          new RequestHead(
              headers.method().toString(),
              headers.path().toString(),
              contentLength,
              headers.iterator());
      head.isHttp2 = true;
      stream = new StreamResponder(streamId, head);
      streams.put(streamId, stream);
      idleSeconds = 0;
      if (stream.exchange.isAnonymous()) {
        context.getAnonymousStreams().add(stream);
      }
      stream.exchange.startRequest();
    } else if (!headers.isEmpty()) {
      stream.exchange.refuseTrailers();
    }
    if (endOfStream) {
      stream.exchange.finishRequest();
    }
    limitAnonymousStreams();
    context.getUnreservedStreams().cancelExcessStreams();
  }

  private void limitAnonymousStreams() {
    SequencedSet<StreamResponder> anonymousStreams = context.getAnonymousStreams();
    if (anonymousStreams.size() > MAX_ANONYMOUS_STREAMS) {
      anonymousStreams.removeFirst().evictStream();
    }
  }

  /** Returns all bytes to the flow-control window, since the memory budget already bounds them. */
  @Override
  public int onDataRead(
      ChannelHandlerContext unused, int streamId, ByteBuf data, int padding, boolean endOfStream) {
    StreamResponder stream = streams.get(streamId);
    if (stream != null) {
      stream.exchange.addContent(data);
      if (endOfStream) {
        stream.exchange.finishRequest();
      }
    }
    return data.readableBytes() + padding;
  }

  @Override
  public void onStreamClosed(Http2Stream closed) {
    StreamResponder stream = streams.remove(closed.id());
    if (stream != null) {
      if (stream.exchange.isAnonymous()) {
        context.getAnonymousStreams().remove(stream);
      }
      context.getUnreservedStreams().removeStream(stream);
      stream.exchange.handleClose();
    }
  }

  @Override
  public void checkTimeouts() {
    unreadBytes = Math.max(0, unreadBytes - Exchange.MIN_BYTES_PER_SECOND);
    if (!streams.isEmpty()) {
      List.copyOf(streams.values()).forEach(stream -> stream.exchange.checkTimeouts());
    } else if (unreadBytes == 0 && ++idleSeconds > LoopContext.IDLE_CONNECTION_SECONDS) {
      handlerContext.channel().close();
    }
  }

  /** Sends GOAWAY with the highest stream id, so that requests in transit are still served. */
  @Override
  public void startDraining() {
    handler.goAway(
        handlerContext,
        Integer.MAX_VALUE,
        Http2Error.NO_ERROR.code(),
        Unpooled.EMPTY_BUFFER,
        handlerContext.newPromise());
    flushTask.requestRun();
  }

  final class StreamResponder implements Responder {
    private final int streamId;
    private final Exchange exchange;
    private final Http2Stream stream;

    StreamResponder(int streamId, RequestHead head) {
      this.streamId = streamId;
      stream = handler.connection().stream(streamId);
      exchange = new Exchange(context, accepted, quota, this, head);
    }

    private boolean isClosed() {
      return stream.state() == Http2Stream.State.CLOSED || stream.isResetSent();
    }

    /** Ends this stream: with its response if the client takes it, and otherwise by force. */
    private void evictStream() {
      handlerContext.channel().flush();
      if (!accepted.isAnonymous()) {
        cancelExchange(false);
      } else if (!isClosed()) {
        accepted.closeImmediately();
      }
    }

    @Override
    public void markUnreserved(int headBytes) {
      if (!exchange.isAnonymous() && !isClosed()) {
        context.getUnreservedStreams().addStream(this, headBytes);
      }
    }

    @Override
    public void sendContinue() {
      writeHeaders(createHeaders(HttpResponseStatus.CONTINUE.code()), false);
    }

    @Override
    public ChannelFuture sendHead(
        Reply reply,
        Consumer<BiConsumer<AsciiString, CharSequence>> headerSource,
        ByteBuf content,
        boolean last) {
      Http2Headers headers =
          createHeaders(reply.status()).add(HttpHeaderNames.DATE, context.getDate());
      headerSource.accept(headers::add);
      ChannelFuture written = writeHeaders(headers, last && !content.isReadable());
      return content.isReadable() ? sendContent(content, last) : written;
    }

    private static Http2Headers createHeaders(int status) {
      return new DefaultHttp2Headers(false).status(HttpResponseStatus.valueOf(status).codeAsText());
    }

    private ChannelFuture writeHeaders(Http2Headers headers, boolean last) {
      if (isClosed()) {
        return handlerContext.newFailedFuture(new ClosedChannelException());
      }
      flushTask.requestRun();
      return handler
          .encoder()
          .writeHeaders(handlerContext, streamId, headers, 0, last, handlerContext.newPromise());
    }

    @Override
    public ChannelFuture sendContent(ByteBuf content, boolean last) {
      if (isClosed()) {
        content.release();
        return handlerContext.newFailedFuture(new ClosedChannelException());
      }
      unreadBytes = Math.min(unreadBytes + content.readableBytes(), MAX_SOCKET_BUFFER_BYTES);
      flushTask.requestRun();
      return handler
          .encoder()
          .writeData(handlerContext, streamId, content, 0, last, handlerContext.newPromise());
    }

    @Override
    public void finishExchange() {}

    @Override
    public void cancelExchange(boolean responseComplete) {
      if (isClosed()) {
        return;
      }
      if (handlerContext.channel().isWritable()) {
        Http2Error error = responseComplete ? Http2Error.NO_ERROR : Http2Error.CANCEL;
        handler.resetStream(handlerContext, streamId, error.code(), handlerContext.newPromise());
        flushTask.requestRun();
      } else {
        // Closes the connection, because a client that does not read its socket would not see a
        // reset.
        handlerContext.close();
      }
    }
  }

  private static final class FailureHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      HttpServer.logConnectionFailure(cause);
      context.close();
    }
  }
}
