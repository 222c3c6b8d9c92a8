package com.vadelma.vault.shard.api;

import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.records.RecordTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One gateway's replica of one shard. These methods may be called from any thread. */
public interface Shard extends LogStateMachine {
  /** The number of partitions that {@link #listTags} divides a shard into. */
  int PARTITION_COUNT = RecordTable.PARTITION_COUNT;

  /**
   * Runs {@code operation} and calls {@code callback} exactly once, on the shard thread, where it
   * must not block. An operation that makes no progress for 1.5 s ends as refused or unknown.
   *
   * @param submissionNanos when the operation began to wait for the shard thread
   */
  void submit(Operation operation, Consumer<Outcome> callback, long submissionNanos);

  /**
   * A shard's part of one partition.
   *
   * @param tags those of the records that the shard owns
   * @param children the shards that own, or are about to own, the rest
   */
  record TagListing(List<RecordTag> tags, List<Integer> children) {}

  /**
   * Returns the tags of one partition, including those of all stores acknowledged before the call.
   * Fails if this replica does not lead or refuses operations.
   */
  CompletableFuture<TagListing> listTags(int partition);

  /**
   * Returns postings, including those of all stores acknowledged before the call. It completes on
   * the shard thread, and never fails. One that awaits the backup never completes if the leader
   * stops first.
   */
  CompletableFuture<PostingListing> listPostings(PostingRequest request);

  CompletableFuture<ShardStatus> getStatus();

  /**
   * Gives up the slots that providers have lost, and returns their count. A failure changed
   * nothing.
   */
  CompletableFuture<Long> abandonMissingSlots();

  CompletableFuture<SplitStatus> getSplitStatus();

  /**
   * Returns the reply to a request that a parent gave to its {@link SplitEnvironment.Transport}.
   */
  CompletableFuture<byte[]> handleSplitRequest(byte[] request);
}
