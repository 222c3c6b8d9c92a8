package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.cli.VadelmaCommand;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class ImportRoundTripTest {
  /** May name a directory of FHIR {@code .ndjson.gz} files that replace the generated records. */
  private static final String FHIR_DIRECTORY_VARIABLE = "VADELMA_FHIR_DIRECTORY";

  /** {@code get} reads every record in this JVM, and this many in a process of its own. */
  private static final int CLI_SAMPLE_COUNT = 4;

  private static final int GET_THREAD_COUNT = 16;

  @TempDir Path directory;
  private final TestCluster cluster;

  ImportRoundTripTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void importedRecordsReturnByteForByteAlsoAfterEveryProcessIsKilled() throws IOException {
    String fhirDirectory = System.getenv(FHIR_DIRECTORY_VARIABLE);
    List<Path> files =
        fhirDirectory == null
            ? List.of(generateSamples())
            : listFiles(Path.of(fhirDirectory), ".ndjson.gz");
    Map<String, byte[]> expected = readResources(files);
    System.out.println(
        "importing " + expected.size() + " records from " + files.getFirst().getParent());

    importFiles(files);
    assertFetchedWithCurlAndCli(expected);

    cluster.nodes.killAll();
    cluster.nodes.startAll();
    assertFetchedWithCurlAndCli(expected);
  }

  @Test
  void exportThenImportRestoresResourcesAndArbitraryBytes() throws IOException {
    Map<String, byte[]> expected = TestCluster.generateRecords("export/ä \"", 100, 3000, 1);
    String resource = "{\"resourceType\":\"Basic\",\"id\":\"export\"}";
    expected.put("Basic/export", resource.getBytes(UTF_8));
    expected.put("export/empty", new byte[0]);
    cluster.storeRecords(expected);

    Path outputDirectory = directory.resolve("export");
    cluster.runCli("export", "--output-directory", outputDirectory.toString()).assertSuccess();
    var ownLines = new ArrayList<String>();
    for (Path file : listFiles(outputDirectory, ".ndjson")) {
      Files.readAllLines(file).stream()
          .filter(line -> line.equals(resource) || line.startsWith("{\"id\":\"export/"))
          .forEach(ownLines::add);
    }
    assertThat(ownLines).hasSize(expected.size());

    TestCluster.runForEachId(expected.keySet(), cluster.client::deleteAsync);
    cluster.runCli(String.join("\r\n", ownLines).getBytes(UTF_8), "import", "-").assertSuccess();
    cluster.assertRecords(expected);
  }

  @Test
  void badLineIsReportedAndSetsTheExitCode() throws IOException {
    String line = "{\"resourceType\":\"Basic\",\"id\":\"repeated\",\"n\":%d}\n";
    Path file =
        Files.writeString(
            directory.resolve("bad.ndjson"), line.formatted(1) + "{\n" + line.formatted(2));
    assertThat(cluster.runCli("import", file.toString()).assertExitCode(1).errorText())
        .contains("bad.ndjson:2: invalid JSON");
    cluster.assertRecords(Map.of("Basic/repeated", line.formatted(2).strip().getBytes(UTF_8)));
  }

  @Test
  void damagedGzipChangesNoRecordFromAFileOrStandardInput() throws IOException {
    String line = "{\"resourceType\":\"Basic\",\"id\":\"dose\",\"value\":%d}";
    cluster.runCli(compress(line.formatted(237) + "\n"), "import", "-").assertSuccess();
    byte[] member = compress(line.formatted(267) + "\n");
    byte[] wrongChecksum = member.clone();
    wrongChecksum[member.length - 8] ^= 1;
    byte[] truncatedMember = Arrays.copyOf(member, member.length + 6);
    System.arraycopy(member, 0, truncatedMember, member.length, 6);

    for (byte[] content : List.of(wrongChecksum, truncatedMember)) {
      Path file = Files.write(directory.resolve("damaged.ndjson.gz"), content);
      for (String argument : List.of(file.toString(), "-")) {
        CommandResult result = cluster.runCli(content, "import", argument);
        cluster.assertRecords(Map.of("Basic/dose", line.formatted(237).getBytes(UTF_8)));
        assertThat(result.assertExitCode(1).errorText()).contains("nothing from it is stored");
      }
    }
  }

  @Test
  void interruptedExportIsNeitherImportedNorResumedWithOtherSettings() throws Exception {
    Path exported = directory.resolve("export");
    String directoryOption = "--output-directory=" + exported;
    cluster.storeRecords(TestCluster.generateRecords("resumed", 20, 100, 1));
    String token =
        cluster
            .runCli("credentials", "issue", "exporter", "--rights=export", "--id-prefix=resumed/")
            .assertSuccess()
            .getText();
    String tokenOption = "--token-file=" + Files.writeString(directory.resolve("token"), token);
    Process process =
        TestCluster.buildCommand(
                List.of(
                    "export",
                    directoryOption,
                    tokenOption,
                    "--concurrency=1",
                    "--cluster=" + cluster.nodes.getClusterFile()))
            .start();
    Path firstFile = exported.resolve("part-00000.ndjson");
    try {
      assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> Files.exists(firstFile))).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }

    assertThat(cluster.runCli("import", firstFile.toString()).assertExitCode(2).errorText())
        .contains("is incomplete");
    assertThat(cluster.runCli("export", directoryOption, "--resume").assertExitCode(2).errorText())
        .contains("another token");
    cluster.runCli("export", directoryOption, "--resume", tokenOption, "--gzip").assertExitCode(2);
    cluster.runCli("export", directoryOption, "--resume", tokenOption).assertSuccess();

    var arguments = new ArrayList<>(List.of("import"));
    listFiles(exported, "").forEach(file -> arguments.add(file.toString()));
    assertThat(cluster.runCli(arguments.toArray(String[]::new)).assertSuccess().errorText())
        .contains("imported 20 records");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(exported)))
        .isEqualTo("rwx------");
  }

  private static byte[] compress(String text) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(text.getBytes(UTF_8));
    }
    return compressed.toByteArray();
  }

  private void importFiles(List<Path> files) throws IOException {
    cluster
        .runCli(
            Stream.concat(Stream.of("import"), files.stream().map(Path::toString))
                .toArray(String[]::new))
        .assertSuccess();
  }

  private void assertFetchedWithCurlAndCli(Map<String, byte[]> expected) throws IOException {
    List<String> ids = List.copyOf(expected.keySet());
    Path outputDirectory = Files.createTempDirectory(directory, "fetched");
    var curlConfig = new StringBuilder();
    for (int index = 0; index < ids.size(); index++) {
      String url = cluster.getUrl(index % 3, ApiRequest.forRecord("GET", ids.get(index)).path());
      curlConfig.append("url = %s%noutput = %s/%d%n".formatted(url, outputDirectory, index));
    }
    cluster
        .runCurl(
            curlConfig.toString().getBytes(UTF_8),
            "--fail",
            "--retry",
            "5",
            "--parallel",
            "--config",
            "-")
        .assertSuccess();
    assertAndDeleteFiles(outputDirectory, expected);

    fetchWithGetCommand(ids, outputDirectory);
    assertAndDeleteFiles(outputDirectory, expected);

    for (int sample = 0; sample < CLI_SAMPLE_COUNT; sample++) {
      String id = ids.get(sample * ids.size() / CLI_SAMPLE_COUNT);
      assertThat(cluster.runCli("get", id).assertSuccess().output()).isEqualTo(expected.get(id));
    }
  }

  private void fetchWithGetCommand(List<String> ids, Path outputDirectory) {
    String clusterOption = "--cluster=" + cluster.nodes.getClusterFile();
    var exitCodes = new ArrayList<Future<Integer>>();
    try (var executor = Executors.newFixedThreadPool(GET_THREAD_COUNT)) {
      for (String id : ids) {
        String outputOption = "--output=" + outputDirectory + "/" + exitCodes.size();
        exitCodes.add(
            executor.submit(
                () -> VadelmaCommand.executeCommand("get", id, outputOption, clusterOption)));
      }
    }
    assertThat(exitCodes).extracting(Future::resultNow).containsOnly(0);
  }

  /** The name of each file is the index of its record in {@code expected}. */
  private static void assertAndDeleteFiles(Path outputDirectory, Map<String, byte[]> expected)
      throws IOException {
    int index = 0;
    for (var record : expected.entrySet()) {
      Path file = outputDirectory.resolve(Integer.toString(index++));
      assertThat(Files.readAllBytes(file)).as(record.getKey()).isEqualTo(record.getValue());
      Files.delete(file);
    }
  }

  private static Map<String, byte[]> readResources(List<Path> files) throws IOException {
    var resources = new LinkedHashMap<String, byte[]>();
    for (Path file : files) {
      try (var input = new GZIPInputStream(Files.newInputStream(file))) {
        for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
          JsonNode resource = Json.MAPPER.readTree(line);
          resources.put(
              resource.get("resourceType").asText() + "/" + resource.get("id").asText(),
              line.getBytes(UTF_8));
        }
      }
    }
    assertThat(resources).hasSizeGreaterThan(1000);
    return resources;
  }

  private Path generateSamples() throws IOException {
    Path file = directory.resolve("samples.ndjson.gz");
    var random = new Random(1);
    try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      for (int index = 0; index < 3000; index++) {
        String note =
            "Verenpaine mitattu, 120/80 ± 5. "
                .repeat((int) Math.exp(random.nextGaussian(3.5, 1.2)));
        output.write(
            "{\"resourceType\":\"Observation\",\"id\":\"sample-%d\",\"note\":[{\"text\":\"%s\"}]}\n"
                .formatted(index, note)
                .getBytes(UTF_8));
      }
    }
    return file;
  }

  private static List<Path> listFiles(Path parent, String suffix) throws IOException {
    try (var files = Files.list(parent)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
