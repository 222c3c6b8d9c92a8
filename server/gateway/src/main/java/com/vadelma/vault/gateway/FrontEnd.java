package com.vadelma.vault.gateway;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.gateway.access.Authenticator;
import com.vadelma.vault.gateway.audit.AuditLog;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.endpoints.AuditRoutes;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes;
import com.vadelma.vault.gateway.endpoints.DamageRoutes;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.gateway.endpoints.IssuerRoutes;
import com.vadelma.vault.gateway.endpoints.KeyRoutes;
import com.vadelma.vault.gateway.endpoints.Readiness;
import com.vadelma.vault.gateway.endpoints.StatusRoutes;
import com.vadelma.vault.gateway.http.ApiEnvironment;
import com.vadelma.vault.gateway.http.ConnectionLimiter;
import com.vadelma.vault.gateway.http.ExportRoutes;
import com.vadelma.vault.gateway.http.HttpServer;
import com.vadelma.vault.gateway.http.RequestMetrics;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.membership.MembershipRoutes;
import com.vadelma.vault.gateway.membership.RevocationRoutes;
import com.vadelma.vault.gateway.membership.ShardSplitter;
import com.vadelma.vault.gateway.monitoring.GatewayMetrics;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.ClusterClock;
import com.vadelma.vault.gateway.routing.JobLinks;
import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerTls;
import com.vadelma.vault.gateway.routing.PostingRouter;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.gateway.routing.RoutingEnvironment;
import com.vadelma.vault.gateway.routing.ShardTable;
import com.vadelma.vault.gateway.routing.SplitTransport;
import com.vadelma.vault.protocol.StorageEventLoops;
import com.vadelma.vault.protocol.StorageTransport;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Everything between the clients and the shards: the HTTP API, access control and routing. */
final class FrontEnd {
  private final GatewayConfig config;
  private final ShardTable shards;
  private final CallHandlers callHandlers = new CallHandlers();
  private final ClusterDocuments documents;
  private final GatewayMetrics metrics;
  private final NodeTls tls;
  private final MemoryBudget budget;
  private final AuditLog auditLog;
  private final EventLoopGroup eventLoops;
  private final ClusterClock clock = new ClusterClock(System::nanoTime);
  private final Map<EventLoop, Router> routers = new LinkedHashMap<>();
  private final List<Channel> clientListeners = new ArrayList<>();
  private final HttpServer httpServer;
  private final SplitTransport splitTransport;
  private final JobLinks jobLinks;
  private volatile Supplier<List<GroupStatus>> raftStatus = List::of;
  private volatile Supplier<List<Integer>> unreachableProviders = List::of;
  private volatile boolean draining;

  /** Registers with {@code resources} everything that must be closed. */
  FrontEnd(GatewayConfig config, MemoryBudget budget, Resources resources) throws IOException {
    this.config = config;
    this.budget = budget;
    tls = NodeTls.load(config.tlsDirectory(), config.dataDirectory());
    documents = new ClusterDocuments(config, callHandlers);
    shards = new ShardTable(config.name(), documents.getShardMap());
    metrics = new GatewayMetrics(shards);
    auditLog =
        resources.add(
            new AuditLog(
                config.auditDirectory(),
                documents.getKeyring().get(),
                config.name(),
                AuditLog.ROTATION_BYTES));
    eventLoops = resources.addHttpLoops();
    resources.add(documents);
    var routing =
        new RoutingEnvironment(
            shards,
            documents.getMembership(),
            new PeerTls(tls, documents.getMembership()),
            budget,
            callHandlers,
            clock);
    eventLoops.forEach(
        loop -> routers.put((EventLoop) loop, new Router((EventLoop) loop, routing)));
    jobLinks = new JobLinks(resources.addSocketLoop("job-links"), routing, config);
    splitTransport = new SplitTransport(shards, List.copyOf(routers.values()), callHandlers);
    PostingRouter.addHandler(shards, callHandlers);
    documents.getShardMap().addListener(splitTransport::addHandlers);
    documents.getShardMap().addListener(_ -> shards.notifyListeners());
    var authenticator = resources.add(new Authenticator());
    documents.getCredentials().addListener(authenticator::setCredentials);
    var environment =
        new ApiEnvironment(
            documents.getKeyring().get(),
            authenticator,
            documents::isCurrent,
            auditLog,
            budget,
            new RequestMetrics(metrics.getRegistry()));
    StorageTransport probeTransport =
        resources.addStorageTransport(
            config,
            documents.getDatabaseRegistry(),
            new StorageEventLoops(eventLoops, eventLoops),
            tls);
    httpServer =
        resources.add(
            new HttpServer(
                tls,
                config.tlsDirectory(),
                routers,
                environment,
                createRoutes(environment, probeTransport, resources)));
  }

  private List<Route> createRoutes(
      ApiEnvironment environment, StorageTransport probeTransport, Resources resources) {
    List<Router> routerList = List.copyOf(routers.values());
    var readiness =
        new Readiness(
            routerList,
            documents,
            auditLog,
            () -> unreachableProviders.get(),
            shards::findWriteFaults,
            () -> draining);
    var status =
        new StatusRoutes(
            shards,
            routerList.getFirst(),
            documents,
            auditLog,
            tls,
            () -> raftStatus.get(),
            readiness);
    callHandlers.addHandler(GatewayStatus.FETCH, _ -> status.collectStatus());
    metrics.addGauge("ready", "1 if /readyz succeeds", () -> readiness.isReady() ? 1 : 0);
    metrics.addGauge(
        "unavailable_shards",
        "Shards whose operations are refused",
        readiness::countUnavailableShards);
    metrics.addGauge(
        "network_faults",
        "Broken links to providers and gateways",
        () -> readiness.listNetworkFaults().size());
    var routes = new ArrayList<>(status.getRoutes());
    routes.add(metrics.getRoute());
    var auditRoutes =
        resources.add(
            new AuditRoutes(
                auditLog,
                config.dataDirectory(),
                documents.getMembership(),
                tls.getRevocations()::getList,
                routerList.getFirst(),
                callHandlers));
    routes.add(auditRoutes.getRoute());
    documents.setStartCondition(auditRoutes::isStartAnnounced);
    routes.addAll(new ExportRoutes(shards, routerList, callHandlers, environment).getRoutes());
    routes.addAll(new CredentialRoutes(documents.getCredentials()).getRoutes());
    routes.addAll(
        new IssuerRoutes(documents.getCredentials(), environment.authenticator().getIssuers())
            .getRoutes());
    routes.addAll(new KeyRoutes(documents, routerList.getFirst()).getRoutes());
    var damageRoutes = new DamageRoutes(shards, documents.getMembership(), routerList.getFirst());
    callHandlers.addHandler(DamageRoutes.ABANDON_SLOTS, damageRoutes::abandonSlotsIfLeading);
    routes.add(damageRoutes.getRoute());
    var splitter =
        resources.add(
            new ShardSplitter(
                ConsensusConfig.getDirectory(config),
                documents,
                shards,
                routerList.getFirst(),
                callHandlers));
    PeerCaller memberCaller = jobLinks.combineWith(routerList.getFirst());
    var membershipRoutes =
        new MembershipRoutes(
            config,
            documents.getMembership(),
            splitter,
            memberCaller,
            tls,
            probeTransport,
            documents.getKeyring(),
            documents.getCredentials(),
            auditRoutes::recordAddition);
    resources.add(membershipRoutes.startMonitor(metrics));
    routes.addAll(membershipRoutes.getRoutes());
    routes.addAll(
        new RevocationRoutes(tls, documents.getMembership(), memberCaller, callHandlers)
            .getRoutes());
    return List.copyOf(routes);
  }

  /** Opens the ports. {@code raftStatusSource} feeds {@code /v1/status}. */
  void startListening(Supplier<List<GroupStatus>> raftStatusSource) {
    raftStatus = raftStatusSource;
    addGauges();
    documents.startReplication(routers.values().iterator().next());
    bindPort("forward_port", config.forwardPort(), ConnectionLimiter.forPeers(), this::acceptPeer);
    clientListeners.add(
        bindPort(
            "http_port", config.httpPort(), httpServer.getLimiter(), httpServer::acceptClient));
  }

  private void acceptPeer(Channel channel) {
    Ports.acceptPeer(channel, Objects.requireNonNull(routers.get(channel.eventLoop())));
  }

  /** Sets the source of the providers that this gateway is cut off from. */
  void setUnreachableProviders(Supplier<List<Integer>> source) {
    unreachableProviders = source;
  }

  /** Returns the gateways that no router reaches. */
  Set<String> findUnroutableGateways() {
    var gateways = new HashSet<>(documents.getMembership().get().listGatewayNames());
    routers.values().forEach(router -> gateways.retainAll(router.getStatus().unroutableGateways()));
    return gateways;
  }

  private void addGauges() {
    metrics.addGauge("connections", "Open client connections", httpServer::getConnectionCount);
    metrics.addGauge("active_requests", "Unanswered requests", httpServer::getActiveRequestCount);
    metrics.addGauge("reserved_bytes", "Memory held for bodies", budget::getReservedBytes);
    metrics.addGauge(
        "audit_available", "1 if the audit log is writable", () -> auditLog.isAvailable() ? 1 : 0);
    metrics.addGauge(
        "erasure_deadline_seconds",
        "The setting erasure_deadline_seconds",
        config.shardSettings()::erasureDeadlineSeconds);
    metrics.addGauge(
        "key_generation",
        "The key generation that seals new data",
        () -> documents.getKeyring().get().getCurrentGeneration());
    metrics.addGauge(
        "certificate_expiry_timestamp_seconds",
        "When this gateway's certificate expires",
        () -> (double) tls.getCertificateExpiry().getEpochSecond());
  }

  private Channel bindPort(
      String key, int port, ConnectionLimiter limiter, Consumer<Channel> acceptor) {
    return Ports.bindPort(eventLoops, config.host(), key, port, limiter, acceptor);
  }

  /** Fails the readiness check and asks clients to go elsewhere, but still serves them. */
  void startDraining() {
    draining = true;
    httpServer.startDraining();
    clientListeners.forEach(listener -> listener.close().awaitUninterruptibly());
  }

  /** Returns whether a client's request or another gateway's operation is unanswered. */
  boolean hasActiveRequests() {
    return httpServer.getActiveRequestCount() > 0
        || routers.values().stream().anyMatch(Router::hasForwardedOperations);
  }

  ClusterClock getClock() {
    return clock;
  }

  /** Returns once no router will send another operation to the replica of {@code shard}. */
  void removeShard(int shard) {
    shards.removeShard(shard);
    for (EventLoop loop : routers.keySet()) {
      // Waits for two tasks in turn: the first runs after the router's update, and the second after
      // the router has handed over its last batch of operations.
      loop.submit(() -> {}).awaitUninterruptibly();
      loop.submit(() -> {}).awaitUninterruptibly();
    }
  }

  EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  HttpServer getHttpServer() {
    return httpServer;
  }

  SplitTransport getSplitTransport() {
    return splitTransport;
  }

  JobLinks getJobLinks() {
    return jobLinks;
  }

  CallHandlers getCallHandlers() {
    return callHandlers;
  }

  ShardTable getShards() {
    return shards;
  }

  ClusterDocuments getDocuments() {
    return documents;
  }

  GatewayMetrics getMetrics() {
    return metrics;
  }

  AuditLog getAuditLog() {
    return auditLog;
  }

  NodeTls getTls() {
    return tls;
  }
}
