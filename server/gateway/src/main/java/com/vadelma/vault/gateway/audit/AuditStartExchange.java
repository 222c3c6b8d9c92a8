package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.network.PeriodicTasks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Tells every gateway, including this one, of this run's {@link AuditStart}, and records theirs. A
 * search collects the starts that they hold, which exposes a rollback of the log. Thread-safe.
 */
public final class AuditStartExchange implements AutoCloseable {
  private static final int RETRY_INTERVAL_MILLIS = 200;

  /** All starts of the calling gateway that the called one holds. */
  public record Response(List<AuditStart> starts) {}

  /** The starts of this gateway that any gateway holds, and the gateways that did not answer. */
  record KnownStarts(Set<AuditStart> starts, List<String> silentGateways) {}

  private final AuditLog log;
  private final AuditStartFile file;
  private final Supplier<? extends Collection<String>> gateways;
  private final BiFunction<String, AuditStart, CompletableFuture<Response>> sender;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit-start").daemon().factory());

  /** Confined to {@link #executor}. */
  private final Map<String, CompletableFuture<Response>> lastCalls = new HashMap<>();

  /** {@code sender} runs {@link #recordStart} at the named gateway. */
  public AuditStartExchange(
      AuditLog log,
      Path dataDirectory,
      Supplier<? extends Collection<String>> gateways,
      BiFunction<String, AuditStart, CompletableFuture<Response>> sender) {
    this.log = log;
    this.gateways = gateways;
    this.sender = sender;
    file = new AuditStartFile(dataDirectory);
  }

  /** Sends this run's start to each present and future member until it has answered once. */
  public void startAnnouncements() {
    PeriodicTasks.scheduleRepeating(
        executor, RETRY_INTERVAL_MILLIS, this::announceStart, EventLoopScheduler::haltProcess);
  }

  public Response recordStart(AuditStart start) {
    return new Response(file.addStart(start));
  }

  private void announceStart() {
    AuditStart start = log.getStart();
    if (start == null) {
      return;
    }
    for (String gateway : gateways.get()) {
      CompletableFuture<Response> call = lastCalls.get(gateway);
      if (call == null || call.isCompletedExceptionally()) {
        lastCalls.put(gateway, sender.apply(gateway, start));
      }
    }
  }

  /** Blocks. Returns no starts while the log is unwritable, which a search reports anyway. */
  KnownStarts collectStarts() {
    var calls = new TreeMap<String, CompletableFuture<Response>>();
    AuditStart start = log.getStart();
    if (start != null) {
      gateways.get().forEach(gateway -> calls.put(gateway, sender.apply(gateway, start)));
    }
    var known = new KnownStarts(new HashSet<>(), new ArrayList<>());
    calls.forEach(
        (gateway, call) -> {
          try {
            known.starts().addAll(call.join().starts());
          } catch (CompletionException _) {
            known.silentGateways().add(gateway);
          }
        });
    return known;
  }

  @Override
  public void close() {
    executor.close();
    file.closeFile();
  }
}
