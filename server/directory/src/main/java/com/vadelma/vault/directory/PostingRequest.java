package com.vadelma.vault.directory;

import java.util.Comparator;
import java.util.List;

/**
 * Asks for the first {@code limit} postings of any of the keys that follow {@code after} and are in
 * one of the {@code scopes}.
 *
 * @param awaitsBackup whether a shard answers only once no recovery can undo a write that it has
 *     applied
 */
public record PostingRequest(
    List<Long> keyHashes, List<ScopeRange> scopes, Posting after, int limit, boolean awaitsBackup) {
  /** Bounds a task of the shard thread. */
  public static final int MAX_LIMIT = 1024;

  /** The scopes from {@code first} to {@code last}, both included. */
  public record ScopeRange(int first, int last) {
    public static final ScopeRange ALL = new ScopeRange(0, Integer.MAX_VALUE);
  }

  public PostingRequest {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("limit must be 1 to " + MAX_LIMIT + ", but is " + limit);
    }
    scopes = scopes.stream().distinct().sorted(Comparator.comparingInt(ScopeRange::first)).toList();
  }

  public PostingRequest(long keyHash, List<ScopeRange> scopes, Posting after, int limit) {
    this(List.of(keyHash), scopes, after, limit, false);
  }

  @Override
  public String toString() {
    return "PostingRequest[redacted]";
  }
}
