package com.vadelma.vault.client;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 keep-alive connection, which carries one request at a time. */
final class Http1Connection extends SimpleChannelInboundHandler<HttpObject> implements Connection {
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final ConnectionPool pool;
  private final Channel channel;
  private @Nullable Exchange exchange;
  private boolean isClosing;
  private boolean isInterimResponse;

  private Http1Connection(ConnectionPool pool, Channel channel) {
    this.pool = pool;
    this.channel = channel;
  }

  static Connection installOn(ConnectionPool pool, Channel channel) {
    var connection = new Http1Connection(pool, channel);
    var decoderConfig =
        new HttpDecoderConfig()
            .setMaxChunkSize(MAX_CHUNK_BYTES)
            .setMaxHeaderSize(RecordLimits.MAX_RESPONSE_HEADER_BYTES);
    channel.pipeline().addLast(new HttpClientCodec(decoderConfig, false, false), connection);
    return connection;
  }

  @Override
  public int getCapacity() {
    return 1;
  }

  @Override
  public boolean isUsable() {
    return !isClosing && channel.isActive();
  }

  @Override
  public void sendRequest(Exchange nextExchange) {
    exchange = nextExchange;
    nextExchange.abortAction = channel::close;
    ApiRequest request = nextExchange.request;
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method()),
            request.path(),
            Unpooled.wrappedBuffer(request.body()));
    HttpHeaders headers = message.headers();
    headers.add(HttpHeaderNames.HOST, pool.gateway.authority);
    headers.add(HttpHeaderNames.AUTHORIZATION, pool.gateway.authorization);
    if (request.body().length > 0 || !request.isReadOnly()) {
      headers.addInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
    }
    request.headers().forEach(headers::set);
    channel.writeAndFlush(message, channel.voidPromise());
  }

  @Override
  public void closeWhenIdle() {
    isClosing = true;
    if (exchange == null) {
      channel.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    Exchange current = exchange;
    if (current == null || message.decoderResult().isFailure()) {
      throw new IllegalStateException("malformed or unsolicited HTTP response");
    }
    if (message instanceof HttpResponse response) {
      receiveHead(current, response);
    }
    if (isInterimResponse) {
      return;
    }
    if (message instanceof HttpContent content) {
      current.receiveContent(content.content());
    }
    if (message instanceof LastHttpContent) {
      exchange = null;
      // Closes the connection if the response came before the request was sent. It is a refusal,
      // and the rest of a large body would delay the next request.
      isClosing |= !channel.isWritable();
      if (isClosing) {
        channel.close();
      }
      pool.releaseSlot(this);
      current.completeAttempt();
    }
  }

  private void receiveHead(Exchange current, HttpResponse response) {
    int status = response.status().code();
    if (status == 101) {
      throw new IllegalStateException("unsupported status 101 (Switching Protocols)");
    }
    isInterimResponse = status < 200;
    if (isInterimResponse) {
      return;
    }
    isClosing |= !HttpUtil.isKeepAlive(response);
    current.receiveHeaders(status, response.headers()::get);
    if (status == 200
        && current.expectsBody()
        && !HttpUtil.isContentLengthSet(response)
        && !HttpUtil.isTransferEncodingChunked(response)) {
      throw new IllegalStateException(ApiResponse.UNFRAMED_MESSAGE);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failExchange("the gateway closed the connection");
  }

  /** Detaches the exchange, so that the rest of a rejected response cannot complete it. */
  private void failExchange(String cause) {
    Exchange current = exchange;
    exchange = null;
    if (current != null) {
      pool.failExchange(current, cause);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    isClosing = true;
    channel.close();
    failExchange(cause.toString());
  }
}
