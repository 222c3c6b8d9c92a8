package com.vadelma.vault.gateway;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.engine.workers.HostLoad;
import com.vadelma.vault.engine.workers.JobService;
import com.vadelma.vault.engine.workers.JobThreads;
import com.vadelma.vault.engine.workers.JobThreads.JobThread;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.JobLinks;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.StorageMetrics;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** The part of a gateway or worker that runs jobs, its own and those of other processes. */
record JobHosting(JobThreads threads, HostLoad load, JobService service) {
  /** The buffers of other processes' jobs get this part of the heap. */
  private static final int HEAP_DIVISOR = 4;

  /** Each loop owns its sockets, so that no get of a round waits behind a job's bytes. */
  static List<JobThread> startThreads(
      int threadCount,
      Resources resources,
      BiFunction<EventLoop, Scheduler, StorageTransport> transportFactory) {
    var threads = new ArrayList<JobThread>();
    for (int index = 0; index < threadCount; index++) {
      EventLoop loop = resources.addSocketLoop("jobs" + index);
      var scheduler = new EventLoopScheduler(loop);
      threads.add(new JobThread(scheduler, transportFactory.apply(loop, scheduler)));
    }
    return threads;
  }

  /** Serves the requests that reach {@code handlers}, on {@code scheduler}. */
  static JobHosting start(
      List<JobThread> jobThreads,
      Scheduler scheduler,
      ClusterDocuments documents,
      CallHandlers handlers,
      StorageMetrics metrics) {
    var threads =
        new JobThreads(jobThreads, documents.getMembership(), new SecureRandom(), metrics);
    var load = new HostLoad(scheduler.nanoTime());
    var service =
        new JobService(
            scheduler,
            threads,
            documents.getKeyring(),
            documents.getMembership(),
            load,
            Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
    documents.getKeyring().addListener(_ -> service.onKeyringChanged());
    JobLinks.addHandler(handlers, service);
    return new JobHosting(threads, load, service);
  }
}
