package com.vadelma.vault.gateway.endpoints;

import com.vadelma.vault.gateway.routing.PeerMethod;
import java.util.List;

/**
 * One worker's view of itself.
 *
 * @param version the release that it runs
 * @param certificateExpiry in ISO 8601
 * @param finishedJobCount since its start, with the writes of log pads
 */
public record WorkerStatus(
    String version,
    String certificateExpiry,
    long membershipVersion,
    List<Integer> keyGenerations,
    int runningJobCount,
    long finishedJobCount,
    List<String> warnings) {
  /** Asks a worker for its status. The request is ignored. */
  public static final PeerMethod<Boolean, WorkerStatus> FETCH =
      new PeerMethod<>("worker.status", Boolean.class, WorkerStatus.class);
}
