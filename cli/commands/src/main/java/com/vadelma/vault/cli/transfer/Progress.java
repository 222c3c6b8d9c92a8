package com.vadelma.vault.cli.transfer;

import java.io.PrintStream;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Counts records and prints their number and rate every two seconds. Thread-safe. */
final class Progress {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PrintStream output;
  private final String verb;
  private final long startNanos = System.nanoTime();
  private long printedNanos = startNanos;
  private long recordCount;

  Progress(PrintStream output, String verb) {
    this.output = output;
    this.verb = verb;
  }

  /** Counts one record, and returns whether that printed a line. */
  synchronized boolean countRecord() {
    recordCount++;
    boolean due = System.nanoTime() - printedNanos >= INTERVAL_NANOS;
    if (due) {
      printLine("");
    }
    return due;
  }

  synchronized void printLine(String suffix) {
    printedNanos = System.nanoTime();
    double seconds = (printedNanos - startNanos) / 1e9;
    output.printf(
        Locale.ROOT,
        "%s %,d records in %.1f s (%,.0f/s)%s%n",
        verb,
        recordCount,
        seconds,
        recordCount / seconds,
        suffix);
  }
}
