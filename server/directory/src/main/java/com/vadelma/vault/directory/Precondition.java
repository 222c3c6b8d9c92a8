package com.vadelma.vault.directory;

import org.jspecify.annotations.Nullable;

/**
 * The {@code If-Match} and {@code If-None-Match} conditions of a request; null where absent. A
 * version is a non-zero number. {@link #ANY_VERSION} in a list stands for {@code *}.
 */
public record Precondition(long @Nullable [] ifMatch, long @Nullable [] ifNoneMatch) {
  public static final Precondition NONE = new Precondition(null, null);
  public static final long ANY_VERSION = 0;

  /** The version of a record that does not exist. */
  public static final long ABSENT = 0;

  /** The longest list of versions. */
  public static final int MAX_VERSIONS = 64;

  public boolean isUnconditional() {
    return ifMatch == null && ifNoneMatch == null;
  }

  /** Returns the total length of both lists. */
  public int countVersions() {
    return (ifMatch == null ? 0 : ifMatch.length) + (ifNoneMatch == null ? 0 : ifNoneMatch.length);
  }

  /** Returns whether both conditions hold for a record at {@code version}. */
  public boolean allowsWrite(long version) {
    return passesIfMatch(version) && passesIfNoneMatch(version);
  }

  /** Returns whether {@code If-Match} holds for a record at {@code version}. */
  public boolean passesIfMatch(long version) {
    return ifMatch == null || contains(ifMatch, version);
  }

  /** Returns whether {@code If-None-Match} holds for a record at {@code version}. */
  public boolean passesIfNoneMatch(long version) {
    return ifNoneMatch == null || !contains(ifNoneMatch, version);
  }

  private static boolean contains(long[] versions, long version) {
    for (long candidate : versions) {
      if (version != ABSENT && (candidate == ANY_VERSION || candidate == version)) {
        return true;
      }
    }
    return false;
  }
}
