package com.vadelma.vault.gateway.http;

import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.util.Locale;

/** The errors of the HTTP API. Each detail names the cause and the next step. */
public enum Problem {
  MALFORMED_REQUEST(400, "The request is not valid HTTP, or its headers are too long. Correct it."),
  INVALID_ID(400, "An id is 1 to 256 bytes of percent-encoded UTF-8. Correct the id."),
  INVALID_HEADER(400, "A header is invalid. Correct it."),
  INVALID_ARGUMENT(400, "An argument is invalid. Correct it."),
  DIGEST_MISMATCH(400, "The body does not match its digest. Send the request again."),
  UNSUPPORTED_INTERACTION(
      400,
      "This interaction is not supported, like history, transactions and searches over all types."
          + " /fhir/metadata lists the supported ones. Check the case of the type."),
  UNAUTHENTICATED(
      401,
      "The token is missing, unknown, expired or revoked. Send 'Authorization: Bearer TOKEN'."),
  FORBIDDEN(403, "The credential lacks the right, or the id prefix. Ask an administrator for it."),
  RECORD_NOT_FOUND(404, "No record has this id. Check the id, which is compared byte for byte."),
  VERSION_NOT_KEPT(
      404,
      "The resource exists, but this is not its current version, and history is not supported: only"
          + " the current version is kept. Read the resource without _history."),
  UNKNOWN_PATH(404, "The path does not exist. Records are at /v1/records/{id}."),
  METHOD_NOT_ALLOWED(405, "The path does not support this method. Use one in the Allow header."),
  UPLOAD_STALLED(408, "The body stopped arriving, and nothing was stored. Send the request again."),
  WRITE_EXPIRED(
      408,
      "The write began over 4 minutes ago, or before all gateways restarted, so its Idempotency-Key"
          + " may be forgotten. This attempt had no effect. Fetch the record to see whether an"
          + " earlier one had."),
  CONFLICT(409, "The request conflicts with the state of the cluster."),
  PRECONDITION_FAILED(
      412, "If-Match or If-None-Match does not hold. Fetch the record for its current ETag."),
  BODY_TOO_LARGE(413, "The body exceeds 16 MiB (16777216 bytes). Split it into several records."),
  REPLY_TOO_LARGE(
      413, "The batch exceeds 8 MiB of records. Fetch this one with GET /v1/records/{id}."),
  UNSUPPORTED_ENCODING(
      415,
      "Content-Encoding is not supported. Send the body decoded, or remove the header to store its"
          + " bytes as they are."),
  IDEMPOTENCY_CONFLICT(422, "The Idempotency-Key was used for a different request. Use a new key."),
  RATE_LIMITED(429, "The credential exceeded its rate limit. Retry later, at a lower rate."),
  INTERNAL_ERROR(500, "The gateway failed unexpectedly. See its log."),
  OVERLOADED(503, "The gateway is at its memory or queue limit. Retry later."),
  NO_LEADER(503, "The record's shard has no reachable leader. Retry, or run 'vadelma status'."),
  NO_QUORUM(503, "Too few gateways are reachable. Retry, or run 'vadelma status'."),
  PROVIDER_UNAVAILABLE(503, "A storage provider is unavailable. Retry, or run 'vadelma status'."),
  DISK_FULL(503, "A disk is full. Delete records or add space, then retry."),
  PAGE_UNREADABLE(
      503,
      "A share of the record is lost, corrupt or unreachable. Restore it, or store the record"
          + " again."),
  RECOVERY_REQUIRED(503, "The gateways have lost their directory. Run 'vadelma recover'."),
  AUDIT_UNAVAILABLE(
      503,
      "This gateway cannot write its audit log. Use another gateway, and free the audit disk."),
  NOT_READY(503, "The gateway is not ready."),
  OUTCOME_UNKNOWN(
      504,
      "The request may or may not have taken effect. Repeat it with the same Idempotency-Key, or"
          + " fetch the record to find out.");

  private final int status;
  private final String detail;

  Problem(int status, String detail) {
    this.status = status;
    this.detail = detail;
  }

  static Problem fromRefusal(RefusalCause cause) {
    return switch (cause) {
      case NOT_LEADER, WRONG_SHARD -> NO_LEADER;
      case NO_QUORUM -> NO_QUORUM;
      case PROVIDER_UNAVAILABLE -> PROVIDER_UNAVAILABLE;
      case OVERLOADED -> OVERLOADED;
      case DISK_FULL -> DISK_FULL;
      case PAGE_UNREADABLE -> PAGE_UNREADABLE;
      case RECOVERY_REQUIRED -> RECOVERY_REQUIRED;
    };
  }

  public int getStatus() {
    return status;
  }

  /** Returns the stable name that programs and metrics use. */
  public String getCode() {
    return name().toLowerCase(Locale.ROOT);
  }

  String getDetail() {
    return detail;
  }
}
