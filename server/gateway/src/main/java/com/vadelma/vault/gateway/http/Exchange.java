package com.vadelma.vault.gateway.http;

import com.vadelma.vault.gateway.routing.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response: their memory, their timeouts and their flow control. Confined to
 * the connection's event loop.
 *
 * <pre>
 * RECEIVING -> EXECUTING -> SENDING -> SENT
 * RECEIVING -> SENDING   a refusal; the rest of the body is discarded
 * RECEIVING -> SENT      the client disconnected
 * </pre>
 */
final class Exchange {
  private static final int CHUNK_BYTES = MemoryBudget.MAX_SMALL_BYTES;
  private static final int NOT_RESERVED = -1;
  private static final int UPLOAD_IDLE_SECONDS = 5;
  private static final int UPLOAD_GRACE_SECONDS = 10;
  static final int MIN_BYTES_PER_SECOND = 16 << 10;
  private static final int DOWNLOAD_IDLE_SECONDS = 30;

  /** The part of a head that the memory budget's charge for each request covers. */
  private static final int INCLUDED_HEAD_BYTES = 1 << 10;

  /** Linux reports a socket as writable once a third of its buffer, of up to 4 MiB, is free. */
  private static final int MAX_UNREAD_BYTES = 2 << 20;

  /** How long a refused body is discarded, so that a client that is still sending sees why. */
  private static final int DISCARD_SECONDS = 5;

  private static final Reply UNEXPECTED_BODY =
      Reply.ofProblem(Problem.MALFORMED_REQUEST, "Only PUT and POST take a body. Remove it.");
  private static final Reply UNEXPECTED_TRAILERS =
      Reply.ofProblem(
          Problem.INVALID_HEADER, "Trailer fields are not supported. Send them as headers.");

  private static final Reply STOPPING =
      Reply.ofProblem(Problem.NOT_READY, "This gateway is stopping. Use another one.");

  private enum State {
    RECEIVING,
    EXECUTING,
    SENDING,
    SENT
  }

  private final LoopContext context;
  private final AcceptedConnection connection;

  private final Responder responder;
  private final RequestHead head;
  private final ApiCall call;
  private State state = State.RECEIVING;
  private ConnectionQuota quota;
  private boolean requestComplete;
  private boolean isAborted;
  private byte[] body = Reply.NO_BODY;
  private int bodyLength;
  private @Nullable BodyDigests digests;
  private int reservedBytes = NOT_RESERVED;
  private List<Integer> additionalReservations = List.of();
  private int partBytes;
  private int reservedPartBytes;
  private int ageSeconds;
  private int idleSeconds;
  private boolean writePending;

  /** A refusal that the client gets as 504. It is audited, since this copy had no effect. */
  private @Nullable Reply hiddenRefusal;

  /**
   * The response bytes that a client at {@link #MIN_BYTES_PER_SECOND} has yet to read. The socket
   * buffers hide its progress through them.
   */
  private int unreadBytes;

  Exchange(
      LoopContext context,
      AcceptedConnection connection,
      ConnectionQuota quota,
      Responder responder,
      RequestHead head) {
    this.connection = connection;
    this.quota = quota;
    this.context = context;
    this.responder = responder;
    this.head = head;
    head.peerAddress = connection.getPeerAddress();
    call = context.createCall(head);
  }

  /** Returns whether the request has no valid token. */
  boolean isAnonymous() {
    return call.isAnonymous();
  }

  void startRequest() {
    context.addExchange(this);
    connection.startRequest(isAnonymous());
    try {
      call.admitRequest();
      if (call instanceof RouteCall route && route.isAdministrative()) {
        quota = context.getAdminQuota();
      }
      head.checkedHeaders.forEach((header, value) -> header.checkValue(value, head));
      digests = BodyDigests.parseHeaders(head.checkedHeaders);
      reserveBody(Math.max(head.contentLength, 0));
      reserveHead();
    } catch (ProblemException e) {
      responder.markUnreserved(head.byteCount);
      sendReply(e.getReply());
      return;
    }
    if (head.expectsContinue && head.contentLength != 0) {
      responder.sendContinue();
    }
  }

  private void reserveHead() {
    if (call.isPublic()) {
      responder.markUnreserved(head.byteCount);
    } else if (head.byteCount > INCLUDED_HEAD_BYTES && !tryReserveMore(head.byteCount)) {
      throw new ProblemException(Problem.OVERLOADED);
    }
  }

  void addContent(ByteBuf content) {
    int length = content.readableBytes();
    if (state != State.RECEIVING || length == 0) {
      return;
    }
    idleSeconds = 0;
    int requiredBytes = bodyLength + length;
    if (requiredBytes > body.length) {
      try {
        reserveBody(requiredBytes);
      } catch (ProblemException e) {
        sendReply(e.getReply());
        return;
      }
    }
    content.getBytes(content.readerIndex(), body, bodyLength, length);
    if (digests != null) {
      digests.addBytes(body, bodyLength, length);
    }
    bodyLength = requiredBytes;
  }

  private void reserveBody(long requiredBytes) {
    if (requiredBytes > 0 && !head.allowsBody()) {
      throw new ProblemException(UNEXPECTED_BODY);
    }
    call.checkBodyLength(requiredBytes);
    int capacity = Math.clamp(2L * body.length, (int) requiredBytes, call.getMaxBodyBytes());
    if (!call.isPublic() && !tryReserve(capacity)) {
      throw new ProblemException(Problem.OVERLOADED);
    }
    if (capacity > 0) {
      body = Arrays.copyOf(body, capacity);
    }
  }

  /** Replaces this exchange's reservation, which lasts until the response is sent. */
  boolean tryReserve(int bytes) {
    int chargedBytes = quota.tryReserve(call.getRequester(), bytes);
    if (chargedBytes == ConnectionQuota.REFUSED) {
      return false;
    }
    releaseReservation();
    reservedBytes = chargedBytes;
    return true;
  }

  /**
   * Adds a reservation for one part of the response, which lasts until the response is sent. Parts
   * beyond the size of a small body share reservations in the pool of large ones.
   */
  boolean tryReserveMore(int bytes) {
    if (partBytes + bytes <= reservedPartBytes) {
      partBytes += bytes;
      return true;
    }
    int chargedBytes =
        quota.tryReserve(
            call.getRequester(),
            partBytes + bytes <= CHUNK_BYTES ? bytes : Math.max(bytes, CHUNK_BYTES + 1));
    if (chargedBytes == ConnectionQuota.REFUSED) {
      return false;
    }
    if (additionalReservations.isEmpty()) {
      additionalReservations = new ArrayList<>();
    }
    additionalReservations.add(chargedBytes);
    partBytes += bytes;
    reservedPartBytes += chargedBytes;
    return true;
  }

  private void releaseReservation() {
    if (reservedBytes != NOT_RESERVED) {
      quota.releaseBytes(call.getRequester(), reservedBytes);
      reservedBytes = NOT_RESERVED;
    }
  }

  void finishRequest() {
    requestComplete = true;
    if (state == State.RECEIVING) {
      try {
        if (digests != null) {
          digests.checkBody();
        }
      } catch (ProblemException e) {
        sendReply(e.getReply());
        return;
      }
      state = State.EXECUTING;
      byte[] content = bodyLength == body.length ? body : Arrays.copyOf(body, bodyLength);
      runIfPermitted(() -> call.executeRequest(content, this));
      body = Reply.NO_BODY;
    } else if (state == State.SENT) {
      responder.finishExchange();
    }
  }

  /** Runs {@code action}, or refuses the request if it may not take effect at this time. */
  void runIfPermitted(Runnable action) {
    Problem problem = call.findAccessProblem();
    if (problem != null) {
      sendReply(Reply.ofProblem(problem));
    } else if (context.isStopping() && !call.isPublic()) {
      sendReply(STOPPING);
    } else {
      action.run();
    }
  }

  /** Answers and audits the request before the audit log closes, and ignores its result. */
  void abortRequest() {
    if (state == State.EXECUTING && !call.isReadOnly()) {
      sendReply(Reply.ofProblem(Problem.OUTCOME_UNKNOWN));
    } else if (state == State.EXECUTING || state == State.RECEIVING) {
      sendReply(STOPPING);
    }
    isAborted = true;
  }

  /** Refuses a request whose body is still arriving. Otherwise does nothing. */
  void refuseRequest(Problem problem) {
    refuseRequest(Reply.ofProblem(problem));
  }

  void refuseRequest(Reply refusal) {
    if (state == State.RECEIVING) {
      sendReply(refusal);
    }
  }

  /** Refuses a request that has trailer fields, which come too late to be honoured. */
  void refuseTrailers() {
    refuseRequest(UNEXPECTED_TRAILERS);
  }

  /** The stream or connection closed. An operation that has started runs to its end. */
  void handleClose() {
    if (state == State.RECEIVING) {
      call.recordReply(Reply.ofProblem(Problem.UPLOAD_STALLED));
      releaseResources();
    } else if (state != State.SENT) {
      call.handleDisconnect();
    }
  }

  void sendReply(Reply reply) {
    // Delays an overload refusal to slow the client down, but not during the upload of a large
    // body, which should stop at once.
    boolean mayDelay =
        reply.problem() == Problem.OVERLOADED
            && ageSeconds == 0
            && (requestComplete || (head.contentLength >= 0 && head.contentLength <= CHUNK_BYTES));
    long delayNanos = mayDelay ? context.getOverloadControl().computeRefusalDelayNanos() : 0;
    if (delayNanos > 0 && tryReserve(0)) {
      state = State.EXECUTING;
      body = Reply.NO_BODY;
      context.getLoop().schedule(delayNanos, () -> writeReply(reply));
    } else {
      writeReply(reply);
    }
  }

  private void writeReply(Reply ownReply) {
    Reply plainReply =
        head.mayBeProxyRetry() ? ProxyRetries.convertRefusal(ownReply, head) : ownReply;
    hiddenRefusal = plainReply.status() == ownReply.status() ? null : ownReply;
    context
        .getBodyParser()
        .parseBody(
            call.countConvertedBytes(plainReply),
            () -> call.convertReply(plainReply),
            this::writeConvertedReply,
            this::writeConvertedReply);
  }

  private void writeReply(Reply reply, ByteBuf content) {
    if (isAborted) {
      return;
    }
    if (content.readableBytes() <= CHUNK_BYTES) {
      sendHead(reply, content, true).addListener(this::finishResponse);
    } else {
      sendHead(reply, Unpooled.EMPTY_BUFFER, false);
      sendChunks(content);
    }
  }

  private void writeConvertedReply(Reply reply) {
    byte[] content = head.method.equals("HEAD") ? Reply.NO_BODY : reply.body();
    writeReply(reply, Unpooled.wrappedBuffer(content));
  }

  /** Answers 200 with {@code content}, which wraps arrays and so needs no release. */
  void sendBuffer(CharSequence contentType, ByteBuf content) {
    writeReply(Reply.ofHead(contentType, content.readableBytes()), content);
  }

  /** Sends the head of a response whose body follows through {@link #sendStreamed}. */
  void startStream(Reply reply) {
    if (isAborted) {
      return;
    }
    sendHead(reply, Unpooled.EMPTY_BUFFER, false);
    writePending = false;
  }

  /** Completes {@code written} with whether the client took {@code chunk}. */
  void sendStreamed(byte[] chunk, CompletableFuture<Boolean> written) {
    if (isAborted || call.findAccessProblem() != null) {
      written.complete(false);
      return;
    }
    sendContent(Unpooled.wrappedBuffer(chunk), false)
        .addListener(
            result -> {
              writePending = false;
              written.complete(result.isSuccess());
            });
  }

  void finishStream(boolean complete) {
    if (isAborted) {
      return;
    }
    if (complete) {
      sendContent(Unpooled.EMPTY_BUFFER, true).addListener(this::finishResponse);
    } else {
      releaseResources();
      responder.cancelExchange(false);
    }
  }

  private ChannelFuture sendHead(Reply reply, ByteBuf content, boolean last) {
    state = State.SENDING;
    body = Reply.NO_BODY;
    idleSeconds = 0;
    writePending = true;
    call.recordReply(hiddenRefusal == null ? reply : hiddenRefusal);
    if (!requestComplete) {
      responder.markUnreserved(head.byteCount);
    }
    return responder.sendHead(reply, headers -> call.addHeaders(reply, headers), content, last);
  }

  private ChannelFuture sendContent(ByteBuf content, boolean last) {
    idleSeconds = 0;
    writePending = true;
    unreadBytes = Math.min(unreadBytes + content.readableBytes(), MAX_UNREAD_BYTES);
    return responder.sendContent(content, last);
  }

  /** Encrypts a chunk only when the socket took the one before, and lets other work run between. */
  private void sendChunks(ByteBuf content) {
    ByteBuf chunk = content.readRetainedSlice(Math.min(CHUNK_BYTES, content.readableBytes()));
    boolean last = !content.isReadable();
    sendContent(chunk, last)
        .addListener(
            result -> {
              if (last || !result.isSuccess()) {
                finishResponse(result);
              } else {
                context.getLoop().execute(() -> sendChunks(content));
              }
            });
  }

  private void finishResponse(Future<?> result) {
    releaseResources();
    if (!result.isSuccess()) {
      responder.cancelExchange(false);
    } else if (requestComplete) {
      responder.finishExchange();
    }
  }

  private void releaseResources() {
    state = State.SENT;
    idleSeconds = 0;
    body = Reply.NO_BODY;
    releaseReservation();
    additionalReservations.forEach(bytes -> quota.releaseBytes(call.getRequester(), bytes));
    additionalReservations = List.of();
    connection.finishRequest(isAnonymous());
    context.removeExchange(this);
  }

  /** Called once a second, which replaces a timer per request. */
  void checkTimeouts() {
    ageSeconds++;
    idleSeconds++;
    switch (state) {
      case RECEIVING -> {
        if (idleSeconds > UPLOAD_IDLE_SECONDS
            || ageSeconds > UPLOAD_GRACE_SECONDS + bodyLength / MIN_BYTES_PER_SECOND) {
          refuseRequest(Problem.UPLOAD_STALLED);
          // Skips the discard period, because this client has stopped sending.
          idleSeconds = DISCARD_SECONDS;
        }
      }
      case EXECUTING -> {}
      case SENDING -> {
        unreadBytes = Math.max(0, unreadBytes - MIN_BYTES_PER_SECOND);
        if (writePending && idleSeconds > DOWNLOAD_IDLE_SECONDS && unreadBytes == 0) {
          responder.cancelExchange(false);
        }
      }
      case SENT -> {
        if (idleSeconds > DISCARD_SECONDS) {
          responder.cancelExchange(true);
        }
      }
    }
  }
}
