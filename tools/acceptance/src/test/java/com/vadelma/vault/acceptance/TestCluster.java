package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.PemFiles;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * A cluster of real processes in a temporary directory, with clients for it. Tests that leave the
 * cluster intact use {@link SharedCluster}; others start their own.
 */
final class TestCluster implements AutoCloseable {

  private static final int MAX_IN_FLIGHT = 128;

  /** Controls the processes. */
  final LocalCluster nodes;

  /** Retries for a minute, which is enough on two busy cores. {@code send} does not retry. */
  final VaultClient client;

  private final Path directory;
  private final ClientConfig config;

  private TestCluster(Path directory, LocalCluster nodes) throws IOException {
    this.directory = directory;
    this.nodes = nodes;
    config =
        ClientConfig.readClusterFile(nodes.getClusterFile()).setRetryTimeout(Duration.ofMinutes(1));
    client = new VaultClient(config.setConnectionsPerGateway(64));
  }

  /** Returns the default topology with a small cache, so that fetches reach the providers. */
  static LocalClusterOptions createStripedOptions() {
    return new LocalClusterOptions().setCacheMib(1).setGatewayHeapMib(1024).setProviderHeapMib(256);
  }

  /** Returns the same with three nodes in each provider, which start sooner. */
  static LocalClusterOptions createOptions() {
    return createStripedOptions().setNodesPerProvider(3);
  }

  static TestCluster start(LocalClusterOptions options) throws IOException {
    return start(createDirectory(), options);
  }

  /** Creates or reopens the cluster in {@code directory}, which {@link #close} deletes. */
  static TestCluster start(Path directory, LocalClusterOptions options) throws IOException {
    return new TestCluster(directory, LocalCluster.start(directory, options));
  }

  static Path createDirectory() throws IOException {
    return Files.createTempDirectory("vadelma-acceptance");
  }

  /** Resumes and restarts every node, and waits until the cluster is ready. */
  void restoreNodes() throws IOException {
    for (var node : nodes.getNodes()) {
      nodes.resumeNode(node.name());
    }
    nodes.startAll();
  }

  /** Runs {@code vadelma ARGUMENT... --cluster FILE} in a process of its own. */
  CommandResult runCli(String... arguments) throws IOException {
    return runCli(new byte[0], arguments);
  }

  CommandResult runCli(byte[] input, String... arguments) throws IOException {
    return runVadelma(input, appendOption(arguments, "--cluster", nodes.getClusterFile()));
  }

  /** Runs {@code vadelma ARGUMENT... --dir DIR} in a process of its own. */
  CommandResult runCliInDirectory(String... arguments) throws IOException {
    return runVadelma(new byte[0], appendOption(arguments, "--dir", directory));
  }

  /** Runs {@code vadelma recover OPTION...} on the bundles of all gateways. */
  static CommandResult runRecover(LocalCluster nodes, String... options) throws IOException {
    var arguments = new ArrayList<>(List.of("recover"));
    arguments.addAll(List.of(options));
    for (String name : nodes.getGatewayNames()) {
      arguments.add(nodes.getNode(name).bundleDirectory().toString());
    }
    return runVadelma(new byte[0], arguments);
  }

  private static List<String> appendOption(String[] arguments, String option, Path value) {
    return Stream.concat(Stream.of(arguments), Stream.of(option, value.toString())).toList();
  }

  /** Runs the command with exactly {@code arguments}. */
  static CommandResult runVadelma(byte[] input, List<String> arguments) throws IOException {
    return CommandResult.run(buildCommand(arguments), input);
  }

  /** Selects the program by the first of {@code arguments}, as launcher.sh does. */
  static ProcessBuilder buildCommand(List<String> arguments) {
    return switch (arguments.isEmpty() ? "" : arguments.getFirst()) {
      case "gateway" -> buildCommand(Program.GATEWAY, arguments.subList(1, arguments.size()));
      case "provider" -> buildCommand(Program.PROVIDER, arguments.subList(1, arguments.size()));
      case "bench", "verify" -> buildCommand(Program.TOOLS, arguments);
      default -> buildCommand(Program.CLI, arguments);
    };
  }

  private static ProcessBuilder buildCommand(Program program, List<String> arguments) {
    String property = Program.LIST_DIRECTORY_PROPERTY;
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-D" + property + "=" + System.getProperty(property),
                program.getMainClass()));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", program.readClassPath());
    return builder;
  }

  /** Runs curl with the cluster's CA and token. */
  CommandResult runCurl(byte[] input, String... arguments) throws IOException {
    Stream<String> prefix =
        Stream.of(
            "curl",
            "--no-progress-meter",
            "--noproxy",
            "*",
            "--cacert",
            getCaFile().toString(),
            "--oauth2-bearer",
            getToken());
    return CommandResult.run(
        new ProcessBuilder(Stream.concat(prefix, Stream.of(arguments)).toList()), input);
  }

  String getUrl(int gatewayIndex, String path) {
    return config.getGatewayUrls().get(gatewayIndex) + path;
  }

  Path getCaFile() {
    return config.getCaFile();
  }

  /** Returns a client context that trusts the cluster's CA. */
  SSLContext createSslContext() throws IOException, GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {PemFiles.readTrustManager(getCaFile())}, null);
    return context;
  }

  String getToken() {
    return config.getToken();
  }

  /** Returns the sum, over all gateways, of the samples whose line starts with {@code prefix}. */
  double sumMetric(String prefix) {
    double sum = 0;
    for (int index = 0; index < config.getGatewayUrls().size(); index++) {
      sum +=
          client
              .send(index, ApiRequest.of("GET", "/metrics"))
              .getText()
              .lines()
              .filter(line -> line.startsWith(prefix))
              .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
              .sum();
    }
    return sum;
  }

  /** Returns {@code count} random bodies with the ids {@code idPrefix/0} and so on. */
  static Map<String, byte[]> generateRecords(String idPrefix, int count, int bodyBytes, long seed) {
    var random = new Random(seed);
    var records = new LinkedHashMap<String, byte[]>();
    for (int index = 0; index < count; index++) {
      byte[] body = new byte[bodyBytes];
      random.nextBytes(body);
      records.put(idPrefix + "/" + index, body);
    }
    return records;
  }

  void storeRecords(Map<String, byte[]> records) {
    runForEachId(records.keySet(), id -> client.putAsync(id, records.get(id)));
  }

  void assertRecords(Map<String, byte[]> expected) {
    runForEachId(
        expected.keySet(),
        id ->
            client
                .getAsync(id)
                .thenAccept(
                    record ->
                        assertThat(record.map(StoredRecord::body))
                            .as(id)
                            .contains(expected.get(id))));
  }

  /** Runs the operations with bounded concurrency, and throws the first failure. */
  static void runForEachId(
      Collection<String> ids, Function<String, CompletableFuture<?>> operation) {
    var inFlight = new ArrayDeque<CompletableFuture<?>>();
    for (String id : ids) {
      if (inFlight.size() == MAX_IN_FLIGHT) {
        inFlight.remove().join();
      }
      inFlight.add(operation.apply(id));
    }
    inFlight.forEach(CompletableFuture::join);
  }

  /** Keeps the nodes' logs in tools/acceptance/target/cluster-logs, and deletes everything else. */
  @Override
  public void close() throws IOException {
    client.close();
    nodes.close();
    Path logDirectory =
        Files.createDirectories(
            Path.of("tools/acceptance/target/cluster-logs").resolve(directory.getFileName()));
    for (var node : nodes.getNodes()) {
      if (Files.exists(nodes.getLogFile(node.name()))) {
        Files.copy(nodes.getLogFile(node.name()), logDirectory.resolve(node.name() + ".log"));
      }
    }
    DurableFiles.deleteRecursively(directory);
  }
}
