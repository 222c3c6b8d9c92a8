package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** Writes HTTP/2 frames that client libraries do not send. They are buffered until a flush. */
final class Http2Socket implements AutoCloseable {
  private static final short INITIAL_WINDOW_SIZE_SETTING = 4;

  private final SSLSocket socket;
  private final DataOutputStream output;
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();

  /** With {@code windowBytes} of 0, the gateway cannot send the body of any response. */
  Http2Socket(SSLSocket socket, int windowBytes) throws IOException {
    this.socket = socket;
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 20));
    output.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    writeFrame(
        Http2FrameTypes.SETTINGS,
        0,
        0,
        ByteBuffer.allocate(6).putShort(INITIAL_WINDOW_SIZE_SETTING).putInt(windowBytes).array());
    writeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, new byte[0]);
  }

  static Http2Headers createRequest(String method, String path) {
    return new DefaultHttp2Headers(false)
        .method(method)
        .scheme("https")
        .authority("test")
        .path(path);
  }

  void writeHeaders(int streamId, Http2Headers headers, boolean last) throws IOException {
    ByteBuf block = Unpooled.buffer();
    try {
      encoder.encodeHeaders(streamId, headers, block);
    } catch (Http2Exception e) {
      throw new IOException(e);
    }
    int flags = Http2Flags.END_HEADERS | (last ? Http2Flags.END_STREAM : 0);
    writeFrame(Http2FrameTypes.HEADERS, flags, streamId, ByteBufUtil.getBytes(block));
  }

  void writeData(int streamId, byte[] data, boolean last) throws IOException {
    writeFrame(Http2FrameTypes.DATA, last ? Http2Flags.END_STREAM : 0, streamId, data);
  }

  void enlargeConnectionWindow(int byteCount) throws IOException {
    writeFrame(
        Http2FrameTypes.WINDOW_UPDATE, 0, 0, ByteBuffer.allocate(4).putInt(byteCount).array());
  }

  private void writeFrame(byte type, int flags, int streamId, byte[] payload) throws IOException {
    output.writeInt(payload.length << Byte.SIZE | type);
    output.writeByte(flags);
    output.writeInt(streamId);
    output.write(payload);
  }

  void flush() throws IOException {
    output.flush();
  }

  /** Returns the body of the next response that ends, or "reset" or "goaway". */
  String readOutcome() throws IOException {
    flush();
    var input = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = input.readInt();
      boolean last = (input.readByte() & Http2Flags.END_STREAM) != 0;
      input.skipNBytes(Integer.BYTES);
      byte[] payload = input.readNBytes(lengthAndType >>> Byte.SIZE);
      byte type = (byte) lengthAndType;
      if (type == Http2FrameTypes.RST_STREAM || type == Http2FrameTypes.GO_AWAY) {
        return type == Http2FrameTypes.RST_STREAM ? "reset" : "goaway";
      }
      if (last && type == Http2FrameTypes.DATA) {
        return new String(payload, US_ASCII);
      }
      if (last && type == Http2FrameTypes.HEADERS) {
        return "";
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
