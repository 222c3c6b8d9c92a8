package com.vadelma.vault.acceptance;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.GatewayMain;
import com.vadelma.vault.gateway.Instrumentation;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardObserver;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * A gateway that logs which labels form each page, and holds back the closing shares of log pages
 * while {@link #HOLD_FILE} exists. Both files are in its bundle directory.
 */
public final class ObservedGatewayMain {
  static final String PAGE_LOG_FILE = "pages.ndjson";
  static final String HOLD_FILE = "hold-shares";

  /** A page that holds entries of the records {@code tags}, with one label for each provider. */
  record Page(long slot, int closingProvider, List<Label> labels, List<RecordTag> tags) {}

  private ObservedGatewayMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path bundle = Path.of(arguments[0]);
    var pageLog =
        new PrintStream(new FileOutputStream(bundle.resolve(PAGE_LOG_FILE).toFile(), true));
    var observer =
        new ShardObserver() {
          @Override
          public void onPageWritten(int shard, PagePlacement page, List<EntryTruth> entries) {
            if (!entries.isEmpty()) {
              pageLog.println(
                  Json.toText(
                      new Page(
                          page.slot(),
                          page.closingProvider(),
                          page.labels(),
                          entries.stream().map(EntryTruth::tag).toList())));
            }
          }
        };
    GatewayMain.runGateway(
        GatewayConfig.load(bundle),
        new Instrumentation(
            observer,
            UnaryOperator.identity(),
            transport -> holdShares(transport, bundle.resolve(HOLD_FILE))));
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
