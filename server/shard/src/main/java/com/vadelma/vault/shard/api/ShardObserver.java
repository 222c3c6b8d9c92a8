package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import java.util.List;

/**
 * Receives the ground truth that the leakage suite and the simulation score against. It sees what
 * providers must never learn, so no configuration file can install one. Called on the shard thread.
 * A slot is the directory's address of a page. Rounds count from 0 for each leader.
 */
public interface ShardObserver {
  ShardObserver NONE = new ShardObserver() {};

  /** One entry of a page. */
  record EntryTruth(
      RecordTag tag, long version, int fragmentIndex, int fragmentCount, boolean relocated) {}

  /** This replica began to lead {@code shard}. */
  default void onLeaderStarted(int shard) {}

  /** A log batch, a read round or both leave. Their other events follow. */
  default void onRoundStarted(int shard, long round) {}

  /** The requests that belong to no round. */
  enum BackgroundRequest {
    FLUSH,
    SWEEP,
    REREAD
  }

  /** A background request begins. Its other events follow. */
  default void onBackgroundRequestStarted(int shard, BackgroundRequest kind) {}

  /** A page is written. */
  default void onPageWritten(int shard, PagePlacement page, List<EntryTruth> entries) {}

  /** A page of the directory backup is written; {@code labels} has one label per provider. */
  default void onBackupPageWritten(int shard, List<Label> labels) {}

  /** An entry of the retired page {@code sourceSlot} enters the shuffle pool. */
  default void onDelayStarted(int shard, long sourceSlot, RecordTag tag, double maxDelay) {}

  /** An entry becomes ready for a flush; {@code remainingDelay} is positive if that is early. */
  default void onDelayEnded(int shard, double remainingDelay) {}

  /** A page is read; {@code requestedTags} names the records that clients wait for, if any. */
  default void onPageRead(int shard, long slot, List<RecordTag> requestedTags, boolean swept) {}

  /** Called for each share of the page that fails, even if no get was sent for it. */
  default void onPageReadFailed(int shard, long slot) {}
}
