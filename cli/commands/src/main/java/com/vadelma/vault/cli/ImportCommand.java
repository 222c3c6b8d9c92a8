package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.Importer;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Store the records of FHIR NDJSON files, plain or gzip, as application/fhir+json.",
      "The id is resourceType/id, and of lines with the same id the last one wins. A bad line is"
          + " reported and skipped, and makes the exit code 1. So is a whole gzip file that fails"
          + " its checksum."
    })
final class ImportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "'-' is standard input.")
  private List<Path> files = List.of();

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description = "Save progress in FILE, and resume from it if it exists. Deleted at the end.")
  private @Nullable Path resumeFile;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description =
          "Stores in flight; lower it to spare other clients (default: ${DEFAULT-VALUE}).")
  private int concurrency = 2048;

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    ClientConfig config = cluster.readClientConfig().setHttp2(true).setRouteCacheSize(0);
    try (var client = new VaultClient(config)) {
      var importer =
          new Importer(
              record ->
                  client.putAsync(
                      record.id(),
                      record.body(),
                      WriteOptions.UNCONDITIONAL.withMediaType(record.mediaType())),
              config.getToken(),
              concurrency,
              System.err);
      return importer.importFiles(files, resumeFile) == 0 ? ExitCode.OK : ExitCode.FAILURE;
    }
  }
}
