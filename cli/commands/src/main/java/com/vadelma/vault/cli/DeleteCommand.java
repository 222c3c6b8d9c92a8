package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.BulkClient;
import com.vadelma.vault.cli.transfer.IdTypos;
import com.vadelma.vault.cli.transfer.ListDeleter;
import com.vadelma.vault.client.PreconditionFailedException;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete one record, or a list of records.")
final class DeleteCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "ID",
      arity = "0..1",
      description = "Deleting an absent record succeeds, unless ID has a probable typo.")
  private @Nullable String id;

  @Option(
      names = "--ids-file",
      paramLabel = "FILE",
      description =
          "Instead of ID, delete the ids in FILE, one on each line. '-' is standard input.")
  private @Nullable Path idsFile;

  @Mixin private ConditionOptions condition = new ConditionOptions();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    WriteOptions options = condition.toWriteOptions(false);
    if (id != null && idsFile == null) {
      try (VaultClient client = cluster.openClient()) {
        return deleteRecord(client, id, options);
      }
    } else if (id == null && idsFile != null && options.equals(WriteOptions.UNCONDITIONAL)) {
      var deleter = new ListDeleter(idsFile);
      try (var client = new BulkClient(cluster.readClientConfig())) {
        return deleter.deleteRecords(client, System.err) == 0 ? ExitCode.OK : ExitCode.FAILURE;
      }
    } else {
      throw new ConfigException(
          "give either ID or --ids-file; --if-match and --idempotency-key apply only to ID");
    }
  }

  private static int deleteRecord(VaultClient client, String id, WriteOptions options) {
    Optional<String> typo = IdTypos.findTypo(id);
    if (typo.isEmpty() || !options.equals(WriteOptions.UNCONDITIONAL)) {
      client.delete(id, options);
      return ExitCode.OK;
    }
    try {
      client.delete(id, WriteOptions.ifMatch("*"));
      return ExitCode.OK;
    } catch (PreconditionFailedException _) {
      // 'restore' honours the audit entry of an absent record's deletion.
      client.delete(id);
      System.err.println("vadelma: " + ListDeleter.describeTypo(typo.get()));
      return ExitCode.NOT_FOUND;
    }
  }
}
