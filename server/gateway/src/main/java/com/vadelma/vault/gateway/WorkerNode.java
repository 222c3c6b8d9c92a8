package com.vadelma.vault.gateway;

import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.FileMonitor;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.engine.workers.JobService;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.endpoints.WorkerStatus;
import com.vadelma.vault.gateway.http.ConnectionLimiter;
import com.vadelma.vault.gateway.membership.RevocationRoutes;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.ClusterClock;
import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.gateway.routing.PeerTls;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.gateway.routing.RoutingEnvironment;
import com.vadelma.vault.gateway.routing.ShardTable;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.storage.StorageMetrics;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running worker: it takes jobs over the links between gateways, and follows the cluster's
 * documents without a vote. It has no client API, no audit log and no replica.
 */
final class WorkerNode implements DrainableNode {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** More threads than this seal more than one network link carries. */
  private static final int MAX_DEFAULT_THREADS = 8;

  private final Resources resources;
  private final NodeTls tls;
  private final ClusterDocuments documents;
  private final JobService service;

  private WorkerNode(GatewayConfig config, Instrumentation instrumentation, Resources resources)
      throws IOException {
    this.resources = resources;
    var directory = resources.add(DataDirectory.open(config));
    tls = NodeTls.load(config.tlsDirectory(), config.dataDirectory());
    var handlers = new CallHandlers();
    documents = new ClusterDocuments(config, handlers);
    resources.add(
        new FileMonitor(
            directory::checkOwnership, documents::restoreLostFiles, documents::checkKeyring));
    var postgresql =
        resources.add(new PostgresqlStorageTransport(config, documents.getDatabaseRegistry()));
    int coreCount = Runtime.getRuntime().availableProcessors();
    var threads =
        JobHosting.startThreads(
            Integer.getInteger(
                "vadelma.jobs.threads", Math.clamp(coreCount - 1, 1, MAX_DEFAULT_THREADS)),
            resources,
            (loop, scheduler) -> {
              var connections = resources.add(new NettyStorageTransport(loop, tls));
              ReplicaServices.keepConnectionsOpen(
                  connections, scheduler, documents.getMembership());
              return instrumentation
                  .transportDecorator()
                  .apply(postgresql.combineWith(connections));
            });
    EventLoop linkLoop = resources.addSocketLoop("links");
    resources.add(documents);
    var router =
        new Router(
            linkLoop,
            new RoutingEnvironment(
                new ShardTable(config.name(), documents.getShardMap()),
                documents.getMembership(),
                new PeerTls(tls, documents.getMembership()),
                MemoryBudget.forHeap(Runtime.getRuntime().maxMemory()),
                handlers,
                new ClusterClock(System::nanoTime)));
    service =
        JobHosting.start(threads, router.getLoop(), documents, handlers, StorageMetrics.NONE)
            .service();
    handlers.addHandler(WorkerStatus.FETCH, _ -> collectStatus());
    RevocationRoutes.addHandler(handlers, tls);
    documents.startReplication(router);
    Ports.bindPort(
        linkLoop,
        config.host(),
        "port",
        config.forwardPort(),
        ConnectionLimiter.forPeers(),
        channel -> Ports.acceptPeer(channel, router));
    LOG.info("Worker {} listens on {}:{}", config.name(), config.host(), config.forwardPort());
  }

  static WorkerNode start(GatewayConfig config, Instrumentation instrumentation)
      throws IOException {
    var resources = new Resources();
    try {
      return new WorkerNode(config, instrumentation, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  private WorkerStatus collectStatus() {
    var warnings = new ArrayList<>(documents.listKeyWarnings());
    warnings.addAll(documents.listWriteFailures());
    return new WorkerStatus(
        Release.VERSION,
        tls.getCertificateExpiry().toString(),
        documents.getMembership().get().version(),
        documents.getKeyring().get().getGenerations().stream().sorted().toList(),
        service.getRunningJobCount(),
        service.getFinishedJobCount(),
        warnings);
  }

  @Override
  public void drainRequests() throws InterruptedException {
    service.startDraining();
    GatewayNode.waitUntil(() -> service.getRunningJobCount() == 0, DRAIN_TIMEOUT);
  }

  @Override
  public void close() {
    resources.close();
  }
}
