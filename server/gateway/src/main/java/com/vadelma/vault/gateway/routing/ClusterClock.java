package com.vadelma.vault.gateway.routing;

import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The clock by which all gateways measure the age of a write. It follows this process's monotonic
 * clock, and jumps forward to any later time that a peer reports, so it catches up after standing
 * still on a frozen machine. It reads no wall clock. Thread-safe.
 *
 * <p>Each process starts at 0 with a random clock id, and adopts the id of a peer whose time is
 * later. An id therefore lasts until all gateways are down at once.
 */
public final class ClusterClock {
  private record Reference(ClusterTime time, long nanos) {}

  /** Exceeds the time that a heartbeat and its reply take on a link that stays open. */
  private static final long TIE_MILLIS = 3000;

  private final LongSupplier nanoTime;
  private final long initialClockId = new SecureRandom().nextLong();

  /** Null until the first reading, so that the time of a slow start does not reach the peers. */
  private volatile @Nullable Reference reference;

  /** Whether a peer has the current id. A gateway that was alone took part in no write. */
  private boolean isShared;

  public ClusterClock(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  public ClusterTime getTime() {
    Reference current = reference;
    if (current == null) {
      current = startClock();
    }
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong() - current.nanos());
    return new ClusterTime(current.time().clockId(), current.time().millis() + elapsedMillis);
  }

  boolean isStarted() {
    return reference != null;
  }

  private synchronized Reference startClock() {
    if (reference == null) {
      reference = new Reference(new ClusterTime(initialClockId, 0), nanoTime.getAsLong());
    }
    return reference;
  }

  /** Advances the clock to {@code peerTime}, if that is later. */
  public synchronized void mergeTime(ClusterTime peerTime) {
    ClusterTime localTime = getTime();
    boolean hasSameId = peerTime.clockId() == localTime.clockId();
    isShared |= hasSameId;
    if (peerTime.millis() > localTime.millis()) {
      // Adds the time under the previous id, during which the peer's clock may have stood still.
      long unsharedMillis = hasSameId || !isShared ? 0 : localTime.millis();
      isShared = true;
      var mergedTime = new ClusterTime(peerTime.clockId(), peerTime.millis() + unsharedMillis);
      reference = new Reference(mergedTime, nanoTime.getAsLong());
    } else if (localTime.clockId() > peerTime.clockId()
        && localTime.millis() - peerTime.millis() < TIE_MILLIS) {
      // Breaks a tie, in which the latency makes each clock look earlier to the other.
      var laterTime = new ClusterTime(localTime.clockId(), localTime.millis() + TIE_MILLIS);
      reference = new Reference(laterTime, nanoTime.getAsLong());
    }
  }
}
