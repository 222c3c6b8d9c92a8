package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.RecordLimits;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Store one record and print its ETag.")
final class PutCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "ID", description = "1 to 256 bytes of UTF-8.")
  private String id = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FILE",
      description = "The body, at most 16 MiB (default: standard input).")
  private Path file = StandardStreams.STANDARD_INPUT;

  @Option(
      names = "--if-absent",
      description = "Only if the record does not exist; otherwise exit with code 4.")
  private boolean ifAbsent;

  @Option(
      names = "--media-type",
      paramLabel = "TYPE",
      description = "The Content-Type that fetches return (default: application/octet-stream).")
  private @Nullable String mediaType;

  @Option(
      names = "--index-key",
      paramLabel = "KEY",
      description =
          "A key by which 'query' finds the record; up to 16. They replace its earlier keys.")
  private List<String> indexKeys = new ArrayList<>();

  @Mixin private ConditionOptions condition = new ConditionOptions();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    RecordLimits.checkId(id);
    WriteOptions options =
        condition.toWriteOptions(ifAbsent).withMediaType(mediaType).withIndexKeys(indexKeys);
    try (VaultClient client = cluster.openClient();
        InputStream input = StandardStreams.openInput(file)) {
      byte[] body = input.readNBytes(RecordLimits.MAX_BODY_BYTES + 1);
      System.out.println(client.put(id, body, options).etag());
    }
    return ExitCode.OK;
  }
}
