package com.vadelma.vault.simulation;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options and the report of {@code tools/simulation/run engine-cost}. */
@Command(
    name = "tools/simulation/run engine-cost",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Count the steps, reads and writes per operation of one oblivious shard.")
public final class EngineCostCommand implements Callable<Integer> {
  /** The benchmark's workloads. {@code LOAD} is the second half of the growth from empty. */
  enum Workload {
    HOSPITAL,
    UNIFORM,
    LOAD
  }

  @Option(names = "--workload", description = "One of ${COMPLETION-CANDIDATES}.")
  Workload workload = Workload.HOSPITAL;

  @Option(names = "--pad-format", description = "One of ${COMPLETION-CANDIDATES}.")
  PadFormat padFormat = PadFormat.FULL;

  @Option(names = "--records", description = "Each takes up to 60 KB of heap with full pads.")
  int recordCount = 100_000;

  @Option(names = "--rate", description = "Operations per second of virtual time.")
  int rate = 13_125;

  @Option(names = "--round-delay-micros", description = "The setting round_delay_micros.")
  int roundDelayMicros = ShardSettings.DEFAULT.roundDelayMicros();

  @Option(names = "--seed", description = "The seed of keys and traffic.")
  long seed = 1;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new EngineCostCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() {
    new EngineCostRun(this)
        .measureCosts()
        .forEach((name, value) -> System.out.printf(Locale.ROOT, "%-28s %10.3f%n", name, value));
    return 0;
  }
}
