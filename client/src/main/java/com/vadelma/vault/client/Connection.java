package com.vadelma.vault.client;

/** An established connection to a gateway. Confined to its event loop. */
interface Connection {
  /** Returns the number of requests that the connection carries at once. */
  int getCapacity();

  /** Returns whether the connection accepts new requests. */
  boolean isUsable();

  /**
   * Sends the request, and calls {@link ConnectionPool#releaseSlot} when the exchange has ended.
   */
  void sendRequest(Exchange exchange);

  /** Closes the connection as soon as its requests have been answered. */
  void closeWhenIdle();
}
