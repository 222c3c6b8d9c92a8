package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** The gateways of one version of the membership, called together. */
record GatewayQuorum(PeerCaller caller, Membership membership) {
  /** Calls every gateway, waits for all that are reachable, and returns the voters' responses. */
  <Q, R> List<R> callAll(PeerMethod<Q, R> method, Q request) {
    return callAll(method, request, Duration.ZERO);
  }

  /**
   * Also repeats a call that times out, for {@code retryTimeout}. A call to a gateway that stops
   * answering heartbeats fails in another way, and is not repeated.
   */
  <Q, R> List<R> callAll(PeerMethod<Q, R> method, Q request, Duration retryTimeout) {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    List<CompletableFuture<Optional<R>>> calls =
        membership.gateways().stream()
            .map(
                member ->
                    callUntil(member.name(), method, request, deadlineNanos)
                        .handle(
                            (response, _) ->
                                Optional.ofNullable(response)
                                    .filter(_ -> membership.isVoter(member.name()))))
            .toList();
    return calls.stream().flatMap(call -> call.join().stream()).toList();
  }

  private <Q, R> CompletableFuture<R> callUntil(
      String gateway, PeerMethod<Q, R> method, Q request, long deadlineNanos) {
    return caller
        .callGateway(gateway, method, request)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof TimeoutException
                        && System.nanoTime() - deadlineNanos < 0
                    ? callUntil(gateway, method, request, deadlineNanos)
                    : CompletableFuture.failedFuture(failure));
  }

  boolean isMajority(long count) {
    return 2 * count > countVoters();
  }

  int countVoters() {
    return membership.listVoterNames().size();
  }
}
