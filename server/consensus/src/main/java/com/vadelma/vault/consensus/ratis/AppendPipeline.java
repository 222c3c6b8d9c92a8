package com.vadelma.vault.consensus.ratis;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Semaphore;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The unanswered append requests to one follower. While the appender's thread waits for a reply, a
 * sender thread writes newer entries to the same connection, so they commit after one round trip
 * instead of up to two. Replies arrive in request order.
 *
 * <p>The appender's thread writes only while the pipeline is empty, and the sender thread only
 * while it is not.
 */
final class AppendPipeline {
  static final int MAX_REQUEST_COUNT = 4;

  /** A request after which the follower's log ends with {@code lastEntry}. */
  record SentRequest(TermIndex lastEntry, boolean hasEntries, long sentNanos) {}

  @FunctionalInterface
  interface Sender {
    /** Writes a request with the entries after {@code previous}; null if it writes none. */
    @Nullable SentRequest sendEntriesAfter(TermIndex previous) throws IOException;
  }

  private final Sender sender;
  private final Runnable onSendFailure;
  private final Semaphore wakeUps = new Semaphore(0);

  /** Guarded by this. */
  private final ArrayDeque<SentRequest> requests = new ArrayDeque<>();

  /** The last index sent, or {@code Long.MAX_VALUE} while the sender thread may not write. */
  private volatile long sentIndex = Long.MAX_VALUE;

  private volatile boolean isClosed;

  AppendPipeline(Sender sender, Runnable onSendFailure) {
    this.sender = sender;
    this.onSendFailure = onSendFailure;
  }

  /** Records the request that the appender's thread wrote, which others may follow if enabled. */
  synchronized void addFirstRequest(SentRequest request, boolean enablesSender) {
    requests.add(request);
    setEnabled(enablesSender);
  }

  /** Removes the oldest request, and returns the next, or null if the pipeline is then empty. */
  synchronized @Nullable SentRequest completeRequest(boolean enablesSender) {
    requests.remove();
    setEnabled(enablesSender);
    return requests.peek();
  }

  /** Empties the pipeline. A connection with unread replies refuses the next first request. */
  synchronized void discardRequests() {
    requests.clear();
    setEnabled(false);
  }

  /** Wakes the sender if it may send up to {@code lastLogIndex}. Never blocks; thread-safe. */
  void notifySender(long lastLogIndex) {
    if (lastLogIndex > sentIndex) {
      wakeUps.release();
    }
  }

  /** The body of the sender thread. Returns after {@link #close}. */
  void runSender() {
    while (!isClosed) {
      wakeUps.acquireUninterruptibly();
      wakeUps.drainPermits();
      sendNextRequest();
    }
  }

  synchronized void sendNextRequest() {
    if (sentIndex == Long.MAX_VALUE) {
      return;
    }
    try {
      SentRequest request = sender.sendEntriesAfter(requests.getLast().lastEntry());
      if (request != null) {
        requests.add(request);
        setEnabled(true);
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(AppendPipeline.class).debug("a pipelined append failed", e);
      setEnabled(false);
      onSendFailure.run();
    }
  }

  private void setEnabled(boolean isEnabled) {
    boolean canSend = isEnabled && !requests.isEmpty() && requests.size() < MAX_REQUEST_COUNT;
    sentIndex = canSend ? requests.getLast().lastEntry().getIndex() : Long.MAX_VALUE;
  }

  void close() {
    isClosed = true;
    wakeUps.release();
  }
}
