package com.vadelma.vault.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The attempts to fetch up to {@link #MAX_ID_COUNT} records with {@code /v1/batch/get}. Each
 * attempt asks only for the records that are still unanswered. Attempts run one after another.
 */
final class BatchFetch implements RetryingCall.Attempts {
  static final String PATH = "/v1/batch/get";
  static final int MAX_ID_COUNT = 1024;

  private static final Map<String, String> REQUEST_HEADERS =
      Map.of("content-type", "application/json");
  private static final Map<String, String> PROBLEM_HEADERS =
      Map.of("content-type", "application/problem+json", "retry-after", "1");

  private final Map<String, Optional<StoredRecord>> results;
  private List<String> pendingIds;
  private @Nullable String failedId;

  /** Adds each answer to {@code results}, except for the records that do not fit in a reply. */
  BatchFetch(List<String> ids, Map<String, Optional<StoredRecord>> results) {
    pendingIds = ids;
    this.results = results;
  }

  @Override
  public ApiRequest createRequest() {
    failedId = null;
    ObjectNode body = ClientConfig.JSON.createObjectNode();
    pendingIds.forEach(body.putArray("ids")::add);
    return new ApiRequest(
        "POST", PATH, REQUEST_HEADERS, body.toString().getBytes(StandardCharsets.UTF_8), null);
  }

  /** Returns the failure of a record as the response that its GET would have had. */
  @Override
  public ApiResponse interpretResponse(ApiResponse response) {
    if (response.getStatus() != 200) {
      return response;
    }
    JsonNode records = response.parseJson().path("records");
    var failedIds = new ArrayList<String>();
    ApiResponse outcome = response;
    for (int index = 0; index < pendingIds.size(); index++) {
      String id = pendingIds.get(index);
      JsonNode record = records.path(index);
      int status = record.path("status").asInt();
      if (!id.equals(record.path("id").textValue()) || (status != 200 && status < 400)) {
        throw new IllegalStateException(
            "records[" + index + "] is not a result for the requested id");
      }
      switch (status) {
        case 200 -> results.put(id, Optional.of(parseRecord(record)));
        case 404 -> results.put(id, Optional.empty());
        case 413 -> {}
        default -> {
          // The lowest status decides: 403 ends the call, and 429 waits longer than 503.
          if (failedIds.isEmpty() || status < outcome.getStatus()) {
            failedId = id;
            outcome = toProblemResponse(status, (ObjectNode) record);
          }
          failedIds.add(id);
        }
      }
    }
    pendingIds = failedIds;
    return outcome;
  }

  @Override
  public int countPendingParts() {
    return pendingIds.size();
  }

  /** Returns the id whose result failed the last attempt; null if it failed as a whole. */
  @Nullable String getFailedId() {
    return failedId;
  }

  private static ApiResponse toProblemResponse(int status, ObjectNode result) {
    result.put("type", ApiResponse.PROBLEM_TYPE_PREFIX + result.path("code").asText());
    return new ApiResponse(
        status, PROBLEM_HEADERS::get, result.toString().getBytes(StandardCharsets.UTF_8));
  }

  static StoredRecord parseRecord(JsonNode record) {
    var indexKeys = new ArrayList<String>();
    record.path("index_keys").forEach(key -> indexKeys.add(key.asText()));
    return new StoredRecord(
        Base64.getDecoder().decode(record.required("body_base64").asText()),
        record.required("etag").asText(),
        record.required("media_type").asText(),
        List.copyOf(indexKeys));
  }
}
