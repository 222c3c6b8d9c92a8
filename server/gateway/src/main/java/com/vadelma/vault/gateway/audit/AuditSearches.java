package com.vadelma.vault.gateway.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The searches that run on this gateway's log. Each has a thread, which reads ahead by one page and
 * ends when no one has asked for a page for {@link #IDLE_TIMEOUT_SECONDS}. Thread-safe.
 */
public final class AuditSearches {
  private static final int MAX_RUNNING_SEARCHES = 4;
  private static final int MAX_PAGE_ENTRIES = 2000;
  private static final int PAGE_WAIT_SECONDS = 2;
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  /** The next matches of a search, possibly none. Only the last page has a {@code report}. */
  public record Page(List<AuditEntry> entries, AuditReader.@Nullable Report report) {}

  private final AuditLog log;
  private final AuditStartExchange startExchange;
  private final Map<String, Search> searches = new ConcurrentHashMap<>();

  public AuditSearches(AuditLog log, AuditStartExchange startExchange) {
    this.startExchange = startExchange;
    this.log = log;
  }

  /** Returns the id of a new search. */
  public synchronized String startSearch(AuditQuery query) throws IOException {
    if (searches.size() >= MAX_RUNNING_SEARCHES) {
      throw new IOException(MAX_RUNNING_SEARCHES + " audit searches are running");
    }
    var search = new Search();
    searches.put(search.id, search);
    search.scheduleIdleCheck();
    // A virtual thread would occupy its carrier for the whole scan.
    Thread.ofPlatform().name("audit-search").daemon().start(() -> search.scanLog(query));
    return search.id;
  }

  public Page takePage(String searchId) throws IOException, InterruptedException {
    Search search = searches.get(searchId);
    if (search == null) {
      throw new IOException("the audit search has expired");
    }
    search.isPolled = true;
    Page page = search.pages.poll(PAGE_WAIT_SECONDS, TimeUnit.SECONDS);
    if (page != null && page.report() != null) {
      searches.remove(searchId);
    }
    return page == null ? new Page(List.of(), null) : page;
  }

  /** Returns whether the search was running. */
  public boolean cancelSearch(String searchId) {
    Search search = searches.remove(searchId);
    if (search != null) {
      search.isCancelled = true;
      search.pages.clear();
    }
    return search != null;
  }

  private final class Search {
    final String id = UUID.randomUUID().toString();
    final BlockingQueue<Page> pages = new ArrayBlockingQueue<>(1);
    volatile boolean isPolled;
    volatile boolean isCancelled;
    private final List<AuditEntry> entries = new ArrayList<>();

    void scheduleIdleCheck() {
      isPolled = false;
      CompletableFuture.delayedExecutor(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .execute(
              () -> {
                if (isPolled) {
                  scheduleIdleCheck();
                } else {
                  cancelSearch(id);
                }
              });
    }

    void scanLog(AuditQuery query) {
      AuditReader.Report report;
      try {
        report = log.searchEntries(query, this::addEntry, this::checkNotCancelled);
        reportMissingRuns(query, report);
      } catch (IOException | RuntimeException e) {
        report = new AuditReader.Report(0, "", List.of("the search failed: " + e), List.of());
      }
      publishPage(report);
    }

    private void reportMissingRuns(AuditQuery query, AuditReader.Report report) throws IOException {
      AuditStartExchange.KnownStarts known = startExchange.collectStarts();
      report
          .errors()
          .addAll(log.describeMissingRuns(known.starts(), query, report.warnings()::add));
      if (log.isOlderThanAddition(known.starts())) {
        report.warnings().removeIf(text -> text.startsWith(AuditReader.CREATION_WARNING_PREFIX));
      }
      if (!known.silentGateways().isEmpty()) {
        report
            .warnings()
            .add(
                "%s did not check this log for a rollback, because they were unreachable"
                    .formatted(known.silentGateways()));
      }
    }

    private void checkNotCancelled() {
      if (isCancelled) {
        throw new CancellationException();
      }
    }

    private void addEntry(AuditEntry entry) {
      entries.add(entry);
      if (entries.size() == MAX_PAGE_ENTRIES) {
        publishPage(null);
      }
    }

    /** Blocks until the previous page is taken, or {@link #cancelSearch} discards it. */
    private void publishPage(AuditReader.@Nullable Report report) {
      try {
        if (!isCancelled) {
          pages.put(new Page(List.copyOf(entries), report));
        }
        entries.clear();
      } catch (InterruptedException _) {
        cancelSearch(id);
      }
    }
  }
}
