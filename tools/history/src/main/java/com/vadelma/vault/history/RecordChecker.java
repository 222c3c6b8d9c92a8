package com.vadelma.vault.history;

import com.vadelma.vault.history.Answer.Status;
import com.vadelma.vault.history.Invocation.Method;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Checks the calls of one record. The specific rules come first, because their reports are easier
 * to read than a failed search for a linearization.
 */
final class RecordChecker {
  private final List<Call> attempts;

  /** The calls, with all attempts of one idempotency key merged into one. */
  private final List<Call> calls = new ArrayList<>();

  /** For each content, the earliest answer that shows its ETag. */
  private final Map<String, Call> firstEvidence = new HashMap<>();

  /** Takes the record's calls in order of their start. */
  RecordChecker(List<Call> attempts) {
    this.attempts = attempts;
  }

  Optional<Violation> findViolation() {
    return checkResponses()
        .or(this::mergeAttempts)
        .or(this::checkContents)
        .or(this::checkEtags)
        .or(this::checkDeletes)
        .or(() -> new LinearizationSearch(createSteps()).findViolation())
        .or(this::checkReadBack);
  }

  private static Optional<Violation> reportViolation(Rule rule, Call... calls) {
    return Optional.of(rule.createViolation(List.of(calls)));
  }

  private Optional<Violation> checkResponses() {
    return attempts.stream()
        .filter(call -> !isAllowed(call.invocation().method(), call.answer()))
        .findFirst()
        .flatMap(call -> reportViolation(Rule.VALID_RESPONSE, call));
  }

  private static boolean isAllowed(Method method, Answer answer) {
    return switch (answer.status()) {
      case FOUND ->
          answer.etag() != null
              && (method == Method.HEAD || (method == Method.GET && answer.content() != null));
      case NOT_FOUND, NOT_MODIFIED -> method == Method.GET || method == Method.HEAD;
      case CREATED, REPLACED -> method == Method.PUT && answer.etag() != null;
      case DELETED -> method == Method.DELETE;
      case PRECONDITION_FAILED, REFUSED, UNKNOWN -> true;
      case UNEXPECTED -> false;
    };
  }

  /** A key's attempts are one call, from the first that was not refused to the first result. */
  private Optional<Violation> mergeAttempts() {
    Map<String, Call> callsByKey = new LinkedHashMap<>();
    for (Call attempt : attempts) {
      String key = attempt.invocation().idempotencyKey();
      if (key == null) {
        calls.add(attempt);
        continue;
      }
      Call earlier = callsByKey.get(key);
      if (earlier == null || earlier.answer().status() == Status.REFUSED) {
        callsByKey.put(key, attempt);
      } else if (attempt.hasDefiniteAnswer()) {
        if (!earlier.hasDefiniteAnswer()) {
          callsByKey.put(
              key,
              new Call(
                  earlier.startNanos(),
                  attempt.endNanos(),
                  attempt.invocation(),
                  attempt.answer()));
        } else if (earlier.answer().status() != attempt.answer().status()
            || !Objects.equals(earlier.answer().etag(), attempt.answer().etag())) {
          return reportViolation(Rule.IDEMPOTENT_RESULT, earlier, attempt);
        }
      }
    }
    calls.addAll(callsByKey.values());
    calls.sort(Comparator.comparingLong(Call::endNanos));
    return Optional.empty();
  }

  private Optional<Violation> checkContents() {
    Map<String, Call> stores = new HashMap<>();
    for (Call call : calls) {
      String content = call.invocation().content();
      if (content != null && stores.put(content, call) != null) {
        throw new IllegalArgumentException("Two stores of one record send content " + content);
      }
    }
    for (Call fetch : calls) {
      if (fetch.answer().content() == null) {
        continue;
      }
      Call store = stores.get(fetch.answer().content());
      if (store == null) {
        return reportViolation(Rule.EXACT_BYTES, fetch);
      }
      Status status = store.answer().status();
      if (status == Status.REFUSED || status == Status.PRECONDITION_FAILED) {
        return reportViolation(Rule.REFUSED_HAS_NO_EFFECT, store, fetch);
      }
    }
    return Optional.empty();
  }

  private Optional<Violation> checkEtags() {
    Map<String, Call> evidenceByEtag = new HashMap<>();
    for (Call call : calls) {
      String etag = call.answer().etag();
      String content =
          call.invocation().mayWrite() ? call.invocation().content() : call.answer().content();
      if (etag == null || content == null || !call.hasDefiniteAnswer()) {
        continue;
      }
      Call sameContent = firstEvidence.putIfAbsent(content, call);
      Call sameEtag = evidenceByEtag.putIfAbsent(etag, call);
      if (sameContent != null && !etag.equals(sameContent.answer().etag())) {
        return reportViolation(Rule.APPLIED_AT_MOST_ONCE, sameContent, call);
      }
      if (sameContent == null && sameEtag != null) {
        return reportViolation(Rule.ETAG_NEVER_REPEATS, sameEtag, call);
      }
    }
    return Optional.empty();
  }

  private Optional<Violation> checkDeletes() {
    List<Call> deletes =
        calls.stream().filter(call -> call.answer().status() == Status.DELETED).toList();
    int deleteIndex = 0;
    Call latestDelete = null;
    for (Call fetch : attempts) {
      for (; deleteIndex < deletes.size(); deleteIndex++) {
        Call delete = deletes.get(deleteIndex);
        if (delete.endNanos() >= fetch.startNanos()) {
          break;
        }
        if (latestDelete == null || latestDelete.startNanos() < delete.startNanos()) {
          latestDelete = delete;
        }
      }
      Call evidence = firstEvidence.get(fetch.answer().content());
      if (evidence != null
          && latestDelete != null
          && evidence.endNanos() < latestDelete.startNanos()) {
        return reportViolation(Rule.DELETED_STAYS_DELETED, evidence, latestDelete, fetch);
      }
    }
    return Optional.empty();
  }

  private List<Step> createSteps() {
    List<Step> steps = new ArrayList<>();
    for (Call call : calls) {
      Call evidence = firstEvidence.get(call.invocation().content());
      String etag = evidence == null ? null : evidence.answer().etag();
      if (call.hasDefiniteAnswer()) {
        steps.add(new Step(call, call.endNanos(), etag));
      } else if (call.answer().status() == Status.UNKNOWN && call.invocation().mayWrite()) {
        // A store whose body was fetched took effect before that fetch ended.
        steps.add(new Step(call, evidence == null ? Step.OPTIONAL : evidence.endNanos(), etag));
      }
    }
    return steps;
  }

  private Optional<Violation> checkReadBack() {
    Optional<Call> lastWrite =
        attempts.stream()
            .filter(call -> call.invocation().mayWrite())
            .max(Comparator.comparingLong(Call::endNanos));
    return lastWrite
        .filter(write -> attempts.stream().noneMatch(call -> isReadBack(call, write)))
        .flatMap(write -> reportViolation(Rule.FINAL_READ_BACK, write, attempts.getLast()));
  }

  private static boolean isReadBack(Call call, Call write) {
    return call.startNanos() >= write.endNanos()
        && (call.answer().content() != null || call.answer().status() == Status.NOT_FOUND);
  }
}
