package com.vadelma.vault.gateway;

/** A running gateway or worker. */
interface DrainableNode extends AutoCloseable {
  /** Takes no new work, and waits for a bounded time for the work in progress. */
  void drainRequests() throws InterruptedException;

  @Override
  void close();
}
