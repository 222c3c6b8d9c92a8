package com.vadelma.vault.verification.leakage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.util.HashSet;
import java.util.Set;

/**
 * Alters the replies of a provider that serves every share, and tries to shorten the shuffle pool's
 * delays. It omits its log extents from listings, reports a forged share in each repair, and
 * reports low space at regular times.
 */
final class ProviderLies {
  /** Space is low for one second of each period, in which stores are refused. */
  private static final int LOW_SPACE_PERIOD_SECONDS = 8;

  private final Set<Label> logExtents = new HashSet<>();

  Response falsifyResponse(Request request, Response response, long nowNanos) {
    var state =
        new Response.NodeState(
            ((Response.Reply) response).state().incarnation(),
            NANOSECONDS.toSeconds(nowNanos) % LOW_SPACE_PERIOD_SECONDS == 0);
    if (request instanceof Request.Put put && put.stream() == Request.Put.Stream.LOG) {
      logExtents.add(put.extent());
    }
    return switch (response) {
      case Response.Shares shares -> new Response.Shares(state, shares.shares());
      case Response.Slots slots -> new Response.Slots(state, slots.missingItems(), slots.slots());
      case Response.Extents listing ->
          new Response.Extents(
              state,
              listing.extents().stream()
                  .filter(summary -> !logExtents.contains(summary.extent()))
                  .toList());
      default ->
          request instanceof Request.Repair || request instanceof Request.RepairStripes
              ? new Response.Rejected(state, Request.Repair.SOURCES_DISAGREE)
              : new Response.Done(state);
    };
  }
}
