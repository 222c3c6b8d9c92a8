package com.vadelma.vault.shard.api;

/** The time that one operation has spent in each stage at its shard's leader. */
@SuppressWarnings("EnumOrdinal") // The array is only in memory.
public final class OperationTrace {
  /** What an operation waits for, in the usual order. */
  public enum Stage {
    /** The shard's thread. */
    THREAD,
    /** Its first log batch or read round, and a leader that is starting. */
    ROUND,
    /** The puts or gets of all its blocks, and for a write the reply of every provider. */
    PROVIDERS,
    /** A log entry, and for a fetch the reply of every provider. */
    COMMIT,
    /** The directory backup. */
    BACKUP
  }

  private static final int STAGE_COUNT = Stage.values().length;

  private final long[] stageNanos = new long[STAGE_COUNT];
  private final long startNanos;
  private Stage stage = Stage.THREAD;
  private long lastNanos;

  public OperationTrace(long startNanos) {
    this.startNanos = startNanos;
    lastNanos = startNanos;
  }

  /** Ends the present stage. An operation may enter a stage several times. */
  public void enterStage(Stage next, long nowNanos) {
    endStage(nowNanos);
    stage = next;
  }

  public void endStage(long nowNanos) {
    stageNanos[stage.ordinal()] += nowNanos - lastNanos;
    lastNanos = nowNanos;
  }

  public long getNanos(Stage stage) {
    return stageNanos[stage.ordinal()];
  }

  public long getTotalNanos() {
    return lastNanos - startNanos;
  }
}
