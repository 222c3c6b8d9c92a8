package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ControlCharacters;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stores the records of files through a sliding window. Lines leave the window in input order, so
 * its start is always a valid resume position. A line is sent only after earlier lines with the
 * same id are acknowledged, so the last one wins. Confined to one thread; runs one import.
 */
public final class Importer {
  public static final int DEFAULT_MAX_MESSAGE_COUNT = 20;
  private static final long MAX_WINDOW_BYTES = 48 << 20;

  /** The window's lines per store in flight, so that one slow store does not stop the others. */
  private static final int WINDOW_LINES_PER_STORE = 8;

  /** Refusals that concern one line; any other failure stops the import. */
  private static final Set<Integer> LINE_REFUSAL_STATUSES = Set.of(400, 403, 412, 413);

  private final Function<RecordLine, CompletableFuture<?>> store;
  private final String tokenFingerprint;
  private final int maxWindowLines;
  private final Semaphore storePermits;
  private final PrintStream messages;
  private final Progress progress;
  private final ArrayDeque<PendingLine> window = new ArrayDeque<>();
  private final Map<String, CompletableFuture<?>> latestStoreById = new HashMap<>();
  private long windowBytes;
  private List<InputFile> files = List.of();
  private String idPrefix = "";
  private BackupKeys backupKeys = BackupKeys.NONE;
  private int maxMessageCount = DEFAULT_MAX_MESSAGE_COUNT;
  private ImportReport rejections;
  private long deletionCount;
  private long bundleCount;
  private long existingCount;
  private BundleMode bundleMode = BundleMode.AUTO;
  private Runnable resumeListener = () -> {};
  private ReplacementDelay replacementDelay;
  private @Nullable Path resumeFile;
  private ResumePosition position =
      new ResumePosition(ResumePosition.FORMAT_VERSION, List.of(), 0, 0, 0);

  /**
   * A result of {@link InputParser.Listener}.
   *
   * @param parsed the record without the id prefix; null for a rejection
   */
  private record PendingLine(
      int fileIndex,
      long lineNumber,
      boolean endsLine,
      @Nullable RecordLine parsed,
      String id,
      CompletableFuture<?> result) {
    int countBytes() {
      return parsed == null ? 0 : parsed.body().length;
    }

    long getLastFinishedLine() {
      return endsLine ? lineNumber : lineNumber - 1;
    }
  }

  /** {@code store} sends {@code token} and retries by itself. It also gets the deletions. */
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
    rejections = new ImportReport(messages, maxMessageCount);
    replacementDelay = new ReplacementDelay(_ -> Duration.ZERO, messages);
  }

  /** Sets the time for which an unanswered write can take effect, by the bytes of its body. */
  public void setWriteLifetime(IntFunction<Duration> lifetimeByBodyBytes) {
    replacementDelay = new ReplacementDelay(lifetimeByBodyBytes, messages);
  }

  /** Sets the text that is prepended to every id. */
  public void setIdPrefix(String prefix) {
    idPrefix = prefix;
  }

  /** Sets the keys that decrypt and authenticate the files of an export. */
  public void setBackupKeys(BackupKeys keys) {
    backupKeys = keys;
  }

  /** Sets what runs before the first write if a valid checkpoint exists. */
  public void setResumeListener(Runnable listener) {
    resumeListener = listener;
  }

  public void setBundleMode(BundleMode mode) {
    bundleMode = mode;
  }

  public void setMaxMessageCount(int count) {
    maxMessageCount = count;
    rejections = new ImportReport(messages, count);
  }

  /** Returns the number of rejected lines and files, including those before the resume position. */
  public long importFiles(List<Path> inputFiles, @Nullable Path resumeFile) throws IOException {
    this.resumeFile = resumeFile;
    try (var inputs = new InputFiles(resumeFile)) {
      List<ImportInput> sources;
      try {
        sources = prepareInputs(inputs, inputFiles);
      } catch (IOException | UncheckedIOException e) {
        throw new ConfigException(
            "nothing is stored, because an input cannot be listed or --checkpoint cannot be"
                + " written: "
                + (e instanceof UncheckedIOException ? e.getCause() : e),
            e);
      }
      try {
        return storeFiles(sources) + reportOmissions(inputs);
      } catch (IOException | RuntimeException e) {
        throw new IncompleteRunException("the import stopped, and some lines may be stored", e);
      }
    }
  }

  private List<ImportInput> prepareInputs(InputFiles inputs, List<Path> arguments)
      throws IOException {
    for (Path argument : arguments) {
      inputs.addArgument(argument);
    }
    if (inputs.files.isEmpty()) {
      throw new ConfigException(ExportManifest.FILE_NAME + " holds no records; name its directory");
    }
    for (var export : inputs.manifestsByDirectory.entrySet()) {
      backupKeys.checkManifest(export.getKey(), export.getValue());
    }
    files = inputs.files;
    List<ImportInput> sources =
        files.stream().map(file -> new ImportInput(file, backupKeys)).toList();
    if (resumeFile != null) {
      String options = idPrefix + (bundleMode == BundleMode.AUTO ? "" : " --bundles " + bundleMode);
      position = ResumePosition.load(resumeFile, files, tokenFingerprint, options);
      if (Files.exists(resumeFile)) {
        resumeListener.run();
      }
      savePosition();
    }
    return sources;
  }

  /** Returns the number of exports that lack records. */
  private int reportOmissions(InputFiles inputs) {
    var skips = new ImportReport(messages, maxMessageCount);
    inputs.skippedFiles.forEach(
        file ->
            skips.printMessage(
                file.toString(), "skipped, since it is not named .ndjson, .jsonl or .json"));
    inputs.hiddenFiles.forEach(
        file ->
            skips.printMessage(
                file.toString(), "skipped, since a name in its path starts with a dot"));
    int partialCount = 0;
    for (var export : inputs.manifestsByDirectory.entrySet()) {
      int unreadableCount = export.getValue().countUnreadableRecords();
      if (unreadableCount > 0) {
        messages.println(
            export.getKey()
                + " lacks "
                + unreadableCount
                + " records that its export could not read");
        partialCount++;
      }
    }
    return partialCount;
  }

  private long storeFiles(List<ImportInput> inputs) throws IOException {
    ResumePosition start = position;
    if (start.lineNumber() > 0) {
      messages.println(
          ControlCharacters.escapeText(
              "resuming after " + files.get(start.fileIndex()) + ":" + start.lineNumber()));
    }
    for (int index = start.fileIndex(); index < files.size(); index++) {
      importFile(
          inputs.get(index),
          new FileListener(index, index == start.fileIndex() ? start.lineNumber() : 0));
    }
    while (!window.isEmpty()) {
      finishOldestLine();
    }
    if (resumeFile != null) {
      Files.delete(resumeFile);
    }
    progress.printLine(
        describeCount("deletions among them", deletionCount)
            + describeCount("Bundles stored as one record", bundleCount)
            + describeCount("existing records kept for ifNoneExist", existingCount)
            + describeCount("rejected lines and files", position.rejectedCount()));
    return position.rejectedCount();
  }

  static String describeCount(String label, long count) {
    return count == 0 ? "" : "; " + label + ": " + count;
  }

  private void importFile(ImportInput source, FileListener listener) throws IOException {
    InputStream input;
    try {
      input = source.openVerified();
    } catch (IOException e) {
      listener.acceptRejection(0, true, BadLineException.ofWholeInput(e));
      return;
    }
    try (input) {
      new InputParser(files.get(listener.fileIndex), bundleMode, listener).parseInput(input);
    }
  }

  /** Adds the results of one file to the window, except for those before the resume position. */
  private final class FileListener implements InputParser.Listener {
    private final int fileIndex;
    private final long skippedLineCount;

    FileListener(int fileIndex, long skippedLineCount) {
      this.fileIndex = fileIndex;
      this.skippedLineCount = skippedLineCount;
    }

    @Override
    public void acceptRecord(long lineNumber, boolean endsLine, RecordLine parsed)
        throws IOException {
      if (lineNumber <= skippedLineCount) {
        return;
      }
      try {
        RecordLine record = parsed.withIdPrefix(idPrefix);
        addToWindow(
            new PendingLine(
                fileIndex, lineNumber, endsLine, parsed, record.id(), sendRecord(record)));
      } catch (BadLineException e) {
        acceptRejection(lineNumber, endsLine, e);
      }
    }

    @Override
    public void acceptRejection(long lineNumber, boolean endsLine, BadLineException cause)
        throws IOException {
      if (lineNumber == 0 || lineNumber > skippedLineCount) {
        addToWindow(
            new PendingLine(
                fileIndex, lineNumber, endsLine, null, "", CompletableFuture.failedFuture(cause)));
      }
    }
  }

  private CompletableFuture<?> sendRecord(RecordLine record) {
    replacementDelay.awaitRecord(record);
    storePermits.acquireUninterruptibly();
    CompletableFuture<?> previous = latestStoreById.get(record.id());
    CompletableFuture<?> result =
        previous == null
            ? store.apply(record)
            : previous
                .handle((_, failure) -> failure == null || concernsOneLine(failure))
                .thenCompose(
                    mayContinue ->
                        (mayContinue ? store.apply(record) : previous).thenApply(_ -> true));
    result = result.whenComplete((_, _) -> storePermits.release());
    latestStoreById.put(record.id(), result);
    return result;
  }

  private void addToWindow(PendingLine line) throws IOException {
    window.add(line);
    windowBytes += line.countBytes();
    while (!window.isEmpty()
        && (window.size() >= maxWindowLines
            || windowBytes > MAX_WINDOW_BYTES
            || window.element().result().isDone())) {
      finishOldestLine();
    }
  }

  private void finishOldestLine() throws IOException {
    PendingLine line = window.remove();
    windowBytes -= line.countBytes();
    try {
      boolean isWritten = awaitWrite(line);
      RecordLine record = Objects.requireNonNull(line.parsed());
      if (!isWritten) {
        existingCount++;
      } else if (record.isDeletion()) {
        deletionCount++;
      } else if (record.hasBundleId()) {
        bundleCount++;
      }
      position = position.withFinishedLine(line.fileIndex(), line.getLastFinishedLine(), false);
      if (isWritten && progress.countRecord()) {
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
      boolean isForbidden = cause instanceof RefusedException refusal && refusal.getStatus() == 403;
      rejections.printMessage(
          location,
          cause.getMessage()
              + (isForbidden ? " A credential with an id prefix needs --id-prefix." : ""));
      position = position.withFinishedLine(line.fileIndex(), line.getLastFinishedLine(), true);
    }
    latestStoreById.remove(line.id(), line.result());
  }

  /** Returns false if {@code line} is a conditional create whose record exists. */
  private static boolean awaitWrite(PendingLine line) {
    try {
      line.result().join();
      return true;
    } catch (CompletionException e) {
      RecordLine record = line.parsed();
      if (record != null
          && record.condition().isConditionalCreate()
          && BulkClient.isRefusal(e, 412)) {
        return false;
      }
      throw e;
    }
  }

  private static boolean concernsOneLine(Throwable failure) {
    return failure instanceof BadLineException
        || LINE_REFUSAL_STATUSES.stream().anyMatch(status -> BulkClient.isRefusal(failure, status));
  }

  private void savePosition() throws IOException {
    // A resumed run waits only for small writes, and has to read a large record to wait for it.
    if (resumeFile != null && !replacementDelay.hasUnexpiredLargeRecord()) {
      Json.writeFileDurably(resumeFile, position);
    }
  }
}
