package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.client.RecordLimits;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;

/** Deletes the records whose ids a file lists, one on each line. */
public final class ListDeleter {
  private final Path file;

  /** The first line of each id. */
  private final Map<String, Long> lineNumbers = new LinkedHashMap<>();

  private final Map<Long, String> absentLines = new ConcurrentSkipListMap<>();
  private final Map<Long, String> typoLines = new ConcurrentSkipListMap<>();
  private final Map<Long, String> forbiddenLines = new ConcurrentSkipListMap<>();

  /** Reads the whole list, and throws ConfigException if any line is not an id. */
  public ListDeleter(Path file) throws IOException {
    this.file = file;
    try (InputStream input = StandardStreams.openInput(file)) {
      var reader = new LineReader(input);
      try {
        for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
          if (!RecordLine.isBlank(line)) {
            lineNumbers.putIfAbsent(parseId(line), reader.getLineNumber());
          }
        }
      } catch (BadLineException | IllegalArgumentException e) {
        throw new ConfigException(
            "%s:%d: %s; nothing is deleted".formatted(file, reader.getLineNumber(), e.getMessage()),
            e);
      }
    }
  }

  private static String parseId(byte[] line) throws BadLineException {
    String id = new String(line, UTF_8);
    if (!Arrays.equals(id.getBytes(UTF_8), line) || id.chars().anyMatch(Character::isISOControl)) {
      throw new BadLineException(
          "the line is not UTF-8, or has a tab or another control character; write one id on each"
              + " line, in UTF-8");
    }
    RecordLimits.checkId(id);
    return id;
  }

  /**
   * Deletes every id, and names the lines that had no record, since those may be misspelt. Returns
   * the number of ids that the credential may not delete, or that have a typo and no record.
   */
  public int deleteRecords(BulkClient client, PrintStream messages) {
    var progress = new Progress(messages, "deleted");
    var window = new OperationWindow();
    try {
      lineNumbers.forEach(
          (id, lineNumber) -> window.addOperation(deleteLine(client, id, lineNumber, progress), 0));
      window.awaitAll();
    } catch (CompletionException e) {
      throw new IncompleteRunException(
          "a part of the list may be deleted; run the same command again", e);
    } finally {
      printLines(absentLines, messages);
      printLines(typoLines, messages);
      printLines(forbiddenLines, messages);
      progress.printLine(
          Importer.describeCount("ids without a record", absentLines.size() + typoLines.size())
              + Importer.describeCount("probable typos among them", typoLines.size())
              + Importer.describeCount("refused ids", forbiddenLines.size()));
    }
    return typoLines.size() + forbiddenLines.size();
  }

  private CompletableFuture<?> deleteLine(
      BulkClient client, String id, long lineNumber, Progress progress) {
    Optional<String> typo = IdTypos.findTypo(id);
    CompletableFuture<?> deletion =
        (typo.isPresent() ? deleteAndCheckAbsence(client, id) : checkAbsenceAndDelete(client, id))
            .thenAccept(
                wasAbsent -> {
                  if (!wasAbsent) {
                    progress.countRecord();
                  } else if (typo.isPresent()) {
                    typoLines.put(lineNumber, describeTypo(typo.get()));
                  } else {
                    absentLines.put(
                        lineNumber, "no record had this id; ids are compared byte for byte");
                  }
                });
    return BulkClient.handleRefusal(
        deletion,
        403,
        () ->
            forbiddenLines.put(
                lineNumber, "not deleted; check the credential's rights and id prefix"));
  }

  /** Returns the message for an id that has {@code typo} and no record. */
  public static String describeTypo(String typo) {
    return "no record had this id, and " + typo + "; correct it, and delete again";
  }

  private void printLines(Map<Long, String> messagesByLine, PrintStream messages) {
    messagesByLine.entrySet().stream()
        .limit(Importer.DEFAULT_MAX_MESSAGE_COUNT)
        .forEach(line -> messages.println(file + ":" + line.getKey() + ": " + line.getValue()));
  }

  /**
   * Returns whether the record is known to have been absent, which needs the read right. It deletes
   * an absent record too, because {@code restore} honours the audit entry.
   */
  private static CompletableFuture<Boolean> checkAbsenceAndDelete(BulkClient client, String id) {
    return client
        .submitOperation(vault -> vault.getEtagAsync(id))
        .handle((etag, failure) -> failure == null && etag.isEmpty())
        .thenCompose(
            wasAbsent ->
                client.deleteRecord(id, WriteOptions.UNCONDITIONAL).thenApply(_ -> wasAbsent));
  }

  /** Like {@link #checkAbsenceAndDelete}, but needs no read right, and two writes if absent. */
  private static CompletableFuture<Boolean> deleteAndCheckAbsence(BulkClient client, String id) {
    return client
        .deleteRecord(id, WriteOptions.ifMatch("*"))
        .thenApply(_ -> false)
        .exceptionallyCompose(
            failure ->
                BulkClient.isRefusal(failure, 412)
                    ? client.deleteRecord(id, WriteOptions.UNCONDITIONAL).thenApply(_ -> true)
                    : CompletableFuture.failedFuture(failure));
  }
}
