package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.Exporter;
import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Write all records as NDJSON that 'import' reads back, in no particular order.")
final class ExportCommand implements Callable<Integer> {
  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Write one file for each partition there (default: standard output).")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--resume",
      description =
          "Keep the partitions that an earlier export with the same token and --gzip setting"
              + " completed in --output-directory.")
  private boolean resume;

  @Option(names = "--gzip", description = "Compress the output.")
  private boolean gzip;

  @Option(
      names = "--envelopes",
      description =
          "Write FHIR resources as envelopes too, so that they keep their exact media types.")
  private boolean envelopesOnly;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Partitions read at once (default: ${DEFAULT-VALUE}).")
  private int concurrency = 24;

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (resume && outputDirectory == null) {
      throw new ConfigException("--resume needs --output-directory");
    }
    ClientConfig config = cluster.readClientConfig();
    try (var client = new VaultClient(config)) {
      int partitionCount =
          client
              .call(ApiRequest.of("GET", "/v1/export"))
              .parseJson()
              .required("partition_count")
              .asInt();
      var exporter =
          new Exporter(
              partition -> client.openStream("/v1/export/" + partition),
              partitionCount,
              concurrency,
              gzip,
              System.err);
      exporter.setEnvelopesOnly(envelopesOnly);
      if (outputDirectory == null) {
        exporter.exportToStream(StandardStreams.openStandardOutput());
        StandardStreams.syncStandardOutput();
      } else {
        exporter.exportToDirectory(outputDirectory, resume, config.getToken());
      }
    }
    return ExitCode.OK;
  }
}
