package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The implementations of the {@link PeerMethod}s that this gateway serves. Thread-safe. */
public final class CallHandlers {
  private static final Logger LOG = LoggerFactory.getLogger(CallHandlers.class);

  /** Runs on a virtual thread and may block. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handleCall(Q request) throws IOException, InterruptedException, ExecutionException;
  }

  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers =
      new ConcurrentHashMap<>();

  public <Q, R> void addHandler(PeerMethod<Q, R> method, Handler<Q, R> handler) {
    Handler<byte[], byte[]> jsonHandler =
        request -> Json.toBytes(handler.handleCall(Json.fromBytes(request, method.requestType())));
    addBinaryHandler(method.name(), request -> startHandler(method.name(), jsonHandler, request));
  }

  /** {@code handler} runs on an event loop or a shard thread, so it must not block. */
  void addBinaryHandler(String method, Function<byte[], CompletableFuture<byte[]>> handler) {
    handlers.put(method, handler);
  }

  CompletableFuture<byte[]> dispatchCall(String method, byte[] request) {
    var handler = handlers.get(method);
    if (handler == null) {
      return CompletableFuture.failedFuture(new IOException("unknown method " + method));
    }
    return handler.apply(request);
  }

  private static CompletableFuture<byte[]> startHandler(
      String method, Handler<byte[], byte[]> handler, byte[] request) {
    var response = new CompletableFuture<byte[]>();
    Thread.startVirtualThread(
        () -> {
          try {
            response.complete(handler.handleCall(request));
          } catch (IOException | InterruptedException | ExecutionException | RuntimeException e) {
            LOG.warn("Call {} failed: {}", method, e.toString());
            response.completeExceptionally(e);
          }
        });
    return response;
  }
}
