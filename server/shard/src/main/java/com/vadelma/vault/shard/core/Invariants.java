package com.vadelma.vault.shard.core;

/** Checks that stay enabled in production. A violation is a bug, and halts the gateway. */
public final class Invariants {
  private Invariants() {}

  /** A state whose legal successors are listed. */
  public interface State<S> {
    boolean canPrecede(S next);
  }

  /** Returns {@code next}, or throws if {@code subject} may not enter it from {@code current}. */
  public static <S extends State<S>> S checkTransition(String subject, S current, S next) {
    if (!current.canPrecede(next)) {
      throw new IllegalStateException(subject + " cannot change from " + current + " to " + next);
    }
    return next;
  }

  /** Throws unless {@code actual} is at most {@code limit}. The names must hold no record data. */
  public static void checkAtMost(String actualName, long actual, String limitName, long limit) {
    if (actual > limit) {
      throw new IllegalStateException(
          "%s is %d, but %s is only %d".formatted(actualName, actual, limitName, limit));
    }
  }

  /** Throws unless {@code actual} equals {@code expected}. */
  static void checkEqual(String name, long actual, long expected) {
    if (actual != expected) {
      throw new IllegalStateException(
          "%s is %d, but %d was expected".formatted(name, actual, expected));
    }
  }
}
