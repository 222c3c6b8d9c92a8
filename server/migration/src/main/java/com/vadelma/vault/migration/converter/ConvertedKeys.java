package com.vadelma.vault.migration.converter;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.fhir.ResourceIndex;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.util.List;

/** Gives a converted FHIR resource the index keys that a store would give it. */
final class ConvertedKeys {
  private ConvertedKeys() {}

  /** Throws if searches would miss {@code record}. The message has no id, since it is logged. */
  static IndexKeys deriveKeys(Outcome.Found record) throws IOException {
    ResourceId id = ResourceId.parseRecordId(record.id());
    if (id == null) {
      return IndexKeys.NONE;
    }
    try {
      List<String> keys = ResourceIndex.deriveKeys(id, record.body(), IndexKeys.MAX_COUNT);
      return keys == null ? IndexKeys.NONE : IndexKeys.of(keys);
    } catch (IllegalArgumentException e) {
      throw new IOException(
          "%s. Its ETag is \"%016x\". With the earlier release, split it, or move it to an id that is not Type/id"
              .formatted(e.getMessage(), record.version()),
          e);
    }
  }
}
