package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.cli.transfer.EntryCondition.Kind;
import com.vadelma.vault.client.WriteOptions;
import java.net.URLDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Translates the {@code request} and {@code resource} of a Bundle entry into one write. */
final class EntryParser {
  private static final Pattern TYPE_URL = Pattern.compile("(?<base>.*/)?(?<type>[A-Z]\\w*)/?");
  private static final Pattern INSTANCE_URL =
      Pattern.compile("(?<base>.*/)?(?<type>[A-Z]\\w*)/(?<id>[^/]+)");
  private static final Pattern OPERATION_URL =
      Pattern.compile("(?:[^?]*/)?(?:\\$|%24|_(?:search|history)(?:[/?]|$))");
  private static final Pattern SUCCESS_STATUS = Pattern.compile("2\\d\\d(?!\\d)");
  private static final Pattern ETAG = Pattern.compile("(?:W/)?(\"[0-9a-f]{16}\")");
  private static final String UUID_PREFIX = "urn:uuid:";

  private final ImportOptions options;

  /** The parts of a request's URL before its query. An absent part is an empty string. */
  private record Target(String base, String type, String id) {}

  EntryParser(ImportOptions options) {
    this.options = options;
  }

  /**
   * Returns the write for {@code entry}.
   *
   * @param body the entry's resource; empty if it has none
   * @param hasAssignedId whether the id in {@code body} is from an {@link IdAssigner}
   */
  RecordLine parseEntry(JsonSlice.Fields entry, byte[] body, boolean hasAssignedId)
      throws BadLineException {
    checkResponse(entry.getValue("response"));
    JsonSlice.Fields request = entry.getValue("request").readFields();
    String method = request.readText("method");
    String url = request.readText("url");
    if (OPERATION_URL.matcher(url).lookingAt()) {
      throw new BadLineException(
          "the Bundle entry's 'url' names an operation, a search or a history; remove the entry");
    }
    String path = url.split("\\?", 2)[0];
    if (method.equals("DELETE") && path.equals(url)) {
      return parseDeletion(request, parseTarget(path, new byte[0]));
    }
    if (!List.of("", "POST", "PUT").contains(method) || body.length == 0) {
      throw createMethodFailure();
    }
    Target target = parseTarget(path, body);
    String fullUrl = entry.readText("fullUrl");
    String uuid = fullUrl.startsWith(UUID_PREFIX) ? fullUrl.substring(UUID_PREFIX.length()) : "";
    RecordLine record = RecordLine.parseResource(body, target.id.isEmpty() ? uuid : target.id);
    boolean isCreate = method.equals("POST");
    if ((!target.type.isEmpty() && !record.hasType(target.type))
        || (!isCreate
            && !target.id.isEmpty()
            && !record.id().equals(target.type + "/" + target.id))) {
      throw new BadLineException(
          "the Bundle entry's 'url' and its resource differ in type or id; correct one of them");
    }
    boolean isOwnBase = isOwnBase(target.base);
    boolean hasSearch = !path.equals(url);
    String search = hasSearch ? parseSearch("url", url, record) : "";
    EntryCondition condition = parseCondition(request, record);
    if (!condition.equals(EntryCondition.NONE)) {
      return record.withCondition(condition);
    }
    if (isCreate && hasAssignedId) {
      return record.withCondition(EntryCondition.ofCreate(Kind.CREATE_UNLESS_FOUND, ""));
    }
    // Nothing shows that these requests mean the record that has the resource's id.
    if (isCreate || !isOwnBase || (!url.isEmpty() && target.id.isEmpty() && !hasSearch)) {
      return record.withCondition(EntryCondition.ofCreate(Kind.CREATE, ""));
    }
    return search.isEmpty()
        ? record
        : record.withCondition(EntryCondition.ofCreate(Kind.UPDATE_FOUND, search));
  }

  /** A failed request's entry may echo the resource that the server refused. */
  private static void checkResponse(JsonSlice response) throws BadLineException {
    if (!response.isAbsentOrNull()
        && !SUCCESS_STATUS.matcher(response.readFields().readText("status").strip()).lookingAt()) {
      throw new BadLineException(
          "the Bundle entry's 'response' has no status 2xx, so it holds no current resource; repeat"
              + " that request, or remove the entry");
    }
  }

  private static BadLineException createMethodFailure() {
    return new BadLineException(
        "the Bundle entry is neither a whole resource with the method PUT or POST, nor DELETE"
            + " Type/id; correct its 'request', or remove it");
  }

  private RecordLine parseDeletion(JsonSlice.Fields request, Target target)
      throws BadLineException {
    if (target.id.isEmpty()) {
      throw createMethodFailure();
    }
    if (!isOwnBase(target.base)) {
      throw new BadLineException(
          "the DELETE entry's 'url' has the base of another server; if it means a record of this"
              + " import, shorten it to Type/id");
    }
    RecordLine record = RecordLine.ofDeletion(target.type + "/" + target.id);
    EntryCondition condition = parseCondition(request, record);
    return record.withCondition(
        condition.equals(EntryCondition.NONE) && !record.hasFhirName()
            ? new EntryCondition(WriteOptions.ifMatch("*"), Kind.DELETE_EXISTING, "")
            : condition);
  }

  private static Target parseTarget(String path, byte[] body) throws BadLineException {
    Matcher typeUrl = TYPE_URL.matcher(path);
    Matcher instanceUrl = INSTANCE_URL.matcher(path);
    boolean isInstanceUrl = instanceUrl.matches();
    // In BASE/Type, the last segment of BASE can look like a type, and the type like an id.
    if (isInstanceUrl && typeUrl.matches()) {
      String type = JsonSlice.ofBytes(body).readFields().readText(RecordLine.TYPE_KEY);
      isInstanceUrl = instanceUrl.group("type").equals(type) || !typeUrl.group("type").equals(type);
    }
    if (isInstanceUrl) {
      return new Target(getBase(instanceUrl), instanceUrl.group("type"), instanceUrl.group("id"));
    }
    return typeUrl.matches()
        ? new Target(getBase(typeUrl), typeUrl.group("type"), "")
        : new Target(path, "", "");
  }

  private static String getBase(Matcher url) {
    return Objects.requireNonNullElse(url.group("base"), "");
  }

  /**
   * Returns whether {@code base} stands for the records with the import's id prefix, and false for
   * that of another server. Throws for another hospital's base in this vault.
   */
  private boolean isOwnBase(String base) throws BadLineException {
    if (base.isEmpty()) {
      return true;
    }
    String path =
        options.gatewayUrls().stream()
            .map(url -> url.resolve("/").toString().toLowerCase(Locale.ROOT))
            .filter(base.toLowerCase(Locale.ROOT)::startsWith)
            .findFirst()
            .map(origin -> base.substring(origin.length() - 1))
            .orElse(base);
    String prefix = options.idPrefix();
    if (List.of("/", prefix, "/fhir/" + prefix).contains(path)) {
      return true;
    }
    if (path.startsWith("/fhir/")) {
      throw new BadLineException(
          "the base of the Bundle entry's 'url' is not /fhir/%s; import the entry with the --id-prefix of its hospital"
              .formatted(prefix));
    }
    return false;
  }

  /** Throws unless the vault can evaluate every condition of {@code request} on {@code record}. */
  private static EntryCondition parseCondition(JsonSlice.Fields request, RecordLine record)
      throws BadLineException {
    List<String> keys =
        Stream.of("ifNoneExist", "ifMatch", "ifNoneMatch", "ifModifiedSince")
            .filter(key -> !request.getValue(key).isAbsentOrNull())
            .toList();
    if (keys.isEmpty()) {
      return EntryCondition.NONE;
    }
    String value = request.readText(keys.getFirst());
    Matcher etag = ETAG.matcher(value);
    if (keys.equals(List.of("ifMatch")) && etag.matches()) {
      return EntryCondition.ofOptions(WriteOptions.ifMatch(etag.group(1)));
    }
    if (keys.equals(List.of("ifNoneMatch")) && value.equals("*") && !record.isDeletion()) {
      return EntryCondition.ofOptions(WriteOptions.IF_ABSENT);
    }
    if (keys.equals(List.of("ifNoneExist")) && !record.isDeletion()) {
      return EntryCondition.ofCreate(
          Kind.CREATE_UNLESS_FOUND, parseSearch("ifNoneExist", value, record));
    }
    throw new BadLineException(
        "the Bundle entry's condition "
            + keys
            + " cannot be evaluated; give one of ifMatch with an ETag of this vault, ifNoneMatch"
            + " with *, or ifNoneExist");
  }

  /** The vault has no search, so a query must name the resource whose id then stands for it. */
  private static String parseSearch(String key, String search, RecordLine record)
      throws BadLineException {
    String idQuery = "_id=" + record.id().substring(record.id().indexOf('/') + 1);
    String query = findIdentifierQuery(search, record.body());
    if (query.isEmpty() && !listSpellings(search).contains(idQuery)) {
      throw new BadLineException(
          "the search in the Bundle entry's '"
              + key
              + "' cannot be evaluated; name only the resource's own _id or identifier");
    }
    return query;
  }

  /** Returns the decoded query if it names an identifier of {@code body}, or an empty string. */
  static String findIdentifierQuery(String search, byte[] body) {
    Set<String> ownQueries = Identifiers.listQueries(body);
    return listSpellings(search).stream().filter(ownQueries::contains).findFirst().orElse("");
  }

  /** Senders differ in whether they percent-encode the query. */
  private static List<String> listSpellings(String search) {
    String query = search.substring(search.indexOf('?') + 1);
    try {
      return List.of(query, URLDecoder.decode(query, UTF_8));
    } catch (IllegalArgumentException _) {
      return List.of(query);
    }
  }
}
