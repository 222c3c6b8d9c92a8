package com.vadelma.vault.protocol;

import com.vadelma.vault.common.Release;
import com.vadelma.vault.protocol.Response.NodeState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * The first exchange on a connection, in which the client names the {@link TrafficClass} and the
 * node reports its release.
 *
 * <p>The request is a probe with a reserved request id, because a node of release 0.1.0 closes the
 * connection on an unknown frame. The reply is {@link Response.Done}, to which every later release
 * appends its version as a string. Release 0.1.0 rejects the probe of another provider node, but
 * serves its reads.
 */
public final class ReleaseHandshake {
  /** "VDLHELLO", and one more for bulk. Other request ids count up from a random 64-bit value. */
  private static final long INTERACTIVE_REQUEST_ID = 0x56444C48454C4C4FL;

  private ReleaseHandshake() {}

  /** Returns the class that {@code requestId} names, or null if it is not that of a handshake. */
  public static @Nullable TrafficClass findTrafficClass(long requestId) {
    if (requestId == getRequestId(TrafficClass.BULK)) {
      return TrafficClass.BULK;
    }
    return requestId == INTERACTIVE_REQUEST_ID ? TrafficClass.INTERACTIVE : null;
  }

  static long getRequestId(TrafficClass trafficClass) {
    return INTERACTIVE_REQUEST_ID + (trafficClass == TrafficClass.BULK ? 1 : 0);
  }

  static ByteBuf encodeRequest(ByteBufAllocator allocator, TrafficClass trafficClass) {
    return RequestCodec.encode(allocator, getRequestId(trafficClass), new Request.Probe());
  }

  /** Returns a whole frame, which the caller must release. */
  public static ByteBuf encodeReply(
      ByteBufAllocator allocator, TrafficClass trafficClass, NodeState state) {
    ByteBuf frame =
        ReplyCodec.encode(allocator, getRequestId(trafficClass), new Response.Done(state));
    WireFormat.writeString(frame, Release.VERSION);
    return WireFormat.finishFrame(frame);
  }

  /** Returns the state and release in a {@code frame} whose request id has been read. */
  static NodeState decodeReply(ByteBuf frame) {
    if (frame.getUnsignedByte(frame.readerIndex()) == ReplyCodec.REJECTED) {
      return ReplyCodec.decode(frame, new Request.Probe(), Release.FIRST_VERSION).state();
    }
    ByteBuf done = frame.readSlice(ReplyCodec.DONE_BYTES);
    String release = frame.isReadable() ? WireFormat.readString(frame) : Release.FIRST_VERSION;
    WireFormat.checkFullyRead(frame);
    return ReplyCodec.decode(done, new Request.Probe(), release).state();
  }
}
