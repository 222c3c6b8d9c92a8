package com.vadelma.vault.engine.split;

import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.split.SplitRequest.OpenSession;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parent's end of one session with a child's leader. Used on the shard thread only. */
final class ChildSession {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Adds a second to the timeout for each megabyte of a request. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 1000;

  /** A larger request may time out only because the child or the link is slow. */
  private static final int MAX_SMALL_REQUEST_BYTES = 16 << 10;

  private static final int MAX_TIMEOUT_DOUBLINGS = 3;

  private final LeaderContext context;
  private final SplitEnvironment.Transport transport;
  private final int child;
  private long session;
  private long generation;
  private int timeoutDoublingCount;
  private boolean hasEnded;
  private boolean isChildActive;

  ChildSession(LeaderContext context, SplitEnvironment.Transport transport, int child) {
    this.context = context;
    this.transport = transport;
    this.child = child;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Returns whether the child has reported its activation as backed up. */
  boolean isChildActive() {
    return isChildActive;
  }

  /** Discards all later requests and replies. */
  void endSession() {
    hasEnded = true;
  }

  /** Calls {@code onOpened} if the child is inactive and opens the session, or else ends it. */
  void openSession(int expectedBlockCount, Consumer<SplitReply> onOpened) {
    sendRequest(
        new OpenSession(expectedBlockCount),
        reply -> {
          session = reply.session();
          onOpened.accept(reply);
        },
        this::endSession);
  }

  /** Calls one of the two callbacks in a later event, unless the session ends first. */
  void sendRequest(SplitRequest.Body body, Consumer<SplitReply> onDone, Runnable onFailure) {
    if (hasEnded) {
      return;
    }
    byte[] request = SplitCodec.encodeRequest(new SplitRequest(session, generation, body));
    CompletableFuture<SplitReply> result =
        transport.sendRequest(child, request).thenApply(SplitCodec::decodeReply);
    boolean isLarge = request.length > MAX_SMALL_REQUEST_BYTES;
    int doublingCount = isLarge ? timeoutDoublingCount : 0;
    context.schedule(
        (TIMEOUT_NANOS + TIMEOUT_NANOS_PER_BYTE * request.length) << doublingCount,
        () -> {
          if (result.cancel(false) && isLarge) {
            timeoutDoublingCount =
                Math.clamp(doublingCount + 1L, timeoutDoublingCount, MAX_TIMEOUT_DOUBLINGS);
          }
        });
    var _ =
        result.whenComplete(
            (reply, _) -> context.execute(() -> handleReply(reply, onDone, onFailure)));
  }

  private void handleReply(
      @Nullable SplitReply reply, Consumer<SplitReply> onDone, Runnable onFailure) {
    if (hasEnded) {
      return;
    }
    if (reply == null) {
      generation++;
      onFailure.run();
      return;
    }
    switch (reply.status()) {
      case DONE -> onDone.accept(reply);
      case FAILED -> onFailure.run();
      case SESSION_ENDED -> endSession();
      case ACTIVE -> {
        isChildActive = true;
        endSession();
      }
    }
  }
}
