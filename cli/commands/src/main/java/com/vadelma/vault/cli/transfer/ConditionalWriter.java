package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.cli.transfer.EntryCondition.Kind;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.FhirResourceState;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Executes a write according to its {@link EntryCondition}. Only the precondition decides whether a
 * record is created, and a record is replaced only in the version that was compared, so concurrent
 * clients cannot make it replace a different one. Thread-safe for different ids.
 */
final class ConditionalWriter {
  private static final int MAX_SHARED_RESOURCE_COUNT = 100_000;
  private static final String NEW_IDS_ADVICE =
      "; if it is another resource, import the Bundle with --new-ids";

  private final Function<RecordLine, CompletableFuture<?>> store;
  private final Function<String, CompletableFuture<Optional<StoredRecord>>> reader;

  /** The shared resources that this run has created or found, which then need no request. */
  private final Map<String, Set<String>> identifiersBySharedId = new ConcurrentHashMap<>();

  ConditionalWriter(
      Function<RecordLine, CompletableFuture<?>> store,
      Function<String, CompletableFuture<Optional<StoredRecord>>> reader) {
    this.store = store;
    this.reader = reader;
  }

  /** The result is false if an existing record satisfies {@code record}, and was kept. */
  CompletableFuture<Boolean> writeRecord(RecordLine record) {
    Kind kind = record.condition().kind();
    boolean isShared = isSharedCreate(record);
    if (!isShared) {
      identifiersBySharedId.remove(record.id());
    } else if (matchesIdentifiers(record, identifiersBySharedId.get(record.id()))) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> write =
        store
            .apply(record)
            .thenApply(
                _ -> {
                  rememberIdentifiers(record, record.body());
                  return true;
                });
    return kind == Kind.PLAIN
        ? write
        : write.exceptionallyCompose(
            failure ->
                BulkClient.isRefusal(failure, 412)
                    ? resolveConflict(record)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Boolean> resolveConflict(RecordLine record) {
    EntryCondition condition = record.condition();
    if (condition.kind() == Kind.DELETE_EXISTING) {
      return rejectLine(
          "the DELETE entry names no record, and no FHIR R4 type or id; correct its 'url'");
    }
    if (acceptsAnyRecord(condition)) {
      return CompletableFuture.completedFuture(false);
    }
    return reader
        .apply(record.id())
        .exceptionallyCompose(
            failure ->
                BulkClient.isRefusal(failure, 403)
                    ? rejectLine(
                        "a record has this id, and the credential may not read it to compare them;"
                            + " import with the read right")
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            stored ->
                stored.isPresent()
                    ? resolveConflict(record, stored.get())
                    : rejectLine("a record with this id was just deleted; import the line again"));
  }

  private CompletableFuture<Boolean> resolveConflict(RecordLine record, StoredRecord stored) {
    Optional<String> conflict = describeConflict(record, stored);
    if (conflict.isPresent()) {
      return rejectLine(conflict.get());
    }
    if (record.condition().kind() == Kind.UPDATE_FOUND) {
      var sameVersion = EntryCondition.ofOptions(WriteOptions.ifMatch(stored.etag()));
      return store.apply(record.withCondition(sameVersion)).thenApply(_ -> true);
    }
    rememberIdentifiers(record, stored.body());
    return CompletableFuture.completedFuture(false);
  }

  private static <T> CompletableFuture<T> rejectLine(String message) {
    return CompletableFuture.failedFuture(new BadLineException(message));
  }

  /** Reads the record, and returns why {@code record} could not be written now, if so. */
  CompletableFuture<Optional<String>> findConflict(RecordLine record) {
    if (acceptsAnyRecord(record.condition())
        || (isSharedCreate(record)
            && matchesIdentifiers(record, identifiersBySharedId.get(record.id())))) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    boolean needsRecord = record.condition().options().ifMatch() != null && !record.isDeletion();
    return reader
        .apply(record.id())
        .thenApply(
            stored ->
                stored.isEmpty() && needsRecord
                    ? Optional.of("the entry has 'ifMatch', and no record has its id")
                    : stored.flatMap(found -> describeConflict(record, found)));
  }

  private static boolean acceptsAnyRecord(EntryCondition condition) {
    return condition.kind() == Kind.CREATE_UNLESS_FOUND && condition.search().isEmpty();
  }

  private static Optional<String> describeConflict(RecordLine record, StoredRecord stored) {
    EntryCondition condition = record.condition();
    if (!condition.search().isEmpty()) {
      return Identifiers.listQueries(stored.body()).contains(condition.search())
          ? Optional.empty()
          : Optional.of(
              "the record with this resource's id lacks the identifier that the entry searches for"
                  + NEW_IDS_ADVICE);
    }
    if (condition.kind() == Kind.DELETE_EXISTING
        || stored.etag().equals(condition.options().ifMatch())
        || hasSameContent(record.body(), stored.body())
        || (isSharedCreate(record)
            && matchesIdentifiers(record, Identifiers.listSystemQueries(stored.body())))) {
      return Optional.empty();
    }
    return Optional.of(
        switch (condition.kind()) {
          case CREATE ->
              "a record with other content has this resource's id, and only PUT Type/id replaces"
                  + " one"
                  + NEW_IDS_ADVICE;
          case SUBSET ->
              record.getMeta().state() == FhirResourceState.DELETED
                  ? "the deletion marker may be a record of an export, so it replaces no record;"
                      + " delete that record first, or apply the marker from an uncompressed file"
                      + " without '--bundles keep'"
                  : "the resource is tagged SUBSETTED, so it replaces no record; fetch it without"
                      + " _summary or _elements";
          default -> "the entry's 'ifMatch' or 'ifNoneMatch' is false; read the record again";
        });
  }

  /** Ignores the white space between tokens. */
  private static boolean hasSameContent(byte[] first, byte[] second) {
    try {
      return Arrays.equals(first, second)
          || Arrays.equals(
              JsonSlice.ofBytes(first).computeDigest(), JsonSlice.ofBytes(second).computeDigest());
    } catch (BadLineException _) {
      return false;
    }
  }

  /**
   * Synthea repeats an organization or practitioner in many Bundles, with varying extensions. The
   * same UUID and identifier show that it is one resource.
   */
  private static boolean isSharedCreate(RecordLine record) {
    Kind kind = record.condition().kind();
    return (kind == Kind.CREATE || kind == Kind.CREATE_UNLESS_FOUND)
        && record.hasSharedType()
        && record.hasUuid();
  }

  private static boolean matchesIdentifiers(RecordLine record, @Nullable Set<String> queries) {
    String search = record.condition().search();
    return queries != null
        && (search.isEmpty()
            ? !Collections.disjoint(Identifiers.listSystemQueries(record.body()), queries)
            : queries.contains(search));
  }

  private void rememberIdentifiers(RecordLine record, byte[] storedBody) {
    if (isSharedCreate(record) && identifiersBySharedId.size() < MAX_SHARED_RESOURCE_COUNT) {
      identifiersBySharedId.put(record.id(), Identifiers.listSystemQueries(storedBody));
    }
  }
}
