package com.vadelma.vault.history;

import com.vadelma.vault.history.Answer.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks a {@link History} against every {@link Rule}. All records start absent. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /** Returns the violations, at most one per record and one per outage. */
  public static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    Map<String, List<Call>> callsByRecord = new LinkedHashMap<>();
    history.calls().stream()
        .sorted(Comparator.comparingLong(Call::startNanos))
        .forEach(
            call ->
                callsByRecord
                    .computeIfAbsent(call.invocation().recordId(), _ -> new ArrayList<>())
                    .add(call));
    for (List<Call> calls : callsByRecord.values()) {
      new RecordChecker(calls).findViolation().ifPresent(violations::add);
    }
    for (History.Outage outage : history.outages()) {
      history.calls().stream()
          .filter(call -> outage.contains(call) && call.hasDefiniteAnswer())
          .findFirst()
          .ifPresent(
              call -> violations.add(Rule.REFUSES_DURING_OUTAGE.createViolation(List.of(call))));
    }
    return violations;
  }

  /** Returns the number of calls with each status. */
  public static Map<Status, Long> countStatuses(History history) {
    Map<Status, Long> counts = new EnumMap<>(Status.class);
    history.calls().forEach(call -> counts.merge(call.answer().status(), 1L, Long::sum));
    return counts;
  }
}
