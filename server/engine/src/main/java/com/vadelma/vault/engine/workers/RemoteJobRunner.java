package com.vadelma.vault.engine.workers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.engine.workers.Message.JobId;
import com.vadelma.vault.engine.workers.Message.JobRate;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each of one shard's jobs to the worker with the lowest estimated cost, or to a gateway if
 * all workers have a backlog. Without an available worker it uses a gateway with much less load
 * than this one, or else this process.
 *
 * <p>It <em>abandons</em> the jobs of a host that fails, stops answering polls or falls behind
 * their rate. The scheduler then runs them again under new names. Timeouts count ticks, so that a
 * pause of this process abandons nothing. Confined to the shard thread.
 */
public final class RemoteJobRunner implements JobRunner {
  /** A provider can make a job late everywhere, so the next attempt is local, without a timeout. */
  static final int MAX_ABANDONED_ATTEMPTS = 2;

  private static final Logger LOG = LoggerFactory.getLogger(RemoteJobRunner.class);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /** Longer than a pause of 200 ms, and shorter than the spare log extents last. */
  private static final int BASE_SILENT_TICKS = 6;

  // A saturated link delays polls, and repeating its jobs would add to the load.
  private static final int SILENT_POLL_MULTIPLE = 16;
  private static final int MAX_SILENT_TICKS = 20;

  /** The interval of the polls of a host without jobs. */
  private static final int IDLE_POLL_TICKS = 10;

  /** The polls end this long after the last job. */
  private static final int ACTIVE_TICKS = 200;

  /** Keeps the jobs of equally loaded gateways local, which saves sending their specifications. */
  private static final double MAX_GATEWAY_LOAD_RATIO = 0.6;

  // Jobs delay a gateway's requests. So beside workers it counts as having a backlog of these
  // slots, and of its load during this time.
  private static final long GATEWAY_BACKLOG_SLOTS = 16_000;
  private static final double GATEWAY_BACKLOG_SECONDS = 0.25;

  /** Below the largest message between gateways. */
  private static final int MAX_REQUEST_BYTES = 16 << 20;

  /** What the runners of all shards of a gateway share. */
  public record Environment(
      JobTransport transport,
      Supplier<Keyring> keyring,
      Supplier<Membership> membership,
      HostLoad load,
      ShardMetrics metrics) {}

  private final int shard;
  private final long runnerId;
  private final Scheduler scheduler;
  private final JobRunner localRunner;
  private final Environment environment;
  private final JobTransport transport;
  private final Map<String, JobHost> hosts = new LinkedHashMap<>();
  private long nextSequence;
  private int remainingActiveTicks;

  /** {@code runnerId} must be random, since hosts tell runners apart by it. */
  public RemoteJobRunner(
      int shard,
      long runnerId,
      Scheduler scheduler,
      JobRunner localRunner,
      Environment environment) {
    this.shard = shard;
    this.runnerId = runnerId;
    this.scheduler = scheduler;
    this.localRunner = localRunner;
    this.environment = environment;
    transport = environment.transport();
  }

  @Override
  public RunningJob startJob(
      JobSpecification specification,
      double bytesPerSecond,
      BadSlotHandler badSlotHandler,
      Consumer<@Nullable List<WriteReceipt>> onComplete) {
    environment.load().addSlots(specification.countOutputSlots(), scheduler.nanoTime());
    if (!transport.listWorkers().isEmpty() || !transport.listGateways().isEmpty()) {
      if (remainingActiveTicks == 0) {
        scheduler.execute(this::runTick);
      }
      remainingActiveTicks = ACTIVE_TICKS;
    }
    var job = new RemoteJob(this, specification, bytesPerSecond, badSlotHandler, onComplete);
    dispatchJob(job);
    return job;
  }

  private void dispatchJob(RemoteJob job) {
    JobSpecification specification = job.specification;
    job.sequence = nextSequence++;
    var start =
        new Message.Start(
            new JobId(runnerId, job.sequence),
            shard,
            getConfiguration(),
            job.bytesPerSecond,
            specification);
    boolean isRelocatable =
        job.isRelocatable() && MessageCodec.countStartBytes(start) <= MAX_REQUEST_BYTES;
    JobHost host = isRelocatable ? selectHost(start).orElse(null) : null;
    if (host == null) {
      environment.load().addSlots(specification.countOutputSlots(), scheduler.nanoTime());
      job.localJob =
          localRunner.startJob(
              specification, job.bytesPerSecond, job.badSlotHandler, job.onComplete);
      return;
    }
    job.host = host;
    host.jobs.add(job);
    host.lastSequence = job.sequence;
    sendJobRequest(host, job, start);
  }

  private Optional<JobHost> selectHost(Message.Start start) {
    Configuration configuration = start.configuration();
    long slotCount = start.specification().countOutputSlots();
    Comparator<JobHost> order = createOrder(host -> host.estimateCost(slotCount));
    Optional<JobHost> worker =
        streamAvailableHosts(transport.listWorkers(), configuration).min(order);
    Stream<JobHost> gateways = streamAvailableHosts(transport.listGateways(), configuration);
    if (worker.isPresent()) {
      double workerCost = worker.get().estimateCost(slotCount);
      return gateways
          .filter(host -> estimateGatewayCost(host, slotCount) < workerCost)
          .min(createOrder(host -> estimateGatewayCost(host, slotCount)))
          .or(() -> worker);
    }
    double maxSlotsPerSecond =
        MAX_GATEWAY_LOAD_RATIO * environment.load().getSlotsPerSecond(scheduler.nanoTime());
    return gateways
        .filter(host -> host.getSlotsPerSecond() < maxSlotsPerSecond)
        .min(Comparator.comparingDouble(JobHost::getSlotsPerSecond).thenComparing(order));
  }

  /** Hosts of equal cost take turns. */
  private static Comparator<JobHost> createOrder(ToDoubleFunction<JobHost> cost) {
    return Comparator.comparingDouble(cost).thenComparingLong(host -> host.lastSequence);
  }

  private static double estimateGatewayCost(JobHost gateway, long slotCount) {
    long loadSlotCount = (long) (GATEWAY_BACKLOG_SECONDS * gateway.getSlotsPerSecond());
    return gateway.estimateCost(slotCount + GATEWAY_BACKLOG_SLOTS + loadSlotCount);
  }

  private Stream<JobHost> streamAvailableHosts(List<String> names, Configuration configuration) {
    return names.stream()
        .map(hosts::get)
        .filter(Objects::nonNull)
        .filter(host -> host.isAvailable(configuration, scheduler.nanoTime()));
  }

  private Configuration getConfiguration() {
    return Configuration.of(environment.membership().get(), environment.keyring().get());
  }

  private void sendRequest(JobHost host, Message request, Consumer<@Nullable Message> onReply) {
    long sentNanos = scheduler.nanoTime();
    transport.sendRequest(
        host.name,
        () -> MessageCodec.encodeMessage(request),
        reply -> {
          // Excludes the wait for the shard thread, which depends on the clients' requests.
          long latencyNanos = scheduler.nanoTime() - sentNanos;
          scheduler.execute(
              () -> {
                if (reply != null && request instanceof Message.Poll) {
                  host.recordPollLatency(latencyNanos);
                }
                onReply.accept(reply == null ? null : MessageCodec.decodeMessage(reply));
              });
        });
  }

  private void sendJobRequest(JobHost host, RemoteJob job, Message request) {
    sendRequest(
        host,
        request,
        event -> {
          if (host.jobs.contains(job)) {
            handleEvent(host, job, event);
          }
        });
  }

  private void handleEvent(JobHost host, RemoteJob job, @Nullable Message event) {
    switch (event) {
      case Message.Finished(List<WriteReceipt> receipts) -> {
        job.detachFromHost();
        environment.metrics().addCount(ShardMetrics.Counter.REMOTE_JOBS, 1);
        job.onComplete.accept(receipts);
      }
      case Message.BadSlots bad -> {
        job.isAwaitingDecision = true;
        job.badSlotHandler.handleBadSlots(
            bad.slots(), isCommitted -> scheduler.execute(() -> resumeJob(host, job, isCommitted)));
      }
      case Message.Refused _ -> {
        job.detachFromHost();
        host.report = null;
        requestPoll(host);
        dispatchJob(job);
      }
      // The host's links may be at fault, so the provider is blamed only once a local attempt
      // fails.
      case Message.Failed _ -> {
        host.suspendJobs(scheduler.nanoTime());
        abandonJobs(host, "a write has missed its quorum");
      }
      case null, default -> abandonJobs(host, "it is unreachable, or has dropped a job");
    }
  }

  private void resumeJob(JobHost host, RemoteJob job, boolean isCommitted) {
    if (!host.jobs.contains(job)) {
      return;
    }
    job.isAwaitingDecision = false;
    sendJobRequest(host, job, new Message.Decide(new JobId(runnerId, job.sequence), isCommitted));
  }

  private void abandonJobs(JobHost host, String reason) {
    host.report = null;
    List<RemoteJob> jobs = List.copyOf(host.jobs);
    if (jobs.isEmpty()) {
      return;
    }
    LOG.warn(
        "shard {}: {} jobs of {} will run elsewhere: {}", shard, jobs.size(), host.name, reason);
    environment.metrics().addCount(ShardMetrics.Counter.ABANDONED_JOBS, jobs.size());
    for (RemoteJob job : jobs) {
      job.isAbandoned = true;
      job.cancel();
      job.onComplete.accept(null);
    }
  }

  private void runTick() {
    List<String> candidates =
        Stream.concat(transport.listWorkers().stream(), transport.listGateways().stream()).toList();
    hosts.values().removeIf(host -> isUnused(host) && !candidates.contains(host.name));
    candidates.forEach(
        name -> hosts.computeIfAbsent(name, _ -> new JobHost(name, scheduler.nanoTime())));
    hosts.values().forEach(this::checkHost);
    if (hosts.values().stream().anyMatch(host -> !host.jobs.isEmpty())) {
      remainingActiveTicks = ACTIVE_TICKS;
    }
    if (--remainingActiveTicks > 0) {
      scheduler.schedule(TICK_NANOS, this::runTick);
    } else {
      hosts.values().forEach(host -> host.report = null);
    }
  }

  private static boolean isUnused(JobHost host) {
    return host.jobs.isEmpty() && !host.isPollPending;
  }

  private static boolean isPollOverdue(JobHost host) {
    double usualTicks = host.getMeanPollSeconds() * 1e9 / TICK_NANOS;
    return host.pollAgeTicks
        > Math.clamp(SILENT_POLL_MULTIPLE * usualTicks, BASE_SILENT_TICKS, MAX_SILENT_TICKS);
  }

  private void checkHost(JobHost host) {
    host.pollAgeTicks++;
    host.jobs.forEach(job -> job.addElapsedTime(TICK_NANOS / 1e9));
    if (host.isPollPending && isPollOverdue(host)) {
      // Without its jobs it would be the least loaded host as soon as it answers.
      if (!host.jobs.isEmpty()) {
        host.suspendJobs(scheduler.nanoTime());
      }
      abandonJobs(host, "it does not answer");
    } else if (host.jobs.stream().anyMatch(RemoteJob::isLate)) {
      host.suspendJobs(scheduler.nanoTime());
      abandonJobs(host, "a job is late");
    }
    if (!host.jobs.isEmpty() || host.pollAgeTicks >= IDLE_POLL_TICKS) {
      host.isPollDue = true;
    }
    sendDuePoll(host);
  }

  /** Polls {@code host} in a later task, which all changes before it share. */
  void requestPoll(JobHost host) {
    host.isPollDue = true;
    scheduler.execute(() -> sendDuePoll(host));
  }

  private void sendDuePoll(JobHost host) {
    if (host.isPollPending || !host.isPollDue) {
      return;
    }
    host.isPollPending = true;
    host.isPollDue = false;
    host.pollAgeTicks = 0;
    List<RemoteJob> jobs = List.copyOf(host.jobs);
    List<JobRate> rates =
        jobs.stream().map(job -> new JobRate(job.sequence, job.bytesPerSecond)).toList();
    sendRequest(
        host,
        new Message.Poll(runnerId, nextSequence, rates),
        reply -> handleReport(host, jobs, reply));
  }

  private void handleReport(JobHost host, List<RemoteJob> polledJobs, @Nullable Message reply) {
    host.isPollPending = false;
    if (!(reply instanceof Message.Report report)) {
      abandonJobs(host, "it is unreachable");
      return;
    }
    for (int index = 0; index < polledJobs.size(); index++) {
      polledJobs.get(index).recordProgress(report.progress().get(index), report.jobCount());
    }
    // A host that has answered late must answer the next poll in time.
    host.report = isPollOverdue(host) ? null : report;
    sendDuePoll(host);
  }
}
