package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.network.CoalescedTask;
import com.vadelma.vault.shard.api.SplitEnvironment;
import io.github.bucket4j.Bucket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection between two gateways. Confined to its event loop.
 *
 * <p>Small messages are batched into one write. A large body is sent in chunks while the socket has
 * room, so small messages overtake it. Both ends send heartbeats and close a silent connection,
 * which detects a frozen peer without limiting how long an operation may take. In a large cluster,
 * a link without pending requests sends fewer heartbeats.
 *
 * <pre>
 * frame:        length of the rest (4) | format version (1) | type (1) | payload
 * HEARTBEAT:    see the subclasses
 * CONTINUATION: the next chunk of the one large body in transit
 * CLOCK:        clock id (8) | milliseconds (8); precedes each heartbeat to a peer that supports it
 * other types:  request number (4) | body length (4) | first chunk of the body | header
 * </pre>
 */
abstract class Link extends ByteToMessageDecoder {
  /** Sent by ordinal: append only. */
  enum FrameType {
    HEARTBEAT,
    CONTINUATION,
    OPERATION,
    CALL,
    RELAYED_OPERATION,
    RELAYED_CALL,
    CLOCK
  }

  static final int MAX_MESSAGE_BYTES = SplitEnvironment.MAX_MESSAGE_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(Link.class);

  /** Limits the warnings, because a rejected peer reconnects many times a second. */
  private static final Bucket WARNING_LIMIT =
      Bucket.builder()
          .addLimit(limit -> limit.capacity(10).refillGreedy(10, Duration.ofMinutes(1)))
          .build();

  private static final FrameType[] FRAME_TYPES = FrameType.values();
  private static final int FORMAT_VERSION = 3;
  private static final int CHUNK_BYTES = MemoryBudget.MAX_SMALL_BYTES;
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final int MAX_CHUNKS_PER_FLUSH = 4;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(2 * CHUNK_BYTES, MAX_CHUNKS_PER_FLUSH * CHUNK_BYTES);
  private static final int BATCH_BYTES = 16 << 10;
  private static final int MAX_UNSENT_BYTES = 16 << 20;
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The heartbeat intervals of silence after which a link closes. Counting intervals, not time,
   * keeps a pause of this process from timing out its peers.
   */
  private static final int MAX_SILENT_INTERVALS = 11;

  private static final int MAX_LATE_INTERVALS = 3;

  /** The heartbeat period of an idle link grows by one interval for this many gateways. */
  private static final int GATEWAYS_PER_IDLE_INTERVAL = 3;

  private static final int MAX_IDLE_INTERVALS = 10;

  private record LargeMessage(
      FrameType type, int number, Consumer<ByteBuf> headerWriter, byte[] body) {}

  private record PartialMessage(
      FrameType type, int number, byte[] header, int length, byte @Nullable [] body) {}

  private final Channel channel;
  private final Scheduler loop;
  private final MemoryBudget budget;
  private final ClusterClock clock;
  private final CoalescedTask flushTask;
  private final Queue<LargeMessage> largeMessages = new ArrayDeque<>();
  private int sentBytes;
  private @Nullable ByteBuf batch;
  private @Nullable PartialMessage partialMessage;
  private int receivedBytes;
  private final AtomicLong receivedCallBytes = new AtomicLong();
  private final int idleHeartbeatIntervals;
  private long intervalCount;
  private int silentIntervals;
  private int pendingSilentIntervals;
  private boolean isPeerIncompatible;

  Link(Channel channel, Scheduler loop, MemoryBudget budget, ClusterClock clock, int gatewayCount) {
    idleHeartbeatIntervals =
        Math.clamp(gatewayCount / GATEWAYS_PER_IDLE_INTERVAL, 1, MAX_IDLE_INTERVALS);
    this.channel = channel;
    this.loop = loop;
    this.budget = budget;
    this.clock = clock;
    flushTask = new CoalescedTask(loop, this::flushFrames);
  }

  abstract void writeHeartbeat(ByteBuf output);

  abstract void handleHeartbeat(ByteBuf payload);

  /** Receives a message; {@code body} is null if the memory budget had no room for it. */
  abstract void handleMessage(FrameType type, int number, ByteBuf header, byte @Nullable [] body);

  /** {@code unsentNumbers} are those of the messages whose last chunk was never written. */
  abstract void handleClose(List<Integer> unsentNumbers);

  abstract boolean hasPendingRequests();

  /**
   * Returns whether a large body must be charged to the memory budget while it waits to be sent.
   */
  abstract boolean isQueueCharged();

  /** Returns whether the peer has sent a frame of another format version. */
  final boolean isPeerIncompatible() {
    return isPeerIncompatible;
  }

  final boolean hasPartialMessage() {
    return partialMessage != null;
  }

  /** Returns the bytes of large calls or their responses that have arrived. Thread-safe. */
  final long getReceivedCallBytes() {
    return receivedCallBytes.get();
  }

  final boolean isOpen() {
    return channel.isActive();
  }

  /** Returns false once the peer has missed a few heartbeats, well before the link closes. */
  final boolean isResponsive() {
    return silentIntervals <= idleHeartbeatIntervals + MAX_LATE_INTERVALS;
  }

  /** Queues a message, or returns false if memory is short and nothing will be sent. */
  final boolean trySend(FrameType type, int number, Consumer<ByteBuf> headerWriter, byte[] body) {
    if (!channel.isActive()) {
      return false;
    }
    if (body.length > CHUNK_BYTES) {
      if (isQueueCharged() && !budget.tryReserve(body.length)) {
        return false;
      }
      largeMessages.add(new LargeMessage(type, number, headerWriter, body));
    } else if (body.length > 0 && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      return false;
    } else {
      appendMessage(type, number, headerWriter, body);
    }
    flushTask.requestRun();
    return true;
  }

  final void sendHeartbeat() {
    if (channel.isActive()) {
      appendFrame(FrameType.CLOCK, 0, clock.getTime()::writeTo);
      appendFrame(FrameType.HEARTBEAT, 0, this::writeHeartbeat);
      flushTask.requestRun();
    }
  }

  private void appendMessage(
      FrameType type, int number, Consumer<ByteBuf> headerWriter, byte[] body) {
    int chunkLength = Math.min(body.length, CHUNK_BYTES);
    appendFrame(
        type,
        chunkLength,
        output ->
            headerWriter.accept(
                output.writeInt(number).writeInt(body.length).writeBytes(body, 0, chunkLength)));
  }

  private void appendFrame(FrameType type, int bodyBytes, Consumer<ByteBuf> payloadWriter) {
    int expectedBytes = bodyBytes + 128;
    if (batch != null && batch.writableBytes() < expectedBytes) {
      writeBatch();
    }
    if (batch == null) {
      batch = channel.alloc().ioBuffer(Math.max(BATCH_BYTES, expectedBytes));
    }
    ByteBuf output = batch;
    int start = output.writerIndex();
    OperationCodec.writeEnum(output.writeInt(0).writeByte(FORMAT_VERSION), type);
    payloadWriter.accept(output);
    output.setInt(start, output.writerIndex() - start - Integer.BYTES);
  }

  private void writeBatch() {
    if (batch != null) {
      ByteBuf frames = batch;
      batch = null;
      channel.write(frames);
    }
  }

  private void flushFrames() {
    for (int count = 0; count < MAX_CHUNKS_PER_FLUSH && canSendChunk(); count++) {
      appendNextChunk(largeMessages.element());
    }
    writeBatch();
    channel.flush();
    if (canSendChunk()) {
      flushTask.requestRun();
    }
  }

  private boolean canSendChunk() {
    return !largeMessages.isEmpty() && channel.isWritable();
  }

  private void appendNextChunk(LargeMessage message) {
    byte[] body = message.body();
    int offset = sentBytes;
    int length = Math.min(CHUNK_BYTES, body.length - offset);
    sentBytes += length;
    if (sentBytes == body.length) {
      sentBytes = 0;
      releaseQueuedMessage(largeMessages.remove());
    }
    if (offset == 0) {
      appendMessage(message.type(), message.number(), message.headerWriter(), body);
    } else {
      appendFrame(FrameType.CONTINUATION, length, out -> out.writeBytes(body, offset, length));
    }
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    silentIntervals = 0;
    pendingSilentIntervals = 0;
    while (input.readableBytes() >= Integer.BYTES) {
      int length = input.getInt(input.readerIndex());
      if (length < 2 || length > MAX_FRAME_BYTES) {
        throw new CorruptedFrameException("frame length " + length + " is out of range");
      }
      if (input.readableBytes() < Integer.BYTES + length) {
        return;
      }
      decodeFrame(input.skipBytes(Integer.BYTES).readSlice(length));
    }
  }

  private void decodeFrame(ByteBuf frame) {
    int version = frame.readByte();
    if (version != FORMAT_VERSION) {
      isPeerIncompatible = true;
      throw new CorruptedFrameException(
          "the peer uses forwarding format %d, but release %s uses %d; run the same release on all gateways"
              .formatted(version, Release.VERSION, FORMAT_VERSION));
    }
    FrameType type = OperationCodec.readEnum(frame, FRAME_TYPES);
    switch (type) {
      case HEARTBEAT -> handleHeartbeat(frame);
      case CLOCK -> clock.mergeTime(ClusterTime.readFrom(frame));
      case CONTINUATION -> receiveChunk(frame);
      case OPERATION, CALL, RELAYED_OPERATION, RELAYED_CALL -> receiveMessage(type, frame);
    }
  }

  private void receiveMessage(FrameType type, ByteBuf frame) {
    int number = frame.readInt();
    int length = frame.readInt();
    if (length <= CHUNK_BYTES) {
      byte[] body = new byte[length];
      frame.readBytes(body);
      handleMessage(type, number, frame, body);
      return;
    }
    if (length > MAX_MESSAGE_BYTES || partialMessage != null) {
      throw new CorruptedFrameException("unexpected large message of " + length + " bytes");
    }
    ByteBuf chunk = frame.readSlice(CHUNK_BYTES);
    byte[] body = budget.tryReserve(length) ? new byte[length] : null;
    partialMessage = new PartialMessage(type, number, ByteBufUtil.getBytes(frame), length, body);
    receivedBytes = 0;
    receiveChunk(chunk);
  }

  private void receiveChunk(ByteBuf chunk) {
    PartialMessage message = partialMessage;
    int length = chunk.readableBytes();
    if (message == null || length > message.length() - receivedBytes) {
      throw new CorruptedFrameException("a chunk of " + length + " bytes belongs to no message");
    }
    byte[] body = message.body();
    if (body != null) {
      chunk.readBytes(body, receivedBytes, length);
    }
    receivedBytes += length;
    if (message.type() == FrameType.CALL) {
      receivedCallBytes.addAndGet(length);
    }
    if (receivedBytes == message.length()) {
      releasePartialMessage();
      handleMessage(
          message.type(), message.number(), Unpooled.wrappedBuffer(message.header()), body);
    }
  }

  private void releaseQueuedMessage(LargeMessage message) {
    if (isQueueCharged()) {
      budget.releaseBytes(message.body().length);
    }
  }

  private void releasePartialMessage() {
    if (partialMessage != null && partialMessage.body() != null) {
      budget.releaseBytes(partialMessage.length());
    }
    partialMessage = null;
  }

  private void checkLiveness() {
    if (!channel.isActive()) {
      return;
    }
    boolean pending = hasPendingRequests() || partialMessage != null;
    pendingSilentIntervals = pending ? pendingSilentIntervals + 1 : 0;
    if (++silentIntervals >= MAX_SILENT_INTERVALS + idleHeartbeatIntervals
        || pendingSilentIntervals > MAX_SILENT_INTERVALS) {
      // Closes the socket directly, because the TLS handler would wait for the peer to read a
      // close_notify.
      channel.pipeline().firstContext().close();
    } else {
      if (intervalCount++ % idleHeartbeatIntervals == 0 || pending) {
        sendHeartbeat();
      }
      // Schedules the next check at a multiple of the interval, so that all links of an event loop
      // share one wake-up.
      loop.schedule(
          HEARTBEAT_INTERVAL_NANOS - Math.floorMod(loop.nanoTime(), HEARTBEAT_INTERVAL_NANOS),
          this::checkLiveness);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event)
      throws Exception {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      channel.config().setWriteBufferWaterMark(WATER_MARK);
      checkLiveness();
    }
    super.userEventTriggered(context, event);
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (canSendChunk()) {
      flushTask.requestRun();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) throws Exception {
    try {
      super.channelInactive(context);
    } finally {
      releasePartialMessage();
      largeMessages.forEach(this::releaseQueuedMessage);
      List<Integer> unsentNumbers = largeMessages.stream().map(LargeMessage::number).toList();
      largeMessages.clear();
      handleClose(unsentNumbers);
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (WARNING_LIMIT.tryConsume(1)) {
      String reason =
          cause.toString().contains("ALERT_BAD_CERTIFICATE")
              ? "it refuses this gateway's certificate, which may be revoked or expired, or not yet"
                  + " a member's; copy the tls directory from DIR/bundles again, or run 'vadelma"
                  + " membership apply'"
              : cause.toString();
      LOG.warn("Closing the gateway connection with {}: {}", channel.remoteAddress(), reason);
    }
    context.close();
  }
}
