package com.vadelma.vault.gateway.routing;

/**
 * A gateway's statement that it leads a shard. Claims only steer requests: a stale one costs a
 * retry, never a wrong answer.
 *
 * @param problem why the leader refuses operations, or empty while it serves them
 */
public record LeaderClaim(int shard, long term, String gateway, String problem) {
  /** The problem of a gateway that hands the leadership of {@code term} over, or just has. */
  static final String TRANSFER = "its leadership is being transferred";

  /** The problem of a child shard whose parent still serves its records. */
  static final String INACTIVE = "its parent has not activated it";

  public boolean isInactive() {
    return problem.equals(INACTIVE);
  }

  boolean isTransfer() {
    return problem.equals(TRANSFER);
  }
}
