package com.vadelma.vault.verification.leakage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.inspection.FileSearch;
import com.vadelma.vault.verification.inspection.RandomnessTest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Shows that each exact check passes on correct input and fails on the defect that it names. */
class ExactChecksTest {
  private static final int LABELS_PER_PROVIDER = 1000;

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<StringBuilder> logs = Stream.generate(StringBuilder::new).limit(4).toList();
  private final List<String> firstLabels = new ArrayList<>();
  private int batchCount;

  @BeforeEach
  void writeCorrectLogs() {
    for (int provider = 0; provider < logs.size(); provider++) {
      List<String> labels = drawLabels(this::drawLabel);
      appendRequest(provider, "put", 512, labels);
      appendRequest(provider, "get", 512, labels.subList(0, 8));
      firstLabels.add(labels.getFirst());
    }
  }

  @Test
  void passesCorrectLogsWithByteOrderMarkCrlfBlankLinesAndATornEnd() throws IOException {
    assertThat(findFailures(text -> text)).isEmpty();
    assertThat(
            findFailures(text -> "\uFEFF" + text.replace("\n", "\r\n\r\n") + "{\"time_us\":1,\"pe"))
        .isEmpty();
  }

  @Test
  void refusesAMalformedLogByFileAndLine() {
    assertThatThrownBy(() -> findFailures(text -> "\nnonsense\n" + text))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(".ndjson", "line 2");
  }

  @Test
  void findsASecondItemSize() throws IOException {
    appendRequest(2, "put", 513, List.of(drawLabel()));
    assertThat(findFailures(text -> text)).containsExactly("All items have one size");
  }

  @Test
  void findsALabelAtTwoProviders() throws IOException {
    appendRequest(1, "put", 512, List.of(firstLabels.getFirst()));
    assertThat(findFailures(text -> text)).containsExactly(RequestLogChecks.SHARED_IDENTIFIERS);
  }

  @Test
  void findsARequestIdAtTwoProviders() throws IOException {
    assertThat(
            findFailures(
                text -> text.replaceAll("\"request_id\":\"\\w+\"", "\"request_id\":\"7\"")))
        .containsExactly(RequestLogChecks.SHARED_IDENTIFIERS);
  }

  @Test
  void findsALabelThatIsWrittenOrReadTwice() throws IOException {
    appendRequest(0, "put", 512, List.of(firstLabels.get(0)));
    appendRequest(1, "get", 512, List.of(firstLabels.get(1)));
    assertThat(findFailures(text -> text))
        .containsExactly(RoundChecks.WRITE_ONCE, RoundChecks.READ_ONCE);
  }

  /** Gateways that back up one version of a document at once put equal labels under its owner. */
  @Test
  void passesADocumentCopyThatTwoGatewaysPut() throws IOException {
    String line =
        """
        {"time_us":9,"peer":"g%%1$d","batch":9%%1$d,"request_id":"9%%1$d","op":"put","label":"%s",\
        "bytes":512,"extent":"%s","owner":"document"}
        """
            .formatted(drawLabel(), drawLabel());
    logs.getFirst().append(line.formatted(0));
    assertThat(findFailures(text -> text).size()).as("failures with one gateway's put").isZero();

    logs.getFirst().append(line.formatted(1));
    assertThat(findFailures(text -> text)).isEmpty();

    assertThat(findFailures(text -> text.replace("\"peer\":\"g1\"", "\"peer\":\"g0\"")))
        .as("failures if one gateway repeats its put")
        .containsExactly(RoundChecks.WRITE_ONCE);
    assertThat(findFailures(text -> text.replace("\"document\"", "\"owner0\"")))
        .as("failures if the owner is a shard")
        .containsExactly(RoundChecks.WRITE_ONCE);
  }

  /** Each extent of this owner has one short put, as that of a document does. */
  @ParameterizedTest
  @ValueSource(strings = {"backup", "log_pads", "log"})
  void findsAPutOfAnIdleShardThatTwoGatewaysSent(String stream) throws IOException {
    String line =
        """
        {"time_us":9,"peer":"%s","batch":%2$d,"request_id":"%2$d","op":"put","label":"%3$s",\
        "bytes":512,"extent":"%3$s","owner":"idle","stream":"%4$s"}
        """;
    String repeatedLabel = drawLabel();
    logs.getFirst().append(line.formatted("g0", 90, repeatedLabel, "data"));
    logs.getFirst().append(line.formatted("g1", 91, repeatedLabel, "data"));
    assertThat(findFailures(text -> text)).as("failures with only the data stream").isEmpty();

    logs.getFirst().append(line.formatted("g0", 92, drawLabel(), stream));

    assertThat(findFailures(text -> text)).containsExactly(RoundChecks.WRITE_ONCE);
  }

  @Test
  void commandFindsARepeatedReadInTheCompressedLogOfOneProvider() throws IOException {
    // The randomness check needs as many labels as the four providers have together.
    for (int count = 1; count < logs.size(); count++) {
      appendRequest(0, "put", 512, drawLabels(this::drawLabel));
    }
    assertThat(checkCompressedLog())
        .contains("All checks passed")
        .doesNotContain(RequestLogChecks.SHARED_IDENTIFIERS);
    appendRequest(0, "get", 512, List.of(firstLabels.getFirst()));
    assertThat(checkCompressedLog()).contains("FAIL  " + RoundChecks.READ_ONCE);
  }

  @Test
  void refusesADirectoryWithoutLogsOrWithOtherFiles() throws IOException {
    assertThatThrownBy(() -> ProviderRequestLog.readDirectory(directory))
        .hasMessageContaining("has no request log");
    Files.createFile(directory.resolve("notes.txt"));
    assertThatThrownBy(() -> ProviderRequestLog.readDirectory(directory))
        .hasMessageContaining("notes.txt is unexpected");
  }

  private String checkCompressedLog() throws IOException {
    try (var output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("p0-n0.jsonl.gz")))) {
      output.write(logs.getFirst().toString().getBytes(US_ASCII));
    }
    var report = new StringWriter();
    new CommandLine(new LeakageCommand())
        .setOut(new PrintWriter(report))
        .execute("--provider-logs", directory.toString());
    return report.toString();
  }

  @Test
  void findsAnUnsortedRequest() throws IOException {
    appendRequest(3, "put", 512, drawLabels(this::drawLabel).reversed());
    assertThat(findFailures(text -> text)).containsExactly(RequestLogChecks.LABEL_ORDER);
  }

  @Test
  void findsLabelsWithOneConstantByte() throws IOException {
    appendRequest(3, "put", 512, drawLabels(() -> drawLabel().substring(2) + "00"));
    assertThat(findFailures(text -> text)).containsExactly("Labels pass randomness tests");
  }

  @Test
  void findsSharesThatReuseAPad() {
    var correct = new RandomnessTest(true);
    var repeating = new RandomnessTest(true);
    byte[] share = new byte[512];
    for (int i = 0; i < 4000; i++) {
      byte[] previous = share;
      share = new byte[512];
      random.nextBytes(share);
      correct.addSample(share);
      repeating.addSample(i % 50 == 1 ? previous : share);
    }
    assertThat(correct.toResult("").passed()).isTrue();
    assertThat(repeating.toResult("").passed()).isFalse();
  }

  @Test
  void findsAMarkerInEachEncodingAcrossAChunkBoundary() throws IOException {
    String marker = "LeakageMarkerOfAnId";
    Path file = directory.resolve("data");
    for (byte[] encoded :
        List.of(
            marker.getBytes(US_ASCII),
            marker.getBytes(UTF_16BE),
            HexFormat.of().formatHex(marker.getBytes(US_ASCII)).getBytes(US_ASCII),
            Base64.getEncoder().encode(("x" + marker).getBytes(US_ASCII)))) {
      byte[] content = new byte[2 * FileSearch.CHUNK_BYTES];
      random.nextBytes(content);
      assertThat(FileSearch.containsMarker(Files.write(file, content), marker)).isFalse();
      System.arraycopy(encoded, 0, content, FileSearch.CHUNK_BYTES - 9, encoded.length);
      assertThat(FileSearch.containsMarker(Files.write(file, content), marker)).isTrue();
    }
  }

  private String drawLabel() {
    return HexFormat.of().toHexDigits(random.nextLong())
        + HexFormat.of().toHexDigits(random.nextLong());
  }

  private List<String> drawLabels(Supplier<String> source) {
    return Stream.generate(source).limit(LABELS_PER_PROVIDER).sorted().toList();
  }

  private void appendRequest(int provider, String operation, int bytes, List<String> labels) {
    batchCount++;
    String line =
        """
        {"time_us":%1$d,"peer":"g0","batch":%1$d,"request_id":"%1$d","op":"%2$s","label":"%%s",\
        "bytes":%3$d,"extent":"%4$s","owner":"owner%5$d"}
        """
            .formatted(batchCount, operation, bytes, drawLabel(), provider);
    labels.forEach(label -> logs.get(provider).append(line.formatted(label)));
  }

  private List<String> findFailures(UnaryOperator<String> editor) throws IOException {
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (int provider = 0; provider < logs.size(); provider++) {
      Path file = directory.resolve(provider + ".ndjson");
      Files.writeString(file, editor.apply(logs.get(provider).toString()));
      nodes.add(
          new ClusterFile.Node(
              "p" + provider, "provider", provider, file, directory, file, directory, "", 0, null));
    }
    var cluster = new ClusterFile(List.of(), directory, directory, nodes);
    List<ProviderRequestLog> parsedLogs = ProviderRequestLog.readLogs(cluster);
    return Stream.concat(
            RequestLogChecks.checkLogs(parsedLogs).stream(),
            RoundChecks.checkLogs(parsedLogs, false).stream())
        .filter(check -> !check.passed())
        .map(CheckResult::name)
        .toList();
  }
}
