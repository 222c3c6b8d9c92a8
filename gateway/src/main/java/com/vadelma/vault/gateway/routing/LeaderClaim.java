package com.vadelma.vault.gateway.routing;

/**
 * A gateway's statement that it leads a shard. Claims only steer requests: a stale one costs a
 * retry, never a wrong answer.
 *
 * @param problem why the leader refuses operations, or empty while it serves them
 */
public record LeaderClaim(int shard, long term, String gateway, String problem) {}
