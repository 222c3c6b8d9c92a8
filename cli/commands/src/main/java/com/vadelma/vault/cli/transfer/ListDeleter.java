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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;

/** Deletes the records whose ids a file lists, one on each line. */
public final class ListDeleter {
  private final Path file;

  /** The first line of each id. */
  private final Map<String, Long> lineNumbers = new LinkedHashMap<>();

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
   * the number of ids that the credential may not delete.
   */
  public int deleteRecords(BulkClient client, PrintStream messages) {
    var progress = new Progress(messages, "deleted");
    Set<Long> absentLines = new ConcurrentSkipListSet<>();
    Set<Long> forbiddenLines = new ConcurrentSkipListSet<>();
    var window = new OperationWindow();
    try {
      lineNumbers.forEach(
          (id, lineNumber) ->
              window.addOperation(
                  BulkClient.handleRefusal(
                      deleteRecord(client, id)
                          .thenApply(
                              wasAbsent ->
                                  wasAbsent ? absentLines.add(lineNumber) : progress.countRecord()),
                      403,
                      () -> forbiddenLines.add(lineNumber)),
                  0));
      window.awaitAll();
    } catch (CompletionException e) {
      throw new IncompleteRunException(
          "a part of the list may be deleted; run the same command again", e);
    } finally {
      printLines(absentLines, "no record had this id; ids are compared byte for byte", messages);
      printLines(
          forbiddenLines, "not deleted; check the credential's rights and id prefix", messages);
      progress.printLine(
          Importer.describeCount("ids without a record", absentLines.size())
              + Importer.describeCount("refused ids", forbiddenLines.size()));
    }
    return forbiddenLines.size();
  }

  private void printLines(Set<Long> lines, String message, PrintStream messages) {
    lines.stream()
        .limit(Importer.DEFAULT_MAX_MESSAGE_COUNT)
        .forEach(lineNumber -> messages.println(file + ":" + lineNumber + ": " + message));
  }

  /**
   * Returns whether the record is known to have been absent, which needs the read right. It deletes
   * an absent record too, because {@code restore} honours the audit entry.
   */
  private static CompletableFuture<Boolean> deleteRecord(BulkClient client, String id) {
    return client
        .submitOperation(vault -> vault.getEtagAsync(id))
        .handle((etag, failure) -> failure == null && etag.isEmpty())
        .thenCompose(
            wasAbsent ->
                client.deleteRecord(id, WriteOptions.UNCONDITIONAL).thenApply(_ -> wasAbsent));
  }
}
