package com.vadelma.vault.gateway;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.monitoring.PrometheusShardMetrics;
import com.vadelma.vault.gateway.monitoring.ShardTaskMetrics;
import com.vadelma.vault.gateway.routing.HostedShard;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.StorageEventLoops;
import com.vadelma.vault.shard.LeaderWarmUp;
import com.vadelma.vault.shard.Mechanisms;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.ShardStatus;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Creates replicas of the paged engine, whose sockets run on the gateway's storage loops. */
final class PagedReplicaFactory implements ReplicaFactory {
  private static final long WARM_UP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Smaller shards, as in trials and tests, are not worth the CPU time of a warm-up. */
  private static final int MIN_WARM_UP_RECORDS = 50_000;

  private final ReplicaServices services;
  private final FrontEnd frontEnd;
  private final StorageEventLoops storageLoops;
  private final AtomicBoolean isWarm = new AtomicBoolean();
  private volatile Future<?> warmUp = CompletableFuture.completedFuture(0);

  PagedReplicaFactory(ReplicaServices services, StorageEventLoops storageLoops) {
    this.services = services;
    this.storageLoops = storageLoops;
    frontEnd = services.frontEnd();
  }

  @Override
  public Replica createReplica(int shard, Resources resources) {
    var connections = resources.add(new NettyStorageTransport(storageLoops, frontEnd.getTls()));
    var worker = resources.addThread("flush" + shard);
    var scheduler = services.taskMetrics().timeTasks(resources.addThread("shard" + shard));
    ClusterDocuments documents = frontEnd.getDocuments();
    var environment =
        new ShardEnvironment(
            shard,
            frontEnd.getShards()::getShardCount,
            services.config().shardSettings(),
            scheduler,
            new SecureRandom(),
            documents.getKeyring(),
            documents.getMembership(),
            services.openTransport(connections, scheduler),
            new SegmentedLruCache(services.cacheMemory()),
            services.metrics(),
            services.instrumentation().observer(),
            Mechanisms.DEFAULT,
            task ->
                Thread.ofPlatform()
                    .daemon()
                    .name("backup" + shard)
                    .uncaughtExceptionHandler((_, cause) -> EventLoopScheduler.haltProcess(cause))
                    .start(task),
            worker);
    var replica =
        new ShardReplica(
            services.instrumentation().shardDecorator().apply(environment),
            frontEnd.getSplitTransport().createEnvironment(shard));
    warmUpIfNeeded(scheduler);
    return new Replica(replica, scheduler);
  }

  @Override
  public boolean isWarmingUp() {
    return !warmUp.isDone();
  }

  /** Runs the warm-up once, when this process follows a large shard and has never led one. */
  private void warmUpIfNeeded(Scheduler scheduler) {
    if (streamStatuses().noneMatch(status -> status.recordCount() >= MIN_WARM_UP_RECORDS)) {
      scheduler.schedule(WARM_UP_POLL_NANOS, () -> warmUpIfNeeded(scheduler));
    } else if (!isWarm.getAndSet(true)
        && streamStatuses().allMatch(status -> status.leader() == null)) {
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
          services.postgresql()::combineWith);
    }
  }

  private Stream<ShardStatus> streamStatuses() {
    return frontEnd.getShards().getShards().stream()
        .map(HostedShard::getRecentStatus)
        .filter(Objects::nonNull);
  }
}
