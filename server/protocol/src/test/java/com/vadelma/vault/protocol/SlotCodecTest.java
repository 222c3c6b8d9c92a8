package com.vadelma.vault.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The frames of masked gets and of puts from buffers. */
class SlotCodecTest {
  private static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false, true);
  private static final Response.NodeState STATE = new Response.NodeState(-5, true);
  private static final Request.GetSlots GET =
      createGet(new long[] {1, 2, 1, -2, -1, 0}, new short[] {1, (short) 0x8001, 4}, 2);
  private static final Response.Slots REPLY =
      new Response.Slots(
          STATE, BitSet.valueOf(new long[] {4}), new byte[] {1, 2, 3, 4, 5, 6, 0, 0});

  @Test
  void getAndReplyRoundTrip() {
    ByteBuf frame = RequestCodec.encode(ALLOCATOR, 1, GET);

    assertThat(frame.readableBytes()).isLessThanOrEqualTo(RequestCodec.estimateFrameBytes(GET));
    assertThat(RequestCodec.decode(skipHeader(frame))).usingRecursiveComparison().isEqualTo(GET);
    assertThat(ReplyCodec.decode(encodeBody(REPLY), GET, "")).isEqualTo(REPLY);
  }

  @Test
  void replyOfAnotherLengthOrWithAnUnknownItemIsRefused() {
    var unknownItem = new BitSet();
    unknownItem.set(GET.getItemCount());
    for (Response.Slots reply :
        List.of(
            new Response.Slots(STATE, new BitSet(), new byte[7]),
            new Response.Slots(STATE, new BitSet(), new byte[9]),
            new Response.Slots(STATE, unknownItem, new byte[8]))) {
      assertThatThrownBy(() -> ReplyCodec.decode(encodeBody(reply), GET, ""))
          .isInstanceOfAny(CorruptedFrameException.class, IndexOutOfBoundsException.class);
    }
  }

  @Test
  void getBeyondALimitIsRefused() {
    assertRefusal(new long[] {1, 2}, new short[] {0}, 1, "mask of item 0 is zero");
    assertRefusal(new long[] {1, 2, 1, 2}, new short[] {1, 1}, 1, "item 1 is not above");
    assertRefusal(new long[] {-1, 0, 1, 0}, new short[] {1, 1}, 1, "item 1 is not above");
    assertRefusal(new long[] {1}, new short[] {1}, 1, "1 label words and 1 masks");
    assertRefusal(new long[] {1, 2}, new short[] {1}, 0, "slotBytes is 0");
    assertRefusal(new long[] {1, 2}, new short[] {-1}, Integer.MAX_VALUE, "the limits are");
    assertThat(createFullGet(512, 1024).countSelectedBytes()).isEqualTo(8 << 20);
    assertThatIllegalArgumentException().isThrownBy(() -> createFullGet(513, 1024));
    assertThatIllegalArgumentException().isThrownBy(() -> createFullGet(16_385, 1));
  }

  @Test
  void hugeItemCountIsRefusedBeforeAllocation() {
    ByteBuf frame = RequestCodec.encode(ALLOCATOR, 1, createFullGet(0, 1));
    frame.setInt(frame.writerIndex() - Integer.BYTES, Integer.MAX_VALUE);

    assertThatThrownBy(() -> RequestCodec.decode(skipHeader(frame)))
        .hasMessageContaining("exceeds");
  }

  @Test
  void bufferPutHasTheFrameOfAPutAndSharesItsBytes() {
    ByteBuf items = Unpooled.wrappedBuffer(new byte[] {9, 1, 2, 3, 4}).skipBytes(1);
    var put =
        new BufferPut(7, new Label(1, 2), List.of(new Label(3, 4)), items, Request.Put.Stream.PADS);

    ByteBuf frame =
        RequestCodec.encodePut(ALLOCATOR, 1, put.createEmptyPut(), items.retainedSlice());

    assertThat(frame).isEqualTo(RequestCodec.encode(ALLOCATOR, 1, put.copyToHeap()));
    assertThat(RequestCodec.decodePut(skipHeader(frame))).isEqualTo(put);
    assertThat(items.refCnt()).isEqualTo(2);
    frame.release();
    assertThat(items.refCnt()).isOne();
  }

  private static void assertRefusal(long[] words, short[] masks, int slotBytes, String reason) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createGet(words, masks, slotBytes))
        .withMessageContaining(reason);
  }

  private static Request.GetSlots createFullGet(int itemCount, int slotBytes) {
    short[] masks = new short[itemCount];
    Arrays.fill(masks, (short) -1);
    return createGet(LongStream.range(0, 2L * itemCount).toArray(), masks, slotBytes);
  }

  private static Request.GetSlots createGet(long[] labelWords, short[] masks, int slotBytes) {
    return new Request.GetSlots(labelWords, masks, slotBytes, TrafficClass.BULK);
  }

  private static ByteBuf encodeBody(Response.Slots reply) {
    return skipHeader(ReplyCodec.encode(ALLOCATOR, 1, reply));
  }

  private static ByteBuf skipHeader(ByteBuf frame) {
    assertThat(frame.readInt()).isEqualTo(frame.readableBytes());
    assertThat(WireFormat.readRequestId(frame)).isOne();
    return frame;
  }
}
