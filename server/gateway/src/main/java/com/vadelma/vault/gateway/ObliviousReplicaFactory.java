package com.vadelma.vault.gateway;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.ObliviousShard;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.engine.jobs.WorkerThread;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.StorageEnvironment;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates replicas of the oblivious engine. Each shard's event loop owns its sockets, so a round
 * changes no thread. All shards share the job workers, whose loops also own their sockets, so that
 * no get of a round waits behind a job's bytes.
 */
final class ObliviousReplicaFactory implements ReplicaFactory {
  /** One for each provider, whose jobs run beside the others'. */
  private static final int MAX_DEFAULT_WORKER_COUNT = 4;

  private record Worker(Scheduler scheduler, StorageTransport transport, WorkerThread thread) {}

  private final ReplicaServices services;
  private final FrontEnd frontEnd;
  private final ClusterDocuments documents;
  private final List<Worker> workers = new ArrayList<>();
  private final Scheduler largeRecordThread;
  private final Scheduler snapshotThread;

  /** Adds the threads and connections that all replicas share to {@code resources}. */
  ObliviousReplicaFactory(ReplicaServices services, Resources resources) {
    this.services = services;
    frontEnd = services.frontEnd();
    documents = frontEnd.getDocuments();
    largeRecordThread = resources.addThread("large-records");
    snapshotThread = resources.addThread("backup-snapshots");
    int workerCount = Resources.getThreadCount("jobs", MAX_DEFAULT_WORKER_COUNT);
    for (int index = 0; index < workerCount; index++) {
      EventLoop loop = resources.addSocketLoop("jobs" + index);
      var scheduler = new EventLoopScheduler(loop);
      workers.add(
          new Worker(scheduler, openTransport(loop, scheduler, resources), new WorkerThread()));
    }
  }

  @Override
  public Replica createReplica(int shard, Resources resources) {
    EventLoop loop = resources.addSocketLoop("shard" + shard);
    Scheduler scheduler = services.taskMetrics().timeTasks(new EventLoopScheduler(loop));
    var jobRunner =
        new LocalJobRunner(
            workers.stream().map(worker -> createWorkerEnvironment(shard, worker)).toList(),
            workers.stream().map(Worker::thread).toList());
    var replica =
        new ObliviousShard(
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
                snapshotThread));
    // The workers outlive the replica, so its jobs must be cancelled before its thread ends.
    resources.add(() -> scheduler.execute(replica::stopLeading));
    return new Replica(replica, scheduler);
  }

  private StorageTransport openTransport(EventLoop loop, Scheduler scheduler, Resources resources) {
    return services.openTransport(
        resources.add(new NettyStorageTransport(loop, frontEnd.getTls())), scheduler);
  }

  private StorageEnvironment createWorkerEnvironment(int shard, Worker worker) {
    return new StorageEnvironment(
        shard,
        frontEnd.getShards()::getShardCount,
        worker.scheduler(),
        new KeystreamRandom(new SecureRandom()),
        documents.getKeyring(),
        documents.getMembership(),
        worker.transport(),
        services.metrics());
  }
}
