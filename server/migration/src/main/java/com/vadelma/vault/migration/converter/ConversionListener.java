package com.vadelma.vault.migration.converter;

/** Receives the progress of a conversion, on several threads. */
public interface ConversionListener {
  /** The steps of one shard, in their order. */
  enum ShardStep {
    READ_DIRECTORY,
    CREATE_ARRAYS,
    COPY_RECORDS,
    COMPARE_RECORDS,
    PROVE_BACKUP,
    SAVE_CHECKPOINT,
    DONE
  }

  /** The steps of one gateway after all shards are done, in their order. */
  enum CommitStep {
    /** From the end of this step on, the earlier release cannot start. */
    COMMIT_FORMAT,
    SEED_GROUPS,
    UPDATE_BUNDLE,
    DONE
  }

  /** Called when a step starts, and for each record that it has handled. */
  void onShardProgress(int shard, ShardStep step, long doneCount, long recordCount);

  void onCommitStep(String gatewayName, CommitStep step);

  /** Reports a fact that the operator should know, as one sentence. */
  void onNotice(String text);
}
