package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.network.PeriodicTasks;
import com.vadelma.vault.shard.api.RecordLocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's audit log. Thread-safe.
 *
 * <p>Events collect in memory, and one thread writes and syncs them as a block every 100 ms, so a
 * crash loses the events since the last block. While the disk fails or lags, the events stay in
 * memory and {@link #isAvailable} tells the gateway to refuse requests.
 */
public final class AuditLog implements AutoCloseable {
  public static final long ROTATION_BYTES = 128 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int FLUSH_INTERVAL_MILLIS = 100;

  /**
   * The backlog above which requests are refused. The rest of the buffer takes the events of
   * requests that were already admitted.
   */
  private static final int MAX_BACKLOG_BYTES = AuditChain.MAX_EVENT_BYTES / 2;

  /** Exceeds a gateway's routing deadline (6.5 s) plus a shard's operation timeout (1.5 s). */
  private static final int ANNOUNCED_EVENT_TIMEOUT_SECONDS = 15;

  private final Map<Object, CompletableFuture<Void>> announcedEvents = new ConcurrentHashMap<>();
  private final Path directory;
  private final Keyring keyring;
  private final String gatewayName;
  private final AuditWriter writer;
  private final ScheduledExecutorService flusher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit").daemon().factory());
  private final ByteBuffer backlog = ByteBuffer.allocate(AuditChain.MAX_EVENT_BYTES);
  private long lostCount;
  private boolean failing;
  private volatile boolean available = true;
  private volatile AuditChain.Head head;
  private final long startMillis = System.currentTimeMillis();
  private volatile @Nullable AuditStart start;

  /** Opens the log in {@code directory} and starts a new file after {@code rotationBytes}. */
  public AuditLog(Path directory, Keyring keyring, String gatewayName, long rotationBytes)
      throws IOException {
    this.directory = directory;
    this.keyring = keyring.retainIndexSecretOnly();
    this.gatewayName = gatewayName;
    writer = new AuditWriter(directory, new AuditChain(keyring, gatewayName), rotationBytes);
    head = writer.getHead();
    appendEvent(AuditEvent.createMarker(Action.START, 0));
    flushBacklog();
    PeriodicTasks.scheduleRepeating(
        flusher, FLUSH_INTERVAL_MILLIS, this::flushBacklog, EventLoopScheduler::haltProcess);
  }

  /** Returns whether the gateway may admit requests that need an event. */
  public boolean isAvailable() {
    return available;
  }

  /** Returns the number of blocks on disk and the last one's MAC, as {@code COUNT:HEX}. */
  public String describeHead() {
    return formatHead(head);
  }

  /** Returns this run's first block, or null until it is on disk. */
  @Nullable AuditStart getStart() {
    return start;
  }

  /** Describes the runs among {@code starts} that overlap {@code query} and are not in the log. */
  List<String> describeMissingRuns(
      Collection<AuditStart> starts, AuditQuery query, Consumer<String> warningConsumer)
      throws IOException {
    return AuditStart.describeMissingRuns(
        directory,
        new AuditChain(keyring, gatewayName),
        starts,
        new AuditFilter(query, new RecordLocator(keyring)),
        warningConsumer);
  }

  boolean isOlderThanAddition(Collection<AuditStart> starts) throws IOException {
    return AuditStart.isLogOlderThanAddition(
        directory, new AuditChain(keyring, gatewayName), starts);
  }

  static String formatHead(AuditChain.Head head) {
    return head.nextNumber() + ":" + HexFormat.of().formatHex(head.mac());
  }

  public synchronized void appendEvent(AuditEvent event) {
    if (backlog.remaining() < AuditEvent.MAX_BYTES) {
      lostCount++;
      return;
    }
    event.writeTo(backlog);
    if (backlog.position() > MAX_BACKLOG_BYTES) {
      available = false;
    }
  }

  /**
   * Makes later searches wait for an event. Call it before the request can take effect, and
   * complete the result once its event is appended.
   */
  public CompletableFuture<Void> announceEvent() {
    var appended = new CompletableFuture<Void>();
    var key = new Object();
    announcedEvents.put(key, appended);
    appended.thenRun(() -> announcedEvents.remove(key));
    return appended;
  }

  /** Returns whether the events that are announced now were appended within the timeout. */
  private boolean awaitAnnouncedEvents() {
    return CompletableFuture.allOf(announcedEvents.values().toArray(new CompletableFuture<?>[0]))
        .thenApply(_ -> true)
        .completeOnTimeout(false, ANNOUNCED_EVENT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /** Searches the log, including every event that was appended or announced before. Blocks. */
  AuditReader.Report searchEntries(
      AuditQuery query, Consumer<AuditEntry> consumer, Runnable cancellationCheck)
      throws IOException {
    boolean hasAnnouncedEvents = awaitAnnouncedEvents();
    CompletableFuture.runAsync(this::flushBacklog, flusher).join();
    AuditReader.Report report =
        AuditReader.searchLog(directory, keyring, gatewayName, query, consumer, cancellationCheck);
    if (!available) {
      report.errors().add("the newest events are not on disk; free the audit disk");
    }
    if (!hasAnnouncedEvents) {
      report.errors().add("a delete is unanswered, so it has no event yet; search again");
    }
    return report;
  }

  private void flushBacklog() {
    ByteBuffer events = viewBacklog();
    int length = events.remaining();
    if (length == 0) {
      return;
    }
    try {
      writer.appendDurably(events);
      head = writer.getHead();
      if (start == null) {
        start = new AuditStart(gatewayName, head.nextNumber() - 1, describeHead(), startMillis);
      }
      removeFromBacklog(length);
    } catch (IOException e) {
      recordFailure(e);
    }
  }

  /** Returns the events so far. Later ones are appended after them, so the writer needs no lock. */
  private synchronized ByteBuffer viewBacklog() {
    return backlog.duplicate().flip();
  }

  private synchronized void removeFromBacklog(int length) {
    backlog.flip().position(length).compact();
    if (failing) {
      LOG.info("The audit log is writable again");
    }
    failing = false;
    available = backlog.position() <= MAX_BACKLOG_BYTES;
    if (lostCount > 0 && backlog.remaining() >= AuditEvent.MAX_BYTES) {
      appendEvent(AuditEvent.createMarker(Action.LOST, lostCount));
      lostCount = 0;
    }
  }

  private synchronized void recordFailure(IOException failure) {
    if (!failing) {
      LOG.error("Refusing requests until the audit log is writable: {}", failure.toString());
    }
    failing = true;
    available = false;
  }

  @Override
  public void close() {
    flusher.close();
    appendEvent(AuditEvent.createMarker(Action.STOP, 0));
    flushBacklog();
  }
}
