package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Fetches records ahead of the client and writes them as NDJSON. Runs on a virtual thread. */
final class ExportWriter {
  private static final int MAX_PREFETCHED_RECORDS = 64;
  private static final int MAX_ATTEMPTS = 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  /** A {@link Outcome.Found} outcome holds a memory reservation until it is released. */
  private record Prefetch(RecordTag tag, CompletableFuture<Outcome> outcome) {}

  private final Router router;
  private final ApiEnvironment environment;
  private final Caller caller;
  private final JsonGenerator json;
  private final Queue<Prefetch> prefetches = new ArrayDeque<>();
  private final Queue<RecordTag> refusedTags = new ArrayDeque<>();
  private long recordCount;

  ExportWriter(Router router, ApiEnvironment environment, Caller caller, OutputStream output)
      throws IOException {
    this.router = router;
    this.environment = environment;
    this.caller = caller;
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
      }
      drainPrefetches(0);
    } finally {
      prefetches.forEach(prefetch -> prefetch.outcome().thenAccept(this::releaseOutcome));
    }
    json.writeStartObject();
    json.writeBooleanField("end", true);
    json.writeNumberField("count", recordCount);
    finishLine();
    json.flush();
  }

  /** Retries refused records one at a time, after the others have released their memory. */
  private void drainPrefetches(int remainingCount) throws IOException, InterruptedException {
    while (prefetches.size() > (refusedTags.isEmpty() ? remainingCount : 0)) {
      Prefetch prefetch = prefetches.remove();
      if (!tryWriteRecord(prefetch)) {
        refusedTags.add(prefetch.tag());
      }
    }
    while (!refusedTags.isEmpty()) {
      RecordTag tag = refusedTags.remove();
      for (int attempt = 1; !tryWriteRecord(startFetch(tag)); attempt++) {
        if (attempt == MAX_ATTEMPTS) {
          throw new IOException("the shard refused a record " + MAX_ATTEMPTS + " times");
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private Prefetch startFetch(RecordTag tag) {
    var result = new CompletableFuture<Outcome>();
    var fetch = new Operation.Fetch(tag, Precondition.NONE, false);
    router
        .getLoop()
        .execute(
            () ->
                router.routeOperation(fetch, outcome -> result.complete(reserveOutcome(outcome))));
    return new Prefetch(tag, result);
  }

  private Outcome reserveOutcome(Outcome outcome) {
    return outcome instanceof Outcome.Found found
            && !environment.budget().tryReserve(found.body().length)
        ? new Outcome.Refused(Outcome.RefusalCause.OVERLOADED)
        : outcome;
  }

  private void releaseOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Found found) {
      environment.budget().releaseBytes(found.body().length);
    }
  }

  private boolean tryWriteRecord(Prefetch prefetch) throws IOException {
    Outcome outcome = prefetch.outcome().join();
    try {
      if (outcome instanceof Outcome.Found found && caller.mayUseId(found.id())) {
        writeRecord(prefetch.tag(), found);
      }
      return !(outcome instanceof Outcome.Refused);
    } finally {
      releaseOutcome(outcome);
    }
  }

  private void writeRecord(RecordTag tag, Outcome.Found found) throws IOException {
    if (!environment.auditLog().isAvailable() || !environment.authenticator().isValid(caller)) {
      throw new IOException("the audit log is not writable, or the credential was revoked");
    }
    environment
        .auditLog()
        .appendEvent(
            new AuditEvent(
                System.currentTimeMillis(),
                AuditEvent.Action.EXPORT,
                caller.getName(),
                tag,
                found.version(),
                200));
    json.writeStartObject();
    json.writeStringField("id", new String(found.id(), StandardCharsets.UTF_8));
    if (!found.mediaType().equals(MediaType.NONE)) {
      json.writeStringField("media_type", found.mediaType().getText());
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
