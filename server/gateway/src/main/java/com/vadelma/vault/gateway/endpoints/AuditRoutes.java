package com.vadelma.vault.gateway.endpoints;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.gateway.audit.AuditEntry;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.audit.AuditLog;
import com.vadelma.vault.gateway.audit.AuditQuery;
import com.vadelma.vault.gateway.audit.AuditReader;
import com.vadelma.vault.gateway.audit.AuditSearches;
import com.vadelma.vault.gateway.audit.AuditStart;
import com.vadelma.vault.gateway.audit.AuditStartExchange;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Searches the audit logs of all gateways, and streams the matches as NDJSON. */
public final class AuditRoutes implements AutoCloseable {
  private static final PeerMethod<AuditStart, AuditStartExchange.Response> RECORD_START =
      new PeerMethod<>("audit.record-start", AuditStart.class, AuditStartExchange.Response.class);
  private static final PeerMethod<Boolean, AuditStartExchange.Response> LIST_STARTS =
      new PeerMethod<>("audit.list-starts", Boolean.class, AuditStartExchange.Response.class);
  private static final PeerMethod<AuditQuery, String> START =
      new PeerMethod<>("audit.start", AuditQuery.class, String.class);
  private static final PeerMethod<String, AuditSearches.Page> TAKE_PAGE =
      new PeerMethod<>("audit.page", String.class, AuditSearches.Page.class);
  private static final PeerMethod<String, Boolean> CANCEL =
      new PeerMethod<>("audit.cancel", String.class, Boolean.class);

  /**
   * The last line of a response.
   *
   * @param errors the logs that are damaged or were not searched
   * @param warnings gaps that a gateway's operation or archiving explains
   */
  public record Summary(boolean end, List<String> errors, List<String> warnings) {}

  private final Supplier<Membership> membership;
  private final Supplier<RevocationList> revocations;
  private final PeerCaller peers;
  private final AuditStartExchange startExchange;

  public AuditRoutes(
      AuditLog log,
      Path dataDirectory,
      Supplier<Membership> membership,
      Supplier<RevocationList> revocations,
      PeerCaller peers,
      CallHandlers handlers) {
    this.membership = membership;
    this.revocations = revocations;
    this.peers = peers;
    startExchange =
        new AuditStartExchange(
            log,
            dataDirectory,
            () -> membership.get().listGatewayNames(),
            (gateway, start) -> peers.callGateway(gateway, RECORD_START, start),
            gateway -> peers.callGateway(gateway, LIST_STARTS, true));
    handlers.addHandler(LIST_STARTS, _ -> startExchange.listAllStarts());
    handlers.addHandler(RECORD_START, startExchange::recordStart);
    startExchange.startAnnouncements();
    var searches = new AuditSearches(log, startExchange);
    handlers.addHandler(START, searches::startSearch);
    handlers.addHandler(TAKE_PAGE, searches::takePage);
    handlers.addHandler(CANCEL, searches::cancelSearch);
  }

  @Override
  public void close() {
    startExchange.close();
  }

  /** Returns whether another gateway has recorded this run's start, or none can. */
  public boolean isStartAnnounced() {
    return startExchange.isStartAnnounced(() -> membership.get().listVoterNames());
  }

  /**
   * Records that {@code gateway} was no member at {@code timeMillis}. Ignores a name with a
   * revocation, which may belong to a removed member that had another log.
   */
  public void recordAddition(String gateway, long timeMillis) {
    if (revocations.get().getRevocations().stream()
        .noneMatch(revocation -> revocation.nodeName().equals(gateway))) {
      startExchange.recordAddition(gateway, timeMillis);
    }
  }

  public Route getRoute() {
    return Route.ofAdmin("POST", "audit/search", AuditEvent.Action.SEARCH_AUDIT, this::searchLogs);
  }

  private Reply searchLogs(Route.Request request) {
    AuditQuery query = request.parseBody(AuditQuery.class);
    try {
      query.checkTimeRange();
    } catch (IllegalArgumentException e) {
      throw new ProblemException(Problem.INVALID_ARGUMENT, e.getMessage() + ". Correct it.");
    }
    return Reply.ofStream("application/x-ndjson", output -> writeMatches(query, output));
  }

  private void writeMatches(AuditQuery query, OutputStream output) throws IOException {
    var summary =
        new Summary(true, new ArrayList<>(), new ArrayList<>(describeRemovedMembers(query)));
    var searchIds = new TreeMap<String, CompletableFuture<String>>();
    for (Membership.GatewayMember gateway : membership.get().gateways()) {
      searchIds.put(gateway.name(), peers.callGateway(gateway.name(), START, query));
    }
    try {
      while (!searchIds.isEmpty()) {
        List<AuditEntry> entries = takePages(searchIds, summary);
        for (AuditEntry entry : entries) {
          writeLine(entry, output);
        }
        if (entries.isEmpty() && !searchIds.isEmpty()) {
          // Keeps the client's read timeout from expiring during a long scan.
          output.write(' ');
        }
        output.flush();
      }
    } finally {
      searchIds.forEach(
          (gateway, searchId) ->
              searchId.thenCompose(id -> peers.callGateway(gateway, CANCEL, id)));
    }
    writeLine(summary, output);
  }

  /**
   * Each removed member has a revocation, whose time is in whole seconds and which names no role.
   */
  private List<String> describeRemovedMembers(AuditQuery query) {
    Set<String> members = membership.get().listAddresses().keySet();
    Instant earliest = Instant.ofEpochMilli(query.parseFromMillis()).minusSeconds(1);
    return revocations.get().getRevocations().stream()
        .filter(
            revocation ->
                !members.contains(revocation.nodeName())
                    && revocation.revocationTime().isAfter(earliest))
        .map(
            revocation ->
                "%s: it was removed at %s; if it was a gateway, its log was not searched, so read that with 'vadelma audit list'"
                    .formatted(revocation.nodeName(), revocation.revocationTime()))
        .sorted()
        .toList();
  }

  /** Takes one page of each search, and moves those that have ended to {@code summary}. */
  private List<AuditEntry> takePages(
      Map<String, CompletableFuture<String>> searchIds, Summary summary) {
    var pages = new TreeMap<String, CompletableFuture<AuditSearches.Page>>();
    searchIds.forEach(
        (gateway, searchId) ->
            pages.put(
                gateway,
                searchId
                    .thenCompose(id -> peers.callGateway(gateway, TAKE_PAGE, id))
                    .exceptionally(_ -> createFailurePage())));
    var entries = new ArrayList<AuditEntry>();
    pages.forEach(
        (gateway, pendingPage) -> {
          AuditSearches.Page page = pendingPage.join();
          entries.addAll(page.entries());
          AuditReader.Report report = page.report();
          if (report != null) {
            searchIds.remove(gateway);
            report.errors().forEach(text -> summary.errors().add(gateway + ": " + text));
            report.warnings().forEach(text -> summary.warnings().add(gateway + ": " + text));
          }
        });
    return entries;
  }

  private static AuditSearches.Page createFailurePage() {
    String error =
        "its log was not searched to the end: it is unreachable, busy with other searches, or older"
            + " than release 0.3.0; retry, or run 'vadelma audit list --bundle' on its machine";
    return new AuditSearches.Page(
        List.of(), new AuditReader.Report(0, "", List.of(error), List.of()));
  }

  private static void writeLine(Object value, OutputStream output) throws IOException {
    output.write(Json.toBytes(value));
    output.write('\n');
  }
}
