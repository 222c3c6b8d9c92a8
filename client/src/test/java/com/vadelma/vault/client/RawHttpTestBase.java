package com.vadelma.vault.client;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a {@link RawHttpServer}, and clients with and without retries. */
@Timeout(60)
abstract class RawHttpTestBase {
  static final byte[] BODY = {1, 2, 3};

  RawHttpServer server;
  VaultClient retryingClient;
  VaultClient client;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = new RawHttpServer(directory);
    retryingClient = new VaultClient(server.config.setThreadCount(1).setConnectionsPerGateway(1));
    client = new VaultClient(server.config.disableRetries());
  }

  @AfterEach
  void stopServer() throws Exception {
    server.close();
    retryingClient.close();
    // Bounds the wait, because close() ignores the interrupt of a test timeout.
    CompletableFuture.runAsync(client::close, Thread::startVirtualThread).get(30, TimeUnit.SECONDS);
  }
}
