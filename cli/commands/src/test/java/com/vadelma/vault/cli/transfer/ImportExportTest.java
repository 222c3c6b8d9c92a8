package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportExportTest {
  private static final String TOKEN = "token";
  private static final String FIRST = formatResource(1, "Päivi");
  private static final String SECOND = formatResource(2, "Åke");

  @TempDir Path directory;
  private final Map<String, byte[]> records = new ConcurrentHashMap<>();
  private final Map<String, String> mediaTypes = new ConcurrentHashMap<>();
  private final ByteArrayOutputStream messageBytes = new ByteArrayOutputStream();
  private final PrintStream messages = new PrintStream(messageBytes, true, UTF_8);
  private final Random random = new Random(1);

  @Test
  void byteOrderMarksLineEndingsBlankLinesAndGzipChangeNothing() throws IOException {
    for (String text :
        List.of(
            "%s\n%s\n",
            "%s\n%s", "%s\r\n%s\r\n", "\ufeff%s\r\n\ufeff%s", "\n \t\n%s\n\r\n\n%s\n\n")) {
      byte[] plain = text.formatted(FIRST, SECOND).getBytes(UTF_8);
      for (byte[] content : List.of(plain, compress(plain))) {
        records.clear();
        assertThat(importContent(content)).isZero();
        assertThat(records)
            .containsOnlyKeys("Patient/1", "Patient/2")
            .containsEntry("Patient/1", FIRST.getBytes(UTF_8))
            .containsEntry("Patient/2", SECOND.getBytes(UTF_8));
      }
    }
  }

  @Test
  void badLinesAreReportedByNumberWithoutTheirContentAndTheRestIsStored() throws IOException {
    List<String> badLines =
        List.of(
            "Secret",
            "[1]",
            "{\"resourceType\":\"Secret \",\"id\":\"1\"}",
            "{\"resourceType\":\"Secret\"}",
            "{\"id\":\"Secret\"}",
            "{\"resourceType\":\"A\",\"id\":7}",
            "{\"resourceType\":\"A\",\"id\":\"1\",\"id\":\"2\"}",
            "{\"resourceType\":\"A\",\"id\":\"1\",\"x\":[Secret]}",
            "{\"resourceType\":\"A\",\"id\":\"1\"",
            "{\"resourceType\":\"A\",\"id\":\"" + "x".repeat(255) + "\"}",
            "{\"id\":\"a\",\"body_base64\":\"!\"}",
            "{\"id\":\"a\",\"body_base64\":\"\",\"media_type\":\"a/Secret\\n\"}",
            "{\"id\":\"a\",\"body_base64\":\"\",\"media_type\":7}",
            FIRST + "\r" + FIRST,
            formatResource(3, "x".repeat(16 << 20)),
            "x".repeat(30 << 20));
    assertThat(importContent((String.join("\n", badLines) + "\n" + SECOND).getBytes(UTF_8)))
        .isEqualTo(badLines.size());
    assertThat(records).containsOnlyKeys("Patient/2");
    assertThat(messageBytes.toString(UTF_8))
        .contains(
            IntStream.rangeClosed(1, badLines.size())
                .mapToObj(line -> "input:" + line + ": ")
                .toList())
        .doesNotContain("Secret");
  }

  @Test
  void utf16IsReported() throws IOException {
    assertThat(importContent(SECOND.getBytes(UTF_16))).isOne();
    assertThat(messageBytes.toString(UTF_8)).contains("in UTF-8");
  }

  @Test
  void gzipWithAFlippedBitIsStoredExactlyOrNotAtAll() throws IOException {
    byte[] intact = concatenate(compress(FIRST + "\n"), compress(SECOND + "\n"));
    int rejectedCount = 0;
    for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
      byte[] damaged = intact.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      records.clear();
      if (importContent(damaged) == 0) {
        assertBothRecordsAreStored();
      } else {
        assertThat(records).as("bit %d", bit).isEmpty();
        rejectedCount++;
      }
    }
    // No checksum covers the 10 bytes of a header, and the padding bits of its data.
    assertThat(rejectedCount).isGreaterThanOrEqualTo((intact.length - 2 * 11) * Byte.SIZE);
  }

  @Test
  void truncatedOrExtendedGzipStoresNothingAndLaterFilesAreImported() throws IOException {
    // The second line spans both members.
    byte[] firstMember = compress(FIRST + "\n" + SECOND.substring(0, 9));
    byte[] intact = concatenate(firstMember, compress(SECOND.substring(9)));
    var contents = new ArrayList<byte[]>();
    IntStream.range(0, intact.length)
        .filter(length -> length != firstMember.length)
        .forEach(length -> contents.add(Arrays.copyOf(intact, length)));
    contents.add(concatenate(intact, new byte[512]));
    contents.add(concatenate(intact, FIRST.getBytes(UTF_8)));
    Path laterFile = Files.writeString(directory.resolve("later"), formatResource(3, "later"));

    for (byte[] content : contents) {
      records.clear();
      Path file = Files.write(directory.resolve("input.gz"), content);
      assertThat(importFiles(List.of(file, laterFile))).as("%d bytes", content.length).isOne();
      assertThat(records).containsOnlyKeys("Patient/3");
    }
    assertThat(messageBytes.toString(UTF_8)).contains("input.gz: nothing from it is stored");
    records.clear();
    assertThat(importContent(intact)).isZero();
    assertBothRecordsAreStored();
  }

  @Test
  void lastLineWinsWhenStoresCompleteOutOfOrder() throws IOException {
    importContent(formatLines(1000, 50));
    for (int id = 0; id < 50; id++) {
      assertThat(records.get("Patient/" + id))
          .asString(UTF_8)
          .isEqualTo(formatResource(id, "line " + (950 + id)));
    }
  }

  @Test
  void slowStoreDoesNotStopLaterLines() throws IOException {
    var slowStore = new CompletableFuture<Void>().orTimeout(1, TimeUnit.MINUTES);
    var importer =
        new Importer(
            record -> {
              String id = record.id();
              if (id.equals("Patient/0")) {
                return slowStore;
              }
              // The slow store holds one of the two permits, so the other lines go one at a time.
              assertThat(id).isEqualTo("Patient/" + (records.size() + 1));
              if (id.equals("Patient/9")) {
                slowStore.complete(null);
              }
              return storeLater(record);
            },
            TOKEN,
            2,
            messages);
    Path file = Files.write(directory.resolve("input"), formatLines(10, 10));
    assertThat(importer.importFiles(List.of(file), null)).isZero();
    assertThat(records).hasSize(9);
  }

  @Test
  void importResumesFromItsSavedPositionAndRefusesChangedInput() throws IOException {
    List<Path> files =
        List.of(
            Files.writeString(directory.resolve("bad"), "x"),
            Files.write(directory.resolve("input"), formatLines(100, 100)));
    Path resumeFile = directory.resolve("position");
    var failing =
        new Importer(
            record ->
                record.id().equals("Patient/60")
                    ? CompletableFuture.failedFuture(new IOException("outage"))
                    : storeLater(record),
            TOKEN,
            8,
            messages);
    assertThatThrownBy(() -> failing.importFiles(files, resumeFile)).hasRootCauseMessage("outage");
    assertThatThrownBy(
            () ->
                new Importer(this::storeLater, TOKEN, 8, messages)
                    .importFiles(files.reversed(), resumeFile))
        .hasMessageContaining("other input files");
    assertThatThrownBy(
            () ->
                new Importer(this::storeLater, "other", 8, messages).importFiles(files, resumeFile))
        .hasMessageContaining("another token");

    var resumedIds = new ArrayList<String>();
    var resumed =
        new Importer(
            record -> CompletableFuture.completedFuture(resumedIds.add(record.id())),
            TOKEN,
            8,
            messages);
    assertThat(resumed.importFiles(files, resumeFile)).isOne();
    assertThat(resumedIds).hasSize(40).startsWith("Patient/60");
    assertThat(resumeFile).doesNotExist();
  }

  @Test
  void anyRecordSurvivesExportAndImportEvenWhenStreamsBreak() throws Exception {
    var expected = new HashMap<String, byte[]>();
    List<String> texts =
        List.of(
            "",
            " ",
            "%s",
            " %s",
            "%s ",
            "%s\r",
            "%s\n",
            "\ufeff%s",
            "{\"id\":\"a\",\"body_base64\":\"\"}");
    for (int id = 0; id < 600; id++) {
      byte[] body = texts.get(id % texts.size()).formatted(formatResource(id, "ä")).getBytes(UTF_8);
      if (body.length > 0 && random.nextBoolean()) {
        body[random.nextInt(body.length)] = (byte) random.nextInt();
      }
      expected.put(id % 7 == 0 ? "other \n\"" + id : "Patient/" + id, body);
    }
    byte[] stream = formatExportStream(expected);
    var attemptCount = new AtomicInteger();
    var output = new ByteArrayOutputStream();
    new Exporter(
            _ ->
                new ByteArrayInputStream(
                    stream, 0, stream.length * Math.min(attemptCount.incrementAndGet(), 3) / 3),
            1,
            4,
            false,
            messages)
        .exportToStream(output);

    assertThat(output.toString(UTF_8).lines())
        .hasSize(expected.size())
        .anyMatch(line -> line.startsWith("{\"resourceType\""));
    assertThat(importContent(output.toByteArray())).isZero();
    assertThat(records).containsExactlyInAnyOrderEntriesOf(expected);
  }

  @Test
  void exportPreservesMediaTypes() throws Exception {
    byte[] resource = "{\"resourceType\":\"A\",\"id\":\"1\",\"media_type\":7}".getBytes(UTF_8);
    byte[] stream =
        String.join(
                "\n",
                Json.toText(
                    Map.of("id", "A/1", "media_type", "application/json", "body_base64", resource)),
                Json.toText(Map.of("id", "typed", "media_type", "image/png", "body_base64", "")),
                Json.toText(Map.of("id", "untyped", "body_base64", "")),
                "{\"end\":true,\"count\":3}")
            .getBytes(UTF_8);
    for (boolean envelopesOnly : List.of(false, true)) {
      var output = new ByteArrayOutputStream();
      var exporter = new Exporter(_ -> new ByteArrayInputStream(stream), 1, 1, false, messages);
      exporter.setEnvelopesOnly(envelopesOnly);
      exporter.exportToStream(output);

      assertThat(importContent(output.toByteArray())).isZero();

      assertThat(mediaTypes)
          .isEqualTo(Map.of("A/1", "application/json", "typed", "image/png", "untyped", "null"));
    }
  }

  @Test
  void resumedExportReadsOnlyMissingPartitions() throws Exception {
    Path outputDirectory = directory.resolve("export");
    var openedPartitions = ConcurrentHashMap.<Integer>newKeySet();
    Exporter.Source source =
        partition -> {
          openedPartitions.add(partition);
          return new ByteArrayInputStream(
              formatExportStream(Map.of("id" + partition, new byte[1])));
        };
    var exporter = new Exporter(source, 5, 2, true, messages);
    exporter.exportToDirectory(outputDirectory, false, TOKEN);
    Files.delete(outputDirectory.resolve("part-00003.ndjson.gz"));
    openedPartitions.clear();

    assertThatThrownBy(() -> exporter.exportToDirectory(outputDirectory, false, TOKEN))
        .hasMessageContaining("--resume");
    exporter.exportToDirectory(outputDirectory, true, TOKEN);
    assertThat(openedPartitions).containsOnly(3);
    assertThat(outputDirectory.toFile().list())
        .hasSize(7)
        .contains(ExportManifest.FILE_NAME, ".lock");
  }

  @Test
  void exportIsResumedOnlyWithItsOwnSettings() throws Exception {
    createExporter(5, false, -1).exportToDirectory(directory, false, TOKEN);

    assertThatThrownBy(() -> createExporter(5, false, -1).exportToDirectory(directory, true, "b"))
        .hasMessageContaining("another token");
    assertThatThrownBy(() -> createExporter(6, false, -1).exportToDirectory(directory, true, TOKEN))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(() -> createExporter(5, true, -1).exportToDirectory(directory, true, TOKEN))
        .hasMessageContaining("without --gzip");
    Exporter envelopeExporter = createExporter(5, false, -1);
    envelopeExporter.setEnvelopesOnly(true);
    assertThatThrownBy(() -> envelopeExporter.exportToDirectory(directory, true, TOKEN))
        .hasMessageContaining("without --envelopes");
    Files.delete(directory.resolve(ExportManifest.FILE_NAME));
    assertThatThrownBy(() -> createExporter(5, false, -1).exportToDirectory(directory, true, TOKEN))
        .hasMessageContaining("cannot be resumed");
    assertThat(directory.toFile().list()).hasSize(6).contains(".lock");
  }

  @Test
  void exportIsImportedOnlyWhileItIsComplete() throws Exception {
    List<Path> files = List.of(directory.resolve("part-00000.ndjson"));
    Path otherFile = directory.resolve("part-00003.ndjson");
    Exporter exporter = createExporter(5, false, -1);
    assertThatThrownBy(() -> createExporter(5, false, 3).exportToDirectory(directory, false, TOKEN))
        .hasRootCauseMessage("interrupted");
    assertThatThrownBy(() -> importFiles(files)).hasMessageContaining("has not finished");

    exporter.exportToDirectory(directory, true, TOKEN);
    Files.write(otherFile, new byte[0]);
    assertThatThrownBy(() -> importFiles(files)).hasMessageContaining("00003.ndjson is missing");
    Files.delete(otherFile);
    assertThatThrownBy(() -> importFiles(files)).hasMessageContaining("00003.ndjson is missing");
    assertThat(records).isEmpty();

    Files.write(otherFile, new byte[0]);
    exporter.exportToDirectory(directory, true, TOKEN);
    try (var children = Files.list(directory)) {
      assertThat(importFiles(children.toList())).isZero();
    }
    assertThat(records).hasSize(5);
  }

  @Test
  void streamOfAFailedExportIsNotAValidImport() throws IOException {
    for (boolean gzip : List.of(false, true)) {
      for (int failingPartition = 1; failingPartition < 5; failingPartition++) {
        var output = new ByteArrayOutputStream();
        Exporter exporter = createExporter(5, gzip, failingPartition);
        assertThatThrownBy(() -> exporter.exportToStream(output))
            .hasRootCauseMessage("interrupted");
        assertThat(importContent(output.toByteArray())).isOne();
      }
    }
  }

  /** Each partition holds one record that exceeds the output's buffer. */
  private Exporter createExporter(int partitionCount, boolean gzip, int failingPartition) {
    Exporter.Source source =
        partition -> {
          if (partition == failingPartition) {
            throw new IllegalStateException("interrupted");
          }
          return new ByteArrayInputStream(
              formatExportStream(Map.of("id" + partition, new byte[100_000])));
        };
    return new Exporter(source, partitionCount, 1, gzip, messages);
  }

  private void assertBothRecordsAreStored() {
    assertThat(records)
        .containsExactlyInAnyOrderEntriesOf(
            Map.of("Patient/1", FIRST.getBytes(UTF_8), "Patient/2", SECOND.getBytes(UTF_8)));
  }

  private long importContent(byte[] content) throws IOException {
    return importFiles(List.of(Files.write(directory.resolve("input"), content)));
  }

  private long importFiles(List<Path> files) throws IOException {
    return new Importer(this::storeLater, TOKEN, 256, messages).importFiles(files, null);
  }

  private CompletableFuture<?> storeLater(RecordLine record) {
    mediaTypes.put(record.id(), String.valueOf(record.mediaType()));
    return CompletableFuture.runAsync(
        () -> records.put(record.id(), record.body()),
        CompletableFuture.delayedExecutor(random.nextInt(5000), TimeUnit.MICROSECONDS));
  }

  private static String formatResource(int id, String name) {
    return "{\"resourceType\":\"Patient\",\"link\":{\"id\":\"nested\"},\"id\":\"%d\",\"name\":\"%s\"}"
        .formatted(id, name);
  }

  private static byte[] formatLines(int lineCount, int idCount) {
    return IntStream.range(0, lineCount)
        .mapToObj(line -> formatResource(line % idCount, "line " + line))
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  private static byte[] formatExportStream(Map<String, byte[]> bodies) {
    var text = new StringBuilder();
    bodies.forEach(
        (id, body) -> text.append(Json.toText(Map.of("id", id, "body_base64", body))).append('\n'));
    return text.append("{\"end\":true,\"count\":" + bodies.size() + "}\n")
        .toString()
        .getBytes(UTF_8);
  }

  private static byte[] concatenate(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  private static byte[] compress(String text) throws IOException {
    return compress(text.getBytes(UTF_8));
  }

  private static byte[] compress(byte[] content) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(content);
    }
    return compressed.toByteArray();
  }
}
