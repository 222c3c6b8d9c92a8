package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.AuditSearch;
import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.gateway.audit.AuditEntry;
import com.vadelma.vault.gateway.audit.AuditQuery;
import com.vadelma.vault.gateway.audit.AuditReader;
import com.vadelma.vault.gateway.endpoints.AuditRoutes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "Verify and search the gateways' audit logs.")
final class AuditCommand {

  @Command(name = "verify", description = "Check the hash chain. Exit code 1 means it is broken.")
  int verifyLogs(
      @Option(
              names = "--head",
              paramLabel = "COUNT:MAC",
              description = "With --bundle: an earlier head that the log must still contain.")
          @Nullable String knownHead,
      @Mixin AuditSource source)
      throws IOException {
    List<AuditSource.Log> logs = source.openLogs();
    if (knownHead != null && logs.size() > 1) {
      throw new ConfigException("--head belongs to one gateway's log; add its --bundle");
    }
    boolean intact = true;
    for (AuditSource.Log log : logs) {
      AuditReader.Report report =
          AuditReader.readLog(log.directory(), log.keyring(), log.gateway(), knownHead, _ -> {});
      printReport(log, report);
      intact &= report.errors().isEmpty();
      System.out.printf(
          // Scripts match the released word "entries".
          "%s: %s, %d entries, head %s%n",
          log.gateway(),
          report.errors().isEmpty() ? "intact" : "BROKEN",
          report.eventCount(),
          report.head());
    }
    return intact ? ExitCode.OK : ExitCode.FAILURE;
  }

  @Command(
      name = "search",
      description = {
        "Print the matching entries of all gateways as lines of JSON. Needs the admin right.",
        "Exit code 1 means that a log is damaged or could not be searched."
      })
  int searchEntries(@Mixin AuditQueryOptions options, @Mixin ClusterOption cluster)
      throws IOException {
    AuditQuery query = options.createQuery();
    var matches = new ArrayList<AuditEntry>();
    try (VaultClient client = cluster.openClient()) {
      AuditRoutes.Summary summary =
          AuditSearch.searchLogs(client, query, selectConsumer(query, matches));
      printInTimeOrder(matches);
      summary.warnings().forEach(text -> System.err.println("warning: " + text));
      summary.errors().forEach(text -> System.err.println("error: " + text));
      return summary.errors().isEmpty() ? ExitCode.OK : ExitCode.FAILURE;
    }
  }

  @Command(
      name = "list",
      description = "Like 'search', but read log files or archives, with no running gateway.")
  int listEntries(@Mixin AuditQueryOptions options, @Mixin AuditSource source) throws IOException {
    AuditQuery query = options.createQuery();
    var matches = new ArrayList<AuditEntry>();
    boolean intact = true;
    for (AuditSource.Log log : source.openLogs()) {
      AuditReader.Report report =
          AuditReader.searchLog(
              log.directory(),
              log.keyring(),
              log.gateway(),
              query,
              selectConsumer(query, matches),
              () -> {});
      printReport(log, report);
      intact &= report.errors().isEmpty();
    }
    printInTimeOrder(matches);
    return intact ? ExitCode.OK : ExitCode.FAILURE;
  }

  /** Collects the accesses to named records for sorting. Other results may exceed the memory. */
  private static Consumer<AuditEntry> selectConsumer(AuditQuery query, List<AuditEntry> matches) {
    return query.ids() == null ? AuditCommand::printLine : matches::add;
  }

  private static void printInTimeOrder(List<AuditEntry> matches) {
    matches.stream().sorted(AuditEntry.TIME_ORDER).forEach(AuditCommand::printLine);
  }

  private static void printReport(AuditSource.Log log, AuditReader.Report report) {
    report.warnings().forEach(text -> System.err.println(log.gateway() + ": warning: " + text));
    report.errors().forEach(text -> System.err.println(log.gateway() + ": error: " + text));
  }

  private static void printLine(AuditEntry line) {
    try {
      StandardStreams.printJsonLine(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
