package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.BodyAuthenticator;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins a gateway's {@link Request.PutHeader} with its {@link Request.PutBody}, in either order,
 * and appends the shares. A peer can thus store only what a gateway has announced. Thread-safe.
 */
final class PutAssembler {
  /** A header or body without its counterpart is dropped at the first check after this time. */
  static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  static final int MAX_BUFFERED_BYTES = 32 << 20;
  private static final int MAX_BUFFERED_BODIES = 8192;
  private static final long TIMEOUT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final LogWriter log;

  // By first label, oldest first.
  private final SequencedMap<Label, PendingHeader> headers = new LinkedHashMap<>();
  private final SequencedMap<Label, BufferedBody> bodies = new LinkedHashMap<>();
  private long bufferedBytes;
  private boolean isCheckScheduled;

  private record PendingHeader(
      Request.PutHeader header, Consumer<@Nullable String> callback, long arrivalNanos) {}

  private record BufferedBody(Request.PutBody body, long arrivalNanos) {}

  PutAssembler(Scheduler scheduler, LogWriter log) {
    this.scheduler = scheduler;
    this.log = log;
  }

  /** Calls {@code callback} with null once the shares are durable, or with the failure. */
  synchronized void addHeader(Request.PutHeader header, Consumer<@Nullable String> callback) {
    if (header.labels().isEmpty() || headers.containsKey(header.labels().getFirst())) {
      callback.accept("the put header has no labels, or repeats a pending header");
      return;
    }
    Label firstLabel = header.labels().getFirst();
    headers.put(firstLabel, new PendingHeader(header, callback, scheduler.nanoTime()));
    BufferedBody buffered = bodies.remove(firstLabel);
    if (buffered != null) {
      bufferedBytes -= buffered.body().shares().length;
      addBody(buffered.body());
    }
    scheduleTimeoutCheck();
  }

  /** Ignores a body that is not authentic or exceeds the buffer; the gateway then sends its own. */
  synchronized void addBody(Request.PutBody body) {
    PendingHeader pending = headers.get(body.firstLabel());
    if (pending == null) {
      bufferBody(body);
    } else if (BodyAuthenticator.isAuthentic(body.shares(), pending.header().authenticator())) {
      headers.remove(body.firstLabel());
      Request.PutHeader header = pending.header();
      var put = new Request.Put(header.owner(), header.extent(), header.labels(), body.shares());
      log.appendDurably(new Append(put, null, pending.callback()));
    }
  }

  private void bufferBody(Request.PutBody body) {
    if (bodies.size() < MAX_BUFFERED_BODIES
        && bufferedBytes + body.shares().length <= MAX_BUFFERED_BYTES
        && bodies.putIfAbsent(body.firstLabel(), new BufferedBody(body, scheduler.nanoTime()))
            == null) {
      bufferedBytes += body.shares().length;
      scheduleTimeoutCheck();
    }
  }

  private void scheduleTimeoutCheck() {
    if (!isCheckScheduled && !(headers.isEmpty() && bodies.isEmpty())) {
      isCheckScheduled = true;
      scheduler.schedule(TIMEOUT_CHECK_NANOS, this::removeExpiredEntries);
    }
  }

  private synchronized void removeExpiredEntries() {
    long cutoffNanos = scheduler.nanoTime() - TIMEOUT_NANOS;
    while (!bodies.isEmpty() && bodies.firstEntry().getValue().arrivalNanos() - cutoffNanos <= 0) {
      bufferedBytes -= bodies.pollFirstEntry().getValue().body().shares().length;
    }
    while (!headers.isEmpty()
        && headers.firstEntry().getValue().arrivalNanos() - cutoffNanos <= 0) {
      PendingHeader expired = headers.pollFirstEntry().getValue();
      expired.callback().accept("no authentic put body arrived before the timeout");
    }
    isCheckScheduled = false;
    scheduleTimeoutCheck();
  }
}
