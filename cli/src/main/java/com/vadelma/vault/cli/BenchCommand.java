package com.vadelma.vault.cli;

import com.vadelma.vault.bench.BenchOptions;
import com.vadelma.vault.bench.BenchReport;
import com.vadelma.vault.bench.Benchmark;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = {
      "Generate load, check every answer and report latencies.",
      "Progress goes to standard error, and the last line of standard output is JSON. The exit code"
          + " is 1 after a wrong answer."
    })
final class BenchCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--urls",
      split = ",",
      paramLabel = "URL",
      description = "The gateways, instead of --cluster. Needs --ca-file and --token-file.")
  private List<URI> urls = List.of();

  @Option(names = "--ca-file", paramLabel = "FILE", description = "The CA certificate of --urls.")
  private @Nullable Path caFile;

  @Mixin private BenchOptions options = new BenchOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchReport report =
        urls.isEmpty()
            ? Benchmark.run(
                options, cluster.readClientConfig(), cluster.getClusterFile(), System.err)
            : Benchmark.run(options, readRemoteConfig(), null, System.err);
    report.wrongAnswerExamples().forEach(example -> System.err.println("wrong answer: " + example));
    System.out.println(report.formatJson());
    return report.wrongAnswers() == 0 ? ExitCode.OK : ExitCode.FAILURE;
  }

  private ClientConfig readRemoteConfig() throws IOException {
    Path tokenFile = cluster.getTokenFile();
    if (caFile == null || tokenFile == null) {
      throw new ConfigException("--urls needs --ca-file and --token-file");
    }
    return new ClientConfig(urls, caFile, ClientConfig.readToken(tokenFile));
  }
}
