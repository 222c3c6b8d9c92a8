package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.fhir.SearchParameters;
import java.util.List;

/** Serves the CapabilityStatement, and refuses the FHIR interactions that it does not list. */
final class FhirMetadataCall extends ApiCall {
  private static final Reply CAPABILITIES = createStatement();

  private final boolean isMetadata;

  FhirMetadataCall(LoopContext context, RequestHead head, boolean isMetadata) {
    super(context, head);
    this.isMetadata = isMetadata;
  }

  private static Reply createStatement() {
    ObjectNode statement =
        Json.MAPPER
            .createObjectNode()
            .put("resourceType", "CapabilityStatement")
            .put("status", "active")
            .put("date", "2027-01-10")
            .put("kind", "instance")
            .put("fhirVersion", "4.0.1");
    statement.putObject("implementation").put("description", "Vadelma Vault");
    statement.putArray("format").add("json").add(FhirResource.MEDIA_TYPE);
    ObjectNode rest = statement.putArray("rest").addObject().put("mode", "server");
    rest.put(
        "documentation",
        "A search needs _id, or one value of patient, subject or identifier. A conditional write"
            + " needs exactly identifier=system|value.");
    rest.putArray("interaction")
        .addObject()
        .put("code", "batch")
        .put("documentation", "Reads only.");
    ArrayNode resources = rest.putArray("resource");
    for (String type : FhirNames.RESOURCE_TYPES) {
      describeResource(resources.addObject(), type);
    }
    return Reply.ofContent(200, FhirResource.MEDIA_TYPE, Json.toBytes(statement));
  }

  private static void describeResource(ObjectNode resource, String type) {
    resource
        .put("type", type)
        .put("versioning", "versioned-update")
        .put("readHistory", false)
        .put("updateCreate", true)
        .put("conditionalCreate", true)
        .put("conditionalUpdate", true)
        .put("conditionalDelete", "single");
    ArrayNode interactions = resource.putArray("interaction");
    for (String code : List.of("read", "vread", "create", "update", "delete")) {
      interactions.addObject().put("code", code);
    }
    interactions.addObject().put("code", "search-type");
    ArrayNode parameters = resource.putArray("searchParam");
    SearchParameters.getParameterTypes(type)
        .forEach((name, kind) -> parameters.addObject().put("name", name).put("type", kind));
    if (type.equals("Patient")) {
      ArrayNode operations = resource.putArray("operation");
      operations
          .addObject()
          .put("name", "everything")
          .put("definition", "http://hl7.org/fhir/OperationDefinition/Patient-everything");
      operations.addObject().put("name", "purge").put("definition", "urn:vadelma:operation:purge");
    }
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
