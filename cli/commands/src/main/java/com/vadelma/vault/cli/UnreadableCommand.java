package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.AuditSearch;
import com.vadelma.vault.cli.transfer.Exporter;
import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.gateway.audit.AuditEntry;
import com.vadelma.vault.gateway.audit.AuditQuery;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "unreadable",
    description = {
      "Read every record, and list the unreadable ones as lines of JSON.",
      "The id is null unless an audit log still names the record. Exit code 1 means that there are"
          + " some."
    })
final class UnreadableCommand implements Callable<Integer> {
  /** Keeps a query well within the limit of a request's body. */
  private static final int HASHES_PER_SEARCH = 250_000;

  private record Line(String idHash, @Nullable String id) {}

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (VaultClient client = cluster.openClient()) {
      Exporter exporter =
          ExportCommand.createExporter(client, ExportCommand.DEFAULT_CONCURRENCY, false);
      exporter.exportToStream(OutputStream.nullOutputStream());
      Set<String> idHashes = exporter.getUnreadableIdHashes();
      for (List<String> group :
          idHashes.stream().sorted().gather(Gatherers.windowFixed(HASHES_PER_SEARCH)).toList()) {
        printIds(client, group);
      }
      System.err.println("unreadable records: " + idHashes.size());
      return idHashes.isEmpty() ? ExitCode.OK : ExitCode.FAILURE;
    }
  }

  private static void printIds(VaultClient client, List<String> idHashes) throws IOException {
    var idsByHash = new HashMap<String, String>();
    var query = new AuditQuery(null, Set.copyOf(idHashes), null, null, null, null, null, false);
    Consumer<AuditEntry> collector =
        entry -> {
          if (entry.idHash() != null && entry.id() != null) {
            idsByHash.put(entry.idHash(), entry.id());
          }
        };
    AuditSearch.searchLogs(client, query, collector)
        .errors()
        .forEach(text -> System.err.println("error: " + text));
    for (String idHash : idHashes) {
      StandardStreams.printJsonLine(new Line(idHash, idsByHash.get(idHash)));
    }
  }
}
