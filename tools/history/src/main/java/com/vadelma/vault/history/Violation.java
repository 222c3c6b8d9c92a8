package com.vadelma.vault.history;

import java.util.List;

/**
 * A broken rule.
 *
 * @param rule the rule's name
 * @param calls the calls that show it
 */
public record Violation(String rule, String message, List<Call> calls) {
  /** Returns the rule, the message and one line per call. */
  public String formatReport() {
    var report = new StringBuilder(rule + ": " + message);
    calls.forEach(call -> report.append("\n    ").append(call));
    return report.toString();
  }
}
