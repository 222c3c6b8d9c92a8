package com.vadelma.vault.verification.faults;

import com.vadelma.vault.history.History;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Checks a saved history again. */
@Command(
    name = "history",
    mixinStandardHelpOptions = true,
    description = "Check a history file that `verify faults` saved. Exit code 0 only if it passes.")
public final class HistoryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The history file.")
  private Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    History history = History.readFrom(file);
    List<Violation> violations = HistoryChecker.findViolations(history);
    violations.forEach(violation -> System.out.println(violation.formatReport()));
    System.out.printf(
        "%d violations in %s%n", violations.size(), HistoryChecker.countStatuses(history));
    return violations.isEmpty() ? 0 : 1;
  }
}
