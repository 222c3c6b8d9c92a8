package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.apache.commons.codec.digest.MurmurHash3;
import org.apache.commons.lang3.StringUtils;

/**
 * The record that each identifier search of one import stands for. A second id for the same search
 * would duplicate the resource. Confined to one thread.
 */
final class SearchIndex {
  private final Long2LongOpenHashMap idHashBySearchHash = new Long2LongOpenHashMap();

  /** Returns false if an earlier record with another id had the search of {@code record}. */
  boolean addSearch(RecordLine record) {
    String search = record.condition().search();
    // Each run of Synthea gives the same identifiers to other practitioners.
    if (search.isEmpty() || (record.hasType("Practitioner") && record.hasUuid())) {
      return true;
    }
    long idHash = computeHash(record.id());
    String type = StringUtils.substringBefore(record.id(), '/');
    return idHashBySearchHash.computeIfAbsent(computeHash(type + "?" + search), _ -> idHash)
        == idHash;
  }

  private static long computeHash(String text) {
    return MurmurHash3.hash128x64(text.getBytes(UTF_8))[0];
  }
}
