package com.vadelma.vault.simulation;

import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PostingListing;
import java.util.function.Consumer;

/** A gateway with one replica of a shard, as clients and faults see it. */
public interface SimulatedReplica extends SimulatedNode {
  /** Returns whether the Raft log has made it the leader, and has not yet deposed it. */
  boolean believesItLeads();

  void submitOperation(Operation operation, Consumer<Outcome> callback);

  default void listPostings(PostingRequest request, Consumer<PostingListing> callback) {
    throw new UnsupportedOperationException("only the oblivious engine has index keys");
  }
}
