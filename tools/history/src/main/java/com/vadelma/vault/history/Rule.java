package com.vadelma.vault.history;

import java.util.List;

/** The rules that {@link HistoryChecker} checks. */
public enum Rule {
  VALID_RESPONSE("the API does not allow this response"),
  EXACT_BYTES("a fetch returned bytes that no store of the record sent"),
  REFUSED_HAS_NO_EFFECT("a fetch returned the body of a refused store"),
  ETAG_NEVER_REPEATS("two versions of a record have one ETag"),
  APPLIED_AT_MOST_ONCE("one store has two ETags"),
  IDEMPOTENT_RESULT("requests with one idempotency key have different results"),
  DELETED_STAYS_DELETED("a fetch returned a version from before an acknowledged delete"),
  LINEARIZABLE("no order of the calls explains the last one"),
  SEARCH_COMPLETED("too many concurrent writes to decide linearizability"),
  FINAL_READ_BACK("no fetch was answered after the record's last write"),
  REFUSES_DURING_OUTAGE("a request was answered while a whole provider was unreachable");

  private final String message;

  Rule(String message) {
    this.message = message;
  }

  Violation createViolation(List<Call> calls) {
    return new Violation(name(), message, List.copyOf(calls));
  }
}
