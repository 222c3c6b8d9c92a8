package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stores the lines of NDJSON files through a sliding window. Lines leave the window in input order,
 * so its start is always a valid resume position. A line is sent only after earlier lines with the
 * same id are acknowledged, so the last one wins. Confined to one thread; runs one import.
 */
public final class Importer {
  private static final long MAX_WINDOW_BYTES = 48 << 20;

  /** The window's lines per store in flight, so that one slow store does not stop the others. */
  private static final int WINDOW_LINES_PER_STORE = 8;

  /** Refusals that concern one line; any other failure stops the import. */
  private static final Set<Integer> LINE_REFUSAL_STATUSES = Set.of(400, 403, 413);

  private final Function<RecordLine, CompletableFuture<?>> store;
  private final String tokenFingerprint;
  private final int maxWindowLines;
  private final Semaphore storePermits;
  private final PrintStream messages;
  private final Progress progress;
  private final ArrayDeque<PendingLine> window = new ArrayDeque<>();
  private final Map<String, CompletableFuture<?>> latestStoreById = new HashMap<>();
  private long windowBytes;
  private List<Path> files = List.of();
  private @Nullable Path resumeFile;
  private ResumePosition position =
      new ResumePosition(ResumePosition.FORMAT_VERSION, List.of(), 0, 0, 0);

  /** {@code lineNumber} is 0 for the rejection of a whole file. */
  private record PendingLine(
      int fileIndex, long lineNumber, String id, int byteCount, CompletableFuture<?> result) {
    static PendingLine ofRejection(int fileIndex, long lineNumber, BadLineException cause) {
      return new PendingLine(fileIndex, lineNumber, "", 0, CompletableFuture.failedFuture(cause));
    }
  }

  /** {@code store} sends {@code token} and retries by itself. */
  public Importer(
      Function<RecordLine, CompletableFuture<?>> store,
      String token,
      int concurrency,
      PrintStream messages) {
    if (concurrency < 1 || concurrency > 65_536) {
      throw new ConfigException("--concurrency is " + concurrency + "; use 1 to 65536");
    }
    this.store = store;
    tokenFingerprint = TokenFingerprint.computeFingerprint(token);
    maxWindowLines = WINDOW_LINES_PER_STORE * concurrency;
    storePermits = new Semaphore(concurrency);
    this.messages = messages;
    progress = new Progress(messages, "imported");
  }

  /** Returns the number of rejected lines and files, including those before the resume position. */
  public long importFiles(List<Path> inputFiles, @Nullable Path resumeFile) throws IOException {
    this.resumeFile = resumeFile;
    inputFiles.forEach(StandardStreams::checkInput);
    files = ExportManifest.selectDataFiles(inputFiles);
    if (resumeFile != null) {
      position = ResumePosition.load(resumeFile, files, tokenFingerprint);
      savePosition();
    }
    ResumePosition start = position;
    if (start.lineNumber() > 0) {
      messages.println("resuming after " + files.get(start.fileIndex()) + ":" + start.lineNumber());
    }
    for (int index = start.fileIndex(); index < files.size(); index++) {
      importFile(index, index == start.fileIndex() ? start.lineNumber() : 0);
    }
    while (!window.isEmpty()) {
      finishOldestLine();
    }
    if (resumeFile != null) {
      Files.delete(resumeFile);
    }
    progress.printLine(
        position.rejectedCount() == 0
            ? ""
            : "; rejected lines and files: " + position.rejectedCount());
    return position.rejectedCount();
  }

  private void importFile(int fileIndex, long skippedLineCount) throws IOException {
    InputStream input;
    try {
      input = ImportInput.openVerified(files.get(fileIndex));
    } catch (IOException e) {
      var cause = new BadLineException("nothing from it is stored: " + e.getMessage());
      addToWindow(PendingLine.ofRejection(fileIndex, 0, cause));
      return;
    }
    try (input) {
      importLines(fileIndex, new LineReader(input), skippedLineCount);
    }
  }

  private void importLines(int fileIndex, LineReader reader, long skippedLineCount)
      throws IOException {
    for (long lineNumber = 1; ; lineNumber++) {
      PendingLine pending;
      try {
        byte[] line = reader.readLine();
        if (line == null) {
          return;
        }
        if (lineNumber <= skippedLineCount || RecordLine.isBlank(line)) {
          continue;
        }
        pending = sendLine(fileIndex, lineNumber, RecordLine.parseLine(line));
      } catch (BadLineException e) {
        pending = PendingLine.ofRejection(fileIndex, lineNumber, e);
      } catch (IOException e) {
        var cause =
            new BadLineException(
                "the rest of the file is unreadable (" + e + "); replace it with an intact copy");
        addToWindow(PendingLine.ofRejection(fileIndex, lineNumber, cause));
        return;
      }
      if (lineNumber > skippedLineCount) {
        addToWindow(pending);
      }
    }
  }

  private PendingLine sendLine(int fileIndex, long lineNumber, RecordLine record) {
    storePermits.acquireUninterruptibly();
    CompletableFuture<?> previous = latestStoreById.get(record.id());
    CompletableFuture<?> result =
        previous == null ? store.apply(record) : previous.thenCompose(_ -> store.apply(record));
    result = result.whenComplete((_, _) -> storePermits.release());
    latestStoreById.put(record.id(), result);
    return new PendingLine(fileIndex, lineNumber, record.id(), record.body().length, result);
  }

  private void addToWindow(PendingLine line) throws IOException {
    window.add(line);
    windowBytes += line.byteCount();
    while (!window.isEmpty()
        && (window.size() >= maxWindowLines
            || windowBytes > MAX_WINDOW_BYTES
            || window.element().result().isDone())) {
      finishOldestLine();
    }
  }

  private void finishOldestLine() throws IOException {
    PendingLine line = window.remove();
    windowBytes -= line.byteCount();
    try {
      line.result().join();
      position = position.withFinishedLine(line.fileIndex(), line.lineNumber(), false);
      if (progress.countRecord()) {
        savePosition();
      }
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      String location =
          files.get(line.fileIndex()) + (line.lineNumber() == 0 ? "" : ":" + line.lineNumber());
      if (!concernsOneLine(cause)) {
        savePosition();
        progress.printLine("; stopped at " + location + "; run the same command again");
        throw e;
      }
      messages.println(location + ": " + cause.getMessage());
      position = position.withFinishedLine(line.fileIndex(), line.lineNumber(), true);
    }
    latestStoreById.remove(line.id(), line.result());
  }

  private static boolean concernsOneLine(Throwable failure) {
    return failure instanceof BadLineException
        || (failure instanceof RefusedException refusal
            && LINE_REFUSAL_STATUSES.contains(refusal.getStatus()));
  }

  private void savePosition() throws IOException {
    if (resumeFile != null) {
      Json.writeFileDurably(resumeFile, position);
    }
  }
}
