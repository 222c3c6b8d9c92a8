package com.vadelma.vault.acceptance;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.gateway.GatewayMain;
import com.vadelma.vault.gateway.Instrumentation;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * A gateway that holds back the closing shares of the log while {@link #HOLD_FILE} exists in its
 * bundle directory.
 */
public final class ObservedGatewayMain {
  static final String HOLD_FILE = "hold-shares";

  private ObservedGatewayMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path bundle = Path.of(arguments[0]);
    GatewayMain.runGateway(
        GatewayConfig.load(bundle),
        new Instrumentation(transport -> holdShares(transport, bundle.resolve(HOLD_FILE))));
  }

  /** A held request times out, and is delivered late, when the hold ends. */
  private static StorageTransport holdShares(StorageTransport transport, Path holdFile) {
    Queue<Runnable> heldRequests = new ConcurrentLinkedQueue<>();
    return (node, request, timeoutNanos, callback) -> {
      if (!Files.exists(holdFile)) {
        for (Runnable held = heldRequests.poll(); held != null; held = heldRequests.poll()) {
          held.run();
        }
      } else if (request instanceof Request.Put put && put.stream() == Request.Put.Stream.LOG) {
        heldRequests.add(() -> transport.send(node, request, timeoutNanos, _ -> {}));
        CompletableFuture.delayedExecutor(timeoutNanos, TimeUnit.NANOSECONDS)
            .execute(() -> callback.accept(new Response.Unreachable("held back by the test")));
        return;
      }
      transport.send(node, request, timeoutNanos, callback);
    };
  }
}
