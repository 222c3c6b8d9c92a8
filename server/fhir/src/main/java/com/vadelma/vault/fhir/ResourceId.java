package com.vadelma.vault.fhir;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.vadelma.vault.common.FhirNames;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The id of a record that {@code /fhir} serves: {@code [hospital/]Type/id}.
 *
 * @param idPrefix the hospital and a slash, or empty
 */
public record ResourceId(String idPrefix, String type, String id) {
  private static final Pattern ID_PREFIX = Pattern.compile(FhirNames.TENANT_REGEX + "/");

  /** Returns null if {@code recordId} has another form. */
  public static @Nullable ResourceId parseRecordId(byte[] recordId) {
    String text = new String(recordId, ISO_8859_1);
    int typeEnd = text.lastIndexOf('/');
    if (typeEnd < 0) {
      return null;
    }
    int typeStart = text.lastIndexOf('/', typeEnd - 1) + 1;
    String idPrefix = text.substring(0, typeStart);
    String type = text.substring(typeStart, typeEnd);
    String id = text.substring(typeEnd + 1);
    return FhirNames.isResourceType(type)
            && FhirNames.isValidId(id)
            && (idPrefix.isEmpty() || ID_PREFIX.matcher(idPrefix).matches())
        ? new ResourceId(idPrefix, type, id)
        : null;
  }

  public byte[] encodeRecordId() {
    return (idPrefix + type + "/" + id).getBytes(ISO_8859_1);
  }

  @Override
  public String toString() {
    return "ResourceId[redacted]";
  }
}
