package com.vadelma.vault.protocol;

import com.vadelma.vault.common.Release;
import com.vadelma.vault.protocol.Response.NodeState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * The first exchange on a connection, in which the node reports its release.
 *
 * <p>The request is a probe with a reserved request id, because a node of release 0.1.0 closes the
 * connection on an unknown frame. The reply is {@link Response.Done}, to which every later release
 * appends its version as a string.
 */
public final class ReleaseHandshake {
  /** "VDLHELLO". Other request ids count up from a random 64-bit value. */
  public static final long REQUEST_ID = 0x56444C48454C4C4FL;

  private ReleaseHandshake() {}

  static ByteBuf encodeRequest(ByteBufAllocator allocator) {
    return RequestCodec.encode(allocator, REQUEST_ID, new Request.Probe());
  }

  /** Returns a whole frame, which the caller must release. */
  public static ByteBuf encodeReply(ByteBufAllocator allocator, NodeState state) {
    ByteBuf frame = ReplyCodec.encode(allocator, REQUEST_ID, new Response.Done(state));
    WireFormat.writeString(frame, Release.VERSION);
    return WireFormat.finishFrame(frame);
  }

  /** Returns the state and release in a {@code frame} whose request id has been read. */
  static NodeState decodeReply(ByteBuf frame) {
    ByteBuf done = frame.readSlice(ReplyCodec.DONE_BYTES);
    String release = frame.isReadable() ? WireFormat.readString(frame) : Release.FIRST_VERSION;
    WireFormat.checkFullyRead(frame);
    return ReplyCodec.decode(done, new Request.Probe(), release).state();
  }
}
