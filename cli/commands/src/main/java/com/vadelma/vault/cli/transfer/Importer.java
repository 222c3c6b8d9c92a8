package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ControlCharacters;
import com.vadelma.vault.common.FhirNames;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOConsumer;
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
  private final Map<String, CompletableFuture<Boolean>> latestStoreById = new HashMap<>();
  private long windowBytes;
  private List<InputFile> files = List.of();
  private ImportOptions options = ImportOptions.DEFAULTS;
  private ConditionalWriter writer;
  private final SearchIndex searches = new SearchIndex();
  private final CreateIndex creates = new CreateIndex();
  private BulkExports bulkExports = new BulkExports(List.of());
  private VersionTable versions = new VersionTable(List.of(), false, 0);
  private int maxVersionCount =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 2 / VersionTable.MAX_BYTES_PER_ID, 1 << 29);
  private IOConsumer<NewId> newIdListener = _ -> {};
  private BackupKeys backupKeys = BackupKeys.NONE;
  private int maxMessageCount = DEFAULT_MAX_MESSAGE_COUNT;
  private ImportReport rejections;
  private ImportReport notices;
  private long deletionCount;
  private long bundleCount;
  private long existingCount;
  private long supersededCount;
  private long nonFhirCount;
  private @Nullable Throwable lastReportedFailure;
  private Runnable resumeListener = () -> {};
  private ReplacementDelay replacementDelay;
  private @Nullable Path resumeFile;
  private ResumePosition position =
      new ResumePosition(ResumePosition.FORMAT_VERSION, List.of(), 0, 0, 0);

  /**
   * A result of {@link InputParser.Listener}.
   *
   * @param parsed the record without the id prefix; null for a rejection
   * @param result whether the record was written, and no existing one was kept
   * @param newId what to report if the record's id was assigned by this import
   */
  private record PendingLine(
      int fileIndex,
      long lineNumber,
      boolean endsLine,
      @Nullable RecordLine parsed,
      String id,
      CompletableFuture<Boolean> result,
      @Nullable NewId newId) {
    int countBytes() {
      return parsed == null ? 0 : parsed.body().length;
    }

    long getLastFinishedLine() {
      return endsLine ? lineNumber : lineNumber - 1;
    }
  }

  /** The id that {@code --new-ids} has given to the entry at {@code input}, a file and line. */
  public record NewId(String input, String fullUrl, String id) {}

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
    writer =
        new ConditionalWriter(
            store,
            _ -> CompletableFuture.failedFuture(new IllegalStateException("no reader is set")));
    tokenFingerprint = TokenFingerprint.computeFingerprint(token);
    maxWindowLines = WINDOW_LINES_PER_STORE * concurrency;
    storePermits = new Semaphore(concurrency);
    this.messages = messages;
    progress = new Progress(messages, "imported");
    rejections = new ImportReport(messages, maxMessageCount);
    notices = new ImportReport(messages, maxMessageCount);
    replacementDelay = new ReplacementDelay(_ -> Duration.ZERO, messages);
  }

  /** Sets the time for which an unanswered write can take effect, by the bytes of its body. */
  public void setWriteLifetime(IntFunction<Duration> lifetimeByBodyBytes) {
    replacementDelay = new ReplacementDelay(lifetimeByBodyBytes, messages);
  }

  public void setOptions(ImportOptions newOptions) {
    options = newOptions;
  }

  /** Sets what fetches the record that a Bundle's create or a partial resource must not replace. */
  public void setReader(Function<String, CompletableFuture<Optional<StoredRecord>>> reader) {
    writer = new ConditionalWriter(store, reader);
  }

  /** Sets the keys that decrypt and authenticate the files of an export. */
  public void setBackupKeys(BackupKeys keys) {
    backupKeys = keys;
  }

  /** Sets what runs before the first write if a valid checkpoint exists. */
  public void setResumeListener(Runnable listener) {
    resumeListener = listener;
  }

  public void setNewIdListener(IOConsumer<NewId> listener) {
    newIdListener = listener;
  }

  void setMaxVersionCount(int count) {
    maxVersionCount = count;
  }

  public void setMaxMessageCount(int count) {
    maxMessageCount = count;
    rejections = new ImportReport(messages, count);
    notices = new ImportReport(messages, count);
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
    inputs.removeLinkedDuplicates();
    bulkExports = new BulkExports(inputs.files);
    files = bulkExports.files;
    versions = new VersionTable(files, !options.idPrefix().isEmpty(), maxVersionCount);
    List<ImportInput> sources =
        files.stream().map(file -> new ImportInput(file, backupKeys)).toList();
    if (resumeFile != null) {
      position =
          ResumePosition.load(resumeFile, files, tokenFingerprint, options.formatForCheckpoint());
      if (Files.exists(resumeFile)) {
        resumeListener.run();
      }
      savePosition();
    }
    return sources;
  }

  /** Returns the number of exports that lack records, and of checks that could not be made. */
  private long reportOmissions(InputFiles inputs) {
    var skips = new ImportReport(messages, maxMessageCount);
    inputs.skippedFiles.forEach(
        file ->
            skips.printMessage(
                file.toString(), "skipped, since it is not named .ndjson, .jsonl or .json"));
    inputs.hiddenFiles.forEach(
        file ->
            skips.printMessage(
                file.toString(), "skipped, since a name in its path starts with a dot"));
    if (!options.hasFhirBase()) {
      messages.println(
          "use /v1/records for these ids: /fhir serves only an --id-prefix of lowercase letters,"
              + " digits and hyphens with a final '/'");
    }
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
    var gaps = new ImportReport(messages, maxMessageCount);
    bulkExports.reportGaps((manifest, gap) -> gaps.printMessage(manifest.toString(), gap));
    if (versions.hasOverflowed()) {
      messages.println(
          "the heap holds the versions of only %d ids, so an older version of another id may have replaced a newer one; import again with a larger heap, such as VADELMA_OPTS=-Xmx16g"
              .formatted(maxVersionCount));
      partialCount++;
    }
    return partialCount + gaps.getMessageCount();
  }

  private long storeFiles(List<ImportInput> inputs) throws IOException {
    ResumePosition start = position;
    if (start.lineNumber() > 0) {
      messages.println(
          ControlCharacters.escapeText(
              "resuming after " + files.get(start.fileIndex()) + ":" + start.lineNumber()));
    }
    boolean rereadsFinishedFiles = versions.isEnabled();
    for (int index = 0; index < files.size(); index++) {
      if (index >= start.fileIndex()) {
        long skippedLineCount = index == start.fileIndex() ? start.lineNumber() : 0;
        importFile(inputs.get(index), new FileListener(index, skippedLineCount));
      } else if (rereadsFinishedFiles) {
        importFile(inputs.get(index), new FileListener(index, Long.MAX_VALUE));
      }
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
            + describeCount("existing records kept", existingCount)
            + describeCount("older versions skipped", supersededCount)
            + describeCount("resources whose type or id /fhir refuses", nonFhirCount)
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
      new InputParser(files.get(listener.fileIndex), source.resemblesExport(), options, listener)
          .parseInput(input);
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
      bulkExports.countResource(fileIndex, parsed.id());
      var entry = new BundleEntry(lineNumber, "", false, parsed, null);
      if (creates.admitRecord(parsed)) {
        addRecord(entry, endsLine, writer::writeRecord);
      } else {
        acceptRejection(lineNumber, endsLine, new BadLineException(CreateIndex.CONFLICT_MESSAGE));
      }
    }

    @Override
    public void acceptBundle(String type, List<BundleEntry> entries) throws IOException {
      bulkExports.countResource(fileIndex, RecordLine.BUNDLE_TYPE);
      // Entries before the resume position are checked too, since later ones depend on them.
      var check = new BundleCheck(type, entries, searches, creates);
      CompletableFuture<?> checked =
          entries.isEmpty() || entries.getLast().lineNumber() <= skippedLineCount
              ? CompletableFuture.completedFuture(true)
              : check.checkEntries(Importer.this::prepareCheck);
      for (int index = 0; index < entries.size(); index++) {
        int entryIndex = index;
        Optional<BadLineException> failure = check.findFailure(index);
        if (failure.isPresent()) {
          acceptRejection(entries.get(index).lineNumber(), false, failure.get());
        } else {
          addRecord(
              entries.get(index),
              false,
              record -> checked.thenCompose(_ -> writeEntry(check, entryIndex, record)));
        }
      }
    }

    private CompletableFuture<Boolean> writeEntry(BundleCheck check, int index, RecordLine record) {
      return check
          .findFailure(index)
          .map(CompletableFuture::<Boolean>failedFuture)
          .orElseGet(() -> writer.writeRecord(record));
    }

    private void addRecord(
        BundleEntry entry, boolean endsLine, Function<RecordLine, CompletableFuture<Boolean>> write)
        throws IOException {
      RecordLine parsed = Objects.requireNonNull(entry.record());
      long lineNumber = entry.lineNumber();
      RecordLine record;
      try {
        record = parsed.withIdPrefix(options.idPrefix());
        if (!versions.admitRecord(record, fileIndex, parsed.hasIdPrefix(options.idPrefix()))) {
          supersededCount++;
          return;
        }
      } catch (BadLineException e) {
        acceptRejection(lineNumber, endsLine, e);
        return;
      }
      if (lineNumber > skippedLineCount) {
        NewId newId =
            entry.hasAssignedId()
                ? new NewId(formatLocation(fileIndex, lineNumber), entry.fullUrl(), record.id())
                : null;
        CompletableFuture<Boolean> result = sendRecord(record, () -> write.apply(record));
        addToWindow(
            new PendingLine(fileIndex, lineNumber, endsLine, parsed, record.id(), result, newId));
      }
    }

    @Override
    public void acceptRejection(long lineNumber, boolean endsLine, BadLineException cause)
        throws IOException {
      boolean isFileFinished = skippedLineCount == Long.MAX_VALUE;
      if (lineNumber == 0 ? !isFileFinished : lineNumber > skippedLineCount) {
        addToWindow(
            new PendingLine(
                fileIndex,
                lineNumber,
                endsLine,
                null,
                "",
                CompletableFuture.failedFuture(cause),
                null));
      }
    }
  }

  /** The check reads the record only after the earlier lines with its id are done. */
  private BundleCheck.ConflictFinder prepareCheck(RecordLine parsed) {
    try {
      RecordLine record = parsed.withIdPrefix(options.idPrefix());
      CompletableFuture<Boolean> previous = latestStoreById.get(record.id());
      return () -> runAfter(previous, () -> writer.findConflict(record));
    } catch (BadLineException e) {
      return () -> CompletableFuture.completedFuture(Optional.ofNullable(e.getMessage()));
    }
  }

  private CompletableFuture<Boolean> sendRecord(
      RecordLine record, Supplier<CompletableFuture<Boolean>> write) {
    replacementDelay.awaitRecord(record);
    storePermits.acquireUninterruptibly();
    CompletableFuture<Boolean> result =
        runAfter(latestStoreById.get(record.id()), write)
            .whenComplete((_, _) -> storePermits.release());
    latestStoreById.put(record.id(), result);
    return result;
  }

  /** Fails as {@code previous} does, unless its failure concerns only its own line. */
  private static <T> CompletableFuture<T> runAfter(
      @Nullable CompletableFuture<Boolean> previous, Supplier<CompletableFuture<T>> operation) {
    // A step that completes at once would nest a long chain of lines with one id on the stack.
    return previous == null
        ? operation.get()
        : previous
            .handleAsync((_, failure) -> Optional.ofNullable(failure))
            .thenCompose(
                failure ->
                    failure.isEmpty() || concernsOneLine(failure.get())
                        ? operation.get()
                        : CompletableFuture.failedFuture(failure.get()));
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
      boolean isWritten = line.result().join();
      reportSuccess(line, isWritten);
      position = position.withFinishedLine(line.fileIndex(), line.getLastFinishedLine(), false);
      if (isWritten && progress.countRecord()) {
        savePosition();
      }
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      String location = formatLocation(line.fileIndex(), line.lineNumber());
      if (!concernsOneLine(cause)) {
        savePosition();
        progress.printLine("; stopped at " + location + "; run the same command again");
        throw e;
      }
      boolean isForbidden = cause instanceof RefusedException refusal && refusal.getStatus() == 403;
      // The entries of a rejected transaction share one failure.
      if (!cause.equals(lastReportedFailure)) {
        rejections.printMessage(
            location,
            cause.getMessage()
                + (isForbidden ? " A credential with an id prefix needs --id-prefix." : ""));
      }
      lastReportedFailure = cause;
      position = position.withFinishedLine(line.fileIndex(), line.getLastFinishedLine(), true);
    }
    latestStoreById.remove(line.id(), line.result());
  }

  private void reportSuccess(PendingLine line, boolean isWritten) throws IOException {
    RecordLine record = Objects.requireNonNull(line.parsed());
    if (line.newId() != null) {
      newIdListener.accept(line.newId());
    }
    if (!isWritten) {
      existingCount++;
    } else if (record.isDeletion()) {
      deletionCount++;
    } else if (record.hasBundleId()) {
      bundleCount++;
    }
    if (isWritten && record.isMarkerOfUnknownOrigin()) {
      notices.printMessage(
          formatLocation(line.fileIndex(), line.lineNumber()),
          "stored a deletion marker as a record, since the file may be an export of a vault; if it"
              + " is not, delete that record");
    }
    if (!record.isDeletion() && !record.isEnvelope() && !record.hasFhirName()) {
      nonFhirCount++;
      notices.printMessage(
          formatLocation(line.fileIndex(), line.lineNumber()),
          "stored, but use /v1/records for it: /fhir needs a resource type of FHIR R4 and an id of "
              + FhirNames.ID_RULE);
    }
  }

  private String formatLocation(int fileIndex, long lineNumber) {
    return files.get(fileIndex) + (lineNumber == 0 ? "" : ":" + lineNumber);
  }

  private static boolean concernsOneLine(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof BadLineException
        || LINE_REFUSAL_STATUSES.stream().anyMatch(status -> BulkClient.isRefusal(failure, status));
  }

  private void savePosition() throws IOException {
    // A resumed run waits only for small writes, and has to read a large record to wait for it.
    if (resumeFile != null && !replacementDelay.hasUnexpiredLargeRecord()) {
      Json.writeFileDurably(resumeFile, position);
    }
  }
}
