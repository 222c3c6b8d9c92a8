package com.vadelma.vault.gateway;

import com.vadelma.vault.common.DescriptorBudget;
import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.ShardReplica;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.engine.workers.RemoteJobRunner;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.migration.converter.PagedExtentDeleter;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.storage.ReadThread;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Creates replicas of shards. Each shard has two event loops, which own their sockets: one reads
 * the slots of rounds, and the other does the rest. All shards share the threads that run jobs.
 */
final class ReplicaFactory {
  /** One for each provider, whose jobs run beside the others'. */
  private static final int MAX_DEFAULT_JOB_THREADS = 4;

  private final ReplicaServices services;
  private final FrontEnd frontEnd;
  private final ClusterDocuments documents;
  private final JobHosting jobs;

  /** The job threads, since a shard's jobs wait for its refill. */
  private final List<ReadThread> refillThreads;

  private final Scheduler largeRecordThread;
  private final Scheduler snapshotThread;
  private final WarmUpRunner warmUp;

  /** Adds the threads and connections that all replicas share to {@code resources}. */
  ReplicaFactory(ReplicaServices services, Resources resources) {
    this.services = services;
    frontEnd = services.frontEnd();
    documents = frontEnd.getDocuments();
    largeRecordThread = resources.addThread("large-records");
    snapshotThread = resources.addThread("backup-snapshots");
    var jobThreads =
        JobHosting.startThreads(
            Resources.getThreadCount("jobs", MAX_DEFAULT_JOB_THREADS),
            resources,
            (loop, scheduler) -> openTransport(loop, scheduler, resources));
    refillThreads =
        jobThreads.stream()
            .map(thread -> new ReadThread(thread.scheduler(), thread.transport()))
            .toList();
    jobs =
        JobHosting.start(
            jobThreads,
            frontEnd.getJobLinks().getLoop(),
            documents,
            frontEnd.getCallHandlers(),
            services.metrics());
    warmUp = resources.add(new WarmUpRunner(services, largeRecordThread));
    warmUp.start();
  }

  /** Returns whether this process is too busy with a warm-up to lead. */
  boolean isWarmingUp() {
    return warmUp.isRunning();
  }

  /** A replica and its thread. */
  record Replica(Shard shard, Scheduler scheduler) {}

  /** Adds the replica's threads and connections to {@code resources}. */
  Replica createReplica(int shard, Resources resources) {
    EventLoop readLoop = resources.addSocketLoop("reads" + shard);
    Scheduler readScheduler = new EventLoopScheduler(readLoop);
    var readThread =
        new ReadThread(readScheduler, openTransport(readLoop, readScheduler, resources));
    EventLoop loop = resources.addSocketLoop("shard" + shard);
    Scheduler scheduler = services.taskMetrics().timeTasks(new EventLoopScheduler(loop));
    LocalJobRunner localRunner = jobs.threads().createRunner(shard, documents.getKeyring());
    forgetRetiredKeysPeriodically(localRunner, scheduler);
    var jobRunner =
        new RemoteJobRunner(
            shard,
            new SecureRandom().nextLong(),
            scheduler,
            localRunner,
            new RemoteJobRunner.Environment(
                frontEnd.getJobLinks(),
                documents.getKeyring(),
                documents.getMembership(),
                jobs.load(),
                services.metrics()));
    var environment =
        new EngineEnvironment(
            shard,
            frontEnd.getShards()::getShardCount,
            services.config().shardSettings(),
            scheduler,
            new SecureRandom(),
            documents.getKeyring(),
            documents.getMembership(),
            openTransport(loop, scheduler, resources),
            jobRunner,
            services.cacheMemory(),
            services.metrics(),
            services.metrics(),
            largeRecordThread,
            snapshotThread,
            readThread,
            refillThreads);
    var replica =
        new ShardReplica(environment, frontEnd.getSplitTransport().createEnvironment(shard));
    PagedExtentDeleter.startDeleter(environment, replica);
    // The job threads outlive the replica, so its jobs must be cancelled before its thread ends.
    resources.add(() -> scheduler.execute(replica::stopLeading));
    return new Replica(replica, scheduler);
  }

  /** A replica that has stopped leading runs no further job, whose end would drop those keys. */
  private static void forgetRetiredKeysPeriodically(LocalJobRunner runner, Scheduler scheduler) {
    runner.forgetRetiredKeys();
    scheduler.schedule(
        TimeUnit.SECONDS.toNanos(1), () -> forgetRetiredKeysPeriodically(runner, scheduler));
  }

  private StorageTransport openTransport(EventLoop loop, Scheduler scheduler, Resources resources) {
    // These connections grow with shards times nodes, and some open only when this gateway leads.
    int classCount = TrafficClass.values().length;
    resources.add(
        DescriptorBudget.reserveDescriptors(
            () -> (long) classCount * documents.getMembership().get().nodes().size()));
    return services.openTransport(
        resources.add(new NettyStorageTransport(loop, frontEnd.getTls())), scheduler);
  }
}
