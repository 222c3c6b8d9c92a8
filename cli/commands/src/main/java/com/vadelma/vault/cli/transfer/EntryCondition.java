package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.client.WriteOptions;
import java.net.URLDecoder;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The precondition in the {@code request} of a Bundle entry.
 *
 * @param isConditionalCreate whether an existing record satisfies the entry, as FHIR specifies for
 *     {@code ifNoneExist}
 */
public record EntryCondition(WriteOptions options, boolean isConditionalCreate) {
  static final EntryCondition NONE = new EntryCondition(WriteOptions.UNCONDITIONAL, false);
  private static final Pattern ETAG = Pattern.compile("(?:W/)?(\"[0-9a-f]{16}\")");

  /** Throws unless the vault can evaluate every condition of {@code request} on {@code record}. */
  static EntryCondition parseRequest(JsonSlice.Fields request, RecordLine record)
      throws BadLineException {
    String url = request.readText("url");
    if (url.contains("?")) {
      checkSearch("url", url, record);
    }
    List<String> keys =
        Stream.of("ifNoneExist", "ifMatch", "ifNoneMatch", "ifModifiedSince")
            .filter(key -> !request.getValue(key).isAbsentOrNull())
            .toList();
    if (keys.isEmpty()) {
      return NONE;
    }
    String value = request.readText(keys.getFirst());
    Matcher etag = ETAG.matcher(value);
    if (keys.equals(List.of("ifMatch")) && etag.matches()) {
      return new EntryCondition(WriteOptions.ifMatch(etag.group(1)), false);
    }
    if (keys.equals(List.of("ifNoneMatch")) && value.equals("*") && !record.isDeletion()) {
      return new EntryCondition(WriteOptions.IF_ABSENT, false);
    }
    if (keys.equals(List.of("ifNoneExist")) && !record.isDeletion()) {
      checkSearch("ifNoneExist", value, record);
      return new EntryCondition(WriteOptions.IF_ABSENT, true);
    }
    throw new BadLineException(
        "the Bundle entry's condition "
            + keys
            + " cannot be evaluated; give one of ifMatch with an ETag of this vault, ifNoneMatch"
            + " with *, or ifNoneExist");
  }

  /** The vault has no search, so a query must name the resource whose id then stands for it. */
  private static void checkSearch(String key, String search, RecordLine record)
      throws BadLineException {
    var ownQueries = new HashSet<String>();
    ownQueries.add("_id=" + record.id().substring(record.id().indexOf('/') + 1));
    var resource = new JsonSlice(record.body(), 0, record.body().length, 1);
    JsonSlice identifiers = resource.readFields().getValue("identifier");
    for (JsonSlice element :
        identifiers.isArray() ? identifiers.readElements() : List.of(identifiers)) {
      JsonSlice.Fields identifier = element.readFields();
      String value = identifier.readText("value");
      ownQueries.add("identifier=" + value);
      ownQueries.add("identifier=" + identifier.readText("system") + "|" + value);
    }
    String query = search.substring(search.indexOf('?') + 1);
    if (!ownQueries.contains(query) && !ownQueries.contains(decodeQuery(key, query))) {
      throw new BadLineException(
          "the search in the Bundle entry's '"
              + key
              + "' cannot be evaluated; name only the resource's own _id or identifier");
    }
  }

  private static String decodeQuery(String key, String query) throws BadLineException {
    try {
      return URLDecoder.decode(query, UTF_8);
    } catch (IllegalArgumentException _) {
      throw new BadLineException("the Bundle entry's '" + key + "' has invalid percent-encoding");
    }
  }
}
