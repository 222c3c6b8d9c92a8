package com.vadelma.vault.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Release;
import com.vadelma.vault.protocol.Response.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodecTest {
  private static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false, true);
  private static final Response.NodeState STATE = new Response.NodeState(-5, true);

  private final Random random = new Random(3);

  @Test
  void randomMessagesRoundTrip() {
    for (int count = 0; count < 50; count++) {
      for (Map.Entry<Request, Reply> exchange : createExchanges()) {
        Request request = exchange.getKey();
        long id = random.nextLong();
        ByteBuf frame = RequestCodec.encode(ALLOCATOR, id, request);
        assertThat(frame.readableBytes())
            .isLessThanOrEqualTo(RequestCodec.estimateFrameBytes(request));
        assertThat(RequestCodec.decode(skipHeader(frame, id)))
            .usingRecursiveComparison()
            .isEqualTo(request);
        assertThat(decodeReply(encodeBody(exchange.getValue()), request))
            .usingRecursiveComparison()
            .isEqualTo(exchange.getValue());
      }
    }
  }

  @Test
  void truncatedOrExtendedRepliesAreRefused() {
    for (Map.Entry<Request, Reply> exchange : createExchanges()) {
      ByteBuf body = encodeBody(exchange.getValue());
      for (int length = 0; length < body.readableBytes(); length++) {
        ByteBuf truncated = body.slice(body.readerIndex(), length);
        assertThatThrownBy(() -> decodeReply(truncated, exchange.getKey()))
            .isInstanceOfAny(CorruptedFrameException.class, IndexOutOfBoundsException.class);
      }
      assertThatThrownBy(() -> decodeReply(body.writeByte(0), exchange.getKey()))
          .hasMessageContaining("follow the message");
    }
  }

  @Test
  void hugeCountIsRefusedBeforeAllocation() {
    ByteBuf body = encodeBody(new Response.Labels(STATE, List.of()));
    body.setInt(body.writerIndex() - Integer.BYTES, Integer.MAX_VALUE);
    assertThatThrownBy(() -> decodeReply(body, new Request.ListLabels(createLabel())))
        .hasMessageContaining("exceeds");
  }

  @Test
  void replyOfAnotherTypeOrShareCountIsRefused() {
    var get = new Request.Get(List.of(createLabel()));
    assertThatThrownBy(() -> decodeReply(encodeBody(new Response.Done(STATE)), get))
        .hasMessageContaining("does not answer Get");
    assertThatThrownBy(() -> decodeReply(encodeBody(new Response.Shares(STATE, List.of())), get))
        .hasMessageContaining("0 shares for 1 labels");
  }

  @Test
  void shareAboveTheLimitIsRefused() {
    var reply = new Response.Shares(STATE, List.of(new byte[WireFormat.MAX_SHARE_BYTES + 1]));
    assertThatThrownBy(
            () -> decodeReply(encodeBody(reply), new Request.Get(List.of(createLabel()))))
        .hasMessageContaining("the limit is");
  }

  @Test
  void mutatedRepliesAreRefusedOrStillAnswerTheRequest() {
    for (int count = 0; count < 500; count++) {
      for (Map.Entry<Request, Reply> exchange : createExchanges()) {
        ByteBuf body = encodeBody(exchange.getValue());
        body.setByte(random.nextInt(body.readerIndex(), body.writerIndex()), random.nextInt());
        try {
          Reply reply = decodeReply(body, exchange.getKey());
          assertThat(reply)
              .isInstanceOfAny(exchange.getValue().getClass(), Response.Rejected.class);
        } catch (CorruptedFrameException | IndexOutOfBoundsException e) {
          assertThat(e.getMessage()).isNotEmpty();
        }
      }
    }
  }

  /** A node answers this exception with a rejection, and keeps the connection. */
  @ParameterizedTest
  @ValueSource(ints = {7, 8, 10})
  void repairOfAnEarlierReleaseIsRejected(int type) {
    assertThatThrownBy(() -> RequestCodec.decode(ALLOCATOR.buffer().writeByte(type).writeLong(1)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void getOfARepairIsRejected() {
    ByteBuf frame = RequestCodec.encode(ALLOCATOR, 1, new Request.Get(List.of()));
    frame.setByte(frame.writerIndex() - 1, 2);

    assertThatThrownBy(() -> RequestCodec.decode(skipHeader(frame, 1)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void putOfTheFirstReleaseIsData() {
    var put = new Request.Put(1, createLabel(), List.of(), new byte[0], Request.Put.Stream.LOG);
    ByteBuf frame = RequestCodec.encode(ALLOCATOR, 1, put);
    // Release 0.1.0 ends a put with an empty list of peers.
    frame.setInt(frame.writerIndex() - Integer.BYTES, 0);

    assertThat(((Request.Put) RequestCodec.decode(skipHeader(frame, 1))).stream())
        .isEqualTo(Request.Put.Stream.DATA);
  }

  @Test
  void handshakeReportsTheRelease() {
    long id = ReleaseHandshake.getRequestId(TrafficClass.BULK);
    ByteBuf current =
        skipHeader(ReleaseHandshake.encodeReply(ALLOCATOR, TrafficClass.BULK, STATE), id);
    ByteBuf first = skipHeader(ReplyCodec.encode(ALLOCATOR, id, new Response.Done(STATE)), id);

    assertThat(ReleaseHandshake.decodeReply(current).release()).isEqualTo(Release.VERSION);
    assertThat(ReleaseHandshake.decodeReply(first).release()).isEqualTo("0.1.0");
  }

  @Test
  void firstReleaseRejectsThePeersHandshake() {
    ByteBuf reply = encodeBody(new Response.Rejected(STATE, "a peer may only read"));

    assertThat(ReleaseHandshake.decodeReply(reply).release()).isEqualTo("0.1.0");
  }

  @Test
  void otherVersionIsRefused() {
    ByteBuf frame = RequestCodec.encode(ALLOCATOR, 1, new Request.Probe()).setByte(4, 2);
    assertThatThrownBy(() -> skipHeader(frame, 1)).hasMessageContaining("protocol version 2");
  }

  @Test
  void reasonCannotInjectLogLines() {
    ByteBuf body = encodeBody(new Response.Rejected(STATE, "a\nb\u2028c\u202ed"));
    assertThat(decodeReply(body, new Request.Probe()))
        .isEqualTo(new Response.Rejected(STATE, "a?b?c?d"));
  }

  private List<Map.Entry<Request, Reply>> createExchanges() {
    List<Label> labels = Stream.generate(this::createLabel).limit(random.nextInt(9)).toList();
    byte[] bytes = new byte[1 + random.nextInt(100)];
    random.nextBytes(bytes);
    byte[][] shares = new byte[labels.size()][];
    Arrays.setAll(shares, _ -> random.nextBoolean() ? bytes : null);
    long owner = random.nextLong();
    Label extent = createLabel();
    Request.Put.Stream[] streams = Request.Put.Stream.values();
    var done = new Response.Done(STATE);
    var summary = new Response.ExtentSummary(extent, random.nextInt(), random.nextLong());
    return List.of(
        Map.entry(
            new Request.Put(owner, extent, labels, bytes, streams[random.nextInt(streams.length)]),
            done),
        Map.entry(new Request.Get(labels), new Response.Shares(STATE, Arrays.asList(shares))),
        Map.entry(new Request.Probe(), done),
        Map.entry(new Request.ListErasureTokens(), new Response.Labels(STATE, labels)),
        Map.entry(new Request.Delete(labels), new Response.Rejected(STATE, "full")),
        Map.entry(new Request.ListExtents(owner), new Response.Extents(STATE, List.of(summary))),
        Map.entry(new Request.ListLabels(extent), new Response.Labels(STATE, labels)));
  }

  private Label createLabel() {
    return new Label(random.nextLong(), random.nextLong());
  }

  private static Reply decodeReply(ByteBuf body, Request request) {
    return ReplyCodec.decode(body, request, "");
  }

  private static ByteBuf encodeBody(Reply reply) {
    return skipHeader(ReplyCodec.encode(ALLOCATOR, 1, reply), 1);
  }

  private static ByteBuf skipHeader(ByteBuf frame, long expectedId) {
    assertThat(frame.readInt()).isEqualTo(frame.readableBytes());
    assertThat(WireFormat.readRequestId(frame)).isEqualTo(expectedId);
    return frame;
  }
}
