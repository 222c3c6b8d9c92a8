package com.vadelma.vault.gateway;

import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.FileMonitor;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.group.ConsensusServer;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.access.AdminReset;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.documents.DocumentBackup;
import com.vadelma.vault.gateway.documents.DocumentBackupUpdater;
import com.vadelma.vault.gateway.documents.DocumentCopyCheck;
import com.vadelma.vault.gateway.documents.DocumentType;
import com.vadelma.vault.gateway.documents.MembershipLoader;
import com.vadelma.vault.gateway.http.HttpServer;
import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running gateway. */
public final class GatewayNode implements DrainableNode {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DISCONNECT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LAST_REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final Resources resources;
  private final FrontEnd frontEnd;
  private final ConsensusServer consensus;

  private GatewayNode(GatewayConfig config, Instrumentation instrumentation, Resources resources)
      throws IOException {
    this.resources = resources;
    var directory = resources.add(DataDirectory.open(config));
    HardLinkCheck.checkSupport(config.dataDirectory().resolve(Release.FILE_NAME));
    frontEnd =
        new FrontEnd(config, MemoryBudget.forHeap(Runtime.getRuntime().maxMemory()), resources);
    resources.add(
        new FileMonitor(
            directory::checkOwnership,
            frontEnd.getDocuments()::restoreLostFiles,
            frontEnd.getDocuments()::checkKeyring));
    var storageLoops = resources.addStorageLoops();
    var host = resources.add(new ShardHost(config, instrumentation, frontEnd, storageLoops));
    startDocumentBackups(
        config,
        resources.addStorageTransport(
            config,
            frontEnd.getDocuments().getDatabaseRegistry(),
            storageLoops,
            frontEnd.getTls()));
    var consensusConfig =
        instrumentation
            .consensusDecorator()
            .apply(
                new ConsensusConfig(
                    config,
                    frontEnd.getShards()::getShardCount,
                    frontEnd.getDocuments().getMembership(),
                    frontEnd.getTls()));
    consensus = resources.add(ConsensusServer.start(consensusConfig, host));
    consensus.addOverrideListener(frontEnd.getDocuments()::overrideVoteThreshold);
    frontEnd.startListening(consensus::getStatus);
    resources.add(
        new AdminReset(config, frontEnd.getDocuments().getCredentials(), frontEnd.getAuditLog()));
    LOG.info("Gateway {} listens on {}:{}", config.name(), config.host(), config.httpPort());
  }

  private void startDocumentBackups(GatewayConfig config, StorageTransport transport) {
    ClusterDocuments documents = frontEnd.getDocuments();
    Keyring keyring = documents.getKeyring().get();
    ShardSettings settings = config.shardSettings();
    var credentialsBackup =
        new DocumentBackup<>(DocumentType.CREDENTIALS, keyring, settings, transport);
    resources.add(DocumentBackupUpdater.startForCredentials(documents, credentialsBackup));
    var membershipBackup =
        new DocumentBackup<>(DocumentType.MEMBERSHIP, keyring, settings, transport);
    resources.add(DocumentBackupUpdater.startForMembership(documents, membershipBackup));
    resources.add(new MembershipLoader(config.name(), documents, membershipBackup));
    var shardMapBackup = new DocumentBackup<>(DocumentType.SHARD_MAP, keyring, settings, transport);
    resources.add(DocumentBackupUpdater.startForShardMap(documents, shardMapBackup));
    DocumentCopyCheck.addHandler(
        frontEnd.getCallHandlers(),
        documents.getMembership(),
        Map.of(
            documents.getCredentials(),
            credentialsBackup,
            documents.getMembership(),
            membershipBackup,
            documents.getShardMap(),
            shardMapBackup));
  }

  /** Opens the ports and returns. {@code /readyz} lists the shards not yet served. */
  public static GatewayNode start(GatewayConfig config, Instrumentation instrumentation)
      throws IOException {
    var resources = new Resources();
    try {
      return new GatewayNode(config, instrumentation, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Sends clients elsewhere, hands over each leadership and finishes the requests in progress. */
  @Override
  public void drainRequests() throws InterruptedException {
    frontEnd.startDraining();
    if (!consensus.transferLeaderships(TRANSFER_TIMEOUT)) {
      LOG.warn("No other gateway took over the leadership of every shard");
    }
    HttpServer server = frontEnd.getHttpServer();
    waitUntil(() -> server.getConnectionCount() == 0, DISCONNECT_TIMEOUT);
    waitUntil(() -> !frontEnd.hasActiveRequests(), REQUEST_TIMEOUT);
    server.stopAdmitting();
    waitUntil(() -> server.getActiveRequestCount() == 0, LAST_REQUEST_TIMEOUT);
  }

  static void waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(2);
    }
  }

  /** Stops at once. Requests in progress lose their connections. */
  @Override
  public void close() {
    resources.close();
  }
}
