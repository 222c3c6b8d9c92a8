package com.vadelma.vault.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.audit.AuditReader;
import com.vadelma.vault.gateway.http.EntityTags;
import com.vadelma.vault.shard.api.RecordLocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "audit", description = "Verify and search the gateways' audit logs.")
final class AuditCommand {
  private record Line(
      String time,
      String gateway,
      String caller,
      String action,
      @Nullable String idHash,
      @Nullable String etag,
      int status,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long count) {}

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
      AuditReader.Report report = readLog(log, knownHead, _ -> {});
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

  @Command(name = "list", description = "Print the accesses to one record as lines of JSON.")
  int listEvents(
      @Parameters(
              paramLabel = "ID",
              arity = "0..1",
              description = "Without it, every event is printed, gateway by gateway.")
          @Nullable String id,
      @Mixin AuditSource source)
      throws IOException {
    var matches = new ArrayList<Line>();
    boolean intact = true;
    for (AuditSource.Log log : source.openLogs()) {
      RecordTag tag =
          id == null
              ? null
              : new RecordLocator(log.keyring()).computeTag(id.getBytes(StandardCharsets.UTF_8));
      Consumer<AuditEvent> collector =
          event -> {
            if (tag == null) {
              printLine(toLine(log, event));
            } else if (tag.equals(event.tag())) {
              matches.add(toLine(log, event));
            }
          };
      intact &= readLog(log, null, collector).errors().isEmpty();
    }
    matches.sort(Comparator.comparing(line -> Instant.parse(line.time())));
    matches.forEach(AuditCommand::printLine);
    return intact ? ExitCode.OK : ExitCode.FAILURE;
  }

  private static AuditReader.Report readLog(
      AuditSource.Log log, @Nullable String knownHead, Consumer<AuditEvent> consumer)
      throws IOException {
    AuditReader.Report report =
        AuditReader.readLog(log.directory(), log.keyring(), log.gateway(), knownHead, consumer);
    report.warnings().forEach(text -> System.err.println(log.gateway() + ": warning: " + text));
    report.errors().forEach(text -> System.err.println(log.gateway() + ": error: " + text));
    return report;
  }

  private static Line toLine(AuditSource.Log log, AuditEvent event) {
    RecordTag tag = event.tag();
    return new Line(
        Instant.ofEpochMilli(event.timeMillis()).toString(),
        log.gateway(),
        event.caller(),
        event.action().name().toLowerCase(Locale.ROOT),
        tag == null
            ? null
            : HexFormat.of().toHexDigits(tag.high()) + HexFormat.of().toHexDigits(tag.low()),
        tag == null || event.version() == 0 ? null : EntityTags.formatTag(event.version()),
        event.status(),
        // An event without a record keeps its count in the version field.
        tag == null && event.version() != 0 ? Long.valueOf(event.version()) : null);
  }

  private static void printLine(Line line) {
    try {
      StandardStreams.printLine(Json.toText(line));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
