package com.vadelma.vault.bench;

import com.vadelma.vault.client.RecordLimits;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The settings of a benchmark, as command-line options. */
public final class BenchOptions {
  private static final double MAX_HOT_SHARE_WITH_BURSTS = 0.9;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      converter = WorkloadConverter.class,
      description = "hospital (default), uniform or load.")
  Workload workload = Workload.HOSPITAL;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "Records of all generators together (default: ${DEFAULT-VALUE}).")
  long recordCount = 300_000;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "OPS",
      description =
          "Open loop: this generator's operations per second, one run for each value (default:"
              + " 2000).")
  List<Integer> rates = List.of(2000);

  @Option(
      names = "--clients",
      split = ",",
      paramLabel = "N",
      description = "Closed loop instead: requests in flight, one run for each value.")
  List<Integer> clientCounts = List.of();

  @Option(
      names = "--search",
      description = "Search for the highest rate within the latency limit, starting at --rate.")
  boolean search;

  @Option(
      names = "--trial-duration",
      paramLabel = "SECONDS",
      description = "Length of each trial of --search (default: ${DEFAULT-VALUE}).")
  int trialSeconds = 15;

  @Option(
      names = "--limit-ms",
      paramLabel = "MS",
      description = "Limit of the p99 of fetches and of stores (default: ${DEFAULT-VALUE}).")
  double limitMillis = 25;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Measured time of each run (default: ${DEFAULT-VALUE}).")
  int durationSeconds = 120;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Unmeasured time before each run (default: ${DEFAULT-VALUE}).")
  int warmupSeconds = 10;

  @Option(
      names = "--until-steady",
      paramLabel = "SECONDS",
      description =
          "Before the first run, saturate the cluster until extents are deleted and stored slots"
              + " have stopped growing, for at most this long.")
  int steadyTimeoutSeconds;

  @Option(
      names = "--reuse",
      description =
          "Continue with the records of earlier runs, and expect the versions that they left.")
  boolean reuse;

  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      description =
          "Where the expected versions are saved for --reuse (default: the directory of --cluster,"
              + " or of --token-file with --urls).")
  @Nullable Path stateDirectory;

  @Option(
      names = "--load-only",
      description = "Stop after the load phase and any --until-steady and --read-back.")
  boolean loadOnly;

  @Option(
      names = "--load-clients",
      paramLabel = "N",
      description =
          "Requests in flight while loading, saturating and reading back (default:"
              + " ${DEFAULT-VALUE}).")
  int loadClientCount = 1024;

  @Option(
      names = "--read-back",
      paramLabel = "N",
      arity = "0..1",
      fallbackValue = "2147483647",
      description = "Finally fetch and check a sample of N records; all without N.")
  int readBackCount;

  @Option(
      names = "--dataset",
      paramLabel = "NAME",
      description = "Ids are bench/NAME/NUMBER (default: ${DEFAULT-VALUE}).")
  String dataset = "default";

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Seed of traffic and bodies; must differ between loads of one dataset (default: random).")
  long seed = new SecureRandom().nextLong() >>> 16;

  @Option(
      names = "--record-bytes",
      paramLabel = "N",
      description = "Fixed record size, instead of the lognormal distribution.")
  @Nullable Integer recordBytes;

  @Option(
      names = "--hot-share",
      paramLabel = "FRACTION",
      description = "Share of all requests that goes to one record (default: 0).")
  double hotShare;

  @Option(
      names = "--turnover",
      paramLabel = "SECONDS",
      description = "Time in which the whole working set is replaced (default: ${DEFAULT-VALUE}).")
  int turnoverSeconds = KeyChooser.DEFAULT_TURNOVER_SECONDS;

  @Option(
      names = "--burst-share",
      paramLabel = "FRACTION",
      description = "Share of the fetches that are sent in bursts (default: 0).")
  double burstShare;

  @Option(
      names = "--burst-size",
      paramLabel = "N",
      description = "Fetches in a burst (default: ${DEFAULT-VALUE}).")
  int burstSize = 32;

  @Option(
      names = "--cold-bursts",
      description = "Draw the records of a burst from all records evenly, not like other requests.")
  boolean coldBursts;

  @Option(names = "--batch", description = "Send each burst as one request to /v1/batch/get.")
  boolean batch;

  @Option(
      names = "--growth-share",
      paramLabel = "FRACTION",
      description = "Share of all operations that store an additional record (default: 0).")
  double growthShare;

  @Option(names = "--no-conditional", description = "Send no conditional requests.")
  boolean unconditional;

  @Option(
      names = "--index-keys",
      description =
          "Store each record with two index keys: its own, and chart=N, which 250 records share.")
  boolean hasIndexKeys;

  @Option(
      names = "--retry",
      description = "Retry with an Idempotency-Key. Latency includes all attempts.")
  boolean retry;

  @Option(names = "--http2", description = "Use HTTP/2 instead of HTTP/1.1.")
  boolean http2;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Open this many connections first and use them in turn (default: on demand, at most"
              + " 4096).")
  @Nullable Integer connectionCount;

  @Option(
      names = "--reconnect-at",
      split = ",",
      paramLabel = "SECOND",
      description = "Replace all --connections at once at these seconds of each run.")
  List<Integer> reconnectSeconds = List.of();

  @Option(
      names = "--no-routing",
      description = "Send each request to a random gateway, not to its shard's leader.")
  boolean unrouted;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Generator threads (default: a quarter of the cores, at most 8).")
  int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  @Option(
      names = "--partition-count",
      paramLabel = "N",
      description = "Number of generators that share the records (default: 1).")
  int partitionCount = 1;

  @Option(
      names = "--partition",
      paramLabel = "INDEX",
      description = "This generator's index, from 0 (default: 0).")
  int partitionIndex;

  /** Throws {@link IllegalArgumentException}, naming the option, if a value is out of range. */
  public void validateOptions() {
    requireRange("--partition-count", partitionCount, 1, 100_000);
    requireRange("--partition", partitionIndex, 0, partitionCount - 1);
    requireRange("--records", recordCount, partitionCount, 1_000_000_000L * partitionCount);
    rates.forEach(rate -> requireRange("--rate", rate, 1, 10_000_000));
    clientCounts.forEach(count -> requireRange("--clients", count, 1, 100_000));
    requireRange("--load-clients", loadClientCount, 1, 100_000);
    requireRange("--duration", durationSeconds, 1, 86_400);
    requireRange("--trial-duration", trialSeconds, 1, 86_400);
    requireRange("--turnover", turnoverSeconds, 1, 86_400);
    requireRange("--warmup", warmupSeconds, 0, 86_400);
    requireRange("--read-back", readBackCount, 0, Integer.MAX_VALUE);
    requireRange("--threads", threadCount, 1, 256);
    if (recordBytes != null) {
      requireRange("--record-bytes", recordBytes, 0, RecordLimits.MAX_BODY_BYTES);
    }
    if (connectionCount != null) {
      requireRange("--connections", connectionCount, 1, 100_000);
    }
    checkCondition(hotShare >= 0 && hotShare <= 1, "--hot-share is " + hotShare + "; use 0 to 1");
    requireRange("--burst-size", burstSize, 1, 1024);
    checkCondition(
        burstShare >= 0 && burstShare <= 1, "--burst-share is " + burstShare + "; use 0 to 1");
    checkCondition(
        burstShare > 0 || !(batch || coldBursts), "--batch and --cold-bursts need --burst-share");
    checkCondition(
        burstShare == 0
            || (burstSize <= getOwnedRecordCount() && hotShare <= MAX_HOT_SHARE_WITH_BURSTS),
        "a burst needs --burst-size distinct records; raise --records, or lower --hot-share to "
            + MAX_HOT_SHARE_WITH_BURSTS);
    checkCondition(
        growthShare >= 0 && growthShare <= MixedTraffic.MAX_GROWTH_SHARE,
        "--growth-share is " + growthShare + "; use 0 to " + MixedTraffic.MAX_GROWTH_SHARE);
    checkCondition(
        workload != Workload.LOAD || burstShare + growthShare == 0,
        "the load workload only creates; remove --burst-share and --growth-share");
    checkCondition(!search || clientCounts.isEmpty(), "--search is open loop; remove --clients");
    checkCondition(
        reconnectSeconds.isEmpty() || connectionCount != null,
        "--reconnect-at needs --connections");
    checkCondition(
        dataset.matches("[\\w.-]{1,64}"),
        "--dataset must be 1 to 64 letters, digits, '_', '.' or '-'");
  }

  /** Returns the number of records that this generator owns. */
  int getOwnedRecordCount() {
    return (int) Math.ceilDiv(recordCount - partitionIndex, partitionCount);
  }

  private static void requireRange(String option, long value, long min, long max) {
    checkCondition(
        value >= min && value <= max, option + " is " + value + "; use " + min + " to " + max);
  }

  private static void checkCondition(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  private static final class WorkloadConverter implements CommandLine.ITypeConverter<Workload> {
    @Override
    public Workload convert(String name) {
      return switch (name) {
        case "hospital" -> Workload.HOSPITAL;
        case "uniform" -> Workload.UNIFORM;
        case "load" -> Workload.LOAD;
        default ->
            throw new CommandLine.TypeConversionException(
                "'" + name + "' is not hospital, uniform or load");
      };
    }
  }
}
