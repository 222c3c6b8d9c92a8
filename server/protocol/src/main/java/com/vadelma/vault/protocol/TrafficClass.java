package com.vadelma.vault.protocol;

/**
 * Selects one of the two connections to a node. Each has its own event loop at both ends. Requests
 * of one class arrive in order while its connection lasts; requests of different classes do not.
 */
public enum TrafficClass {
  /** Small requests that clients wait for. */
  INTERACTIVE,
  /** Large transfers, and the listings and deletes that follow them. */
  BULK;

  /** Larger gets come from a refill, a recovery or a conversion. */
  static final int MAX_INTERACTIVE_GET_LABELS = 32;

  static TrafficClass of(Request.Put.Stream stream) {
    return stream == Request.Put.Stream.LOG ? INTERACTIVE : BULK;
  }

  public static TrafficClass of(Request request) {
    boolean isInteractive =
        switch (request) {
          case Request.Probe _ -> true;
          case Request.Put put -> of(put.stream()) == INTERACTIVE;
          case Request.GetSlots get -> get.trafficClass() == INTERACTIVE;
          case Request.Get get -> get.labels().size() <= MAX_INTERACTIVE_GET_LABELS;
          default -> false;
        };
    return isInteractive ? INTERACTIVE : BULK;
  }
}
