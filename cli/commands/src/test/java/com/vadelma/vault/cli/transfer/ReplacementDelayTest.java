package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementDelayTest {
  private static final int LARGE_TEXT_LENGTH = 1000;
  private static final IntFunction<Duration> LIFETIME =
      bodyBytes -> Duration.ofSeconds(bodyBytes < LARGE_TEXT_LENGTH ? 1 : 2);

  @TempDir Path directory;
  private final RecordingImporter recorder = new RecordingImporter();

  private static String formatResource(String id, String text) {
    return "{\"resourceType\":\"Basic\",\"id\":\"%s\",\"text\":\"%s\"}".formatted(id, text);
  }

  private Path writeLines(String... lines) throws IOException {
    return Files.write(directory.resolve("a.ndjson"), List.of(lines));
  }

  /** The killed run's store of the first line arrives at the last moment of its lifetime. */
  @ParameterizedTest
  @ValueSource(ints = {1, LARGE_TEXT_LENGTH})
  void delayedStoreOfAKilledRunDoesNotUndoALaterLine(int textLength) throws IOException {
    String first = formatResource("1", "a".repeat(textLength));
    String last = formatResource("1", "b");
    Path file = writeLines(first, formatResource("2", ""), last);
    var storesAfterExpiry = new ArrayList<String>();
    long expiryNanos = System.nanoTime() + LIFETIME.apply(first.length()).toNanos();
    var importer =
        new Importer(
            record -> {
              if (System.nanoTime() - expiryNanos >= 0) {
                storesAfterExpiry.add(new String(record.body(), UTF_8));
              }
              return recorder.writeRecord(record);
            },
            "token",
            8,
            recorder.messages);
    importer.setWriteLifetime(LIFETIME);

    assertThat(importer.importFiles(List.of(file), null)).isZero();

    assertThat(storesAfterExpiry).endsWith(last);
  }

  @Test
  void distinctIdsAndIdenticalLinesAreNotDelayed() throws IOException {
    recorder.customizer = importer -> importer.setWriteLifetime(_ -> Duration.ofSeconds(30));
    String line = formatResource("1", "a");

    assertThat(recorder.importFiles(writeLines(line, formatResource("2", "b"), line))).isZero();

    assertThat(recorder.getMessages()).doesNotContain("waiting");
  }

  @Test
  void checkpointStaysBeforeALargeRecordUntilItsEarlierWriteHasExpired() throws IOException {
    Path file =
        writeLines(formatResource("1", "a".repeat(LARGE_TEXT_LENGTH)), formatResource("2", ""));
    Path checkpoint = directory.resolve("checkpoint.json");
    var failing =
        new Importer(
            record ->
                record.id().equals("Basic/1")
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.failedFuture(new IOException("outage")),
            "token",
            1,
            recorder.messages);
    failing.setWriteLifetime(bodyBytes -> Duration.ofMinutes(bodyBytes / LARGE_TEXT_LENGTH));
    assertThatThrownBy(() -> failing.importFiles(List.of(file), checkpoint))
        .isInstanceOf(IncompleteRunException.class);

    new Importer(recorder::writeRecord, "token", 1, recorder.messages)
        .importFiles(List.of(file), checkpoint);

    assertThat(recorder.records).containsOnlyKeys("Basic/1", "Basic/2");
  }
}
