package com.vadelma.vault.verification.leakage;

/**
 * The result of a linking test.
 *
 * @param success the fraction of correct guesses; NaN if the run gave too few samples
 * @param chance the fraction that uninformed guessing achieves
 */
record Score(double success, double chance, int guessCount) {
  static final Score TOO_FEW_SAMPLES = new Score(Double.NaN, Double.NaN, 0);
}
