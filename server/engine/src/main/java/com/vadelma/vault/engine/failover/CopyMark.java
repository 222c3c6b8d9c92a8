package com.vadelma.vault.engine.failover;

/**
 * How far a cache is complete. It has every pinned block that was read by a step before {@code
 * step}, or logged before {@code logOffset}. That stays true while the cache follows the directory,
 * since a block is only pinned by a new step or at the log's end.
 *
 * @param step the first step of a round, or the step count
 * @param logOffset in bytes
 */
public record CopyMark(long step, long logOffset) {
  /** Promises nothing, so a new leader reads the whole window and all retained log extents. */
  public static final CopyMark NONE = new CopyMark(0, 0);

  /** Returns the mark of a cache that is complete up to both this mark and {@code other}. */
  CopyMark merge(CopyMark other) {
    return new CopyMark(Math.max(step, other.step), Math.max(logOffset, other.logOffset));
  }
}
