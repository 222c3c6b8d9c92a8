package com.vadelma.vault.consensus;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * State that a leader holds in memory beside the log, and that a new leader needs long to rebuild.
 * The leader streams it to one follower, its <em>successor</em>. Thread-safe.
 */
public interface WarmState {
  /** The state of a state machine that has nothing to rebuild. */
  WarmState NONE = new WarmState() {};

  /**
   * One message of a stream.
   *
   * @param isEmpty whether nothing was added since the previous update
   * @param hasBacklog whether more is waiting to be sent
   * @param encoder runs on the sender's thread, to spare the state machine's
   */
  record Update(boolean isEmpty, boolean hasBacklog, Supplier<byte[]> encoder) {}

  /** Returns whether this member can lead without a long rebuild. */
  default boolean isWarm() {
    return true;
  }

  /**
   * Returns whether this leader has a backlog from its takeover, which a transfer would restart.
   */
  default boolean isCatchingUp() {
    return false;
  }

  /**
   * Returns the next update of the stream, and fails unless this member leads.
   *
   * @param streamId positive; a new one sends the whole state again
   * @param index counts the updates of the stream from 0
   */
  default CompletableFuture<Update> takeUpdate(long streamId, long index) {
    return CompletableFuture.completedFuture(new Update(true, false, () -> new byte[0]));
  }

  /**
   * Parses an update on the calling thread, and completes when the next one may be sent. After a
   * failure the stream must start again.
   */
  default CompletableFuture<?> receiveUpdate(byte[] bytes) {
    return CompletableFuture.completedFuture(true);
  }
}
