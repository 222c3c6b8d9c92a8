package com.vadelma.vault.gateway;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ProviderAccess;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.WriteAccess;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.monitoring.PrometheusShardMetrics;
import com.vadelma.vault.gateway.monitoring.ShardTaskMetrics;
import com.vadelma.vault.gateway.routing.HostedShard;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.StorageEventLoops;
import com.vadelma.vault.shard.LeaderWarmUp;
import com.vadelma.vault.shard.Mechanisms;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardStatus;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs each shard replica on a thread of its own, with its own connections to the providers. */
final class ShardHost implements ReplicaHost, AutoCloseable {
  private static final long PROBE_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long CONNECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long WARM_UP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Smaller shards, as in trials and tests, are not worth the CPU time of a warm-up. */
  private static final int MIN_WARM_UP_RECORDS = 50_000;

  private final GatewayConfig config;
  private final Instrumentation instrumentation;
  private final FrontEnd frontEnd;
  private final StorageEventLoops storageLoops;
  private final PostgresqlStorageTransport postgresql;
  private final NettyStorageTransport probeTransport;
  private final ProviderMonitor providerMonitor;

  /** Separate from {@link #probeTransport}, because a lost put blocks its whole connection. */
  private final NettyStorageTransport writeProbeTransport;

  private final WriteProber writeProber;
  private final CacheMemory cacheMemory;
  private final ShardTaskMetrics taskMetrics;
  private final ShardMetrics metrics;
  private final Map<Integer, Resources> replicas = new ConcurrentHashMap<>();
  private final AtomicBoolean isWarm = new AtomicBoolean();
  private volatile Set<Integer> peerSuspectedProviders = Set.of();
  private volatile Future<?> warmUp = CompletableFuture.completedFuture(0);

  ShardHost(
      GatewayConfig config,
      Instrumentation instrumentation,
      FrontEnd frontEnd,
      StorageEventLoops storageLoops) {
    this.config = config;
    this.instrumentation = instrumentation;
    this.frontEnd = frontEnd;
    this.storageLoops = storageLoops;
    postgresql =
        new PostgresqlStorageTransport(config, frontEnd.getDocuments().getDatabaseRegistry());
    taskMetrics = new ShardTaskMetrics(frontEnd.getMetrics().getRegistry());
    cacheMemory =
        config.cacheMib() == null
            ? CacheMemory.createGrowing(
                (long) GatewayConfig.MIN_DEFAULT_CACHE_MIB << 20, Runtime.getRuntime().maxMemory())
            : new CacheMemory((long) config.cacheMib() << 20);
    metrics =
        new PrometheusShardMetrics(
            frontEnd.getMetrics().getRegistry(), frontEnd.getDocuments().getMembership().get());
    probeTransport = new NettyStorageTransport(storageLoops, frontEnd.getTls());
    providerMonitor =
        new ProviderMonitor(
            new EventLoopScheduler(storageLoops.interactive().next()),
            postgresql.combineWith(probeTransport),
            frontEnd.getDocuments().getMembership());
    providerMonitor.start();
    frontEnd.setUnreachableProviders(providerMonitor::getUnreachableProviders);
    writeProbeTransport = new NettyStorageTransport(storageLoops, frontEnd.getTls());
    writeProber =
        new WriteProber(
            new EventLoopScheduler(storageLoops.interactive().next()),
            postgresql.combineWith(writeProbeTransport),
            frontEnd.getDocuments().getMembership(),
            config.shardSettings().pageBytes(),
            this::collectSuspectedProviders);
    writeProber.scheduleRound();
  }

  private Set<Integer> collectSuspectedProviders() {
    var providers = new HashSet<>(peerSuspectedProviders);
    ShardStatus.WriteFaults faults = frontEnd.getShards().findWriteFaults();
    if (!faults.nodes().isEmpty()) {
      providers.addAll(faults.providers());
    }
    return providers;
  }

  @Override
  public void setSuspectedProviders(Set<Integer> providers) {
    peerSuspectedProviders = providers;
  }

  @Override
  public WriteAccess getWriteAccess() {
    return writeProber.getAccess();
  }

  @Override
  public boolean mayLead() {
    return frontEnd.getDocuments().isCurrent();
  }

  @Override
  public Set<String> getUnroutableGateways() {
    return frontEnd.findUnroutableGateways();
  }

  @Override
  public ProviderAccess getProviderAccess() {
    return providerMonitor.getAccess();
  }

  @Override
  public long getProviderRoundTripMillis() {
    return providerMonitor.getRoundTripMillis();
  }

  @Override
  public boolean isWarmingUp() {
    return !warmUp.isDone();
  }

  @Override
  public LogStateMachine openReplica(int shard) {
    closeReplica(shard);
    var resources = new Resources();
    replicas.put(shard, resources);
    var transport = resources.add(new NettyStorageTransport(storageLoops, frontEnd.getTls()));
    var worker = resources.addThread("flush" + shard);
    var scheduler = taskMetrics.timeTasks(resources.addThread("shard" + shard));
    ClusterDocuments documents = frontEnd.getDocuments();
    var environment =
        new ShardEnvironment(
            shard,
            frontEnd.getShards()::getShardCount,
            config.shardSettings(),
            scheduler,
            new SecureRandom(),
            documents.getKeyring(),
            documents.getMembership(),
            instrumentation.transportDecorator().apply(postgresql.combineWith(transport)),
            new SegmentedLruCache(cacheMemory),
            metrics,
            instrumentation.observer(),
            Mechanisms.DEFAULT,
            task ->
                Thread.ofPlatform()
                    .daemon()
                    .name("backup" + shard)
                    .uncaughtExceptionHandler((_, failure) -> onFatalError(failure))
                    .start(task),
            worker);
    var replica =
        new ShardReplica(
            instrumentation.shardDecorator().apply(environment),
            frontEnd.getSplitTransport().createEnvironment(shard));
    scheduler.execute(() -> maintainConnections(transport, scheduler));
    // The replica leads only while the documents are current, because with an outdated keyring it
    // could meet pages that it cannot open.
    HostedShard hosted = frontEnd.getShards().addShard(shard, replica, scheduler, this::mayLead);
    warmUpIfNeeded(hosted, scheduler);
    return hosted;
  }

  /** Runs the warm-up once, when this process follows a large shard and has never led one. */
  private void warmUpIfNeeded(HostedShard hosted, Scheduler scheduler) {
    ShardStatus status = hosted.getRecentStatus();
    if (status == null || status.recordCount() < MIN_WARM_UP_RECORDS) {
      scheduler.schedule(WARM_UP_POLL_NANOS, () -> warmUpIfNeeded(hosted, scheduler));
    } else if (!isWarm.getAndSet(true) && !leadsAnyShard()) {
      var task = new FutureTask<>(this::runWarmUp);
      warmUp = task;
      Thread.ofPlatform().daemon().name("warm-up").start(task);
    }
  }

  private int runWarmUp() throws InterruptedException {
    var unexported = new PrometheusRegistry();
    try (var resources = new Resources()) {
      var worker = resources.addThread("warm-up-flush");
      return LeaderWarmUp.warmUpLeader(
          new ShardTaskMetrics(unexported).timeTasks(resources.addThread("warm-up-shard")),
          worker,
          new PrometheusShardMetrics(unexported, frontEnd.getDocuments().getMembership().get()),
          postgresql::combineWith);
    }
  }

  private boolean leadsAnyShard() {
    return frontEnd.getShards().getShards().stream()
        .map(HostedShard::getRecentStatus)
        .anyMatch(status -> status != null && status.leader() != null);
  }

  /** Keeps a follower connected to the nodes, so that it needs no handshakes once elected. */
  private void maintainConnections(NettyStorageTransport transport, Scheduler scheduler) {
    var nodes =
        frontEnd.getDocuments().getMembership().get().nodes().stream()
            .filter(node -> node.kind() == Membership.StorageKind.NATIVE)
            .toList();
    // Spaces the probes out, because hundreds at once would delay the rounds of the shards that
    // this gateway leads.
    for (int index = 0; index < nodes.size(); index++) {
      var node = nodes.get(index);
      scheduler.schedule(
          index * PROBE_SPACING_NANOS,
          () -> transport.openConnections(node, CONNECT_INTERVAL_NANOS));
    }
    scheduler.schedule(CONNECT_INTERVAL_NANOS, () -> maintainConnections(transport, scheduler));
  }

  @Override
  public void closeReplica(int shard) {
    Resources resources = replicas.remove(shard);
    if (resources != null) {
      frontEnd.removeShard(shard);
      resources.close();
    }
  }

  @Override
  public void onFatalError(Throwable cause) {
    EventLoopScheduler.haltProcess(cause);
  }

  @Override
  public void close() {
    replicas.keySet().forEach(this::closeReplica);
    providerMonitor.close();
    probeTransport.close();
    writeProber.close();
    writeProbeTransport.close();
    postgresql.close();
  }
}
