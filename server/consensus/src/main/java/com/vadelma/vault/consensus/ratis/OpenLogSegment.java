package com.vadelma.vault.consensus.ratis;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.segmented.LogSegment;

/**
 * Closes the segment that Ratis 3.3.0 appends to. Ratis purges only closed segments, and its public
 * interface closes one only when it is full or the term changes, which on an idle shard is never.
 */
final class OpenLogSegment {
  private OpenLogSegment() {}

  /** Queues the closing of the open segment, if there is one. The next entry starts another. */
  static void closeSegment(RaftLog log) {
    try (var _ = ((RaftLogBase) log).writeLock()) {
      Object cache = readField(log, "cache");
      Object segment = findMethod(cache, "getOpenSegment").invoke(cache);
      if (log.isOpened() && segment != null) {
        Object worker = readField(log, "fileLogWorker");
        findMethod(worker, "closeLogSegment", LogSegment.class).invoke(worker, segment);
        findMethod(cache, "rollOpenSegment", boolean.class).invoke(cache, false);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot close the open segment of " + log, e);
    }
  }

  private static Object readField(Object target, String name) throws ReflectiveOperationException {
    Field field = target.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(target);
  }

  private static Method findMethod(Object target, String name, Class<?>... parameterTypes)
      throws NoSuchMethodException {
    Method method = target.getClass().getDeclaredMethod(name, parameterTypes);
    method.setAccessible(true);
    return method;
  }
}
