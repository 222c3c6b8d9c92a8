package com.vadelma.vault.migration.reader;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import java.nio.file.Path;

/**
 * The settings that were fixed when a paged cluster was created.
 *
 * @param pageBytes the size of a page and of each share
 * @param dataPieces k from 2 to 4 if the extents of release 0.1.0 cut each share into k pieces and
 *     two of parity, and otherwise 1
 */
public record PagedFormat(int pageBytes, int dataPieces) {
  /** Reads the keys that only the gateway.json of an unconverted {@code bundle} has. */
  public static PagedFormat readBundle(Path bundle) {
    Path file = bundle.resolve(GatewayConfig.FILE_NAME);
    JsonNode settings = Json.readFile(file, ObjectNode.class).path("shard_settings");
    for (String key : new String[] {"page_bytes", "data_pieces"}) {
      if (settings.path(key).asInt() < 1) {
        throw new ConfigException(
            file, "shard_settings." + key, "is missing; restore the file of the earlier release");
      }
    }
    return new PagedFormat(
        settings.path("page_bytes").asInt(), settings.path("data_pieces").asInt());
  }
}
