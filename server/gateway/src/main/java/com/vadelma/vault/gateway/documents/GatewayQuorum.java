package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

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
    return callGateways(
        membership.listGatewayNames(), membership::isVoter, method, request, retryTimeout);
  }

  /** Returns the responses of the reachable learners. */
  <Q, R> List<R> callLearners(PeerMethod<Q, R> method, Q request, Duration retryTimeout) {
    return callGateways(membership.learnerGateways(), _ -> true, method, request, retryTimeout);
  }

  private <Q, R> List<R> callGateways(
      List<String> names,
      Predicate<String> isCounted,
      PeerMethod<Q, R> method,
      Q request,
      Duration retryTimeout) {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    List<CompletableFuture<Optional<R>>> calls =
        names.stream()
            .map(
                name ->
                    callUntil(name, method, request, deadlineNanos)
                        .handle(
                            (response, _) ->
                                Optional.ofNullable(response).filter(_ -> isCounted.test(name))))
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
