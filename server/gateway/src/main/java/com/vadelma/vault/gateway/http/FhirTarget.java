package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.fhir.ResourceId;
import io.netty.util.NetUtil;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a path under {@code /fhir}.
 *
 * <pre>
 * /fhir[/tenant][/metadata | /.well-known/smart-configuration | /Type[/id[/_history/version]]]
 * /fhir[/tenant]/Type/_search
 * /fhir[/tenant]/Patient/id/($everything | $purge)
 * </pre>
 *
 * @param idPrefix the tenant and a slash, or empty; the record id is this and {@code Type/id}
 */
record FhirTarget(String idPrefix, String type, @Nullable String id, @Nullable String version) {
  static final String BASE_PATH = "/fhir";
  private static final String TYPE = "[A-Z][A-Za-z]{0,63}";

  /** Any segment but an interaction or operation, so that a refusal can name an invalid id. */
  private static final String ID = "(?!(?:_history|_search)\\b|\\$|%24)[^/]++";

  private static final String OPERATION = "/(?:\\$|%24)(?<operation>everything|purge)";

  private static final Pattern REFERENCE = Pattern.compile(TYPE + "/(.+)");
  private static final Pattern AUTHORITY = Pattern.compile("[\\w.:\\[\\]-]{1,261}");
  private static final Pattern PATH =
      Pattern.compile(
          BASE_PATH
              + "(?:/(?!metadata/?$)(?<tenant>"
              + FhirNames.TENANT_REGEX
              + "))?"
              + "(?:(?<metadata>/metadata)|(?<smart>/\\.well-known/smart-configuration)"
              + "|/(?<type>%s)(?:(?<search>/_search)|/(?<id>%s)(?:/_history/(?<version>%s)|%s)?)?)?/?"
                  .formatted(TYPE, ID, ID, OPERATION));
  private static final Pattern IGNORED_PARAMETER =
      Pattern.compile("|_pretty=\\w+|_format=[^&]*json[^&]*");

  static boolean isFhirPath(String path) {
    return path.equals(BASE_PATH) || path.startsWith(BASE_PATH + "/");
  }

  static ApiCall createCall(LoopContext context, RequestHead head) {
    Matcher path = PATH.matcher(head.getPath());
    if (!path.matches()) {
      return new FhirMetadataCall(context, head, false);
    }
    String idPrefix = path.group("tenant") == null ? "" : path.group("tenant") + "/";
    if (path.group("smart") != null) {
      return new SmartConfigurationCall(
          context, head, Objects.requireNonNullElse(path.group("tenant"), ""));
    }
    boolean isMetadata = path.group("metadata") != null;
    boolean isPost = head.method.equals("POST");
    String type = path.group("type");
    if (type != null) {
      return createTypeCall(
          context,
          head,
          new FhirTarget(idPrefix, type, path.group("id"), path.group("version")),
          path);
    }
    return isPost && !isMetadata
        ? new FhirBatchCall(context, head, idPrefix)
        : new FhirMetadataCall(context, head, isMetadata);
  }

  private static ApiCall createTypeCall(
      LoopContext context, RequestHead head, FhirTarget target, Matcher path) {
    boolean isPost = head.method.equals("POST");
    String operation = path.group("operation");
    if (operation != null) {
      if (!target.type().equals("Patient")) {
        return new FhirMetadataCall(context, head, false);
      }
      return operation.equals("purge")
          ? new FhirPurgeCall(context, head, target)
          : new FhirEverythingCall(context, head, target);
    }
    boolean isSearchPath = path.group("search") != null;
    if (target.id() == null && !isSearchPath && FhirConditionalCall.isConditional(head)) {
      return new FhirConditionalCall(context, head, target);
    }
    if (target.id() != null || (isPost && !isSearchPath)) {
      return new FhirResourceCall(context, head, target);
    }
    return (isSearchPath ? isPost : head.isRead())
        ? new FhirSearchCall(context, head, target)
        : new FhirMetadataCall(context, head, false);
  }

  /** Throws {@link ProblemException} unless the path has a valid id. */
  ResourceId toResourceId() {
    if (id == null || !FhirNames.isValidId(id)) {
      throw new ProblemException(
          Problem.INVALID_ID, "A FHIR id is %s. Correct the id.".formatted(FhirNames.ID_RULE));
    }
    return new ResourceId(idPrefix, type, id);
  }

  /** Returns the base URL with the tenant, to which references are relative. */
  String formatHospitalUrl(RequestHead head) {
    return formatBaseUrl(head) + formatTenantPath();
  }

  private String formatTenantPath() {
    return idPrefix.isEmpty() ? "" : "/" + idPrefix.substring(0, idPrefix.length() - 1);
  }

  /** Returns the hospital's base URLs, as the request names it and at each gateway. */
  Set<String> listHospitalUrls(LoopContext context, RequestHead head) {
    var urls = new HashSet<>(Set.of(formatHospitalUrl(head)));
    for (GatewayMember gateway : context.getRouter().getMembership().gateways()) {
      String authority = NetUtil.toSocketAddressString(gateway.host(), gateway.httpPort());
      urls.add("https://" + authority + BASE_PATH + formatTenantPath());
    }
    return urls;
  }

  /** Returns what the ids of all records of {@link #type} start with. */
  byte[] encodeTypePrefix() {
    return (idPrefix + type + "/").getBytes(StandardCharsets.UTF_8);
  }

  /** Returns whether {@code pair}, an encoded {@code name=value}, changes no answer. */
  static boolean isIgnoredParameter(String pair) {
    return IGNORED_PARAMETER.matcher(pair).matches();
  }

  /** Returns whether {@code url} is {@code Type/id} with a valid id. */
  static boolean isReference(String url) {
    Matcher reference = REFERENCE.matcher(url);
    return reference.matches() && FhirNames.isValidId(reference.group(1));
  }

  /** Returns the URL of {@code /fhir} as the client named it, or its path if it named no host. */
  static String formatBaseUrl(RequestHead head) {
    return head.authority != null && AUTHORITY.matcher(head.authority).matches()
        ? "https://" + head.authority + BASE_PATH
        : BASE_PATH;
  }

  /** Returns whether a request that {@link #checkQuery} has accepted overrides Accept. */
  static boolean hasFormatParameter(RequestHead head) {
    return head.target.indexOf("_format=", head.getPath().length()) >= 0;
  }

  /** Refuses every query parameter that would change the answer. */
  static void checkQuery(RequestHead head) {
    if (!Arrays.stream(head.getQuery().split("&", -1)).allMatch(FhirTarget::isIgnoredParameter)) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "Only the parameters _format=json and _pretty are supported. Remove the others.");
    }
  }

  @Override
  public String toString() {
    return "FhirTarget[redacted]";
  }
}
