package com.vadelma.vault.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Limits a head's fields as well as its bytes, since each tiny field costs several objects. */
final class Http1RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_FIELD_COUNT = 128;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final BooleanSupplier isPaused;
  private int fieldCount;

  /** While {@code isPaused}, input stays undecoded, which takes far less memory. */
  Http1RequestDecoder(BooleanSupplier isPaused) {
    super(
        new HttpDecoderConfig()
            .setMaxHeaderSize(HttpServer.MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES));
    this.isPaused = isPaused;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    if (!isPaused.getAsBoolean()) {
      super.decode(context, input, messages);
    }
  }

  /** The superclass reads on after input that gave no message, even without auto-read. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (!isPaused.getAsBoolean()) {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    fieldCount = 0;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fieldCount > MAX_FIELD_COUNT) {
      throw new TooLongHttpHeaderException("more than " + MAX_FIELD_COUNT + " fields");
    }
    return super.splitHeaderName(line, start, length);
  }
}
