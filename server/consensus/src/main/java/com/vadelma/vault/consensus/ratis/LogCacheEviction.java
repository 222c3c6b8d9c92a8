package com.vadelma.vault.consensus.ratis;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/**
 * Avoids a deadlock in Ratis 3.3.0. {@link SegmentedRaftLog#close} joins the cache eviction thread
 * while it holds the write lock for which that thread may be waiting. A full disk makes this
 * likely: starting a segment both wakes that thread and fails, and a failure closes the log.
 */
final class LogCacheEviction {
  private LogCacheEviction() {}

  /** Ends the eviction thread of {@code log}. Call before the log closes, without its lock. */
  static void stopThread(RaftLog log) {
    try {
      Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
      field.setAccessible(true);
      ((AwaitToRun) field.get(log)).close();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Ratis version has no SegmentedRaftLog.cacheEviction", e);
    }
  }
}
