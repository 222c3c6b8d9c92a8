package com.vadelma.vault.shard.core;

import java.util.List;

/** The state of the four providers as a whole, for code that may not name a storage node. */
public interface ProviderHealth {
  /** Returns the providers of which no node replies. */
  List<Integer> getUnreachableProviders();

  /** Returns whether each provider has enough nodes to make a share durable. */
  boolean isWritable();

  /** Returns whether some provider has only its reserve for relocation left. */
  boolean isSpaceLow();

  /** Returns when a node last replied after a restart or an outage. */
  long getLastNodeReturnNanos();

  /**
   * Sends a request that moves no data to each provider that has had none since the last waiter
   * joined the barrier.
   */
  void probeProviders();
}
