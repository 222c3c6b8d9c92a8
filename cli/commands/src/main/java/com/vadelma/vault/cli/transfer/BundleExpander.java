package com.vadelma.vault.cli.transfer;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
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

  /** The keys of a bulk export's manifest, and those of a line of its client's log. */
  private static final List<Set<String>> METADATA_KEYS =
      List.of(Set.of("transactionTime", "output"), Set.of("exportId", "eventId"));

  private static final Pattern REFERENCE =
      Pattern.compile("(?:[^?]*/)?(?<type>[A-Z][A-Za-z]*)/(?<id>[^/?]+)");
  private static final Pattern OPERATION_URL =
      Pattern.compile("(?:[^?]*/)?(?:\\$|%24|_(?:search|history)(?:[/?]|$))");
  private static final String UUID_PREFIX = "urn:uuid:";

  private final InputParser.Listener listener;

  private final BundleMode mode;
  private final boolean hasNdjsonName;
  private final boolean isInDeletedDirectory;

  BundleExpander(InputParser.Listener listener, BundleMode mode, InputFile file) {
    this.listener = listener;
    this.mode = mode;
    hasNdjsonName = file.hasNdjsonName();
    isInDeletedDirectory = file.isInDeletedDirectory();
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
    if (!resourceType.equals(RecordLine.BUNDLE_TYPE)) {
      return resourceType.isEmpty()
          && METADATA_KEYS.stream().anyMatch(fields.values().keySet()::containsAll);
    }
    String type = fields.readText("type");
    boolean mayBeRecord = isLine && mode == BundleMode.AUTO;
    if (mode == BundleMode.KEEP
        || UNIT_TYPES.contains(type)
        || (mayBeRecord && hasNdjsonName && (type.equals("collection") || type.isEmpty()))) {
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
    for (JsonSlice entry : entries.readElements()) {
      // The JSON parser also counts a bare CR, which does not end a line of NDJSON.
      long lineNumber = isLine ? value.lineNumber() : entry.lineNumber();
      try {
        listener.acceptRecord(lineNumber, false, parseEntry(entry.readFields()));
      } catch (BadLineException e) {
        listener.acceptRejection(lineNumber, false, e);
      }
    }
    return true;
  }

  private boolean isBulkDeletion(JsonSlice.Fields bundle) throws BadLineException {
    if (!isInDeletedDirectory || !bundle.readText("type").equals("transaction")) {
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

  private static RecordLine parseEntry(JsonSlice.Fields entry) throws BadLineException {
    JsonSlice.Fields request = entry.getValue("request").readFields();
    if (OPERATION_URL.matcher(request.readText("url")).lookingAt()) {
      throw new BadLineException(
          "the Bundle entry's 'url' names an operation, a search or a history; remove the entry");
    }
    RecordLine record = parseWrite(entry, request);
    return record.withCondition(EntryCondition.parseRequest(request, record));
  }

  private static RecordLine parseWrite(JsonSlice.Fields entry, JsonSlice.Fields request)
      throws BadLineException {
    String method = request.readText("method");
    Matcher reference = REFERENCE.matcher(request.readText("url"));
    String targetId =
        reference.matches() ? reference.group("type") + "/" + reference.group("id") : null;
    if (method.equals("DELETE") && targetId != null) {
      return RecordLine.ofDeletion(targetId);
    }
    if (!List.of("", "POST", "PUT").contains(method) || entry.getValue("resource").isAbsent()) {
      throw new BadLineException(
          "the Bundle entry is neither a whole resource with the method PUT or POST, nor DELETE"
              + " Type/id; correct its 'request', or remove it");
    }
    String fullUrl = entry.readText("fullUrl");
    String uuid = fullUrl.startsWith(UUID_PREFIX) ? fullUrl.substring(UUID_PREFIX.length()) : "";
    JsonSlice resource = entry.getValue("resource");
    // In a POST to BASE/Type, the last segment of BASE can look like a type.
    boolean hasIdInUrl =
        targetId != null
            && (method.equals("PUT")
                || reference
                    .group("type")
                    .equals(resource.readFields().readText(RecordLine.TYPE_KEY)));
    RecordLine record =
        RecordLine.parseResource(resource.copyBytes(), hasIdInUrl ? reference.group("id") : uuid);
    if (method.equals("PUT") && targetId != null && !targetId.equals(record.id())) {
      throw new BadLineException(
          "the Bundle entry's 'url' and its resource differ in type or id; correct one of them");
    }
    return record;
  }
}
