package com.vadelma.vault.consensus.comparison;

import java.util.concurrent.TimeUnit;

/**
 * The highest delay from one cause within one interval.
 *
 * @param description names the cause for an operator
 * @param millis what the cause would add to a request, up to {@link #FAULT_MILLIS}
 */
public record Delay(String description, int millis) {
  /** The delay of a gateway that cannot serve at all. */
  public static final int FAULT_MILLIS = 5000;

  public static final Delay NONE = new Delay("", 0);

  public static Delay ofFault(String description) {
    return new Delay(description, FAULT_MILLIS);
  }

  /** Appends the milliseconds to {@code subject}. */
  public static Delay ofNanos(String subject, long nanos) {
    long millis = TimeUnit.NANOSECONDS.toMillis(nanos);
    return new Delay(subject + " " + millis + " ms", Math.clamp(millis, 0, FAULT_MILLIS));
  }
}
