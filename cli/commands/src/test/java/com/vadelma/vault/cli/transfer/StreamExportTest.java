package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamExportTest {
  private static final String ENVELOPE = "{\"id\":\"a\",\"body_base64\":\"AAAA\"}\n";
  private static final String END_LINE = "{\"end\":true,\"count\":%d}\n";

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

  @Test
  @ExpectedFailure(
      issue = "N-plain-export-truncation",
      message = "rejections of a truncated export")
  void importReportsPlainOutputThatIsTruncatedAtALineEnd() throws Exception {
    String output =
        exportPartition(ENVELOPE + ENVELOPE.replace("\"a\"", "\"b\"") + END_LINE.formatted(2));
    Path truncated =
        Files.writeString(
            directory.resolve("backup"), output.substring(0, output.indexOf('\n') + 1));

    assertThat(importer.importFiles(truncated)).as("rejections of a truncated export").isOne();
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
}
