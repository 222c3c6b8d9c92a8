package com.vadelma.vault.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's view of one Raft group.
 *
 * @param leader the name of the gateway that this member follows, or null during an election
 * @param members the current Raft configuration
 * @param detail why the member is not running and what the operator can do; usually empty
 */
public record GroupStatus(
    int shard,
    Role role,
    long term,
    long lastIndex,
    long commitIndex,
    @Nullable String leader,
    List<String> members,
    String detail) {

  /** What a member is doing. */
  public enum Role {
    /**
     * Waiting for peers to establish the vote threshold, or for disk space, or loading its state.
     */
    WAITING,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }
}
