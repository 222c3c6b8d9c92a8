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
  private static final String FIRST = formatResource(1, "Päivi");
  private static final String SECOND = formatResource(2, "Åke");

  @TempDir Path directory;
  private final Map<String, byte[]> records = new ConcurrentHashMap<>();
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
  void truncatedGzipAndUtf16AreReported() throws IOException {
    byte[] compressed = compress((FIRST + "\n" + SECOND + "\n").getBytes(UTF_8));
    assertThat(importContent(Arrays.copyOf(compressed, compressed.length - 12))).isOne();
    assertThat(records).containsOnlyKeys("Patient/1");
    assertThat(importContent(SECOND.getBytes(UTF_16))).isOne();
    assertThat(messageBytes.toString(UTF_8)).contains("input:2: the rest of the file", "in UTF-8");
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
            (id, body) -> {
              if (id.equals("Patient/0")) {
                return slowStore;
              }
              // The slow store holds one of the two permits, so the other lines go one at a time.
              assertThat(id).isEqualTo("Patient/" + (records.size() + 1));
              if (id.equals("Patient/9")) {
                slowStore.complete(null);
              }
              return storeLater(id, body);
            },
            2,
            messages);
    Path file = Files.write(directory.resolve("input"), formatLines(10, 10));
    assertThat(importer.importFiles(List.of(file), null)).isZero();
    assertThat(records).hasSize(9);
  }

  @Test
  void importResumesFromItsCheckpointAndRefusesChangedInput() throws IOException {
    List<Path> files =
        List.of(
            Files.writeString(directory.resolve("bad"), "x"),
            Files.write(directory.resolve("input"), formatLines(100, 100)));
    Path checkpoint = directory.resolve("checkpoint");
    var failing =
        new Importer(
            (id, body) ->
                id.equals("Patient/60")
                    ? CompletableFuture.failedFuture(new IOException("outage"))
                    : storeLater(id, body),
            8,
            messages);
    assertThatThrownBy(() -> failing.importFiles(files, checkpoint)).hasRootCauseMessage("outage");
    assertThatThrownBy(
            () ->
                new Importer(this::storeLater, 8, messages)
                    .importFiles(files.reversed(), checkpoint))
        .hasMessageContaining("other input files");

    var resumedIds = new ArrayList<String>();
    var resumed =
        new Importer((id, _) -> CompletableFuture.completedFuture(resumedIds.add(id)), 8, messages);
    assertThat(resumed.importFiles(files, checkpoint)).isOne();
    assertThat(resumedIds).hasSize(40).startsWith("Patient/60");
    assertThat(checkpoint).doesNotExist();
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
    exporter.exportToDirectory(outputDirectory, false);
    Files.delete(outputDirectory.resolve("part-00003.ndjson.gz"));
    openedPartitions.clear();

    assertThatThrownBy(() -> exporter.exportToDirectory(outputDirectory, false))
        .hasMessageContaining("--resume");
    exporter.exportToDirectory(outputDirectory, true);
    assertThat(openedPartitions).containsOnly(3);
    assertThat(outputDirectory.toFile().list()).hasSize(5);
  }

  private long importContent(byte[] content) throws IOException {
    return new Importer(this::storeLater, 256, messages)
        .importFiles(List.of(Files.write(directory.resolve("input"), content)), null);
  }

  private CompletableFuture<?> storeLater(String id, byte[] body) {
    return CompletableFuture.runAsync(
        () -> records.put(id, body),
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

  private static byte[] compress(byte[] content) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(content);
    }
    return compressed.toByteArray();
  }
}
