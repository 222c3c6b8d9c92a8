package com.vadelma.vault.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * A {@link Request.Put} whose bytes are in a reference-counted buffer. Both have one wire format.
 *
 * <p>A method that takes one borrows {@code items}: it retains or copies the bytes before it
 * returns, and changes no index. The caller releases its own reference at any later time, and never
 * modifies the bytes again. So one buffer can go to several nodes, and can be sent again.
 *
 * @param items its readable bytes are the items of {@code labels}, concatenated, all of one size
 */
public record BufferPut(
    long owner, Label extent, List<Label> labels, ByteBuf items, Request.Put.Stream stream) {
  /** Returns a view of {@code put} that needs no release. */
  public static BufferPut wrapPut(Request.Put put) {
    return new BufferPut(
        put.owner(),
        put.extent(),
        put.labels(),
        Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(put.shares())),
        put.stream());
  }

  public Request.Put copyToHeap() {
    return new Request.Put(owner, extent, labels, ByteBufUtil.getBytes(items), stream);
  }

  /** Returns the fields of this put other than its bytes. */
  Request.Put createEmptyPut() {
    return new Request.Put(owner, extent, labels, new byte[0], stream);
  }
}
