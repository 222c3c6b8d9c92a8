package com.vadelma.vault.cli.transfer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.vadelma.vault.cli.transfer.EntryCondition.Kind;
import com.vadelma.vault.client.RecordLimits;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.common.FhirResourceState;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * A record and its two forms as a line of NDJSON.
 *
 * <pre>
 * resource: {"resourceType": "T", "id": "I", ...}   the id is T/I and the body is the line
 * envelope: {"id": "I", "body_base64": "..."}       any id and any body
 * </pre>
 *
 * @param mediaType {@code application/fhir+json} for a resource; an envelope's {@code media_type},
 *     or null
 * @param indexKeys an envelope's {@code index_keys}; a resource has none
 * @param etag the version that an export read, or null
 * @param isDeletion whether this stands for the DELETE entry of a Bundle, and has only an id
 * @param resourceMeta that of a resource; null for an envelope, whose body is never interpreted
 */
public record RecordLine(
    String id,
    byte[] body,
    @Nullable String mediaType,
    List<String> indexKeys,
    @Nullable String etag,
    boolean isDeletion,
    EntryCondition condition,
    @Nullable ResourceMeta resourceMeta) {
  /** The only key of the last line of a stream export that lacks records. */
  static final String INCOMPLETE_EXPORT_KEY = "vadelma_incomplete_export";

  static final String BUNDLE_TYPE = "Bundle";
  static final String TYPE_KEY = "resourceType";
  private static final String ID_KEY = "id";
  private static final String BODY_KEY = "body_base64";
  private static final String MEDIA_TYPE_KEY = "media_type";
  private static final String INDEX_KEYS_KEY = "index_keys";
  private static final String ETAG_KEY = "etag";
  private static final String RESOURCE_MEDIA_TYPE = "application/fhir+json";
  private static final Set<String> KEYS = Set.of(TYPE_KEY, ID_KEY, BODY_KEY, INCOMPLETE_EXPORT_KEY);
  private static final Pattern TYPE_PATTERN = Pattern.compile("\\w+");
  private static final Pattern UUID_SUFFIX =
      Pattern.compile("/\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}$");
  private static final Pattern SHARED_TYPE =
      Pattern.compile("(?:^|/)(?:Organization|Location|Practitioner|PractitionerRole)/[^/]+$");

  /** The top-level values of a line. */
  private record Values(Map<String, String> textByKey, ResourceMeta meta, List<String> indexKeys) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Envelope(
      @JsonRawValue String id,
      @Nullable String etag,
      @Nullable String mediaType,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> indexKeys,
      byte[] bodyBase64) {}

  static RecordLine parseLine(byte[] line) throws BadLineException {
    Values parsed = readValues(line, KEYS);
    Map<String, String> values = parsed.textByKey;
    if (values.size() == 1 && values.containsKey(INCOMPLETE_EXPORT_KEY)) {
      throw new BadLineException("the input lacks records that its export could not read");
    }
    if (values.containsKey(TYPE_KEY) || !values.containsKey(BODY_KEY)) {
      return ofResource(parsed, line);
    }
    // Takes a pass of its own, since a resource may use these keys freely.
    Values envelope = readValues(line, Set.of(MEDIA_TYPE_KEY, ETAG_KEY, INDEX_KEYS_KEY));
    values.putAll(envelope.textByKey);
    // Surrounding white space is not part of an HTTP field value (RFC 9110, section 5.5).
    values.computeIfPresent(MEDIA_TYPE_KEY, (_, mediaType) -> StringUtils.strip(mediaType, " \t"));
    return new RecordLine(
            requireValue(values, ID_KEY),
            decodeBase64(values.getOrDefault(BODY_KEY, "")),
            values.get(MEDIA_TYPE_KEY),
            envelope.indexKeys,
            values.get(ETAG_KEY),
            false,
            EntryCondition.NONE,
            null)
        .checkLimits();
  }

  /** Parses a resource, which gets {@code defaultId} if it has no id of its own. */
  static RecordLine parseResource(byte[] body, String defaultId) throws BadLineException {
    Values values = readValues(body, KEYS);
    values.textByKey.putIfAbsent(ID_KEY, defaultId);
    return ofResource(values, body);
  }

  private static RecordLine ofResource(Values values, byte[] body) throws BadLineException {
    String id = requireType(values.textByKey) + "/" + requireValue(values.textByKey, ID_KEY);
    return new RecordLine(
            id, body, RESOURCE_MEDIA_TYPE, List.of(), null, false, EntryCondition.NONE, values.meta)
        .checkLimits();
  }

  /** Returns the envelope of a fetched record, without a line ending. */
  public static byte[] formatRecord(String id, StoredRecord record) {
    return Json.toBytes(
        new Envelope(
            Json.toText(id), record.etag(), record.mediaType(), record.indexKeys(), record.body()));
  }

  static RecordLine ofDeletion(String id) throws BadLineException {
    return new RecordLine(
            id, new byte[0], null, List.of(), null, true, EntryCondition.NONE, ResourceMeta.ABSENT)
        .checkLimits();
  }

  boolean isEnvelope() {
    return resourceMeta == null;
  }

  ResourceMeta getMeta() {
    return resourceMeta == null ? ResourceMeta.ABSENT : resourceMeta;
  }

  /**
   * Returns the write that a resource from another system stands for: a deletion for a deletion
   * marker, and one that replaces nothing for a resource that lacks elements.
   */
  RecordLine interpretMeta() throws BadLineException {
    FhirResourceState state = getMeta().state();
    if (state == FhirResourceState.COMPLETE) {
      return this;
    }
    if (state == FhirResourceState.DELETED) {
      if (getMeta().hasContent() || condition.options().ifAbsent()) {
        throw new BadLineException(
            "the resource's 'meta' marks it as deleted, but it has content or is to be created;"
                + " replace it with a DELETE entry, or remove the mark");
      }
      return new RecordLine(id, new byte[0], null, List.of(), etag, true, condition, resourceMeta);
    }
    if (condition.options().ifMatch() != null) {
      throw new BadLineException(
          "the resource is tagged SUBSETTED, so it replaces no record; fetch it without _summary or"
              + " _elements");
    }
    return condition.equals(EntryCondition.NONE) || condition.kind() == Kind.UPDATE_FOUND
        ? withCondition(EntryCondition.ofCreate(Kind.SUBSET, ""))
        : this;
  }

  /**
   * Returns the write for a line that may be from an export of a vault or from another system. It
   * restores any record exactly, but only a whole resource replaces one.
   */
  RecordLine interpretUnknownOrigin() {
    return getMeta().state() == FhirResourceState.COMPLETE
        ? this
        : withCondition(EntryCondition.ofCreate(Kind.SUBSET, ""));
  }

  boolean isMarkerOfUnknownOrigin() {
    return condition.kind() == Kind.SUBSET && getMeta().state() == FhirResourceState.DELETED;
  }

  /** The ids of an export have the prefix of their hospital already. */
  boolean hasIdPrefix(String prefix) {
    // The prefix A is no part of the type AllergyIntolerance.
    return id.startsWith(prefix) && (isEnvelope() || prefix.isEmpty() || prefix.contains("/"));
  }

  RecordLine withIdPrefix(String prefix) throws BadLineException {
    return hasIdPrefix(prefix)
        ? this
        : new RecordLine(
                prefix + id, body, mediaType, indexKeys, etag, isDeletion, condition, resourceMeta)
            .checkLimits();
  }

  RecordLine withCondition(EntryCondition newCondition) {
    return new RecordLine(
        id, body, mediaType, indexKeys, etag, isDeletion, newCondition, resourceMeta);
  }

  private RecordLine checkLimits() throws BadLineException {
    try {
      RecordLimits.checkId(id);
      RecordLimits.checkBody(body);
      RecordLimits.checkIndexKeys(indexKeys);
      if (mediaType != null) {
        RecordLimits.checkMediaType(mediaType);
      }
      return this;
    } catch (IllegalArgumentException e) {
      throw new BadLineException(String.valueOf(e.getMessage()));
    }
  }

  boolean hasBundleId() {
    return hasType(BUNDLE_TYPE);
  }

  /** The id must have no prefix. */
  boolean hasType(String type) {
    return id.startsWith(type) && id.startsWith("/", type.length());
  }

  /** Returns whether the id, which must have no prefix, is one that {@code /fhir} stores. */
  boolean hasFhirName() {
    return FhirNames.isResourceType(StringUtils.substringBefore(id, '/'))
        && FhirNames.isValidId(StringUtils.substringAfter(id, '/'));
  }

  boolean hasUuid() {
    return UUID_SUFFIX.matcher(id).find();
  }

  /** Returns whether the charts of many patients refer to one resource of this type. */
  boolean hasSharedType() {
    return SHARED_TYPE.matcher(id).find();
  }

  /**
   * Returns a line, without a line ending, that is read back with this id and body, and with its
   * media type and index keys if it has any.
   */
  byte[] formatLine() {
    return isResource() ? body : formatEnvelope();
  }

  /** Returns a line, without a line ending, that holds any record and its ETag. */
  byte[] formatEnvelope() {
    return Json.toBytes(new Envelope(Json.toText(id), etag, mediaType, indexKeys, body));
  }

  @Override
  public String toString() {
    return "RecordLine[redacted]";
  }

  static boolean isBlank(byte[] line) {
    for (byte value : line) {
      if (value != ' ' && value != '\t' && value != '\r') {
        return false;
      }
    }
    return true;
  }

  private boolean isResource() {
    // An import would store the entries of a Bundle instead of the Bundle.
    if (hasBundleId()
        || !indexKeys.isEmpty()
        || (mediaType != null && !mediaType.equals(RESOURCE_MEDIA_TYPE))) {
      return false;
    }
    for (byte value : body) {
      if (value == '\n' || value == '\r') {
        return false;
      }
    }
    if (body.length == 0 || body[0] != '{') {
      return false;
    }
    try {
      RecordLine parsed = parseLine(body);
      // An import would delete the record of a deletion marker.
      return parsed.id.equals(id)
          && !parsed.isEnvelope()
          && parsed.getMeta().state() != FhirResourceState.DELETED;
    } catch (BadLineException e) {
      return false;
    }
  }

  /** Checks the syntax of the whole line, and returns the top-level values of {@code keys}. */
  private static Values readValues(byte[] line, Set<String> keys) throws BadLineException {
    var values = new HashMap<String, String>();
    ResourceMeta meta = ResourceMeta.ABSENT;
    var indexKeys = new ArrayList<String>();
    boolean hasContent = false;
    try (JsonParser parser = JsonSlice.createFactory().createParser(line)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new BadLineException("the value is not a JSON object; give a FHIR resource");
      }
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        if (key.equals("meta")) {
          ResourceMeta next = ResourceMeta.readMeta(parser);
          meta = next.state().compareTo(meta.state()) >= 0 ? next : meta;
        } else if (!keys.contains(key)) {
          hasContent = true;
          parser.skipChildren();
        } else if (key.equals(INDEX_KEYS_KEY)) {
          readIndexKeys(parser, indexKeys);
        } else if (token != JsonToken.VALUE_STRING || values.put(key, parser.getText()) != null) {
          throw new BadLineException("the key '" + key + "' must occur once, with a string value");
        }
      }
      if (parser.nextToken() != null) {
        throw new BadLineException("the line holds several JSON values; end each with LF or CRLF");
      }
    } catch (JsonProcessingException e) {
      throw JsonSlice.describeSyntaxError(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Values(values, hasContent ? meta : meta.withoutContent(), indexKeys);
  }

  private static void readIndexKeys(JsonParser parser, List<String> indexKeys)
      throws IOException, BadLineException {
    boolean isArray = parser.currentToken() == JsonToken.START_ARRAY && indexKeys.isEmpty();
    while (isArray
        && parser.nextToken() == JsonToken.VALUE_STRING
        && indexKeys.size() < RecordLimits.MAX_INDEX_KEY_COUNT) {
      indexKeys.add(parser.getText());
    }
    if (!isArray || parser.currentToken() != JsonToken.END_ARRAY) {
      throw new BadLineException(
          "the key '%s' must occur once, with an array of at most %d strings"
              .formatted(INDEX_KEYS_KEY, RecordLimits.MAX_INDEX_KEY_COUNT));
    }
  }

  private static String requireValue(Map<String, String> values, String key)
      throws BadLineException {
    String value = values.getOrDefault(key, "");
    if (value.isEmpty()) {
      throw new BadLineException("the key '" + key + "' is missing or empty; add it");
    }
    return value;
  }

  /**
   * Returns the resource type if it is one word. Stray white space or punctuation would silently
   * store the record under another id.
   */
  private static String requireType(Map<String, String> values) throws BadLineException {
    String type = requireValue(values, TYPE_KEY);
    if (!TYPE_PATTERN.matcher(type).matches()) {
      throw new BadLineException(
          "the value of 'resourceType' must be one ASCII word, such as Patient");
    }
    return type;
  }

  private static byte[] decodeBase64(String text) throws BadLineException {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new BadLineException("the value of '" + BODY_KEY + "' is not Base64 (RFC 4648)");
    }
  }
}
