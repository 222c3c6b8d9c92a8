import com.vadelma.vault.bench.BenchOptions;
import com.vadelma.vault.bench.BenchReport;
import com.vadelma.vault.bench.Benchmark;
import com.vadelma.vault.client.ClientConfig;
import picocli.CommandLine;

// Runs all windows of tools/bench/oblivious-rates in one JVM, so that the generator is compiled once.

static final int WINDOWS_PER_CASE = 2;
static final double FIRST_STEP_FACTOR = 1.3;
static final double LATER_STEP_FACTOR = 1.15;

/** Arguments: cluster.json, the file of next rates, window seconds, and both initial rates. */
void main(String[] arguments) throws Exception {
  Path clusterFile = Path.of(arguments[0]);
  Path rateFile = Path.of(arguments[1]);
  var nextRates = new Properties();
  boolean isFirstRun = !Files.exists(rateFile);
  if (!isFirstRun) {
    nextRates.load(new StringReader(Files.readString(rateFile)));
  }
  for (int recordCount : new int[] {155_000, 310_000}) {
    runBench(clusterFile, "--workload uniform --clients 1024 --warmup 0 --duration 2 --records "
        + recordCount);
    for (String workload : List.of("uniform", "hospital")) {
      String key = workload + recordCount;
      int rate = Integer.parseInt(
          nextRates.getProperty(key, arguments[workload.equals("hospital") ? 3 : 4]));
      for (int window = 0; window < WINDOWS_PER_CASE; window++) {
        BenchReport report = runBench(clusterFile,
            "--reuse --warmup 1 --duration %s --workload %s --records %d --rate %d"
                .formatted(arguments[2], workload, recordCount, rate));
        IO.println(report.formatJson());
        double factor = isFirstRun && window == 0 ? FIRST_STEP_FACTOR : LATER_STEP_FACTOR;
        double nextRate = report.highestRateWithinLimit() > 0 ? rate * factor : rate / factor;
        rate = 100 * (int) Math.round(nextRate / 100);
      }
      nextRates.setProperty(key, Integer.toString(rate));
    }
  }
  try (var writer = Files.newBufferedWriter(rateFile)) {
    nextRates.store(writer, null);
  }
}

BenchReport runBench(Path clusterFile, String options) throws Exception {
  BenchReport report = Benchmark.run(
      CommandLine.populateCommand(new BenchOptions(), ("--http2 " + options).split(" ")),
      ClientConfig.readClusterFile(clusterFile), clusterFile, clusterFile.getParent(), System.err,
      () -> false);
  if (report.wrongAnswers() > 0) {
    throw new IllegalStateException("wrong answers: " + report.wrongAnswerExamples());
  }
  return report;
}
