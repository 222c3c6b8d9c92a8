package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.BulkClient;
import com.vadelma.vault.cli.transfer.BundleMode;
import com.vadelma.vault.cli.transfer.ImportOptions;
import com.vadelma.vault.cli.transfer.Importer;
import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.ClientConfig;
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
      "Store FHIR resources from NDJSON, Bundles or JSON, or the records of an export.",
      "The id is resourceType/id, and of resources with the same id the newest wins. A Bundle's"
          + " DELETE entries are applied, and its POST entries replace no record. A bad resource is"
          + " reported and skipped, and makes the exit code 1. So is a whole file that fails its"
          + " checksum."
    })
final class ImportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "A plain or gzip file, a directory or a zip archive. '-' is standard input.")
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

  @Option(
      names = "--id-prefix",
      paramLabel = "PREFIX",
      description = "Prepend PREFIX, such as north/, to every id that lacks it.")
  private String idPrefix = "";

  @Option(
      names = "--byte-prefixes",
      description = "Accept an --id-prefix that does not end with a separator such as '/'.")
  private boolean acceptsBytePrefix;

  @Option(
      names = "--max-messages",
      paramLabel = "N",
      description = "Print at most N rejections (default: ${DEFAULT-VALUE}).")
  private int maxMessageCount = Importer.DEFAULT_MAX_MESSAGE_COUNT;

  @Option(
      names = "--bundles",
      paramLabel = "MODE",
      description =
          "'keep' stores each Bundle as one record, as an export needs; 'expand' applies its"
              + " entries. The default, 'auto', rejects an NDJSON line that could mean either.")
  private BundleMode bundleMode = BundleMode.AUTO;

  @Option(
      names = "--new-ids",
      description =
          "Give new ids to the resources that Bundles create, update the references to them, and"
              + " print the ids. For senders whose ids are local to one Bundle.")
  private boolean assignsIds;

  @Mixin private PrivateKeyOption privateKey = new PrivateKeyOption();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    if (!acceptsBytePrefix) {
      ImportOptions.checkSeparator(idPrefix);
    }
    ClientConfig config = cluster.readClientConfig();
    var options = new ImportOptions(idPrefix, bundleMode, assignsIds, config.getGatewayUrls());
    try (var client = new BulkClient(config)) {
      var importer =
          new Importer(
              record -> client.writeRecord(record, record.condition().options()),
              config.getToken(),
              concurrency,
              System.err);
      importer.setResumeListener(client::awaitEarlierRun);
      importer.setWriteLifetime(client::getWriteLifetime);
      importer.setReader(id -> client.submitOperation(vault -> vault.getAsync(id)));
      importer.setOptions(options);
      importer.setNewIdListener(StandardStreams::printJsonLine);
      importer.setMaxMessageCount(maxMessageCount);
      importer.setBackupKeys(privateKey.readKeys());
      return importer.importFiles(files, resumeFile) == 0 ? ExitCode.OK : ExitCode.FAILURE;
    }
  }
}
