package com.vadelma.vault.cli.transfer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries of one Bundle that conflict with a stored record, before any entry is written.
 * If a patient's id belongs to another person, the entries that refer to it would otherwise join
 * that person's chart. A conflict rejects a whole transaction, and in any other Bundle the entries
 * that refer to the conflicting one.
 *
 * <p>A create with a UUID is checked only for a patient, which keeps a large Bundle at one read.
 * Its own write is conditional in any case.
 */
final class BundleCheck {
  private static final int MAX_CONCURRENT_READS = 256;
  private static final Set<String> REFERENCE_KEYS = Set.of("reference");

  private final List<BundleEntry> entries;
  private final boolean isTransaction;
  private final boolean isBatch;
  private final Map<Integer, BadLineException> conflictByEntryIndex = new ConcurrentHashMap<>();
  private final Set<String> conflictingNames = ConcurrentHashMap.newKeySet();
  private final BadLineException transactionFailure =
      new BadLineException(
          "this entry's transaction is not applied, because another of its entries is bad");
  private @Nullable Set<String> referencedNames;

  /** Finds the conflicts that need no read, and adds the entries to both indexes. */
  BundleCheck(
      String bundleType, List<BundleEntry> entries, SearchIndex searches, CreateIndex creates) {
    this.entries = entries;
    isTransaction = bundleType.equals("transaction");
    isBatch = bundleType.equals("batch");
    var firstEntryById = new HashMap<String, BundleEntry>();
    for (int index = 0; index < entries.size(); index++) {
      BundleEntry entry = entries.get(index);
      RecordLine record = entry.record();
      if (record == null) {
        conflictByEntryIndex.put(index, Objects.requireNonNull(entry.failure()));
        continue;
      }
      BundleEntry first = firstEntryById.putIfAbsent(record.id(), entry);
      if (first != null && isOverlap(first, entry)) {
        addConflict(
            index,
            "another entry of this Bundle has the same type and id; remove one, or add --new-ids if"
                + " they create two resources");
      } else if (!searches.addSearch(record)) {
        addConflict(
            index,
            "an earlier entry searches for the same identifier and has another id, so this one"
                + " would duplicate it; give both one id, or import both with --new-ids");
      } else if (!creates.admitRecord(record)) {
        addConflict(index, CreateIndex.CONFLICT_MESSAGE);
      }
    }
  }

  /**
   * Returns whether two entries with one id cannot both apply. FHIR fails such a transaction, since
   * its result would depend on their order. Elsewhere they must stand for two resources.
   */
  private boolean isOverlap(BundleEntry first, BundleEntry second) {
    RecordLine firstRecord = Objects.requireNonNull(first.record());
    RecordLine secondRecord = Objects.requireNonNull(second.record());
    boolean isCreate = secondRecord.condition().kind() == EntryCondition.Kind.CREATE;
    boolean hasOtherUrl =
        !first.fullUrl().isEmpty()
            && !second.fullUrl().isEmpty()
            && !first.fullUrl().equals(second.fullUrl());
    if (Arrays.equals(firstRecord.body(), secondRecord.body())
        && firstRecord.condition().equals(secondRecord.condition())) {
      return isCreate && hasOtherUrl;
    }
    // To a FHIR server, a later PUT or DELETE of that id does not mean the created resource.
    boolean hasCreate =
        firstRecord.condition().kind() == EntryCondition.Kind.CREATE
            || (isCreate && !firstRecord.isDeletion());
    return isTransaction || (isBatch ? hasCreate : hasOtherUrl);
  }

  /**
   * Starts the reads. The result fails only if the cluster does.
   *
   * @param conflictFinder prepares a check on the calling thread, for a record without its prefix
   */
  CompletableFuture<?> checkEntries(Function<RecordLine, ConflictFinder> conflictFinder) {
    var checks = new ArrayList<CompletableFuture<?>>();
    var earlierIds = new HashSet<String>();
    for (int index = 0; entries.size() > 1 && index < entries.size(); index++) {
      BundleEntry entry = entries.get(index);
      RecordLine record = entry.record();
      // An earlier entry of a batch changes the record that this one meets.
      if (record != null
          && earlierIds.add(record.id())
          && findFailure(index).isEmpty()
          && needsCheck(entry, record)) {
        int entryIndex = index;
        ConflictFinder finder = conflictFinder.apply(record);
        CompletableFuture<?> turn =
            checks.size() < MAX_CONCURRENT_READS
                ? CompletableFuture.completedFuture(true)
                : checks.get(checks.size() - MAX_CONCURRENT_READS);
        checks.add(turn.thenComposeAsync(_ -> checkEntry(entryIndex, record, finder)));
      }
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new));
  }

  /** Reads one record, and returns why its entry cannot be written, if so. */
  interface ConflictFinder {
    CompletableFuture<Optional<String>> findConflict();
  }

  private boolean needsCheck(BundleEntry entry, RecordLine record) {
    return switch (record.condition().kind()) {
      case PLAIN, SUBSET, DELETE_EXISTING ->
          isTransaction && !record.condition().equals(EntryCondition.NONE);
      case CREATE, CREATE_UNLESS_FOUND, UPDATE_FOUND ->
          (!record.hasUuid() || record.hasType("Patient"))
              && (isTransaction || isReferenced(entry, record));
    };
  }

  private CompletableFuture<?> checkEntry(int index, RecordLine record, ConflictFinder finder) {
    BundleEntry entry = entries.get(index);
    return finder
        .findConflict()
        .exceptionally(
            failure -> {
              if (!BulkClient.isRefusal(failure, 403)) {
                throw ExceptionUtils.asRuntimeException(failure);
              }
              return record.condition().options().ifAbsent()
                      && !record.hasUuid()
                      && isReferenced(entry, record)
                  ? Optional.of(
                      "other entries refer to this new resource, and the credential may not read"
                          + " whether its id is free; import with the read right, the hospital's"
                          + " --id-prefix, or --new-ids")
                  : Optional.empty();
            })
        .thenAccept(conflict -> conflict.ifPresent(message -> addConflict(index, message)));
  }

  /** Marks the entry at {@code index}, which has a record, as conflicting. */
  private void addConflict(int index, String message) {
    BundleEntry entry = entries.get(index);
    conflictingNames.add(Objects.requireNonNull(entry.record()).id());
    if (!entry.fullUrl().isEmpty()) {
      conflictingNames.add(entry.fullUrl());
    }
    conflictByEntryIndex.put(index, new BadLineException(message));
  }

  /** Returns why the entry must not be written. More may be found until the checks complete. */
  Optional<BadLineException> findFailure(int index) {
    if (conflictByEntryIndex.isEmpty() || conflictByEntryIndex.containsKey(index)) {
      return Optional.ofNullable(conflictByEntryIndex.get(index));
    }
    if (isTransaction) {
      return Optional.of(transactionFailure);
    }
    RecordLine record = Objects.requireNonNull(entries.get(index).record());
    return !conflictingNames.isEmpty()
            && listReferences(record).stream().anyMatch(conflictingNames::contains)
        ? Optional.of(
            new BadLineException("the resource refers to a bad entry of its Bundle; correct that"))
        : Optional.empty();
  }

  private synchronized boolean isReferenced(BundleEntry entry, RecordLine record) {
    if (referencedNames == null) {
      referencedNames = new HashSet<>();
      for (BundleEntry other : entries) {
        if (other.record() != null) {
          referencedNames.addAll(listReferences(other.record()));
        }
      }
    }
    return referencedNames.contains(record.id()) || referencedNames.contains(entry.fullUrl());
  }

  private static List<String> listReferences(RecordLine record) {
    var references = new ArrayList<String>();
    try {
      for (JsonSlice value : JsonSlice.ofBytes(record.body()).findStrings(REFERENCE_KEYS)) {
        references.add(StringUtils.substringBefore(value.readText(), "/_history/"));
      }
    } catch (BadLineException e) {
      throw new IllegalStateException("a parsed resource is not valid JSON", e);
    }
    return references;
  }
}
