package com.vadelma.vault.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.util.AsciiString;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The HTTP version's side of an {@link Exchange}. Confined to the connection's event loop. */
interface Responder {
  void sendContinue();

  /** The exchange may stay open without a reservation for its head of {@code headBytes}. */
  void markUnreserved(int headBytes);

  /** Sends the head, and {@code content} behind it. */
  ChannelFuture sendHead(
      Reply reply,
      Consumer<BiConsumer<AsciiString, CharSequence>> headers,
      ByteBuf content,
      boolean last);

  ChannelFuture sendContent(ByteBuf content, boolean last);

  /** The response is sent and the request is read. */
  void finishExchange();

  /** Closes the stream or the connection, with an error unless {@code responseComplete}. */
  void cancelExchange(boolean responseComplete);
}
