package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;

/** Finds the records in one input, which is NDJSON or a JSON document. */
final class InputParser {
  /** A document is held in memory, and its syntax is checked before any of it is stored. */
  private static final int MAX_DOCUMENT_BYTES = 512 << 20;

  /** The keys under which FHIR nests one resource in another. */
  private static final Pattern NESTING_KEY =
      Pattern.compile("\"(contained|resource|outcome|issues)\"");

  /** Receives the results in input order. */
  interface Listener {
    /** {@code endsLine} is false if more records may start on the same line. */
    void acceptRecord(long lineNumber, boolean endsLine, RecordLine record) throws IOException;

    /** More records may start on the line of the last entry. */
    void acceptBundle(String type, List<BundleEntry> entries) throws IOException;

    /** {@code lineNumber} is 0 for the whole input. */
    void acceptRejection(long lineNumber, boolean endsLine, BadLineException cause)
        throws IOException;
  }

  private final Listener listener;
  private final BundleExpander expander;
  private final boolean expandsBundles;
  private final InputFile file;

  /** Whether the input is known to be an export of a vault, whose lines are stored as they are. */
  private final boolean holdsStoredRecords;

  /** Whether either the input's form or {@code --bundles keep} suggests that it is an export. */
  private final boolean mayHoldStoredRecords;

  /** Whether the current line belongs to an export with {@link StreamMarkers}. */
  private boolean isInMarkedExport;

  /** Whether the last line of NDJSON ended where a nested value can follow. */
  private boolean isInsideValue;

  /** Whether a line since the last valid one has a {@link #NESTING_KEY}. */
  private boolean mayBeInsideContainer;

  /** A line after such a line. Only the next one shows whether it is a nested value. */
  private @Nullable JsonSlice heldLine;

  InputParser(InputFile file, boolean resemblesExport, ImportOptions options, Listener listener) {
    expandsBundles = !file.isExportPart();
    this.file = file;
    this.listener = listener;
    expander = new BundleExpander(listener, options, file);
    boolean keepsBundles = options.bundleMode() == BundleMode.KEEP;
    holdsStoredRecords = file.isExportPart() || (resemblesExport && keepsBundles);
    mayHoldStoredRecords = resemblesExport || keepsBundles;
  }

  /** Reads {@code source} to its end, and throws only what the listener throws. */
  void parseInput(InputStream source) throws IOException {
    InputStream input;
    List<JsonSlice> documentValues;
    try {
      byte[] head = source.readNBytes(InputFormat.HEAD_BYTES);
      InputFormat.checkJson(head);
      InputStream whole = prependBytes(head, source);
      var inspected = new ByteArrayOutputStream();
      boolean isDocument =
          expandsBundles
              && !StreamMarkers.hasStartMarker(head)
              && InputLayout.detectLayout(file, new TeeInputStream(whole, inspected))
                  == InputLayout.DOCUMENT;
      input = prependBytes(inspected.toByteArray(), whole);
      documentValues = isDocument ? readDocument(input) : null;
    } catch (BadLineException | IOException e) {
      listener.acceptRejection(0, true, BadLineException.ofWholeInput(e));
      return;
    }
    if (documentValues == null) {
      parseLines(new LineReader(input));
      return;
    }
    for (JsonSlice value : documentValues) {
      try {
        if (value.isArray()) {
          for (JsonSlice element : value.readElements()) {
            parseValue(element, false);
          }
        } else {
          parseValue(value, documentValues.size() > 1 && value.isSingleLine());
        }
      } catch (BadLineException e) {
        listener.acceptRejection(value.lineNumber(), false, e);
      }
    }
  }

  private void parseValue(JsonSlice value, boolean isLine) throws IOException {
    try {
      if (!expander.expandValue(value, isLine)) {
        listener.acceptRecord(
            value.lineNumber(), false, interpretRecord(RecordLine.parseLine(value.copyBytes())));
      }
    } catch (BadLineException e) {
      listener.acceptRejection(value.lineNumber(), false, e);
    }
  }

  private RecordLine interpretRecord(RecordLine record) throws BadLineException {
    if (holdsStoredRecords || isInMarkedExport || record.isEnvelope()) {
      return record;
    }
    RecordLine write =
        mayHoldStoredRecords ? record.interpretUnknownOrigin() : record.interpretMeta();
    if (file.role() == InputFile.Role.DELETIONS && !write.isDeletion()) {
      throw new BadLineException(
          "the file is among a bulk export's deleted files, but this is a resource and no DELETE"
              + " entry; to store it, move the file");
    }
    return write;
  }

  private static InputStream prependBytes(byte[] bytes, InputStream rest) {
    return new SequenceInputStream(new ByteArrayInputStream(bytes), rest);
  }

  /** Returns the top-level values. */
  private static List<JsonSlice> readDocument(InputStream input)
      throws IOException, BadLineException {
    byte[] bytes =
        BOMInputStream.builder().setInputStream(input).get().readNBytes(MAX_DOCUMENT_BYTES + 1);
    if (bytes.length > MAX_DOCUMENT_BYTES) {
      throw new BadLineException(
          "it is a JSON document of over %d MiB; split it, or convert it to NDJSON, which has no limit"
              .formatted(MAX_DOCUMENT_BYTES >> 20));
    }
    return JsonSlice.ofBytes(bytes).readValues();
  }

  private void parseLines(LineReader reader) throws IOException {
    // The last line so far of a stream export whose end marker is still missing.
    byte[] lastExportLine = null;
    for (long lineNumber = 1; ; lineNumber++) {
      byte[] line;
      try {
        line = reader.readLine();
      } catch (BadLineException e) {
        finishHeldLine(null);
        listener.acceptRejection(lineNumber, true, e);
        continue;
      } catch (IOException e) {
        finishHeldLine(null);
        listener.acceptRejection(
            lineNumber,
            true,
            new BadLineException(
                "the rest of the file is unreadable (" + e + "); replace it with an intact copy"));
        return;
      }
      if (line != null && RecordLine.isBlank(line)) {
        continue;
      }
      finishHeldLine(line);
      boolean startsExport = line != null && StreamMarkers.hasStartMarker(line);
      // A partial last line has been rejected already.
      if ((line == null || startsExport)
          && lastExportLine != null
          && InputLayout.isObject(lastExportLine)) {
        listener.acceptRejection(
            lineNumber,
            line == null,
            new BadLineException(
                "the export is truncated before this line, since its last line does not end with"
                    + " CRLF; import a complete, unedited copy"));
      }
      if (line == null) {
        return;
      }
      if (startsExport) {
        line = StreamMarkers.removeStartMarker(line);
        isInsideValue = false;
      }
      isInMarkedExport = startsExport || lastExportLine != null;
      if (isInMarkedExport) {
        lastExportLine = reader.endsWithCarriageReturn() ? null : line;
      }
      var slice = new JsonSlice(line, 0, line.length, lineNumber);
      if (isInsideValue) {
        heldLine = slice;
      } else {
        parseLine(slice);
      }
      isInsideValue = InputLayout.endsInsideValue(line);
    }
  }

  /**
   * Parses {@link #heldLine} as a record after a truncated line, unless it is indented, the
   * truncated resource can contain others, or {@code nextLine} does not start another object.
   * {@code nextLine} is null if it is absent or unreadable.
   */
  private void finishHeldLine(byte @Nullable [] nextLine) throws IOException {
    JsonSlice line = heldLine;
    heldLine = null;
    if (line == null) {
      return;
    }
    if (!Character.isWhitespace(line.bytes()[0])
        && !mayBeInsideContainer
        && nextLine != null
        && InputLayout.startsWith(nextLine, '{')) {
      parseLine(line);
    } else {
      rejectLine(
          line,
          new BadLineException(
              "it may continue the previous line's JSON value; correct that line, and put each"
                  + " resource on one line"));
    }
  }

  /** Parses an ordinary resource once, and only other lines a second time. */
  private void parseLine(JsonSlice line) throws IOException {
    try {
      RecordLine record;
      try {
        record = RecordLine.parseLine(line.bytes());
      } catch (BadLineException notRecord) {
        if (expandsBundles
            && InputLayout.isObject(line.bytes())
            && expander.expandValue(line, true)) {
          mayBeInsideContainer = false;
          return;
        }
        throw notRecord;
      }
      mayBeInsideContainer = false;
      if (!expandsBundles || !expander.mayExpand(record) || !expander.expandValue(line, true)) {
        listener.acceptRecord(line.lineNumber(), true, interpretRecord(record));
      }
    } catch (BadLineException e) {
      rejectLine(line, e);
    }
  }

  private void rejectLine(JsonSlice line, BadLineException cause) throws IOException {
    mayBeInsideContainer |= NESTING_KEY.matcher(new String(line.bytes(), ISO_8859_1)).find();
    listener.acceptRejection(line.lineNumber(), true, cause);
  }
}
