package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;

/** Expresses a {@link Problem} as a FHIR OperationOutcome. */
final class FhirOutcomes {
  /** The body of a successful write that prefers an OperationOutcome. */
  static final byte[] STORED = encodeInformation("The resource is stored.");

  private FhirOutcomes() {}

  static byte[] encodeInformation(String diagnostics) {
    ObjectNode outcome = Json.MAPPER.createObjectNode().put("resourceType", "OperationOutcome");
    outcome
        .putArray("issue")
        .addObject()
        .put("severity", "information")
        .put("code", "informational")
        .put("diagnostics", diagnostics);
    return Json.toBytes(outcome);
  }

  /** Returns {@code reply} with an OperationOutcome as its body if it is an error. */
  static Reply convertProblem(Reply reply) {
    if (reply.problem() == null) {
      return reply;
    }
    String detail = Json.fromBytes(reply.body(), JsonNode.class).path("detail").asText();
    return reply.withContent(
        FhirResource.MEDIA_TYPE, Json.toBytes(createOutcome(reply.problem(), detail)));
  }

  static ObjectNode createOutcome(Problem problem, String detail) {
    ObjectNode outcome = Json.MAPPER.createObjectNode().put("resourceType", "OperationOutcome");
    outcome
        .putArray("issue")
        .addObject()
        .put("severity", "error")
        .put("code", selectIssueType(problem))
        .put("diagnostics", detail)
        .putObject("details")
        .putArray("coding")
        .addObject()
        .put("system", "urn:vadelma:problem")
        .put("code", problem.getCode());
    return outcome;
  }

  private static String selectIssueType(Problem problem) {
    if (problem == Problem.UNSUPPORTED_INTERACTION
        || problem == Problem.UNKNOWN_PATH
        || problem == Problem.VERSION_NOT_KEPT) {
      return "not-supported";
    }
    return switch (problem.getStatus()) {
      case 401 -> "login";
      case 403 -> "forbidden";
      case 404 -> "not-found";
      case 405, 415 -> "not-supported";
      case 408, 504 -> "timeout";
      case 409, 412, 422 -> "conflict";
      case 413 -> "too-long";
      case 429 -> "throttled";
      case 500 -> "exception";
      case 503 -> "transient";
      default -> "invalid";
    };
  }
}
