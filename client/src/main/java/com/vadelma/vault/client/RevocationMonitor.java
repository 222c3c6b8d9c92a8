package com.vadelma.vault.client;

import com.vadelma.vault.network.PeriodicTasks;
import com.vadelma.vault.network.RevocationFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a client's certificate revocations current, from the file beside its CA file and from the
 * gateways. It asks them in turn, because the holder of a revoked key withholds the list.
 */
final class RevocationMonitor {
  private static final System.Logger LOG = System.getLogger(RevocationMonitor.class.getName());
  private static final long INTERVAL_MILLIS = 10_000;
  private static final ApiRequest LIST_REQUEST = ApiRequest.of("GET", "/v1/revocations");

  private final Transport transport;
  private final Path caFile;
  private int gatewayIndex;

  RevocationMonitor(Transport transport, Path caFile) {
    this.transport = transport;
    this.caFile = caFile;
  }

  /** Returns {@code trust} with the revocations beside {@code caFile}, if there are any. */
  static GatewayTrustManager addListFile(GatewayTrustManager trust, Path caFile)
      throws IOException {
    Path file = caFile.resolveSibling(RevocationFormat.FILE_NAME);
    try {
      return Files.exists(file) ? trust.addRevocations(Files.readAllBytes(file)) : trust;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          file + " is not this cluster's revocation list; copy it again: " + e.getMessage(), e);
    }
  }

  void start() {
    PeriodicTasks.scheduleRepeating(
        transport.eventLoops.get(0), INTERVAL_MILLIS, this::refreshLists, this::logFailure);
  }

  /** Runs on the first I/O thread. A single gateway would never report its own revocation. */
  private void refreshLists() {
    CompletableFuture.runAsync(this::readListFile);
    if (transport.gateways.size() > 1) {
      gatewayIndex = (gatewayIndex + 1) % transport.gateways.size();
      transport.sendProbe(gatewayIndex, LIST_REQUEST).thenAcceptAsync(this::applyResponse);
    }
  }

  private synchronized void readListFile() {
    try {
      transport.setTrust(addListFile(transport.getTrust(), caFile));
    } catch (IOException e) {
      logFailure(e);
    }
  }

  /** Gateways before release 0.4.0 answer 404. */
  private synchronized void applyResponse(ApiResponse response) {
    try {
      byte[] list =
          response.getStatus() == 200 ? response.parseJson().path("crl").binaryValue() : null;
      if (list != null && list.length > 0) {
        transport.setTrust(transport.getTrust().addRevocations(list));
      }
    } catch (IOException | GeneralSecurityException e) {
      logFailure(e);
    }
  }

  private void logFailure(Throwable failure) {
    LOG.log(System.Logger.Level.WARNING, "Updating the certificate revocations failed", failure);
  }
}
