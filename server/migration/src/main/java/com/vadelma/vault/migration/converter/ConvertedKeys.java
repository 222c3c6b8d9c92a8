package com.vadelma.vault.migration.converter;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.fhir.ResourceIndex;
import com.vadelma.vault.shard.api.Outcome;
import java.util.List;

/** Gives a converted FHIR resource the index keys that a store would give it. */
final class ConvertedKeys {
  private ConvertedKeys() {}

  static IndexKeys deriveKeys(Outcome.Found record) {
    ResourceId id = ResourceId.parseRecordId(record.id());
    List<String> keys =
        id == null ? null : ResourceIndex.deriveKeys(id, record.body(), IndexKeys.MAX_COUNT);
    return keys == null ? IndexKeys.NONE : IndexKeys.of(keys);
  }
}
