package com.vadelma.vault.engine;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.engine.workers.HostLoad;
import com.vadelma.vault.engine.workers.JobService;
import com.vadelma.vault.engine.workers.JobThreads;
import com.vadelma.vault.engine.workers.JobThreads.JobThread;
import com.vadelma.vault.engine.workers.JobTransport;
import com.vadelma.vault.engine.workers.RemoteJobRunner;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.StorageMetrics;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives a {@link ShardFixture} hosts for its jobs, which can be killed, paused and slowed. */
final class WorkerFixture implements JobTransport {
  private static final long LINK_NANOS = 1_000_000;
  private static final long LINK_NANOS_PER_BYTE = 5;

  final List<String> workers = new ArrayList<>();
  final List<String> gateways = new ArrayList<>();

  /** Whether the leader's process is cut off from all hosts, without a closed connection. */
  boolean isLeaderIsolated;

  private final ShardFixture shard;
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private long runnerCount;

  WorkerFixture(ShardFixture shard, String... workerNames) {
    this.shard = shard;
    for (String name : workerNames) {
      addHost(name, workers);
    }
    replaceRunner(this);
  }

  /** Gives the shard the runner of another process, which uses {@code transport}. */
  void replaceRunner(JobTransport transport) {
    var threads =
        new JobThreads(
            List.of(new JobThread(shard.scheduler, shard.providers)),
            () -> shard.membership,
            new SecureRandom(),
            StorageMetrics.NONE);
    var metrics =
        new ShardMetrics() {
          @Override
          public void addCount(Counter counter, long amount) {
            shard.counts.merge(counter, amount, Long::sum);
          }
        };
    shard.jobRunner =
        new RemoteJobRunner(
            0,
            ++runnerCount,
            shard.scheduler,
            threads.createRunner(0, () -> shard.keyring),
            new RemoteJobRunner.Environment(
                transport,
                () -> shard.keyring,
                () -> shard.membership,
                new HostLoad(shard.scheduler.nanoTime()),
                metrics));
  }

  /** Starts a process, and adds it to {@code role} unless it replaces a killed one. */
  Host addHost(String name, List<String> role) {
    var host = new Host();
    if (hosts.put(name, host) == null) {
      role.add(name);
    }
    return host;
  }

  Host getHost(String name) {
    return hosts.get(name);
  }

  @Override
  public List<String> listWorkers() {
    return workers;
  }

  @Override
  public List<String> listGateways() {
    return gateways;
  }

  @Override
  public void sendRequest(String name, Supplier<byte[]> request, Consumer<byte[]> onReply) {
    if (!isLeaderIsolated) {
      hosts.get(name).receiveRequest(request.get(), onReply);
    }
  }

  /** Returns the transport of another leader, which is never isolated. */
  JobTransport createOtherTransport() {
    return new JobTransport() {
      @Override
      public List<String> listWorkers() {
        return workers;
      }

      @Override
      public List<String> listGateways() {
        return gateways;
      }

      @Override
      public void sendRequest(String name, Supplier<byte[]> request, Consumer<byte[]> onReply) {
        hosts.get(name).receiveRequest(request.get(), onReply);
      }
    };
  }

  /** One process, with one thread. */
  final class Host implements Scheduler, StorageTransport {
    final JobService service;

    /** Null while the host has the shard's current document. */
    Keyring keyring;

    Membership membership;

    /** The time that each request to a provider occupies the host's link. */
    long nanosPerRequest;

    /** The time that each reply to the leader waits in the host's link. */
    long replyDelayNanos;

    /** The time that each task waits for the job thread. */
    long jobTaskDelayNanos;

    boolean reachesProviders = true;
    int putCount;
    int getCount;

    private final Set<Consumer<byte[]>> pendingReplies = new LinkedHashSet<>();
    private final List<Runnable> pausedTasks = new ArrayList<>();
    private long linkFreeNanos;
    private boolean isPaused;
    private boolean isKilled;

    Host() {
      Supplier<Membership> members = () -> membership == null ? shard.membership : membership;
      service =
          new JobService(
              this,
              new JobThreads(
                  List.of(new JobThread(new JobThreadScheduler(), this)),
                  members,
                  new SecureRandom(),
                  StorageMetrics.NONE),
              () -> keyring == null ? shard.keyring : keyring,
              members,
              new HostLoad(nanoTime()),
              Long.MAX_VALUE);
    }

    private final class JobThreadScheduler implements Scheduler {
      @Override
      public long nanoTime() {
        return Host.this.nanoTime();
      }

      @Override
      public void execute(Runnable task) {
        schedule(0, task);
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        Host.this.schedule(delayNanos + jobTaskDelayNanos, task);
      }
    }

    void killProcess() {
      isKilled = true;
      pendingReplies.forEach(onReply -> sendReply(onReply, null));
    }

    void pauseProcess(Duration duration) {
      isPaused = true;
      shard.scheduler.schedule(
          duration.toNanos(),
          () -> {
            isPaused = false;
            List<Runnable> tasks = List.copyOf(pausedTasks);
            pausedTasks.clear();
            tasks.forEach(this::runTask);
          });
    }

    private void receiveRequest(byte[] request, Consumer<byte[]> onReply) {
      if (isKilled) {
        sendReply(onReply, null);
        return;
      }
      pendingReplies.add(onReply);
      schedule(
          LINK_NANOS + LINK_NANOS_PER_BYTE * request.length,
          () ->
              service.handleRequest(
                  request,
                  reply -> {
                    pendingReplies.remove(onReply);
                    sendReply(onReply, reply);
                  }));
    }

    private void sendReply(Consumer<byte[]> onReply, byte[] reply) {
      shard.scheduler.schedule(LINK_NANOS + replyDelayNanos, () -> onReply.accept(reply));
    }

    @Override
    public long nanoTime() {
      return shard.scheduler.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      shard.scheduler.schedule(delayNanos, () -> runTask(task));
    }

    private void runTask(Runnable task) {
      if (isPaused) {
        pausedTasks.add(task);
      } else if (!isKilled) {
        task.run();
      }
    }

    @Override
    public void send(
        StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
      if (!reachesProviders) {
        schedule(timeoutNanos, () -> callback.accept(new Response.Unreachable("timeout")));
        return;
      }
      if (!(request instanceof Request.Put || request instanceof Request.GetSlots)) {
        throw new AssertionError("a job has sent " + request.getClass().getSimpleName());
      }
      putCount += request instanceof Request.Put ? 1 : 0;
      getCount += request instanceof Request.GetSlots ? 1 : 0;
      linkFreeNanos = Math.max(linkFreeNanos, nanoTime()) + nanosPerRequest;
      schedule(
          linkFreeNanos - nanoTime(),
          () -> shard.providers.send(node, request, timeoutNanos, callback));
    }
  }
}
