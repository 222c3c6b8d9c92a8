package com.vadelma.vault.protocol;

import com.vadelma.vault.common.RevocationList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * The frame that carries a revocation list, in either direction. It has no reply. The receiver
 * applies it before the next frame, and a node sends its own list before its next reply. Clients
 * before release 0.4.0 ignore it, as the reply to an unknown request.
 *
 * <pre>
 * body: length (4) | X.509 CRL in DER
 * </pre>
 */
public final class RevocationFrame {
  /** Outside the range of the types in {@link RequestCodec} and {@link ReplyCodec}. */
  private static final int TYPE = 0x80;

  private RevocationFrame() {}

  /** Tests the type of a {@code frame} whose request id has been read. */
  public static boolean isRevocationFrame(ByteBuf frame) {
    return frame.getUnsignedByte(frame.readerIndex()) == TYPE;
  }

  /** Returns the unverified list in a {@code frame} whose request id has been read. */
  public static byte[] decode(ByteBuf frame) {
    byte[] der = WireFormat.readBytes(frame.skipBytes(1));
    WireFormat.checkFullyRead(frame);
    return der;
  }

  /** Returns a whole frame, which the caller must release. */
  public static ByteBuf encode(ByteBufAllocator allocator, RevocationList list) {
    byte[] der = list.getEncoded();
    ByteBuf frame = allocator.buffer(WireFormat.HEADER_BYTES + Integer.BYTES + der.length);
    WireFormat.startFrame(frame, 0);
    return WireFormat.finishFrame(frame.writeByte(TYPE).writeInt(der.length).writeBytes(der));
  }
}
