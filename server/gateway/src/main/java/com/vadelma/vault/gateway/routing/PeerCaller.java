package com.vadelma.vault.gateway.routing;

import java.util.concurrent.CompletableFuture;

/** Calls a gateway, which may be this one. Thread-safe. */
public interface PeerCaller {
  /** The result fails if {@code gateway} is unreachable or does not answer within seconds. */
  <Q, R> CompletableFuture<R> callGateway(String gateway, PeerMethod<Q, R> method, Q request);
}
