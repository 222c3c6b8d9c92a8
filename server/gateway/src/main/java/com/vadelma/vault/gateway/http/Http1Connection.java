package com.vadelma.vault.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 connection. Pipelined requests take effect and are answered in order: each starts
 * when the one before is answered, and the socket is not read while any wait.
 */
final class Http1Connection extends ChannelInboundHandlerAdapter
    implements LoopContext.Connection, Responder {
  /** The gateway generates every response header, so none needs validation. */
  private static final HttpHeadersFactory RESPONSE_HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^(?i)https?://[^/?#]*");

  /** HTTP gives such a request an empty body, which would replace the record. */
  private static final Reply MISSING_LENGTH =
      Reply.ofProblem(
          Problem.MALFORMED_REQUEST,
          "A PUT needs Content-Length or a chunked body. Send 'Content-Length: 0' for an empty"
              + " record.");

  private final LoopContext context;
  private final ConnectionQuota quota;
  private final Channel channel;
  private final AcceptedConnection accepted;
  private final Queue<HttpObject> waitingMessages = new ArrayDeque<>(2);
  private @Nullable Exchange exchange;
  private boolean receivingBody;
  private boolean awaitingContinue;
  private boolean http10;
  private boolean keepAlive = true;
  private boolean draining;
  private boolean dispatching;
  private boolean hasUndecodedInput;
  private int idleSeconds;

  private Http1Connection(LoopContext context, Channel channel) {
    this.context = context;
    quota = new ConnectionQuota(context.getBudget());
    this.channel = channel;
    accepted = AcceptedConnection.of(channel);
  }

  static LoopContext.Connection installOn(Channel channel, LoopContext context) {
    var connection = new Http1Connection(context, channel);
    channel
        .pipeline()
        .addLast(
            new Http1RequestDecoder(() -> !connection.waitingMessages.isEmpty()),
            new HttpResponseEncoder(),
            connection);
    return connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    waitingMessages.add((HttpObject) message);
    dispatchMessages();
    if (accepted.isAnonymous() && !waitingMessages.isEmpty()) {
      // Closes a connection whose anonymous requests queue up. They are answered at once, so its
      // client is sending without reading.
      accepted.closeImmediately();
    }
  }

  private void dispatchMessages() {
    if (dispatching) {
      return;
    }
    dispatching = true;
    try {
      while (!waitingMessages.isEmpty() && (receivingBody || (exchange == null && keepAlive))) {
        HttpObject message = waitingMessages.remove();
        try {
          dispatchMessage(message);
        } finally {
          ReferenceCountUtil.release(message);
        }
      }
    } finally {
      dispatching = false;
    }
    channel.config().setAutoRead(waitingMessages.isEmpty() && !hasUndecodedInput);
  }

  private void dispatchMessage(HttpObject message) {
    if (message instanceof HttpRequest request) {
      if (!isWellFormed(request)) {
        refuseMalformedHead();
        return;
      }
      startExchange(request);
    }
    Exchange current = exchange;
    if (message instanceof HttpContent content && current != null) {
      if (content.decoderResult().isFailure()) {
        keepAlive = false;
        current.refuseRequest(Problem.MALFORMED_REQUEST);
      } else {
        current.addContent(content.content());
      }
      if (content instanceof LastHttpContent last) {
        if (!last.trailingHeaders().isEmpty()) {
          current.refuseTrailers();
        }
        receivingBody = false;
        current.finishRequest();
      }
    }
  }

  private static boolean isWellFormed(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return false;
    }
    if (!request.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      return true;
    }
    List<String> codings = request.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
    return codings.size() == 1
        && HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(codings.getFirst());
  }

  private void refuseMalformedHead() {
    keepAlive = false;
    Reply reply = Reply.ofProblem(Problem.MALFORMED_REQUEST);
    sendHead(reply, reply::addHeaders, Unpooled.wrappedBuffer(reply.body()), true)
        .addListener(_ -> channel.close());
  }

  private void startExchange(HttpRequest request) {
    String target = request.uri();
    var head =
        new RequestHead(
            request.method().name(),
            target.startsWith("/") ? target : SCHEME_AND_AUTHORITY.matcher(target).replaceFirst(""),
            HttpUtil.isTransferEncodingChunked(request)
                ? -1
                : HttpUtil.getContentLength(request, 0L),
            request.headers().iteratorCharSequence());
    http10 = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    head.expectsContinue &= !http10;
    head.isProxied |= http10;
    keepAlive = HttpUtil.isKeepAlive(request);
    awaitingContinue = head.expectsContinue && head.contentLength != 0;
    receivingBody = true;
    idleSeconds = 0;
    exchange = new Exchange(context, accepted, quota, this, head);
    boolean lacksLength =
        head.method.equals("PUT")
            && head.contentLength == 0
            && !HttpUtil.isContentLengthSet(request);
    keepAlive &= !lacksLength;
    exchange.startRequest();
    if (lacksLength) {
      exchange.refuseRequest(MISSING_LENGTH);
    }
  }

  /** A connection has one exchange, so the limit of connections bounds these heads. */
  @Override
  public void markUnreserved(int headBytes) {}

  @Override
  public void sendContinue() {
    awaitingContinue = false;
    channel.writeAndFlush(
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
  }

  @Override
  public ChannelFuture sendHead(
      Reply reply,
      Consumer<BiConsumer<AsciiString, CharSequence>> headerSource,
      ByteBuf content,
      boolean last) {
    HttpHeaders headers =
        RESPONSE_HEADERS.newHeaders().add(HttpHeaderNames.DATE, context.getDate());
    headerSource.accept(headers::add);
    boolean streamed = reply.bodyWriter() != null;
    // Closes the connection after these answers, because the client may or may not send the rest of
    // its body.
    boolean bodyInDoubt = awaitingContinue || reply.status() == 408 || reply.status() == 413;
    keepAlive &= !(draining || bodyInDoubt || (streamed && http10));
    if (!keepAlive) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (http10) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    if (streamed && !http10) {
      headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    var status = HttpResponseStatus.valueOf(reply.status());
    if (last) {
      return channel.writeAndFlush(
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, status, content, headers, EmptyHttpHeaders.INSTANCE));
    }
    channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers));
    return sendContent(content, false);
  }

  @Override
  public ChannelFuture sendContent(ByteBuf content, boolean last) {
    return channel.writeAndFlush(
        last ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content));
  }

  @Override
  public void finishExchange() {
    exchange = null;
    if (keepAlive) {
      if (!waitingMessages.isEmpty()) {
        hasUndecodedInput = true;
        context.getLoop().execute(this::resumeDecoding);
      }
      dispatchMessages();
    } else {
      channel.close();
    }
  }

  /** Decodes the input that arrived while requests waited. */
  private void resumeDecoding() {
    if (channel.isActive()) {
      channel.pipeline().context(SslHandler.class).fireChannelRead(Unpooled.EMPTY_BUFFER);
      hasUndecodedInput = false;
      dispatchMessages();
    }
  }

  @Override
  public void cancelExchange(boolean responseComplete) {
    channel.close();
  }

  @Override
  public void checkTimeouts() {
    if (exchange != null) {
      exchange.checkTimeouts();
    } else if (++idleSeconds > LoopContext.IDLE_CONNECTION_SECONDS) {
      channel.close();
    }
  }

  @Override
  public void startDraining() {
    draining = true;
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    keepAlive = false;
    receivingBody = false;
    waitingMessages.forEach(ReferenceCountUtil::release);
    waitingMessages.clear();
    if (exchange != null) {
      exchange.handleClose();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
    HttpServer.logConnectionFailure(cause);
    channel.close();
  }
}
