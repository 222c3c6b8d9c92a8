package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.fhir.PatientRelation;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.fhir.ResourceIndex;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.shard.api.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** {@code Patient/id/$everything}: the compartment, in the types that the caller may search. */
final class FhirEverythingCall extends FhirPageCall {
  /** Set before the query starts. */
  private Set<String> types = Set.of();

  FhirEverythingCall(LoopContext context, RequestHead head, FhirTarget target) {
    super(context, head, target);
  }

  @Override
  String getSubpath() {
    return "Patient/" + target.id() + "/$everything";
  }

  @Override
  void admitRequest() {
    super.admitRequest();
    if (!maySearchType(target.toResourceId().type())) {
      throw new ProblemException(
          Problem.FORBIDDEN,
          "$everything needs the access to search for Patients under the base URL. Ask an"
              + " administrator for it.");
    }
  }

  private boolean maySearchType(String type) {
    return getCaller().mayUseId(RecordAccess.SEARCH, encodeTypePrefix(type));
  }

  private byte[] encodeTypePrefix(String type) {
    return (target.idPrefix() + type + "/").getBytes(UTF_8);
  }

  @Override
  List<ScopeRange> listScopes() {
    List<byte[]> prefixes =
        types.size() == FhirNames.RESOURCE_TYPES.size()
            ? List.of(target.idPrefix().getBytes(UTF_8))
            : types.stream().map(this::encodeTypePrefix).toList();
    return prefixes.stream().map(context.getIndexHasher()::computePrefixRange).toList();
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    parseRequest(body, exchange, this::parseOperation, query -> runOperation(query, exchange));
  }

  private FhirQuery parseOperation(byte[] body) {
    FhirQuery.checkOperationBody(body);
    FhirQuery query = FhirQuery.parseQuery(head, Reply.NO_BODY);
    var selectedTypes = new HashSet<String>();
    for (Map.Entry<String, String> parameter : query.parameters()) {
      List<String> names = List.of(parameter.getValue().split(",", -1));
      if (!parameter.getKey().equals("_type")
          || !names.stream().allMatch(FhirNames::isResourceType)) {
        throw FhirQuery.createFailure(
            "$everything supports only _count, and _type with resource types. Remove the rest.");
      }
      selectedTypes.addAll(names);
    }
    if (selectedTypes.isEmpty()) {
      FhirNames.RESOURCE_TYPES.stream().filter(this::maySearchType).forEach(selectedTypes::add);
    } else if (!selectedTypes.stream().allMatch(this::maySearchType)) {
      throw new ProblemException(
          Problem.FORBIDDEN, "_type has a type that the caller may not search. Remove it.");
    }
    types = selectedTypes;
    return query;
  }

  private void runOperation(FhirQuery query, Exchange exchange) {
    ResourceId patient = target.toResourceId();
    Set<String> baseUrls = target.listHospitalUrls(context, head);
    runQuery(
        ResourceIndex.listReferenceKeys(patient.idPrefix(), patient.id()),
        query.count(),
        query.cursor(),
        createFilter(record -> isMatch(patient, baseUrls, record), exchange),
        exchange,
        (records, next) -> sendPage(query, records, next, exchange));
  }

  private boolean isMatch(ResourceId patient, Set<String> baseUrls, Outcome.Found record) {
    ResourceId id = ResourceId.parseRecordId(record.id());
    return id != null
        && types.contains(id.type())
        && PatientRelation.readRelation(patient, baseUrls, id, record.body()).isMember();
  }
}
