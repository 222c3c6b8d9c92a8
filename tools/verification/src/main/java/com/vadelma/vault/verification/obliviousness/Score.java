package com.vadelma.vault.verification.obliviousness;

import java.util.Locale;

/**
 * The result of a statistical test.
 *
 * @param chance the expected {@code value} without a leak
 * @param standardError that of {@code value - chance} without a leak
 */
public record Score(double value, double chance, double standardError, int sampleCount) {
  /** The limit of every statistical test. Chance exceeds it with a probability of 6 * 10^-5. */
  public static final double MAX_STANDARD_ERRORS = 4;

  public Finding toFinding(Check check, String subject) {
    double deviation = value == chance ? 0 : (value - chance) / standardError;
    Finding.Verdict verdict =
        Math.abs(deviation) > MAX_STANDARD_ERRORS ? Finding.Verdict.LEAK : Finding.Verdict.NO_LEAK;
    return new Finding(
        check,
        subject,
        sampleCount < Finding.MIN_SAMPLE_COUNT ? Finding.Verdict.TOO_FEW_SAMPLES : verdict,
        String.format(
            Locale.ROOT,
            "%.4f, chance %.4f +- %.4f, z = %.1f, %d samples",
            value,
            chance,
            standardError,
            deviation,
            sampleCount));
  }
}
