package com.vadelma.vault.verification.obliviousness;

import java.util.List;

/**
 * One row of the report.
 *
 * @param subject tells the rows of one check in one run apart; may be empty
 * @param detail what was measured, or the first violation
 */
public record Finding(Check check, String subject, Verdict verdict, String detail) {
  /** The result of a check. */
  public enum Verdict {
    NO_LEAK,
    LEAK,
    /** The run gave the check too little to examine, which fails the suite. */
    TOO_FEW_SAMPLES
  }

  /** The least number of samples or events on which any verdict rests. */
  public static final int MIN_SAMPLE_COUNT = 50;

  /** Returns the finding of an exact check, which examined {@code count} of {@code unit}. */
  public static Finding ofExactCheck(
      Check check, String subject, long count, String unit, List<String> violations) {
    if (!violations.isEmpty()) {
      String detail =
          violations.getFirst()
              + (violations.size() > 1 ? ", and " + (violations.size() - 1) + " more" : "");
      return new Finding(check, subject, Verdict.LEAK, detail);
    }
    Verdict verdict = count < MIN_SAMPLE_COUNT ? Verdict.TOO_FEW_SAMPLES : Verdict.NO_LEAK;
    return new Finding(check, subject, verdict, count + " " + unit);
  }
}
