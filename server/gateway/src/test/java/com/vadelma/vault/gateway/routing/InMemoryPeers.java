package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Calls the handlers of gateways directly. A gateway without an entry is unreachable. */
public record InMemoryPeers(Map<String, CallHandlers> handlersByGateway) implements PeerCaller {
  @Override
  public <Q, R> CompletableFuture<R> callGateway(
      String gateway, PeerMethod<Q, R> method, Q request) {
    CallHandlers handlers = handlersByGateway.get(gateway);
    return handlers == null
        ? CompletableFuture.failedFuture(new IOException(gateway + " is unreachable"))
        : handlers
            .dispatchCall(method.name(), Json.toBytes(request))
            .thenApply(response -> Json.fromBytes(response, method.responseType()));
  }
}
