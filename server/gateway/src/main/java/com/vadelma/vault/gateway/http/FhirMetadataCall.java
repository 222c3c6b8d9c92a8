package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.common.Json;
import java.util.List;

/** Serves the CapabilityStatement, and refuses the FHIR interactions that it does not list. */
final class FhirMetadataCall extends ApiCall {
  private static final Reply CAPABILITIES =
      Reply.ofContent(200, FhirResource.MEDIA_TYPE, Json.toBytes(createStatement()));

  private final boolean isMetadata;

  FhirMetadataCall(LoopContext context, RequestHead head, boolean isMetadata) {
    super(context, head);
    this.isMetadata = isMetadata;
  }

  private static ObjectNode createStatement() {
    ObjectNode statement =
        Json.MAPPER
            .createObjectNode()
            .put("resourceType", "CapabilityStatement")
            .put("status", "active")
            .put("date", "2027-01-08")
            .put("kind", "instance")
            .put("fhirVersion", "4.0.1");
    statement.putObject("implementation").put("description", "Vadelma Vault");
    statement.putArray("format").add("json").add(FhirResource.MEDIA_TYPE);
    ObjectNode rest = statement.putArray("rest").addObject().put("mode", "server");
    rest.putArray("interaction")
        .addObject()
        .put("code", "batch")
        .put("documentation", "Reads only.");
    ArrayNode resources = rest.putArray("resource");
    for (String type : FhirNames.RESOURCE_TYPES) {
      ArrayNode interactions =
          resources
              .addObject()
              .put("type", type)
              .put("versioning", "versioned-update")
              .put("readHistory", false)
              .put("updateCreate", true)
              .putArray("interaction");
      for (String code : List.of("read", "vread", "create", "update", "delete")) {
        interactions.addObject().put("code", code);
      }
    }
    return statement;
  }

  @Override
  boolean isPublic() {
    return true;
  }

  @Override
  void admitRequest() {
    if (!isMetadata) {
      throw new ProblemException(Problem.UNSUPPORTED_INTERACTION);
    }
    if (!head.isRead()) {
      throw new ProblemException(Reply.ofWrongMethod("GET, HEAD"));
    }
    FhirTarget.checkQuery(head);
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    exchange.sendReply(CAPABILITIES);
  }

  @Override
  Reply convertReply(Reply reply) {
    return FhirOutcomes.convertProblem(reply);
  }

  @Override
  void recordReply(Reply reply) {}
}
