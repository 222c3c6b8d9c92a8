package com.vadelma.vault.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One page of a query. It may be short or empty even if more follow.
 *
 * @param records by id
 * @param cursor asks for the next page; null on the last
 */
public record QueryPage(Map<String, StoredRecord> records, @Nullable String cursor) {
  /** The most records of a page. */
  public static final int MAX_LIMIT = 1024;

  static final String PATH = "/v1/query";

  static ApiRequest createRequest(String indexKey, int limit, @Nullable String cursor) {
    RecordLimits.checkIndexKeys(List.of(indexKey));
    if (limit < 1) {
      throw new IllegalArgumentException("limit must be positive, but is " + limit);
    }
    String body =
        ClientConfig.JSON
            .createObjectNode()
            .put("index_key", indexKey)
            .put("limit", limit)
            .put("cursor", cursor)
            .toString();
    return ApiRequest.of("POST", PATH)
        .withHeader("content-type", "application/json")
        .withBody(body.getBytes(StandardCharsets.UTF_8));
  }

  static QueryPage parseResponse(ApiResponse response) {
    JsonNode page = response.parseJson();
    var records = new LinkedHashMap<String, StoredRecord>();
    for (JsonNode record : page.required("records")) {
      records.put(record.required("id").asText(), BatchFetch.parseRecord(record));
    }
    return new QueryPage(Collections.unmodifiableMap(records), page.required("cursor").textValue());
  }

  /** Omits the ids. */
  @Override
  public String toString() {
    return "QueryPage[recordCount=" + records.size() + "]";
  }
}
