package com.vadelma.vault.tools;

import com.vadelma.vault.bench.BenchOptions;
import com.vadelma.vault.bench.BenchReport;
import com.vadelma.vault.bench.Benchmark;
import com.vadelma.vault.cli.ClusterOption;
import com.vadelma.vault.cli.ExitCode;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = {
      "Generate load, check every answer and report latencies.",
      "Progress goes to standard error, and the last line of standard output is JSON. The exit code"
          + " is 1 after a wrong answer. SIGTERM or SIGINT ends the run early, with a report."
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
    var stopRequested = new AtomicBoolean();
    var finished = new CompletableFuture<Boolean>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  stopRequested.set(true);
                  finished.join();
                }));
    try {
      BenchReport report = runBenchmark(stopRequested::get);
      report
          .wrongAnswerExamples()
          .forEach(example -> System.err.println("wrong answer: " + example));
      System.out.println(report.formatJson());
      return report.wrongAnswers() == 0 ? ExitCode.OK : ExitCode.FAILURE;
    } finally {
      finished.complete(true);
    }
  }

  private BenchReport runBenchmark(BooleanSupplier stopRequested)
      throws IOException, InterruptedException {
    if (urls.isEmpty()) {
      Path clusterFile = cluster.getClusterFile();
      return Benchmark.run(
          options,
          cluster.readClientConfig(),
          clusterFile,
          clusterFile.resolveSibling(""),
          System.err,
          stopRequested);
    }
    Path tokenFile = cluster.getTokenFile();
    if (caFile == null || tokenFile == null) {
      throw new ConfigException("--urls needs --ca-file and --token-file");
    }
    var config = new ClientConfig(urls, caFile, ClientConfig.readToken(tokenFile));
    return Benchmark.run(
        options, config, null, tokenFile.resolveSibling(""), System.err, stopRequested);
  }
}
