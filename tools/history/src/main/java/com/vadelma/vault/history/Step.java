package com.vadelma.vault.history;

import com.vadelma.vault.history.Answer.Status;
import com.vadelma.vault.history.Invocation.Method;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A call as a transition of the sequential specification. A record's state is its ETag, {@link
 * #ABSENT} or {@link #UNOBSERVED}.
 *
 * @param deadlineNanos the time by which the step takes effect, or {@link #OPTIONAL}
 * @param storedEtag the ETag of a store's version, if any answer shows it
 */
record Step(Call call, long deadlineNanos, @Nullable String storedEtag) {
  /** The deadline of a write that may take effect at any time, or never. */
  static final long OPTIONAL = Long.MAX_VALUE;

  static final String ABSENT = "(absent)";

  /** The state after a store whose ETag no answer shows. */
  static final String UNOBSERVED = "(unobserved)";

  boolean changesState() {
    return call.invocation().mayWrite() && call.answer().status() != Status.PRECONDITION_FAILED;
  }

  /**
   * Returns whether the call's answer is right for a record in {@code state}.
   *
   * @param storedEtags the ETags that are known to belong to particular stores
   */
  boolean isLegal(String state, Set<String> storedEtags) {
    Invocation invocation = call.invocation();
    boolean passesIfMatch = invocation.ifMatch() == null || matches(invocation.ifMatch(), state);
    boolean passesIfNoneMatch =
        invocation.ifNoneMatch() == null || !matches(invocation.ifNoneMatch(), state);
    boolean passes = passesIfMatch && passesIfNoneMatch;
    boolean absent = state.equals(ABSENT);
    String etag = call.answer().etag();
    boolean showsState =
        state.equals(etag) || (state.equals(UNOBSERVED) && !storedEtags.contains(etag));
    return switch (call.answer().status()) {
      case FOUND -> passes && showsState;
      case NOT_MODIFIED -> passesIfMatch && !passesIfNoneMatch && (etag == null || showsState);
      case NOT_FOUND -> absent;
      case CREATED -> passes && absent;
      case REPLACED -> passes && !absent;
      case DELETED, UNKNOWN -> passes;
      case PRECONDITION_FAILED -> invocation.mayWrite() ? !passes : !passesIfMatch;
      case REFUSED, UNEXPECTED -> false;
    };
  }

  String computeNextState(String state) {
    if (!changesState()) {
      return state;
    }
    if (call.invocation().method() == Method.DELETE) {
      return ABSENT;
    }
    return storedEtag == null ? UNOBSERVED : storedEtag;
  }

  private static boolean matches(String condition, String state) {
    return !state.equals(ABSENT)
        && (condition.equals(Invocation.ANY_ETAG) || condition.equals(state));
  }
}
