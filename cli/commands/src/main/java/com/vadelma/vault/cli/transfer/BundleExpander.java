package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.cli.transfer.InputFile.Role;
import com.vadelma.vault.common.FhirResourceState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reads the JSON objects that are not records themselves: Bundles, and the metadata of a bulk
 * export.
 */
final class BundleExpander {
  /**
   * FHIR treats Bundles of these types as one unit. The other types only transport their entries.
   */
  private static final Set<String> UNIT_TYPES = Set.of("document", "message");

  private static final Pattern SUBSET_PARAMETER =
      Pattern.compile("[?&](?:_elements(?::\\w+)?=[^&]|_summary=(?:true|text|data))");
  private static final String OUTCOME_TYPE = "OperationOutcome";

  private final InputParser.Listener listener;
  private final ImportOptions options;
  private final EntryParser entryParser;
  private final InputFile file;

  BundleExpander(InputParser.Listener listener, ImportOptions options, InputFile file) {
    this.listener = listener;
    this.options = options;
    entryParser = new EntryParser(options);
    this.file = file;
  }

  /** Returns false if {@link #expandValue} would, for a line that parses as {@code record}. */
  boolean mayExpand(RecordLine record) {
    return record.hasBundleId() || file.role() == Role.ERRORS;
  }

  /**
   * Passes the entries of a Bundle to the listener, or skips metadata. Returns false, and does
   * nothing, if {@code value} is to be stored as one record.
   *
   * @param isLine whether {@code value} is a line of NDJSON
   */
  boolean expandValue(JsonSlice value, boolean isLine) throws IOException, BadLineException {
    JsonSlice.Fields fields = value.readFields();
    String resourceType = fields.readText(RecordLine.TYPE_KEY);
    if (resourceType.equals(OUTCOME_TYPE) && file.role() == Role.ERRORS) {
      checkOutcome(fields);
      return true;
    }
    if (!resourceType.equals(RecordLine.BUNDLE_TYPE)) {
      return BulkManifest.isMetadata(fields);
    }
    BundleMode mode = options.bundleMode();
    String type = fields.readText("type");
    boolean mayBeRecord = isLine && mode == BundleMode.AUTO;
    if (mode == BundleMode.KEEP
        || UNIT_TYPES.contains(type)
        || (mayBeRecord && file.hasNdjsonName() && (type.equals("collection") || type.isEmpty()))) {
      return false;
    }
    // Releases before 0.3.0 exported a stored Bundle as such a line.
    if (mayBeRecord && !fields.readText("id").isEmpty() && !isBulkDeletion(fields)) {
      throw new BadLineException(
          "a Bundle with an id may be a record of an export; add '--bundles keep' to store it as"
              + " one record, or '--bundles expand' to apply its entries");
    }
    if (type.equals("history")) {
      throw new BadLineException(
          "a Bundle of type history holds old versions, which would replace newer ones; export the"
              + " current resources");
    }
    JsonSlice entries = fields.getValue("entry");
    if (!entries.isArray() && !entries.isAbsent()) {
      throw new BadLineException("the value of the Bundle's 'entry' must be an array");
    }
    listener.acceptBundle(type, parseEntries(value, fields, isLine));
    return true;
  }

  private List<BundleEntry> parseEntries(JsonSlice value, JsonSlice.Fields bundle, boolean isLine)
      throws BadLineException {
    List<JsonSlice> entries = bundle.getValue("entry").readElements();
    var assigner = options.assignsIds() ? new IdAssigner(value, entries) : new IdAssigner();
    boolean isSubset = isSubset(bundle);
    var parsed = new ArrayList<BundleEntry>();
    for (int index = 0; index < entries.size(); index++) {
      // The JSON parser also counts a bare CR, which does not end a line of NDJSON.
      long lineNumber = isLine ? value.lineNumber() : entries.get(index).lineNumber();
      try {
        JsonSlice.Fields entry = entries.get(index).readFields();
        JsonSlice resource = entry.getValue("resource");
        if (isServerOutcome(entry, bundle)) {
          checkOutcome(resource.readFields());
          continue;
        }
        byte[] body = assigner.rewriteResource(index, resource);
        RecordLine record = entryParser.parseEntry(entry, body, assigner.hasNewId(index));
        if (isSubset && record.getMeta().state() == FhirResourceState.COMPLETE) {
          throw new BadLineException(
              "the Bundle is SUBSETTED or the result of a search with _summary or _elements, so"
                  + " this resource may lack elements; search without them");
        }
        parsed.add(
            new BundleEntry(
                lineNumber,
                entry.readText("fullUrl"),
                assigner.hasNewId(index),
                record.interpretMeta(),
                null));
      } catch (BadLineException e) {
        parsed.add(new BundleEntry(lineNumber, "", false, null, e));
      }
    }
    return parsed;
  }

  /** FHIR only recommends that a server tag each resource from which it has removed elements. */
  private static boolean isSubset(JsonSlice.Fields bundle) throws BadLineException {
    for (JsonSlice element : bundle.getValue("link").readElements()) {
      JsonSlice.Fields link = element.readFields();
      if (link.readText("relation").equals("self")
          && SUBSET_PARAMETER.matcher(link.readText("url")).find()) {
        return true;
      }
    }
    return bundle.getValue("meta").readMeta().state() == FhirResourceState.SUBSETTED;
  }

  /** Returns whether the entry holds a server's remarks on a search or a request. */
  private static boolean isServerOutcome(JsonSlice.Fields entry, JsonSlice.Fields bundle)
      throws BadLineException {
    String searchMode = entry.getValue("search").readFields().readText("mode");
    return (searchMode.equals("outcome")
            || !entry.getValue("response").isAbsentOrNull()
            || (searchMode.isEmpty() && bundle.readText("type").equals("searchset")))
        && entry
            .getValue("resource")
            .readFields()
            .readText(RecordLine.TYPE_KEY)
            .equals(OUTCOME_TYPE);
  }

  private static void checkOutcome(JsonSlice.Fields outcome) throws BadLineException {
    for (JsonSlice issue : outcome.getValue("issue").readElements()) {
      if (List.of("error", "fatal").contains(issue.readFields().readText("severity"))) {
        throw new BadLineException(
            "this OperationOutcome reports an error of the source server, so resources may be"
                + " missing; read it, and fetch them again");
      }
    }
  }

  private boolean isBulkDeletion(JsonSlice.Fields bundle) throws BadLineException {
    if (file.role() != Role.DELETIONS || !bundle.readText("type").equals("transaction")) {
      return false;
    }
    for (JsonSlice entry : bundle.getValue("entry").readElements()) {
      JsonSlice.Fields request = entry.readFields().getValue("request").readFields();
      if (!request.readText("method").equals("DELETE")) {
        return false;
      }
    }
    return true;
  }
}
