package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Write one record to standard output or a file.")
final class GetCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "Exit code 3 means that it does not exist.")
  private String id = "";

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Replace FILE, with mode 0600. It is left unchanged if the command fails.")
  private @Nullable Path outputFile;

  @Option(names = "--etag", description = "Also print the ETag, on standard error.")
  private boolean printEtag;

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    try (VaultClient client = cluster.openClient()) {
      Optional<StoredRecord> record = client.get(id);
      if (record.isEmpty()) {
        System.err.println("vadelma: no record has this id; ids are compared byte for byte");
        return ExitCode.NOT_FOUND;
      }
      if (outputFile == null) {
        StandardStreams.openStandardOutput().write(record.get().body());
      } else {
        StandardStreams.writePrivateFile(outputFile, record.get().body());
      }
      if (printEtag) {
        System.err.println(record.get().etag());
        return System.err.checkError() ? ExitCode.FAILURE : ExitCode.OK;
      }
    }
    return ExitCode.OK;
  }
}
