package com.vadelma.vault.gateway.http;

import com.vadelma.vault.shard.api.Operation;
import java.time.Instant;
import java.util.Objects;

/**
 * The checked body of a FHIR create or update.
 *
 * @param undatedRecord the record without the gateway's {@code meta.lastUpdated}, which is equal
 *     for all attempts of one request
 * @param record the bytes to store
 */
record FhirWrite(byte[] undatedRecord, byte[] record) {
  /** Throws {@link ProblemException} unless {@code body} may be stored as resource {@code id}. */
  static FhirWrite parseBody(RequestHead head, FhirTarget target, String id, byte[] body) {
    byte[] json =
        isRawBinary(head, target)
            ? FhirBinary.encodeResource(
                id,
                Objects.requireNonNull(head.contentType),
                head.checkedHeaders.get(CheckedHeader.SECURITY_CONTEXT),
                body)
            : body;
    FhirResource resource = FhirResource.parseBody(json);
    if (resource == null) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The body is not a FHIR resource in JSON and UTF-8, without a byte order mark or repeated keys, and with at most %d distinct keys of %d bytes. XML is not supported. Send application/fhir+json."
              .formatted(FhirResource.MAX_DISTINCT_KEYS, ClientJson.MAX_KEY_BYTES));
    }
    if (!resource.getType().equals(target.type())
        || (target.id() != null && !id.equals(resource.getId()))) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The resourceType or id of the body differs from the URL's. Make them equal.");
    }
    checkState(resource);
    byte[] record = resource.encodeWithLastUpdated(id, Instant.now());
    if (record.length > Operation.MAX_BODY_BYTES) {
      throw new ProblemException(
          Problem.BODY_TOO_LARGE,
          "The resource exceeds 16 MiB with its id and meta.lastUpdated, and with a Binary's"
              + " content in Base64. Store it under /v1/records/.");
    }
    return new FhirWrite(target.id() == null ? resource.encodeWith(id, 0) : json, record);
  }

  /** Refuses an X-Security-Context that the write would not store. */
  static void checkSecurityContext(RequestHead head, FhirTarget target) {
    String reference = head.checkedHeaders.get(CheckedHeader.SECURITY_CONTEXT);
    if (reference != null
        && !(isRawBinary(head, target) && FhirBinary.isValidSecurityContext(reference))) {
      throw CheckedHeader.SECURITY_CONTEXT.createFailure(
          "must be one reference of up to 1024 ASCII characters, on the raw content of a Binary."
              + " In a resource, set securityContext instead.");
    }
  }

  private static boolean isRawBinary(RequestHead head, FhirTarget target) {
    return target.type().equals(FhirBinary.TYPE) && FhirBinary.isContentType(head.contentType);
  }

  private static void checkState(FhirResource resource) {
    switch (resource.readState()) {
      case COMPLETE -> {}
      case SUBSETTED ->
          throw new ProblemException(
              Problem.INVALID_ARGUMENT,
              "The resource has the code SUBSETTED in meta, so it lacks elements. Read the whole"
                  + " resource, without _summary or _elements, and send that.");
      case DELETED ->
          throw new ProblemException(
              Problem.INVALID_ARGUMENT,
              "The body is a deletion marker: its meta marks the resource as deleted. Send DELETE"
                  + " to delete the resource, or send it without the marker.");
    }
  }
}
