package com.vadelma.vault.storage;

/** Receives measurements on the thread of the {@link StorageEnvironment}. */
public interface StorageMetrics {
  StorageMetrics NONE = new StorageMetrics() {};

  /** Records the round trip of a get or put that a client may wait for. */
  default void recordProviderLatency(int provider, boolean isWrite, long nanos) {}

  /** Counts a slot that the node forged, or lacks although it acknowledged it. */
  default void recordBadShare(String nodeName) {}

  /** Counts a get that was also sent to the other nodes of its stripes. */
  default void countHedge() {}

  default void countSlotsRead(int slotCount) {}

  default void countSlotsWritten(int slotCount) {}

  default void countExtentsDeleted(int extentCount) {}
}
