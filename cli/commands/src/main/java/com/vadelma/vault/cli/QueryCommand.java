package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.RecordLine;
import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.QueryPage;
import com.vadelma.vault.client.RecordLimits;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "query",
    description = "Print the records that have an index key, as NDJSON that 'import' reads.")
final class QueryCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "KEY",
      description = "Exit code 0 means that the output is complete, even if it is empty.")
  private String indexKey = "";

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    RecordLimits.checkIndexKeys(List.of(indexKey));
    try (VaultClient client = cluster.openClient()) {
      var output = new BufferedOutputStream(StandardStreams.openStandardOutput());
      String cursor = null;
      do {
        QueryPage page = client.queryPage(indexKey, QueryPage.MAX_LIMIT, cursor);
        for (Map.Entry<String, StoredRecord> record : page.records().entrySet()) {
          output.write(RecordLine.formatRecord(record.getKey(), record.getValue()));
          output.write('\n');
        }
        output.flush();
        cursor = page.cursor();
      } while (cursor != null);
    }
    return ExitCode.OK;
  }
}
