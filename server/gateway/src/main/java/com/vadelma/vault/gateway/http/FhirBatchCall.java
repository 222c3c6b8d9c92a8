package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.shard.api.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A FHIR batch whose entries are all reads. It has the limits of {@code /v1/batch/get}. */
final class FhirBatchCall extends BatchCall {
  private record Bundle(
      @JsonProperty("resourceType") String resourceType,
      String type,
      @Nullable List<BundleEntry> entry) {}

  private record BundleEntry(EntryRequest request) {}

  private record EntryRequest(
      String method, String url, @JsonProperty("ifMatch") @Nullable String ifMatch) {}

  private final String idPrefix;

  FhirBatchCall(LoopContext context, RequestHead head, String idPrefix) {
    super(context, head);
    this.idPrefix = idPrefix;
  }

  @Override
  void refuseUnsupportedOptions() {
    FhirTarget.checkQuery(head);
    refuseRecordHeaders();
  }

  @Override
  List<byte[]> parseIds(byte[] body) {
    var ids = new ArrayList<byte[]>();
    for (BundleEntry entry : parseEntries(body)) {
      String url = entry.request().url();
      String reference = url.startsWith("/") ? url.substring(1) : url;
      if (!entry.request().method().equals("GET") || !FhirTarget.isReference(reference)) {
        throw new ProblemException(
            Problem.UNSUPPORTED_INTERACTION,
            "entry[%d] is not GET Type/id, where an id is %s. A batch only reads current versions; send each other request by itself."
                .formatted(ids.size(), FhirNames.ID_RULE));
      }
      if (entry.request().ifMatch() != null) {
        throw new ProblemException(
            Problem.UNSUPPORTED_INTERACTION,
            "entry[%d] has ifMatch, which a batch does not support. Send that read by itself."
                .formatted(ids.size()));
      }
      ids.add((idPrefix + reference).getBytes(UTF_8));
    }
    return ids;
  }

  private static List<BundleEntry> parseEntries(byte[] body) {
    Bundle bundle;
    try {
      bundle = Json.fromBytes(Json.MAPPER, ClientJson.createFactory(), body, Bundle.class);
    } catch (IllegalArgumentException e) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The body is invalid: " + e.getMessage() + ". Send a batch Bundle in JSON.");
    }
    if (!bundle.resourceType().equals("Bundle") || !bundle.type().equals("batch")) {
      throw new ProblemException(
          Problem.UNSUPPORTED_INTERACTION,
          "Only a Bundle of type batch is supported. Load other Bundles with 'vadelma import'.");
    }
    List<BundleEntry> entries = Objects.requireNonNullElse(bundle.entry(), List.of());
    if (entries.size() > BatchIds.MAX_ID_COUNT) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The Bundle has more than " + BatchIds.MAX_ID_COUNT + " entries. Split it.");
    }
    return entries;
  }

  @Override
  ReplyEncoder createEncoder(List<byte[]> ids) {
    return new BundleEncoder(ids);
  }

  @Override
  Reply convertReply(Reply reply) {
    return FhirOutcomes.convertProblem(reply);
  }

  private static final class BundleEncoder implements ReplyEncoder {
    private final List<byte[]> ids;

    /** The start of the Bundle, two parts for each entry, and the end. */
    private final byte[][] parts;

    BundleEncoder(List<byte[]> ids) {
      this.ids = ids;
      parts = new byte[2 * ids.size() + 2][];
      parts[0] = "{\"resourceType\":\"Bundle\",\"type\":\"batch-response\"".getBytes(UTF_8);
      parts[parts.length - 1] = (ids.isEmpty() ? "}" : "}]}").getBytes(UTF_8);
    }

    @Override
    public void setRecord(int index, Outcome.Found record) {
      FhirResource resource = FhirResource.parseRecord(record.body());
      if (resource == null) {
        setFailure(
            index,
            Problem.CONFLICT,
            "The record is not a FHIR resource in JSON. Read it by itself.");
        return;
      }
      String id = new String(ids.get(index), UTF_8);
      var response = Map.of("status", "200", "etag", "W/" + EntityTags.formatTag(record.version()));
      setEntry(
          index,
          "\"response\":" + Json.toText(response) + ",\"resource\":",
          resource.encodeWith(id.substring(id.lastIndexOf('/') + 1), record.version()));
    }

    @Override
    public void setProblem(int index, Problem problem) {
      setFailure(index, problem, problem.getDetail());
    }

    private void setFailure(int index, Problem problem, String detail) {
      var response =
          Map.of(
              "status",
              Integer.toString(problem.getStatus()),
              "outcome",
              FhirOutcomes.createOutcome(problem, detail));
      setEntry(index, "\"response\":", Json.toBytes(response));
    }

    /** The next entry, or the end of the Bundle, closes this entry's object. */
    private void setEntry(int index, String start, byte[] lastValue) {
      parts[2 * index + 1] = ((index == 0 ? ",\"entry\":[{" : "},{") + start).getBytes(UTF_8);
      parts[2 * index + 2] = lastValue;
    }

    @Override
    public CharSequence getContentType() {
      return FhirResource.MEDIA_TYPE;
    }

    @Override
    public ByteBuf getContent() {
      return Unpooled.wrappedBuffer(parts);
    }
  }
}
