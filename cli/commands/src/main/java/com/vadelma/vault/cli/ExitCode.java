package com.vadelma.vault.cli;

/** The exit codes of all commands. docs/reference/cli.md lists them. */
public final class ExitCode {
  public static final int OK = 0;

  /** An I/O error, a failed check, or input of which a part was rejected. */
  public static final int FAILURE = 1;

  /** A mistake in the arguments or in a configuration file. */
  static final int USAGE = 2;

  static final int NOT_FOUND = 3;
  static final int PRECONDITION_FAILED = 4;

  /** The request had no effect and never will. */
  static final int REFUSED = 5;

  /** A store or delete may or may not have taken effect, or a command stopped among its writes. */
  static final int OUTCOME_UNKNOWN = 6;

  /** The cluster serves requests, but redundancy is incomplete or a stop would be unsafe. */
  static final int DEGRADED = 7;

  private ExitCode() {}
}
