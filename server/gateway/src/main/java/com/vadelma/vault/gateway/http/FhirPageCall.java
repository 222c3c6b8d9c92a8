package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.shard.api.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A FHIR request whose answer is one page of a {@code searchset} Bundle. */
abstract class FhirPageCall extends SearchCall {
  final FhirTarget target;

  FhirPageCall(LoopContext context, RequestHead head, FhirTarget target) {
    super(context, head);
    this.target = target;
  }

  /** Returns the path that serves further pages, after the hospital's base URL. */
  abstract String getSubpath();

  @Override
  final RecordAccess getRequiredAccess() {
    return RecordAccess.SEARCH;
  }

  @Override
  void admitRequest() {
    super.admitRequest();
    if (!head.isRead() && !head.method.equals("POST")) {
      throw new ProblemException(Reply.ofWrongMethod("GET, HEAD, POST"));
    }
    refuseRecordHeaders();
  }

  @Override
  final void checkBodyLength(long length) {
    FhirQuery.checkBodyLength(length);
  }

  @Override
  final Reply convertReply(Reply reply) {
    return FhirOutcomes.convertProblem(reply);
  }

  final void sendPage(
      FhirQuery query, List<Outcome.Found> records, @Nullable String next, Exchange exchange) {
    context
        .getBodyParser()
        .parseBody(
            records.stream().mapToInt(record -> record.body().length).sum(),
            () -> Reply.ofContent(200, FhirResource.MEDIA_TYPE, encodeBundle(query, records, next)),
            exchange::sendReply,
            exchange::sendReply);
  }

  private byte[] encodeBundle(FhirQuery query, List<Outcome.Found> records, @Nullable String next) {
    ObjectNode bundle =
        Json.MAPPER.createObjectNode().put("resourceType", "Bundle").put("type", "searchset");
    if (query.cursor() == null && next == null) {
      bundle.put("total", records.size());
    }
    String url = target.formatHospitalUrl(head) + "/" + getSubpath() + "?";
    ArrayNode links = bundle.putArray("link");
    links.addObject().put("relation", "self").put("url", url + query.formatQuery(query.cursor()));
    if (next != null) {
      links.addObject().put("relation", "next").put("url", url + query.formatQuery(next));
    }
    records.forEach(record -> setEntry(bundle.withArrayProperty("entry").addObject(), record));
    return Json.toBytes(bundle);
  }

  private void setEntry(ObjectNode entry, Outcome.Found record) {
    String recordId = new String(record.id(), UTF_8);
    FhirResource resource = FhirResource.parseRecord(record.body());
    if (resource == null) {
      entry.set(
          "resource",
          FhirOutcomes.createOutcome(
              Problem.CONFLICT,
              "The record %s matches, but has repeated keys or is otherwise not valid FHIR JSON. Read it by itself."
                  .formatted(recordId)));
    } else {
      byte[] json =
          resource.encodeWith(recordId.substring(recordId.lastIndexOf('/') + 1), record.version());
      entry.put("fullUrl", FhirTarget.formatBaseUrl(head) + "/" + recordId);
      entry.putRawValue("resource", new RawValue(new String(json, UTF_8)));
    }
    entry.putObject("search").put("mode", resource == null ? "outcome" : "match");
  }
}
