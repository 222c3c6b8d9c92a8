package com.vadelma.vault.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.audit.AuditEntry;
import com.vadelma.vault.gateway.audit.AuditQuery;
import com.vadelma.vault.gateway.endpoints.AuditRoutes;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;

/** Calls {@code POST /v1/admin/audit/search}. */
public final class AuditSearch {
  private AuditSearch() {}

  /** Passes each match to {@code consumer}, and returns the gaps of the logs. */
  public static AuditRoutes.Summary searchLogs(
      VaultClient client, AuditQuery query, Consumer<AuditEntry> consumer) throws IOException {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/admin/audit/search").withBody(Json.toBytes(query));
    try (InputStream input = client.openStream(request);
        MappingIterator<JsonNode> lines = Json.MAPPER.readerFor(JsonNode.class).readValues(input)) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        if (line.has("end")) {
          return Json.MAPPER.treeToValue(line, AuditRoutes.Summary.class);
        }
        consumer.accept(Json.MAPPER.treeToValue(line, AuditEntry.class));
      }
    }
    throw new IOException("the audit search ended before its last line; run it again");
  }
}
