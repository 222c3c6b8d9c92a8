package com.vadelma.vault.fhir;

import com.vadelma.vault.common.FhirNames;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A literal reference to a resource.
 *
 * @param baseUrl empty unless the reference is an absolute URL
 * @param type null for {@code urn:uuid:id}, which is how an imported Bundle names the resource
 *     {@code id}, and for a search by id alone
 */
record Reference(String baseUrl, @Nullable String type, String id) {
  static final String PATIENT = "Patient";

  private static final String UUID_PREFIX = "urn:uuid:";

  /** Ignores a version. Returns null for a contained, conditional or malformed reference. */
  static @Nullable Reference parseText(@Nullable String text) {
    if (text == null || text.indexOf('?') >= 0) {
      return null;
    }
    if (text.startsWith(UUID_PREFIX)) {
      String id = text.substring(UUID_PREFIX.length());
      return FhirNames.isValidId(id) ? new Reference("", null, id) : null;
    }
    int historyStart = text.lastIndexOf("/_history/");
    String url = historyStart < 0 ? text : text.substring(0, historyStart);
    int typeEnd = url.lastIndexOf('/');
    if (typeEnd < 0) {
      return null;
    }
    int baseEnd = url.lastIndexOf('/', typeEnd - 1);
    String type = url.substring(baseEnd + 1, typeEnd);
    String id = url.substring(typeEnd + 1);
    return FhirNames.isResourceType(type) && FhirNames.isValidId(id)
        ? new Reference(url.substring(0, Math.max(baseEnd, 0)), type, id)
        : null;
  }

  boolean mayHaveType(@Nullable String otherType) {
    return type == null || otherType == null || type.equals(otherType);
  }

  /** Returns whether both name one resource, as seen by the server with {@code ownBaseUrls}. */
  boolean matchesReference(Reference other, Set<String> ownBaseUrls) {
    return id.equals(other.id)
        && mayHaveType(other.type)
        && (baseUrl.equals(other.baseUrl) || (isLocal(ownBaseUrls) && other.isLocal(ownBaseUrls)));
  }

  private boolean isLocal(Set<String> ownBaseUrls) {
    return baseUrl.isEmpty() || ownBaseUrls.contains(baseUrl);
  }

  @Override
  public String toString() {
    return "Reference[redacted]";
  }
}
