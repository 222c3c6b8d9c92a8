package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.cli.transfer.EntryCondition.Kind;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Comparator;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * The resources that the Bundles of one import create under an id that is no UUID. A FHIR server
 * would have given each a new id, so a later line with that id may mean another resource, and
 * replaces it only if both have the same identifier or content. Confined to one thread.
 */
final class CreateIndex {
  static final String CONFLICT_MESSAGE =
      "an earlier Bundle entry creates a resource with this id, which may be local to its Bundle;"
          + " add --new-ids if they are two resources, or else import this one alone";

  private final Long2LongOpenHashMap identityHashByIdHash = new Long2LongOpenHashMap();

  /** Returns false if {@code record} would replace or delete a different, created resource. */
  boolean admitRecord(RecordLine record) {
    EntryCondition condition = record.condition();
    if (condition.equals(EntryCondition.NONE)) {
      return identityHashByIdHash.isEmpty() || matchesCreate(record);
    }
    if ((condition.kind() == Kind.CREATE || !condition.search().isEmpty()) && !record.hasUuid()) {
      identityHashByIdHash.computeIfAbsent(
          computeHash(record.id()), _ -> computeIdentityHash(record));
    }
    return true;
  }

  private boolean matchesCreate(RecordLine record) {
    long idHash = computeHash(record.id());
    if (!identityHashByIdHash.containsKey(idHash)) {
      return true;
    }
    long identityHash = identityHashByIdHash.get(idHash);
    return !record.isDeletion()
        && (computeContentHash(record) == identityHash
            || Identifiers.listQueries(record.body()).stream()
                .anyMatch(query -> computeHash(query) == identityHash));
  }

  /** Hashes the entry's search, or else one identifier with its system, or else the content. */
  private static long computeIdentityHash(RecordLine record) {
    String search = record.condition().search();
    return search.isEmpty()
        ? Identifiers.listSystemQueries(record.body()).stream()
            .min(Comparator.naturalOrder())
            .map(CreateIndex::computeHash)
            .orElseGet(() -> computeContentHash(record))
        : computeHash(search);
  }

  /** Ignores the white space between tokens. */
  private static long computeContentHash(RecordLine record) {
    byte[] content;
    try {
      content = JsonSlice.ofBytes(record.body()).computeDigest();
    } catch (BadLineException _) {
      content = record.body();
    }
    return MurmurHash3.hash128x64(content)[0];
  }

  private static long computeHash(String text) {
    return MurmurHash3.hash128x64(text.getBytes(UTF_8))[0];
  }
}
