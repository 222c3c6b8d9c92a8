package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerMethod;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The gateways of one version of the membership, called together. */
record GatewayQuorum(PeerCaller caller, Membership membership) {
  /** Calls every gateway, waits for all that are reachable, and returns their responses. */
  <Q, R> List<R> callAll(PeerMethod<Q, R> method, Q request) {
    List<CompletableFuture<Optional<R>>> calls =
        membership.gateways().stream()
            .map(member -> caller.callGateway(member.name(), method, request))
            .map(call -> call.handle((response, _) -> Optional.ofNullable(response)))
            .toList();
    return calls.stream().flatMap(call -> call.join().stream()).toList();
  }

  boolean isMajority(long count) {
    return 2 * count > membership.gateways().size();
  }
}
