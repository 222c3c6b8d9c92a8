package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.shard.api.FairBudget;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Requester;

/**
 * Bounds the request and response bodies that a gateway holds. Large bodies have a pool of their
 * own, so they cannot exhaust the pool of small requests. Thread-safe.
 */
public final class MemoryBudget {
  public static final int MAX_SMALL_BYTES = 64 << 10;

  /** Charged for the objects of each request, which bounds the number of empty ones. */
  private static final int OVERHEAD_BYTES = 2 << 10;

  /** The part of a pool that lies beyond its limit, for requesters that hold little. */
  private static final int RESERVE_DIVISOR = 4;

  private final FairBudget smallPool;
  private final FairBudget largePool;
  private final int smallPoolBytes;

  public MemoryBudget(int smallPoolBytes, int largePoolBytes) {
    smallPool = new FairBudget(smallPoolBytes, smallPoolBytes / RESERVE_DIVISOR);
    largePool = new FairBudget(largePoolBytes, largePoolBytes / RESERVE_DIVISOR);
    this.smallPoolBytes = smallPoolBytes;
  }

  /** Takes a sixteenth of the heap for small bodies and a quarter for large ones. */
  public static MemoryBudget forHeap(long heapBytes) {
    return new MemoryBudget(
        Math.clamp(heapBytes / 16, 16 << 20, 256 << 20),
        Math.clamp(heapBytes / 4, 3 * Operation.MAX_BODY_BYTES, 1 << 30));
  }

  /** Reserves memory for one body, to be returned by {@link #releaseBytes} with the same values. */
  public synchronized boolean tryReserve(Requester requester, int bodyBytes) {
    FairBudget pool = selectPool(bodyBytes);
    boolean hasRoom = pool.hasRoom(requester, bodyBytes + OVERHEAD_BYTES);
    if (hasRoom) {
      pool.addAmount(requester, bodyBytes + OVERHEAD_BYTES);
    }
    return hasRoom;
  }

  public synchronized void releaseBytes(Requester requester, int bodyBytes) {
    selectPool(bodyBytes).releaseAmount(requester, bodyBytes + OVERHEAD_BYTES);
  }

  /** Reserves memory for a body whose requester is unknown, such as one that is in transit. */
  public boolean tryReserve(int bodyBytes) {
    return tryReserve(Requester.DEFAULT, bodyBytes);
  }

  public void releaseBytes(int bodyBytes) {
    releaseBytes(Requester.DEFAULT, bodyBytes);
  }

  public int getSmallPoolBytes() {
    return smallPoolBytes;
  }

  public synchronized int getReservedBytes() {
    return (int) (smallPool.getTotalAmount() + largePool.getTotalAmount());
  }

  private FairBudget selectPool(int bodyBytes) {
    return bodyBytes <= MAX_SMALL_BYTES ? smallPool : largePool;
  }
}
