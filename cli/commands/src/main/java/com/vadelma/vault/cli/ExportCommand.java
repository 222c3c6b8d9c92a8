package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.BackupEncryption;
import com.vadelma.vault.cli.transfer.Exporter;
import com.vadelma.vault.cli.transfer.ManifestSignature;
import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Write all records as NDJSON that 'import' reads back, in no particular order.")
final class ExportCommand implements Callable<Integer> {
  static final int DEFAULT_CONCURRENCY = 24;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Write one file for each partition there (default: standard output).")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--resume",
      description =
          "Keep the partitions that an earlier export with the same token and options"
              + " completed in --output-directory.")
  private boolean resume;

  @Option(names = "--gzip", description = "Compress the output.")
  private boolean gzip;

  @Option(
      names = "--envelopes",
      description = "Write FHIR resources as envelopes too, with the ETags that 'restore' needs.")
  private boolean envelopesOnly;

  @Option(
      names = "--encrypt-to",
      paramLabel = "FILE",
      description = "Encrypt the files to this PEM RSA public key. Implies --envelopes.")
  private @Nullable Path publicKeyFile;

  @Option(
      names = "--sign-with",
      paramLabel = "FILE",
      description = "Sign the manifest with this PEM Ed25519 private key.")
  private @Nullable Path signingKeyFile;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Partitions read at once (default: ${DEFAULT-VALUE}).")
  private int concurrency = DEFAULT_CONCURRENCY;

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((resume || publicKeyFile != null) && outputDirectory == null) {
      throw new ConfigException(
          (resume ? "--resume" : "--encrypt-to") + " needs --output-directory");
    }
    if (signingKeyFile != null && outputDirectory == null) {
      throw new ConfigException("--sign-with needs --output-directory");
    }
    if (publicKeyFile != null && signingKeyFile == null) {
      System.err.println(
          "warning: without --sign-with, this export cannot be told from a forged one, and 'import'"
              + " and 'restore' need --accept-unsigned");
    }
    ClientConfig config = cluster.readClientConfig();
    try (var client = new VaultClient(config)) {
      Exporter exporter = createExporter(client, concurrency, gzip);
      exporter.setEnvelopesOnly(envelopesOnly || publicKeyFile != null);
      if (publicKeyFile != null) {
        exporter.setPublicKey(BackupEncryption.readPublicKey(publicKeyFile));
      }
      if (signingKeyFile != null) {
        exporter.setSigningKey(ManifestSignature.readSigningKey(signingKeyFile));
      }
      if (outputDirectory == null) {
        exporter.exportToStream(StandardStreams.openStandardOutput());
        StandardStreams.syncStandardOutput();
      } else {
        exporter.exportToDirectory(outputDirectory, resume, config.getToken());
      }
      int unreadableCount = exporter.getUnreadableIdHashes().size();
      if (unreadableCount > 0) {
        throw new IOException(
            unreadableCount
                + " records are unreadable, and all others are exported; run 'vadelma unreadable'"
                + " for their ids");
      }
    }
    return ExitCode.OK;
  }

  static Exporter createExporter(VaultClient client, int concurrency, boolean gzip) {
    ApiResponse response = client.call(ApiRequest.of("GET", "/v1/export"));
    int partitionCount = response.parseJson().required("partition_count").asInt();
    var exporter =
        new Exporter(
            partition -> client.openStream("/v1/export/" + partition),
            partitionCount,
            concurrency,
            gzip,
            System.err);
    exporter.setStartTime(
        DateTimeFormatter.RFC_1123_DATE_TIME.parse(
            Objects.requireNonNull(response.getHeader("date")), Instant::from));
    return exporter;
  }
}
