package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.sun.management.ThreadMXBean;
import com.vadelma.vault.common.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamExportTest {
  private static final String ENVELOPE = "{\"id\":\"a\",\"body_base64\":\"AAAA\"}\n";
  private static final String END_LINE = "{\"end\":true,\"count\":%d}\n";
  private static final Map<String, String> RESOURCES =
      Map.of(
          "A/1", "{\"resourceType\":\"A\",\"id\":\"1\"} \t",
          "A/2", "{\"resourceType\":\"A\",\"id\":\"2\"} ");

  @TempDir Path directory;
  private final RecordingImporter importer = new RecordingImporter();

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  private String exportPartition(String response) throws Exception {
    var output = new ByteArrayOutputStream();
    new Exporter(_ -> openText(response), 1, 1, false, importer.messages).exportToStream(output);
    return output.toString(UTF_8);
  }

  @Test
  void importReportsAStreamThatLacksUnreadableRecords() throws Exception {
    String output =
        exportPartition(
            ENVELOPE + "{\"end\":false,\"readable_count\":1,\"unreadable_id_hashes\":[\"0a\"]}\n");

    assertThat(importer.importFiles(Files.writeString(directory.resolve("backup"), output)))
        .isOne();
    assertThat(importer.records).containsOnlyKeys("a");
    assertThat(importer.getMessages()).contains("its export could not read");
  }

  /** Returns the plain output of release 0.4.0, which marked its first and last line. */
  private static String formatMarkedExport() {
    return "\t \t  \t " + String.join("\n", RESOURCES.values()) + "\r\n";
  }

  private String exportResources() throws Exception {
    var response = new StringBuilder();
    RESOURCES.forEach(
        (id, body) ->
            response
                .append(Json.toText(Map.of("id", id, "body_base64", body.getBytes(UTF_8))))
                .append('\n'));
    return exportPartition(response + END_LINE.formatted(RESOURCES.size()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup", "backup.json", "backup.ndjson"})
  void everyTruncationOfAMarkedExportIsReported(String fileName) throws Exception {
    String output = formatMarkedExport();
    Path file = directory.resolve(fileName);

    for (int length = output.indexOf('{') + 1; length < output.length() - 2; length++) {
      assertThat(importer.importFiles(Files.writeString(file, output.substring(0, length))))
          .as("rejections of the first %d bytes", length)
          .isOne();
    }
  }

  @Test
  void concatenatedMarkedExportsAreImportedExactlyAndCheckedSeparately() throws Exception {
    String output = formatMarkedExport();
    Path file = directory.resolve("backup");

    assertThat(importer.importFiles(Files.writeString(file, output + output))).isZero();
    assertThat(importer.records).isEqualTo(RESOURCES);
    String firstLine = output.substring(0, output.indexOf('\n') + 1);
    assertThat(importer.importFiles(Files.writeString(file, firstLine + output))).isOne();
  }

  @Test
  void eachLineOfPlainOutputIsExactlyItsRecord() throws Exception {
    String output = exportResources();

    assertThat(output).isEqualTo(String.join("\n", RESOURCES.values()) + "\n");
    assertThat(importer.importFiles(Files.writeString(directory.resolve("backup"), output)))
        .isZero();
    assertThat(importer.records).isEqualTo(RESOURCES);
  }

  @Test
  void keysOfEarlierRecordsAreNotCopiedForLaterOnes() throws Exception {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    String key = "k".repeat(40_000);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int index = 0; index < 200; index++) {
      RecordLine.parseLine(
          ("{\"resourceType\":\"A\",\"id\":\"1\",\"" + index + key + "\":0}").getBytes(UTF_8));
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(200L * key.length() * 40);
  }

  @Test
  void largestRecordsOfAllWorkersFitInASmallHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                StreamExportTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains("exported 24 records");
  }

  /** Exports 24 partitions at once, each with one record of 15 MiB. */
  public static void main(String[] arguments) throws Exception {
    byte[] line = ENVELOPE.replace("AAAA", "A".repeat(20 << 20)).getBytes(UTF_8);
    Exporter.Source source =
        _ ->
            new SequenceInputStream(
                new ByteArrayInputStream(line), openText(END_LINE.formatted(1)));
    new Exporter(source, 24, 24, false, System.err).exportToStream(OutputStream.nullOutputStream());
  }

  /** A table would return the same instance for a repeated key. */
  @Test
  void keysOfARecordEnterNoTable() throws Exception {
    byte[] line = "{\"a\":{\"a\":1}}".getBytes(UTF_8);
    try (JsonParser parser = JsonSlice.createFactory().createParser(line)) {
      parser.nextToken();
      String outerKey = parser.nextFieldName();
      parser.nextToken();

      assertThat(parser.nextFieldName()).isEqualTo("a").isNotSameAs(outerKey);
    }
  }
}
