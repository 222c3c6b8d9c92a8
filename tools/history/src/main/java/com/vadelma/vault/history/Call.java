package com.vadelma.vault.history;

/** One request and its response, with times from one monotonic clock. */
public record Call(long startNanos, long endNanos, Invocation invocation, Answer answer) {
  public boolean hasDefiniteAnswer() {
    return answer.status().isDefinite();
  }
}
