package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.gateway.audit.Actor;
import com.vadelma.vault.gateway.audit.AuditEntry;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Requester;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Fetches records ahead of the client and writes them as NDJSON. Runs on a virtual thread. */
final class ExportWriter {
  private static final int MAX_PREFETCHED_RECORDS = 64;
  private static final int MAX_ATTEMPTS = 10;
  private static final int MAX_UNREADABLE_ATTEMPTS = 3;
  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  /** A {@link Outcome.Found} outcome holds a memory reservation until it is released. */
  private record ReservedOutcome(Outcome value, int chargedBytes) {}

  private record Prefetch(RecordTag tag, CompletableFuture<ReservedOutcome> outcome) {}

  private final Router router;
  private final ApiEnvironment environment;
  private final ConnectionQuota quota;
  private final Caller caller;
  private final Requester requester;
  private final Actor actor;
  private final JsonGenerator json;
  private final Queue<Prefetch> prefetches = new ArrayDeque<>();
  private final Queue<RecordTag> refusedTags = new ArrayDeque<>();
  private final List<String> unreadableIdHashes = new ArrayList<>();
  private long recordCount;
  private long flushNanos = System.nanoTime();

  ExportWriter(
      Router router,
      ApiEnvironment environment,
      ConnectionQuota quota,
      Route.Request request,
      OutputStream output)
      throws IOException {
    this.router = router;
    this.environment = environment;
    this.quota = quota;
    caller = request.requireCaller();
    requester = environment.selectRequester(caller, true);
    actor = request.actor();
    json = Json.MAPPER.createGenerator(output).setRootValueSeparator(null);
  }

  void writeRecords(List<RecordTag> tags) throws IOException, InterruptedException {
    try {
      for (RecordTag tag : tags) {
        caller.awaitRateLimit();
        prefetches.add(startFetch(tag));
        if (prefetches.size() == MAX_PREFETCHED_RECORDS) {
          drainPrefetches(MAX_PREFETCHED_RECORDS / 2);
        }
        flushIfDue();
      }
      drainPrefetches(0);
    } finally {
      prefetches.forEach(prefetch -> prefetch.outcome().thenAccept(this::releaseOutcome));
    }
    json.writeStartObject();
    json.writeBooleanField("end", unreadableIdHashes.isEmpty());
    if (unreadableIdHashes.isEmpty()) {
      json.writeNumberField("count", recordCount);
    } else {
      // Lacks "count", so a reader that knows only complete streams takes this one as failed.
      json.writeNumberField("readable_count", recordCount);
      json.writePOJOField("unreadable_id_hashes", unreadableIdHashes);
    }
    finishLine();
    json.flush();
  }

  /** Keeps the client's read timeout from expiring under a rate limit or a narrow id prefix. */
  private void flushIfDue() throws IOException {
    if (System.nanoTime() - flushNanos > FLUSH_INTERVAL_NANOS) {
      json.writeRaw(' ');
      json.flush();
      flushNanos = System.nanoTime();
    }
  }

  /** Retries refused records one at a time, after the others have released their memory. */
  private void drainPrefetches(int remainingCount) throws IOException, InterruptedException {
    while (prefetches.size() > (refusedTags.isEmpty() ? remainingCount : 0)) {
      Prefetch prefetch = prefetches.remove();
      if (finishFetch(prefetch) instanceof Outcome.Refused) {
        refusedTags.add(prefetch.tag());
      }
    }
    for (int attempt = 1; !refusedTags.isEmpty(); attempt++) {
      if (attempt > 1) {
        Thread.sleep(RETRY_DELAY);
      }
      for (int count = refusedTags.size(); count > 0; count--) {
        retryFetch(refusedTags.remove(), attempt);
        flushIfDue();
      }
    }
  }

  private void retryFetch(RecordTag tag, int attempt) throws IOException {
    if (finishFetch(startFetch(tag)) instanceof Outcome.Refused(var cause)) {
      if (cause == Outcome.RefusalCause.PAGE_UNREADABLE && attempt >= MAX_UNREADABLE_ATTEMPTS) {
        unreadableIdHashes.add(AuditEntry.formatIdHash(tag));
      } else if (attempt == MAX_ATTEMPTS) {
        throw new IOException("the shard refused a record " + MAX_ATTEMPTS + " times");
      } else {
        refusedTags.add(tag);
      }
    }
  }

  private Prefetch startFetch(RecordTag tag) {
    var result = new CompletableFuture<ReservedOutcome>();
    var fetch = new Operation.Fetch(tag, Precondition.NONE, false).withRequester(requester);
    router
        .getLoop()
        .execute(
            () ->
                router.routeOperation(fetch, outcome -> result.complete(reserveOutcome(outcome))));
    return new Prefetch(tag, result);
  }

  private ReservedOutcome reserveOutcome(Outcome outcome) {
    int chargedBytes =
        outcome instanceof Outcome.Found found
            ? quota.tryReserve(requester, found.body().length)
            : 0;
    return chargedBytes == ConnectionQuota.REFUSED
        ? new ReservedOutcome(new Outcome.Refused(Outcome.RefusalCause.OVERLOADED), 0)
        : new ReservedOutcome(outcome, chargedBytes);
  }

  private void releaseOutcome(ReservedOutcome outcome) {
    if (outcome.value() instanceof Outcome.Found) {
      quota.releaseBytes(requester, outcome.chargedBytes());
    }
  }

  /** Writes the record, if the caller may read it, and returns the outcome of its fetch. */
  private Outcome finishFetch(Prefetch prefetch) throws IOException {
    ReservedOutcome outcome = prefetch.outcome().join();
    try {
      if (outcome.value() instanceof Outcome.Found found
          && caller.mayUseId(RecordAccess.READ, found.id())) {
        writeRecord(found);
      }
      return outcome.value();
    } finally {
      releaseOutcome(outcome);
    }
  }

  private void writeRecord(Outcome.Found found) throws IOException {
    if (!environment.auditLog().isAvailable() || !environment.authenticator().isValid(caller)) {
      throw new IOException("the audit log is not writable, or the credential was revoked");
    }
    String id = new String(found.id(), StandardCharsets.UTF_8);
    environment
        .auditLog()
        .appendEvent(
            AuditEvent.createEvent(AuditEvent.Action.EXPORT, actor, id, found.version(), 200));
    json.writeStartObject();
    json.writeStringField("id", id);
    json.writeStringField("etag", EntityTags.formatTag(found.version()));
    if (!found.mediaType().equals(MediaType.NONE)) {
      json.writeStringField("media_type", found.mediaType().getText());
    }
    IndexKeys clientKeys = found.indexKeys().withoutDerivedKeys();
    if (!clientKeys.isEmpty()) {
      json.writePOJOField("index_keys", clientKeys.getKeys());
    }
    json.writeBinaryField("body_base64", found.body());
    finishLine();
    recordCount++;
  }

  private void finishLine() throws IOException {
    json.writeEndObject();
    json.writeRaw('\n');
  }
}
