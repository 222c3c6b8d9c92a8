package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Updates the membership from its backup while a started gateway reaches too few peers. A restored
 * bundle may name only gateways that have been replaced.
 */
public final class MembershipLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipLoader.class);
  private static final Duration READ_INTERVAL = Duration.ofSeconds(5);

  private final Thread thread;

  public MembershipLoader(
      String gatewayName, ClusterDocuments documents, DocumentBackup<Membership> backup) {
    thread =
        Thread.ofVirtual()
            .name("membership-loader")
            .start(() -> loadUntilCaughtUp(gatewayName, documents, backup));
  }

  private static void loadUntilCaughtUp(
      String gatewayName, ClusterDocuments documents, DocumentBackup<Membership> backup) {
    while (!documents.isVoting()) {
      try {
        Thread.sleep(READ_INTERVAL);
        Membership known = documents.getMembership().get();
        Membership newest = documents.isVoting() ? known : backup.readNewestValue(known, known);
        if (newest.version() > known.version() && newest.hasGateway(gatewayName)) {
          documents.getMembership().commitValue(Json.toBytes(newest));
        }
      } catch (IOException | RuntimeException e) {
        LOG.error("Cannot update the membership from its backup: {}", e.toString());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
