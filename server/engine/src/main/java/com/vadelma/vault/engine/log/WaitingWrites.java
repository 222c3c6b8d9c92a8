package com.vadelma.vault.engine.log;

import org.jspecify.annotations.Nullable;

/** The writes that wait for a log batch. */
public interface WaitingWrites {
  long getWaitingBytes();

  /** Returns the {@code admissibleBytes} below which the next batch leaves writes waiting. */
  long getNeededBytes();

  /**
   * Removes the writes of one batch, or returns null if the first does not fit.
   *
   * @param maxBytes the capacity of a batch
   * @param admissibleBytes what the cache and the retained log can take
   */
  @Nullable BatchContents takeBatch(int maxBytes, long admissibleBytes);
}
