package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.network.ApiHeaders;
import com.vadelma.vault.shard.api.WriteDeadline;

/**
 * Admits a keyed write only while {@code clock} is near {@code startTime}. All attempts with one
 * {@code startTime} are thus proposed within 270 s of each other, whatever clock supplied it, and a
 * directory keeps a key for that long beyond its promised 300 s.
 */
public record ClusterDeadline(ClusterClock clock, ClusterTime startTime) implements WriteDeadline {
  /** How far a client's estimate of the time may be ahead of {@code clock}. */
  private static final long MAX_SKEW_MILLIS = 30_000;

  @Override
  public boolean hasExpired() {
    ClusterTime now = clock.getTime();
    long ageMillis = now.millis() - startTime.millis();
    return now.clockId() != startTime.clockId()
        || ageMillis > ApiHeaders.MAX_WRITE_AGE_MILLIS
        || ageMillis < -MAX_SKEW_MILLIS;
  }
}
