package com.vadelma.vault.consensus.transport;

import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks one follower whether it is still in the leader's term. It has a connection of its own, so a
 * heartbeat waits for no append and no fsync. Thread-safe.
 *
 * <pre>
 * request and reply: | term (8) | sequence number (8) |
 * </pre>
 *
 * <p>The caller's thread writes the heartbeats, which saves a thread hop. It cannot block, because
 * {@link #MAX_UNANSWERED_COUNT} of them fit in the smallest socket buffer. The channel's thread
 * connects and reads the replies.
 */
public final class HeartbeatChannel implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatChannel.class);
  private static final int PAYLOAD_BYTES = 2 * Long.BYTES;
  private static final int MAX_UNANSWERED_COUNT = 16;
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);

  /** Keeps an idle connection within {@link PeerNetwork#REQUEST_TIMEOUT}. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(1);

  private final PeerNetwork network;
  private final String follower;
  private final int shard;
  private final long term;
  private final LongSupplier lastSequence;
  private final Runnable onAnswer;
  private volatile long answeredSequence;
  private volatile boolean isClosed;

  // Guarded by this. The connection is null until its first reply has arrived.
  private @Nullable PeerConnection connection;
  private int unansweredCount;
  private long sentSequence;
  private long sentNanos;

  /**
   * Connects in the background.
   *
   * @param lastSequence is read just before each heartbeat is sent, and never decreases
   * @param onAnswer runs on the channel's thread after {@link #getAnsweredSequence} is updated
   */
  public HeartbeatChannel(
      PeerNetwork network,
      String follower,
      int shard,
      long term,
      LongSupplier lastSequence,
      Runnable onAnswer) {
    this.network = network;
    this.follower = follower;
    this.shard = shard;
    this.term = term;
    this.lastSequence = lastSequence;
    this.onAnswer = onAnswer;
    Threads.startDaemon("raft-heartbeat-" + shard, this::runLoop);
  }

  /** Returns the reply of a member in {@code currentTerm}, or throws if the request has another. */
  public static byte[] answerHeartbeat(byte[] request, long currentTerm) throws IOException {
    long requestTerm = wrapPayload(request).getLong();
    if (requestTerm != currentTerm) {
      throw new IOException("the current term is " + currentTerm + ", not " + requestTerm);
    }
    return request;
  }

  /** Returns the sequence number of the last heartbeat that the follower answered in the term. */
  public long getAnsweredSequence() {
    return answeredSequence;
  }

  /** Sends a heartbeat if the sequence number has risen, now or as soon as the channel can. */
  public synchronized void sendNewHeartbeat() {
    if (sentSequence < lastSequence.getAsLong()) {
      sendHeartbeat();
    }
  }

  /** Repeats a refused heartbeat, and keeps the connection open. Call several times a second. */
  public synchronized void repeatHeartbeat() {
    if (unansweredCount == 0
        && (answeredSequence < sentSequence
            || System.nanoTime() - sentNanos > KEEP_ALIVE_INTERVAL.toNanos())) {
      sendHeartbeat();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
  }

  private synchronized void sendHeartbeat() {
    if (connection == null || unansweredCount >= MAX_UNANSWERED_COUNT) {
      return;
    }
    try {
      connection.writePipelinedRequest(FrameType.HEARTBEAT, shard, createRequest());
    } catch (IOException e) {
      connection.close();
    }
  }

  private synchronized byte[] createRequest() {
    unansweredCount++;
    sentSequence = lastSequence.getAsLong();
    sentNanos = System.nanoTime();
    return ByteBuffer.allocate(PAYLOAD_BYTES).putLong(term).putLong(sentSequence).array();
  }

  private void runLoop() throws InterruptedException {
    while (!isClosed) {
      try (PeerConnection opened = network.acquireConnection(follower)) {
        opened.writeRequest(
            FrameType.HEARTBEAT, shard, createRequest(), PeerNetwork.REQUEST_TIMEOUT);
        while (!isClosed) {
          receiveReply(opened);
        }
      } catch (IOException e) {
        LOG.debug("shard {}: the heartbeats to {} failed", shard, follower, e);
      }
      synchronized (this) {
        connection = null;
        unansweredCount = 0;
      }
      Thread.sleep(RECONNECT_DELAY);
    }
  }

  private void receiveReply(PeerConnection opened) throws IOException {
    try {
      byte[] reply = opened.readReply(PeerNetwork.REQUEST_TIMEOUT);
      answeredSequence = wrapPayload(reply).getLong(Long.BYTES);
      onAnswer.run();
    } catch (PeerConnection.RefusedException e) {
      LOG.debug("shard {}: {} refused a heartbeat", shard, follower, e);
    }
    synchronized (this) {
      connection = opened;
      unansweredCount--;
      sendNewHeartbeat();
    }
  }

  private static ByteBuffer wrapPayload(byte[] payload) throws ProtocolException {
    if (payload.length != PAYLOAD_BYTES) {
      throw new ProtocolException(
          "a heartbeat has " + payload.length + " bytes instead of " + PAYLOAD_BYTES);
    }
    return ByteBuffer.wrap(payload);
  }
}
