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
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tells every gateway, including this one, of this run's {@link AuditStart}, and records theirs. A
 * search collects the starts that they hold, which exposes a rollback of the log. Each run also
 * copies the starts that the others hold, which refills a new disk. Thread-safe.
 */
public final class AuditStartExchange implements AutoCloseable {
  private static final int RETRY_INTERVAL_MILLIS = 200;

  /** Shorter, because a started gateway serves only after its announcement. */
  private static final int ANNOUNCEMENT_INTERVAL_MILLIS = 50;

  /** Starts that the called gateway holds. */
  public record Response(List<AuditStart> starts) {}

  /** The starts of this gateway that any gateway holds, and the gateways that did not answer. */
  record KnownStarts(Set<AuditStart> starts, List<String> silentGateways) {}

  private final AuditLog log;
  private final AuditStartFile file;
  private final Supplier<? extends Collection<String>> gateways;
  private final BiFunction<String, AuditStart, CompletableFuture<Response>> sender;
  private final Function<String, CompletableFuture<Response>> fetcher;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit-start").daemon().factory());

  /** Confined to {@link #executor}. */
  private final Map<String, CompletableFuture<Response>> lastCalls = new HashMap<>();

  /** Confined to {@link #executor}. */
  private final Map<String, CompletableFuture<Void>> lastFetches = new HashMap<>();

  private volatile boolean hasPeerAnswered;

  /**
   * At the named gateway, {@code sender} runs {@link #recordStart} and {@code fetcher} runs {@link
   * #listAllStarts}.
   */
  public AuditStartExchange(
      AuditLog log,
      Path dataDirectory,
      Supplier<? extends Collection<String>> gateways,
      BiFunction<String, AuditStart, CompletableFuture<Response>> sender,
      Function<String, CompletableFuture<Response>> fetcher) {
    this.log = log;
    this.gateways = gateways;
    this.sender = sender;
    this.fetcher = fetcher;
    file = new AuditStartFile(dataDirectory);
  }

  /**
   * Sends this run's start to each present and future member, and copies the starts that it holds.
   * Repeats each call until it has succeeded once.
   */
  public void startAnnouncements() {
    PeriodicTasks.scheduleRepeating(
        executor,
        ANNOUNCEMENT_INTERVAL_MILLIS,
        this::announceStart,
        EventLoopScheduler::haltProcess);
    PeriodicTasks.scheduleRepeating(
        executor, RETRY_INTERVAL_MILLIS, this::copyStarts, EventLoopScheduler::haltProcess);
  }

  /**
   * Returns false until another gateway has this run's start, without which a rollback could hide
   * the run. Returns true if {@code voters} has no other gateway, or if the log is unwritable and
   * so admits no request.
   */
  public boolean isStartAnnounced(Supplier<List<String>> voters) {
    AuditStart start = log.getStart();
    return hasPeerAnswered
        || start == null
        || voters.get().stream().allMatch(start.gateway()::equals);
  }

  /** Makes searches warn of a recovery at this time. The gateway must be stopped. */
  public static void recordRecovery(Path dataDirectory) {
    new AuditStartFile(dataDirectory)
        .addStart(new AuditStart(AuditStart.RECOVERY_NAME, 0, "", System.currentTimeMillis()));
  }

  /**
   * Records that {@code gateway} was no member before {@code timeMillis}, and sends that once to
   * each member. If all copies are lost, searches warn of the creation of its log.
   */
  public void recordAddition(String gateway, long timeMillis) {
    AuditStart addition = AuditStart.ofAddition(gateway, timeMillis);
    file.addStart(addition);
    for (String member : gateways.get()) {
      var _ = sender.apply(member, addition);
    }
  }

  /** Returns all recorded starts of the gateway of {@code start}. */
  public Response recordStart(AuditStart start) {
    return new Response(file.addStart(start));
  }

  public Response listAllStarts() {
    return new Response(file.listAllStarts());
  }

  private void copyStarts() {
    for (String gateway : gateways.get()) {
      CompletableFuture<Void> fetch = lastFetches.get(gateway);
      if (fetch == null || fetch.isCompletedExceptionally()) {
        lastFetches.put(
            gateway,
            fetcher.apply(gateway).thenAccept(response -> file.addStarts(response.starts())));
      }
    }
  }

  private void announceStart() {
    AuditStart start = log.getStart();
    if (start == null) {
      return;
    }
    for (String gateway : gateways.get()) {
      CompletableFuture<Response> call = lastCalls.get(gateway);
      if (call == null || call.isCompletedExceptionally()) {
        lastCalls.put(
            gateway,
            sender
                .apply(gateway, start)
                .whenComplete(
                    (_, failure) -> {
                      if (failure == null && !gateway.equals(start.gateway())) {
                        hasPeerAnswered = true;
                      }
                    }));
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
