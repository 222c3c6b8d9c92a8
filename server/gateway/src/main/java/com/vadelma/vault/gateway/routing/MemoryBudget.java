package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.shard.api.Operation;
import java.util.concurrent.Semaphore;

/**
 * Bounds the request and response bodies that a gateway holds. Large bodies have a pool of their
 * own, so they cannot exhaust the pool of small requests. Thread-safe.
 */
public final class MemoryBudget {
  public static final int MAX_SMALL_BYTES = 64 << 10;

  /** Charged for the objects of each request, which bounds the number of empty ones. */
  private static final int OVERHEAD_BYTES = 2 << 10;

  private final Semaphore smallPool;
  private final Semaphore largePool;
  private final int smallPoolBytes;
  private final int capacityBytes;

  public MemoryBudget(int smallPoolBytes, int largePoolBytes) {
    smallPool = new Semaphore(smallPoolBytes);
    largePool = new Semaphore(largePoolBytes);
    this.smallPoolBytes = smallPoolBytes;
    capacityBytes = smallPoolBytes + largePoolBytes;
  }

  /** Takes a sixteenth of the heap for small bodies and a quarter for large ones. */
  public static MemoryBudget forHeap(long heapBytes) {
    return new MemoryBudget(
        Math.clamp(heapBytes / 16, 16 << 20, 256 << 20),
        Math.clamp(heapBytes / 4, 3 * Operation.MAX_BODY_BYTES, 1 << 30));
  }

  /** Reserves memory for one body, to be returned by {@link #releaseBytes} with the same size. */
  public boolean tryReserve(int bodyBytes) {
    return selectPool(bodyBytes).tryAcquire(bodyBytes + OVERHEAD_BYTES);
  }

  public void releaseBytes(int bodyBytes) {
    selectPool(bodyBytes).release(bodyBytes + OVERHEAD_BYTES);
  }

  public int getSmallPoolBytes() {
    return smallPoolBytes;
  }

  public int getReservedBytes() {
    return capacityBytes - smallPool.availablePermits() - largePool.availablePermits();
  }

  private Semaphore selectPool(int bodyBytes) {
    return bodyBytes <= MAX_SMALL_BYTES ? smallPool : largePool;
  }
}
