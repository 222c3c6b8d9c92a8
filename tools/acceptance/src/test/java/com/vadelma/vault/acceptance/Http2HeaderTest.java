package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.URI;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends header blocks that no HTTP/2 client library would send, without a token. */
@ExtendWith(SharedCluster.class)
class Http2HeaderTest {
  private static final int STREAM_ID = 1;
  private static final int READ_TIMEOUT_MILLIS = 30_000;
  private static final String STREAM_ERROR = "RST_STREAM PROTOCOL_ERROR";

  private final TestCluster cluster;

  Http2HeaderTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  static Stream<Arguments> listInvalidHeaderBlocks() throws Http2Exception {
    return Stream.of(
        // As a format string, this name would expand to 2 GB, which is more than the heap.
        Arguments.argumentSet(
            "format width in a name", encodeRequest(":%2000000000%", "x"), STREAM_ERROR),
        Arguments.argumentSet(
            "format specifier in a name", encodeRequest(":%s", "x"), STREAM_ERROR),
        Arguments.argumentSet("space in a name", encodeRequest("a %s b", "x"), STREAM_ERROR),
        Arguments.argumentSet(
            "format width in the length",
            encodeRequest("content-length", "%2000000000%"),
            STREAM_ERROR),
        Arguments.argumentSet(
            "value over the limit", encodeRequest("x-large", "a".repeat(17_000)), "HEADERS 400"),
        Arguments.argumentSet(
            "index outside the table", HexFormat.of().parseHex("ff7f"), "GOAWAY COMPRESSION_ERROR"),
        Arguments.argumentSet(
            "name length of 1 GiB",
            HexFormat.of().parseHex("007f81ffffff03"),
            "GOAWAY COMPRESSION_ERROR"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidHeaderBlocks")
  void invalidHeaderGetsAnErrorAndTheGatewayKeepsServing(byte[] headerBlock, String expectedError)
      throws IOException, Http2Exception {
    OptionalLong pid = cluster.nodes.findPid("g0");

    assertThat(sendHeaderBlock(headerBlock)).isEqualTo(expectedError);

    assertThat(sendHeaderBlock(encodeRequest("accept", "*/*"))).isEqualTo("HEADERS 200");
    assertThat(cluster.nodes.findPid("g0")).isPresent().isEqualTo(pid);
  }

  /** Returns the HPACK block of {@code GET /livez} with one more header, which is not validated. */
  private static byte[] encodeRequest(String name, String value) throws Http2Exception {
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method("GET")
            .scheme("https")
            .path("/livez")
            .add(name, value);
    ByteBuf block = Unpooled.buffer();
    try (var encoder = new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.NEVER_SENSITIVE, true)) {
      encoder.encodeHeaders(STREAM_ID, headers, block);
    }
    return ByteBufUtil.getBytes(block);
  }

  /** Returns the type and the status or error code of the first frame that answers the block. */
  private String sendHeaderBlock(byte[] headerBlock) throws IOException, Http2Exception {
    ByteBuf frames = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    Http2CodecUtil.writeFrameHeader(frames, 0, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
    Http2CodecUtil.writeFrameHeader(
        frames,
        headerBlock.length,
        Http2FrameTypes.HEADERS,
        new Http2Flags().endOfHeaders(true).endOfStream(true),
        STREAM_ID);
    frames.writeBytes(headerBlock);
    try (SSLSocket socket = openSocket()) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
      return readAnswer(new DataInputStream(socket.getInputStream()));
    }
  }

  private static String readAnswer(DataInputStream input) throws IOException, Http2Exception {
    while (true) {
      ByteBuf header = readBytes(input, Http2CodecUtil.FRAME_HEADER_LENGTH);
      ByteBuf payload = readBytes(input, header.readUnsignedMedium());
      switch (header.readByte()) {
        case Http2FrameTypes.HEADERS -> {
          return "HEADERS "
              + new DefaultHttp2HeadersDecoder().decodeHeaders(STREAM_ID, payload).status();
        }
        case Http2FrameTypes.RST_STREAM -> {
          return "RST_STREAM " + Http2Error.valueOf(payload.getUnsignedInt(0));
        }
        case Http2FrameTypes.GO_AWAY -> {
          return "GOAWAY " + Http2Error.valueOf(payload.getUnsignedInt(Integer.BYTES));
        }
        default -> {}
      }
    }
  }

  private static ByteBuf readBytes(DataInputStream input, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    return Unpooled.wrappedBuffer(bytes);
  }

  private SSLSocket openSocket() throws IOException {
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(cluster.getCaFile().toFile())
                .build();
    URI url = URI.create(cluster.getUrl(0, ""));
    var socket =
        (SSLSocket) tls.context().getSocketFactory().createSocket(url.getHost(), url.getPort());
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    return socket;
  }
}
