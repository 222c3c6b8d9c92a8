package com.vadelma.vault.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;

/** Sets the limits of an HTTP/2 connection. Netty's public builder lacks one of them. */
final class Http2HandlerBuilder
    extends AbstractHttp2ConnectionHandlerBuilder<Http2ConnectionHandler, Http2HandlerBuilder> {
  private static final int MAX_STREAMS = 4096;
  private static final int STREAM_WINDOW_BYTES = 1 << 20;

  /** Each side may cancel all streams twice in this time before it counts as a reset flood. */
  private static final int RESET_WINDOW_SECONDS = 10;

  /** Bounds the acknowledgements that wait for a client that does not read. */
  private static final int MAX_QUEUED_CONTROL_FRAMES = 64;

  private Http2HandlerBuilder() {}

  static Http2ConnectionHandler buildHandler(Http2FrameListener listener) {
    return new Http2HandlerBuilder()
        .server(true)
        .frameListener(listener)
        .initialSettings(
            new Http2Settings()
                .maxConcurrentStreams(MAX_STREAMS)
                .initialWindowSize(STREAM_WINDOW_BYTES)
                .maxHeaderListSize(HttpServer.MAX_HEADER_BYTES))
        .gracefulShutdownTimeoutMillis(0)
        .decoderEnforceMaxRstFramesPerWindow(2 * MAX_STREAMS, RESET_WINDOW_SECONDS)
        .encoderEnforceMaxRstFramesPerWindow(2 * MAX_STREAMS, RESET_WINDOW_SECONDS)
        .encoderEnforceMaxQueuedControlFrames(MAX_QUEUED_CONTROL_FRAMES)
        .build();
  }

  @Override
  protected Http2ConnectionHandler build(
      Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
    return new Http2ConnectionHandler(decoder, encoder, settings) {
      // Replaces Netty's 431, which has no body. Netty resets the stream afterwards.
      @Override
      protected void handleServerHeaderDecodeSizeError(
          ChannelHandlerContext context, Http2Stream stream) {
        Reply reply = Reply.ofProblem(Problem.MALFORMED_REQUEST);
        Http2Headers headers = new DefaultHttp2Headers().status(Integer.toString(reply.status()));
        reply.addHeaders(headers::add);
        encoder().writeHeaders(context, stream.id(), headers, 0, false, context.newPromise());
        encoder()
            .writeData(
                context,
                stream.id(),
                Unpooled.wrappedBuffer(reply.body()),
                0,
                true,
                context.newPromise());
        flush(context);
      }
    };
  }
}
